//! Letters that repeat a date, read marks that are lost, and the post of a player who is between cells.

use api::{Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Letter};
use stage::PeerNo;
use stage::scenario::DiskFate;

use crate::earlier_rules::{under_rules_18, under_rules_18_and_the_latest, update_all};
use crate::requests::{PLAYER, tell, world};
use crate::telling::{Telling, secs};
use crate::transfers::{departure, towards_trouble};
use crate::unread::{WRITER, read, write};

const PEEK: Request = Request::Peek { tag: 0, cell: None };

fn post(sim: &mut Sim, from: PeerNo, to: PeerNo, nonce: u64) {
    let letter = Letter { sent: 100, text: "ping".into(), home: None, festival: None };
    let action = Action::Letter { name: "Ada".into(), letter, nonce: Some(nonce) };
    sim.tell(from, Request::Post { tag: 77, to: sim.id(to), action, nonce: None }.encode());
    sim.run_for(secs(5));
}

fn ping(sim: &mut Sim, nonce: u64) {
    post(sim, WRITER, PLAYER, nonce);
    assert!(sim.take_replies(WRITER).iter().any(|it| matches!(it, protocol::Reply::Posted { breach: None, .. })));
}

#[test]
fn the_twin_of_a_letter_that_was_read_is_unread_until_it_is_shown() {
    // With more between them, the first has gone when its twin comes.
    for between in [6, 7] {
        for mut sim in under_rules_18_and_the_latest() {
            ping(&mut sim, 1);
            assert_eq!(read(&mut sim, PEEK), [100]);
            assert_eq!(write(&mut sim, 0..between).len(), between as usize);
            ping(&mut sim, 2);
            assert_eq!(write(&mut sim, 10..15).len(), 7 - between as usize);
            assert_eq!(read(&mut sim, PEEK).len(), 8);
            assert_eq!(write(&mut sim, 20..30).len(), 8);
        }
    }
}

#[test]
fn a_date_that_is_named_once_stands_for_the_first_letter_that_has_it() {
    for mut sim in under_rules_18_and_the_latest() {
        ping(&mut sim, 1);
        write(&mut sim, 0..6);
        ping(&mut sim, 2);
        let shown = vec![(sim.id(WRITER), 100)];
        read(&mut sim, Request::Mailbox { tag: 0, shown });
        assert_eq!(write(&mut sim, 10..15).len(), 1);
    }
}

#[test]
fn letters_that_were_read_make_room_however_much_mail_has_come_since() {
    assert_eq!(write_long_after_all_was_read(world(), |_| ()), [8]);
}

#[test]
fn so_they_do_if_they_were_read_under_rules_18() {
    assert_eq!(write_long_after_all_was_read(under_rules_18(), |sim| update_all(sim, 0)), [8]);
}

fn write_long_after_all_was_read(mut sim: Sim, meanwhile: impl FnOnce(&mut Sim)) -> Vec<u64> {
    assert_eq!(write(&mut sim, 0..8), read(&mut sim, PEEK));
    let (to, friend) = (sim.id(PLAYER), sim.id(PeerNo(0)));
    for tag in 1..=1100 {
        let forget = Request::Post { tag, to, action: Action::Forget { friend }, nonce: Some(tag.into()) };
        let replies = tell(&mut sim, 2, [forget]);
        assert!(matches!(replies[..], [Reply::Posted { breach: None, .. }]), "{tag}: {replies:?}");
    }
    meanwhile(&mut sim);
    write(&mut sim, 8..9)
}

#[test]
fn a_player_whose_crossing_waits_for_a_frozen_destination_can_post() {
    let (mut sim, journey, hosts) = towards_trouble();
    let has_a_running_mailbox = |&friend: &PeerNo| {
        let voters = sim.voters(peer::genesis::home_of(sim.population().world(), sim.id(friend)));
        friend != journey.traveller && 2 * voters.iter().filter(|it| !hosts.contains(it)).count() > voters.len()
    };
    let friend = sim.all_but(&hosts).into_iter().find(has_a_running_mailbox).unwrap();
    departure(&mut sim, &journey, &hosts);
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::UnsyncedLost));
    for wait in [10, 120] {
        sim.run_for(secs(wait));
        let since = sim.now();
        post(&mut sim, journey.traveller, friend, wait);
        let is_posted = |reply: &Reply| matches!(reply, Reply::Posted { tag: 77, breach: None });
        assert!(sim.was_told(journey.traveller, since, is_posted), "after {wait} s");
    }
    assert_eq!(sim.audit_of(journey.traveller, journey.from).outbound.len(), 1);
}

#[test]
fn a_date_that_is_named_again_does_not_stand_for_a_letter_that_came_since() {
    for mut sim in under_rules_18_and_the_latest() {
        let shown = vec![(sim.id(WRITER), 100)];
        ping(&mut sim, 1);
        read(&mut sim, Request::Mailbox { tag: 0, shown: shown.clone() });
        assert_eq!(write(&mut sim, 0..7).len(), 7);
        ping(&mut sim, 2);
        read(&mut sim, Request::Mailbox { tag: 0, shown });
        assert!(write(&mut sim, 10..11).is_empty());
    }
}

/// Between islands, that is the name with which a letter is signed.
#[test]
fn a_peer_knows_its_avatars_new_name_in_a_large_world_too() {
    let mut sim = Sim::story("peers.online = 80\nworld.cells_per_peer = 0.1\nworld.cell_kb = 10");
    sim.saves(PLAYER, Action::Rename { name: "Ada".into() });
    sim.run_for(secs(3));
    assert_eq!(sim.status(PLAYER).lineage.pop().unwrap().name.as_deref(), Some("Ada"));
}
