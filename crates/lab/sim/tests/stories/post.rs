//! Letters that repeat a date, read marks that are lost, and the post of a player who is between cells.

use api::{Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Letter};
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};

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
fn no_host_has_the_words_of_a_letter() {
    let (mut sim, words) = (world(), format!("{:.<240}", "The key is under the stone"));
    let (reader, writer) = (sim.id(PLAYER), sim.id(WRITER));
    let letter = |text: &str| Letter { sent: 1, text: text.into(), home: None, festival: None };
    let mut post = |to, action| {
        sim.tell(WRITER, Request::Post { tag: 0, to, action, nonce: None }.encode());
        sim.run_for(secs(3));
        let posted = |reply| if let protocol::Reply::Posted { breach, .. } = reply { Some(breach) } else { None };
        sim.take_replies(WRITER).into_iter().find_map(posted).expect("it is answered")
    };
    let to_reader = |name: &str, text: &str| Action::Letter { name: name.into(), letter: letter(text), nonce: Some(1) };
    // The second is a repeat.
    assert_eq!([post(reader, to_reader("Adele", &words)), post(reader, to_reader("Ada", &words))], [None; 2]);
    assert_eq!(post(reader, to_reader("Ada", &format!("{words}."))), Some(rules::Breach::TooLong.into()));
    assert_eq!(post(reader, to_reader("Ada", "\u{1}AAAA")), Some(rules::Breach::Unprintable.into()));
    let copy = Action::KeepCopy { friend: reader, name: "Bo".into(), letter: letter(&words), nonce: None };
    assert_eq!(post(writer, copy), None);

    let mut friend_of = |peer| {
        sim.tell(peer, PEEK.encode());
        sim.run_for(secs(3));
        let mut replies = sim.take_replies(peer).into_iter().map(|reply| reply.decode::<api::Driftmoor>());
        replies.find_map(|it| if let Reply::Peek { mut scene, .. } = it { scene.friends.pop() } else { None }).unwrap()
    };
    assert_eq!([friend_of(PLAYER).received, friend_of(WRITER).sent], [[letter(&words)], [letter(&words)]]);

    let peers = sim.all_but(&[]);
    let world = sim.copy_to_loopback(&peers);
    let is_stored = |text: &[u8]| {
        let mut records = (0..peers.len()).flat_map(|peer| world.folder(peer).records.values());
        records.any(|record| record.windows(text.len()).any(|it| it == text))
    };
    assert_eq!([is_stored(b"Adele"), is_stored(b"under the stone")], [true, false]);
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
fn a_player_whose_crossing_waits_for_a_frozen_destination_posts_nothing_until_that_cell_is_back() {
    let (mut sim, journey, hosts) = towards_trouble();
    let has_a_running_mailbox = |&friend: &PeerNo| {
        let voters = sim.voters(peer::genesis::home_of(sim.population().world(), sim.id(friend)));
        friend != journey.traveller && 2 * voters.iter().filter(|it| !hosts.contains(it)).count() > voters.len()
    };
    let friend = sim.all_but(&hosts).into_iter().find(has_a_running_mailbox).unwrap();
    departure(&mut sim, &journey, &hosts);
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::UnsyncedLost));
    let is_posted = |reply: &Reply| matches!(reply, Reply::Posted { tag: 77, breach: None });
    let is_refused =
        |reply: &Reply| matches!(reply, Reply::Error { message, .. } if message.starts_with("that was not posted"));
    // From here it looks just like a cell that takes a new login behind a partition.
    for wait in [10, 120] {
        sim.run_for(secs(wait));
        let since = sim.now();
        post(&mut sim, journey.traveller, friend, wait);
        sim.run_for(secs(10));
        assert!(sim.was_told(journey.traveller, since, is_refused), "after {wait} s");
    }
    assert_eq!(sim.audit_of(journey.traveller, journey.from).outbound.len(), 1);
    hosts.iter().for_each(|host| sim.restart(*host));
    sim.gets_through(60, journey.traveller);
    let since = sim.now();
    post(&mut sim, journey.traveller, friend, 0);
    assert!(sim.was_told(journey.traveller, since, is_posted));
    sim.gets_through(60, friend);
    let Reply::Peek { scene, .. } = sim.ask(friend, |tag| Request::Peek { tag, cell: None }) else { panic!("no mail") };
    assert_eq!(scene.friends.iter().map(|it| it.received.len()).sum::<usize>(), 1, "neither refused letter has come");
}

#[test]
fn a_player_who_hears_only_a_minority_of_her_cell_posts_nothing() {
    let mut sim = Sim::story("peers.online = 30");
    let cell = sim.cell_of(WRITER).unwrap();
    let far = sim.majority_of(cell, &[WRITER]);
    let has_a_near_mailbox = |&friend: &PeerNo| {
        let voters = sim.voters(peer::genesis::home_of(sim.population().world(), sim.id(friend)));
        friend != WRITER && 2 * voters.iter().filter(|it| !far.contains(it)).count() > voters.len()
    };
    let near = sim.all_but(&far);
    let friend = near.iter().copied().find(has_a_near_mailbox).unwrap();
    let other = near.into_iter().find(|it| *it != WRITER && *it != friend).unwrap();
    sim.partition(&far, Direction::Both);
    sim.run_for(secs(15));
    let since = sim.now();
    post(&mut sim, WRITER, friend, 1);
    sim.run_for(secs(10));
    assert!(sim.was_told(WRITER, since, |reply| matches!(reply, Reply::Error { tag: Some(77), .. })));
    sim.audit_of(other, peer::genesis::home_of(sim.population().world(), sim.id(friend)));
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
