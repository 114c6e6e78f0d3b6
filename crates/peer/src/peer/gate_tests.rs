//! Every kind of message is shown to the gate. The kinds are found from the format, so a new one is shown to it too.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Contact, Identity, Lineage, Planted, World};

use super::*;
use crate::message::{CellRequest, Expulsion, FeedTalk, Message};
use crate::{Boot, Origin};

/// The enums whose variants are kinds of message.
const TALKS: &str = "Message CellRequest Answer CellMessage Comparison";

/// What gets through from anybody, each for its reason.
const OPEN: [(&str, &str); 7] = [
    (
        "a newcomer needs them",
        "Overlay, Request Apply, Route Where, Route Here, Route NotHere, Route WhereAreYou, Answer Beside, \
        Admission Who, Admission Lineage, Route WhichWay",
    ),
    (
        "signed or hashed",
        "Admission Digest, Admission Expulsions, Bans Pages, Chunk Have, Providers, Order Latest, Order Rank, Successor Notice, \
        Serial Show",
    ),
    (
        "only from one whom we asked",
        "Chunk Lack, Chunk Busy, Feed Unsubscribe, Feed Batch, Feed Snapshot, Feed Attachment, Feed Draft, \
        Feed ClockGains, Feed Word Joint, Successor Heard",
    ),
    (
        "only from a member of the configuration",
        "Group, Append Share, Append Shared, Offer Retiring, Offer Room, Offer Clock, Feed Watchers, Feed Notify, Feed Receipt, \
        Feed Word Events, Feed Word Passed, Feed Word AskEvents, Feed Word AskOutcome, Feed Word Outcome, Feed Word Answers, \
        Signing Sign, Signing Signed, Vetting Endorse, Vetting Endorsed, Vetting Doubt, Vetting Opinion, Vetting Overdue, \
        Vetting Unanswered, Vetting Recruit, Vetting Neglects",
    ),
    ("each message in it is screened", "Bundle"),
    ("silence would mislead", "Poll Ask"),
    ("only from a founder", "Offer Woken"),
];

fn variants() -> BTreeSet<String> {
    let variant = |line: &str| {
        let [name, number, variant] = line.strip_prefix("peer::")?.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let is_talk = name.ends_with("Talk") || TALKS.split(' ').any(|talk| talk == name);
        (is_talk && number.parse::<u8>().is_ok()).then(|| words(variant).next())?.map(String::from)
    };
    formats::Schema::default().with::<Message>().to_string().replace('`', "").lines().filter_map(variant).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// One of each kind, about cell 0. They are what can be read from zeros with up to three tags among them.
fn every_kind() -> Vec<(String, Message)> {
    let (variants, mut kinds) = (variants(), BTreeMap::new());
    let tags =
        |places: &'static [usize], count| places.iter().flat_map(move |&at| (0..count).map(move |tag| (at, tag)));
    for (_, first) in tags(&[0], 32) {
        for second in tags(&[1, 2, 3, 33], 32) {
            for third in tags(&[3, 4, 5, 6, 7, 8, 9, 10], 12) {
                let mut bytes = [0; 512];
                (bytes[0], bytes[second.0], bytes[third.0]) = (first, second.1, third.1);
                let Ok((message, _)) = postcard::take_from_bytes::<Message>(&bytes) else { continue };
                let text = format!("{message:?}");
                let mut name: Vec<_> = words(&text).filter(|word| variants.contains(*word)).collect();
                name.dedup();
                name.truncate(match message {
                    Message::Group(..) | Message::Overlay(_) | Message::Bundle(_) => 1,
                    Message::Request(_, CellRequest::FromCell { .. } | CellRequest::Thaw(..))
                    | Message::Feed(_, FeedTalk::Word(_)) => 3,
                    _ => 2,
                });
                kinds.entry((name.join(" "), format!("{:?}", message.needs()).len())).or_insert(message);
            }
        }
    }
    let kinds: Vec<_> = kinds.into_iter().map(|((name, _), message)| (name, message)).collect();
    let is_found = |variant: &&String| kinds.iter().any(|(name, _)| words(name).any(|word| word == *variant));
    assert_eq!(variants.iter().find(|variant| !is_found(variant)), None, "no message of this kind was made");
    kinds
}

enum Sender {
    NeverAdmitted,
    Expelled,
    Admitted,
}

/// The kinds that reach the founder of a tiny world, from a peer that has no seat.
fn let_through(kinds: &[(String, Message)], standing: Sender) -> BTreeSet<String> {
    let [founder, sender, invite] = [1, 2, 3].map(|byte| Identity::from_secret([byte; 32]));
    let world = World { admission: wire::Admission::Relaxed, ..World::new([0; 32], 3, 9) }.founded_by(founder.id());
    let root = Lineage::of_founder(&world, founder.id()).unwrap();
    let lineage = root.admit(&world, root.grant(&founder, invite.id()), &invite, sender.id()).unwrap();
    let passes = |message: &Message| {
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity: founder.clone(),
            world,
            addr: ([127, 0, 0, 1], 1).into(),
            name: String::new(),
            origin: Origin::Found,
            entropy: 1,
            records: Vec::new(),
            chunks: Vec::new(),
            guard: Default::default(),
            planted: Planted::default(),
        };
        let mut peer = Peer::boot(Time(0), boot).unwrap();
        let lineages = &mut peer.env.net.lineages;
        if !matches!(standing, Sender::NeverAdmitted) {
            lineages.note(lineage.clone());
        }
        if matches!(standing, Sender::Expelled) {
            lineages.expulsions.merge(&world, &[Expulsion::sign(&founder, &root, invite.id(), None)]);
        }
        peer.screen(Contact::new(sender.id(), ([127, 0, 0, 2], 1).into()), message.clone()).is_some()
    };
    kinds.iter().filter(|(_, message)| passes(message)).map(|(name, _)| name.clone()).collect()
}

fn named(list: &str) -> BTreeSet<String> {
    list.split(", ").map(String::from).collect()
}

#[test]
fn no_kind_of_message_gets_through_without_the_standing_or_the_seat_that_it_needs() {
    let (kinds, open) = (every_kind(), OPEN.iter().flat_map(|(_, kinds)| named(kinds)).collect());
    assert_eq!(let_through(&kinds, Sender::NeverAdmitted), open);
    assert_eq!(
        &let_through(&kinds, Sender::Expelled) - &open,
        named(
            "Admission Have, Bans Compare, Bans Digest, Bans Want, Bans IsApproved, Request AskApproval, Seat PollCandidate"
        )
    );

    // Everybody is offered every seat in so small a world, and an offer of a player commits nobody to anything.
    let claims: Vec<_> = kinds.into_iter().filter(|(_, message)| message.speaks_for().is_some()).collect();
    assert_eq!(let_through(&claims, Sender::Admitted), named("Request FromCell Offer, Seat Invite"));
}
