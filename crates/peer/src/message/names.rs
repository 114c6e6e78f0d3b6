//! The names of a message's variants, for traces and tests.

use super::{CellRequest, FeedTalk, Message};

pub(crate) fn kinds(message: &Message) -> Vec<String> {
    fn kind(of: &str, text: &str) -> String {
        format!("{of} {}", text.split(|letter: char| !letter.is_alphanumeric()).next().unwrap_or_default())
    }
    fn of<T: std::fmt::Debug>(value: &T) -> String {
        kind(std::any::type_name::<T>().rsplit("::").next().unwrap_or_default(), &format!("{value:?}"))
    }
    let inner = match message {
        Message::Overlay(it) => vec![kind("Message<peer::Hint>", &format!("{it:?}"))],
        Message::Group(_, it) => vec![kind("Body", format!("{it:?}").split("body: ").nth(1).unwrap_or_default())],
        Message::Request(_, it @ CellRequest::FromCell { body, .. }) => vec![of(it), of(body)],
        Message::Request(_, it @ CellRequest::Invites(_, request)) => vec![of(it), of(request)],
        Message::Request(_, it @ CellRequest::Thaw(_, talk)) => vec![of(it), of(talk)],
        Message::Request(_, it) => vec![of(it)],
        Message::Answer(_, it) => vec![of(it)],
        Message::Route(_, it) => vec![of(it)],
        Message::Feed(_, it @ FeedTalk::Word(talk)) => vec![of(it), of(talk)],
        Message::Feed(_, it) => vec![of(it)],
        Message::Seat(_, it) => vec![of(it)],
        Message::Offer(_, it) => vec![of(it)],
        Message::Chunk(_, it) => vec![of(it)],
        Message::Compare(_, it) => vec![of(it)],
        Message::Poll(_, it) => vec![of(it)],
        Message::Serial(it) => vec![of(it)],
        Message::Deposit { talk, .. } => vec![of(&**talk)],
        Message::Admission(it) => vec![of(it)],
        Message::Append(_, it) => vec![of(it)],
        Message::Signing(_, it) => vec![of(it)],
        Message::Vetting(_, it) => vec![of(it)],
        Message::Order(it) => vec![of(it)],
        Message::Overview(it) => vec![of(it)],
        Message::Bans(it) => vec![of(it)],
        Message::Copies(it) => vec![of(it)],
        Message::Successor(it) => vec![of(it)],
        Message::Friends { .. } | Message::HostName(_) | Message::Providers(_) | Message::Bundle(_) => Vec::new(),
        Message::Doors(_) => Vec::new(),
    };
    [vec![of(message)], inner].concat()
}
