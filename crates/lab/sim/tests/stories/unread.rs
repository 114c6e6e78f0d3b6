//! A confirmed letter stays until its reader has been shown it.

use std::ops::Range;

use api::{Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Breach, Letter};
use stage::PeerNo;
use stage::scenario::DiskFate;

use crate::earlier_rules::under_rules_18_and_the_latest;
use crate::requests::{PLAYER, tell};
use crate::telling::{Telling, secs};

pub const WRITER: PeerNo = PeerNo(1);

/// Posts letters with these dates all at once, and returns those that are confirmed. The rest must be refused.
pub fn write(sim: &mut Sim, dates: Range<u32>) -> Vec<u64> {
    for tag in dates.clone() {
        let letter = Letter { sent: tag.into(), text: "hello".into(), home: None, festival: None };
        let action = Action::Letter { name: "Ada".into(), letter, nonce: None };
        sim.tell(WRITER, Request::Post { tag, to: sim.id(PLAYER), action, nonce: None }.encode());
    }
    sim.run_for(secs(12));
    let answer = |reply: protocol::Reply| match reply.decode::<api::Driftmoor>() {
        Reply::Posted { tag, breach: None } => Some(Some(u64::from(tag))),
        Reply::Posted { breach: Some(Breach::MailboxFull), .. } => Some(None),
        _ => None,
    };
    let answers = Vec::from_iter(sim.take_replies(WRITER).into_iter().filter_map(answer));
    assert_eq!(answers.len(), dates.len());
    answers.into_iter().flatten().collect()
}

pub fn read(sim: &mut Sim, request: Request) -> Vec<u64> {
    let scene = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene) } else { None };
    let friends = tell(sim, 5, [request]).into_iter().filter_map(scene).flat_map(|scene| scene.friends);
    friends.flat_map(|friend| friend.received).map(|letter| letter.sent).collect()
}

#[test]
fn a_writer_is_refused_until_the_reader_has_been_shown_what_would_be_pushed_out() {
    for mut sim in under_rules_18_and_the_latest() {
        let first = write(&mut sim, 0..10);
        assert_eq!(first.len(), 8);
        assert_eq!(write(&mut sim, 0..10).len(), 8, "a repeat is confirmed again");
        assert_eq!(read(&mut sim, Request::Peek { tag: 0, cell: None }), first);

        for peer in sim.all_but(&[]) {
            sim.crash(peer, DiskFate::Kept);
            sim.restart(peer);
        }
        sim.run_for(secs(20));
        let second = write(&mut sim, 10..20);
        assert_eq!(second.len(), 8);
        assert_eq!(read(&mut sim, Request::Peek { tag: 0, cell: None }), second);
    }
}

#[test]
fn a_letter_that_was_only_fetched_or_was_withheld_does_not_count_as_shown() {
    for mut sim in under_rules_18_and_the_latest() {
        let first = write(&mut sim, 0..8);
        sim.condition(PLAYER, |it| it.disk_full = true);
        assert!(read(&mut sim, Request::Peek { tag: 0, cell: None }).is_empty());
        sim.run_for(secs(15));
        sim.condition(PLAYER, |_| {});
        tell(&mut sim, 15, []);
        assert_eq!(read(&mut sim, Request::Mailbox { tag: 0, shown: Vec::new() }), first);
        assert!(write(&mut sim, 8..9).is_empty());

        let shown = vec![(sim.id(WRITER), first[2])];
        read(&mut sim, Request::Mailbox { tag: 0, shown });
        assert_eq!(write(&mut sim, 8..16).len(), 3);
    }
}
