//! Invited peers with altered code try to use up what all others share. Only the crate itself can forge their frames.

use std::time::Duration;

use wire::{Blob, Contact, Identity, Lane, Rng, Time};

use crate::frame::{Errand, Frame, Piece, Stamp};
use crate::seal::{Cover, Secret, Ticket};
use crate::{Class, Links, MAX_LINKS, MAX_MESSAGE, Output};

fn peer(number: usize) -> (Identity, Contact) {
    let identity = Identity::from_secret(wire::Hash::of(&number.to_le_bytes()).0);
    let contact = Contact::new(identity.id(), ([10, 0, 0, 1], number as u16).into());
    (identity, contact)
}

fn victim() -> Links {
    Links::new(peer(0).0, Rng::with_seed(1), Time(0))
}

fn is_delivered(links: &mut Links) -> bool {
    std::iter::from_fn(|| links.poll()).filter(|output| matches!(output, Output::Message { .. })).count() > 0
}

#[test]
fn senders_that_one_forwarder_makes_up_leave_room_for_another_forwarders() {
    let (mut links, mut now) = (victim(), Time(0));
    let mut is_let_in = |forwarder, sender| {
        let (identity, from) = peer(sender);
        let key = Secret::of(&identity).share(from.id, links.me).unwrap();
        let cover = Cover { senders: Ticket::draw(&mut links.rng), receivers: None, errand: Errand::Answer };
        let sealed = key.seal(links.next_serial(), cover, Frame::Message.alone(Lane::Prompt));
        now += Duration::from_millis(10);
        links.receive(now, forwarder, Frame::Forwarded { from }.carrying(sealed.lane, &sealed.head, sealed.body));
        links.contact(from.id).is_some()
    };
    let (liar, honest) = (peer(1).1, peer(2).1);
    assert!((10..MAX_LINKS / 3).filter(|&sender| is_let_in(liar, sender)).count() < MAX_LINKS / 4);
    assert!(is_let_in(honest, 3));
}

#[test]
fn a_peer_that_everybody_calls_can_still_call_somebody() {
    let mut links = victim();
    (2..MAX_LINKS + 2).for_each(|caller| links.receive(Time(0), peer(caller).1, Frame::Message.alone(Lane::Prompt)));
    let (_, friend) = peer(1);
    links.send(Time(0), &friend, Class::Lookup, "hello".into(), Blob::default());
    assert!(links.contact(friend.id).is_some());
}

#[test]
fn senders_who_hoard_unfinished_messages_do_not_shut_out_a_whole_one() {
    let mut links = victim();
    let mut offer = |sender, len: usize, sent: usize| {
        let piece = Piece { message: links.next_serial(), len: len as u32, offset: 0, stamp: Stamp::of(Time(0)) };
        let packet = Frame::Piece(piece).carrying(Lane::Bulk, &[], Blob::Bytes(vec![0; sent].into()));
        links.receive(Time(0), peer(sender).1, packet);
        is_delivered(&mut links)
    };
    for hoarder in [1, 2].repeat(8) {
        assert!(!offer(hoarder, MAX_MESSAGE, MAX_MESSAGE / 4 - 200));
    }
    assert!(offer(3, 60_000, 60_000));
}
