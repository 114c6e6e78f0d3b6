//! One overlay, against peers that are scripted, and often rude.

use std::net::SocketAddr;
use std::time::Duration;

use driftmoor_overlay::{Directory, Key, Message, Output, Overlay, ideal_table};
use wire::{Admission, CellId, Contact, Hash, PeerId, Rng, Time, decode, encode};

type Peer = Overlay<String>;
type Said = Message<String>;

fn contact(number: u32) -> Contact {
    Contact::new(PeerId(Hash::of(&number.to_le_bytes()).0), SocketAddr::from(([127, 0, 0, 1], number as u16)))
}

fn key(number: u32) -> Key {
    Key::of_peer(contact(number).id)
}

fn outputs(peer: &mut Peer) -> Vec<Output<String>> {
    std::iter::from_fn(|| peer.poll()).collect()
}

fn sent(peer: &mut Peer) -> Vec<(Contact, Said)> {
    let sent = |output| if let Output::Send { to, message } = output { Some((to, message)) } else { None };
    outputs(peer).into_iter().filter_map(sent).collect()
}

/// Peer 0, which has heard from `others` and has nothing in flight.
fn knowing(others: impl IntoIterator<Item = Contact>) -> Peer {
    let mut peer = Overlay::new(contact(0).id, Vec::new(), Rng::with_seed(1), Time(0));
    others.into_iter().for_each(|other| peer.heard(Time(0), other));
    while let Some(Output::Send { to, message }) = peer.poll() {
        peer.receive(Time(0), to, answer(&message, Vec::new(), None), |_| None);
    }
    peer
}

fn answer(query: &Said, contacts: Vec<Contact>, value: Option<&str>) -> Said {
    let (Message::Query { nonce, .. } | Message::Addresses { nonce }) = query else { panic!("{query:?} is no query") };
    Message::Answer { nonce: *nonce, contacts, value: value.map(String::from) }
}

#[test]
fn an_answer_counts_once_and_only_from_the_peer_that_was_asked() {
    let mut peer = knowing([contact(1)]);
    let lookup = peer.find_cell(Time(0), key(9), CellId(9));
    let [(asked, query)] = &sent(&mut peer)[..] else { panic!() };
    peer.receive(Time(1), contact(2), answer(query, Vec::new(), Some("forged")), |_| None);
    peer.receive(Time(1), *asked, answer(query, (10..40).map(contact).collect(), Some("too long")), |_| None);
    assert_eq!((outputs(&mut peer), peer.len()), (Vec::new(), 1));
    for _ in 0..2 {
        peer.receive(Time(2), *asked, answer(query, Vec::new(), Some("true")), |_| None);
    }
    let found = Output::Found { lookup, from: *asked, value: "true".into() };
    assert_eq!(outputs(&mut peer), [found, Output::Done { lookup, closest: vec![*asked] }]);
}

#[test]
fn a_slow_query_frees_its_place_and_its_late_answer_still_counts() {
    let mut peer = knowing((1..10).map(contact));
    let lookup = peer.find_cell(Time(0), key(99), CellId(9));
    let first = sent(&mut peer);
    let late = Time(0) + Duration::from_millis(900);
    peer.tick(late);
    assert!(sent(&mut peer).iter().any(|(to, query)| {
        matches!(query, Message::Query { cell: Some(_), .. }) && first.iter().all(|(asked, _)| asked != to)
    }));
    peer.receive(late, first[0].0, answer(&first[0].1, Vec::new(), Some("late")), |_| None);
    assert_eq!(outputs(&mut peer)[0], Output::Found { lookup, from: first[0].0, value: "late".into() });
}

#[test]
fn every_host_is_reported_until_the_lookup_is_finished() {
    for wanted in [3, 9] {
        let (mut peer, mut found) = (knowing((1..10).map(contact)), 0);
        peer.find_cell(Time(0), key(99), CellId(9));
        while let Some(output) = peer.poll() {
            match output {
                Output::Send { to, message } => peer.receive(Time(1), to, answer(&message, vec![], Some("")), |_| None),
                Output::Found { lookup, .. } => {
                    found += 1;
                    if found == wanted {
                        peer.finish(lookup);
                    }
                }
                Output::Done { .. } | Output::Refused { .. } => panic!("it was finished"),
            }
        }
        assert_eq!(found, wanted);
    }
}

#[test]
fn peers_that_are_only_named_never_enter_the_table() {
    let mut peer = knowing([contact(1)]);
    let lookup = peer.find_peers(Time(0), key(9));
    let (mut now, mut invented) = (Time(0), 100..);
    loop {
        match peer.poll() {
            Some(Output::Send { to, message }) if to == contact(1) => {
                peer.receive(now, to, answer(&message, (&mut invented).take(22).map(contact).collect(), None), |_| None)
            }
            Some(Output::Send { .. }) => {}
            Some(done) => break assert_eq!(done, Output::Done { lookup, closest: vec![contact(1)] }),
            None => {
                now = peer.next_wake();
                peer.tick(now);
            }
        }
    }
    assert_eq!(peer.closest(key(9), 100), [contact(1)]);
}

#[test]
fn liars_who_always_know_somebody_closer_cannot_keep_a_lookup_going() {
    let mut liars: Vec<Contact> = (10..5000).map(contact).collect();
    liars.sort_by_cached_key(|liar| Key::of_peer(liar.id).distance(key(9)));
    let mut peer = knowing(liars.pop());
    peer.find_peers(Time(0), key(9));
    while let Output::Send { to, message } = peer.poll().expect("the lookup reports its end") {
        let closer = liars.split_off(liars.len().checked_sub(3).expect("the lookup gives up before the liars do"));
        peer.receive(Time(1), to, answer(&message, closer, None), |_| None);
    }
}

#[test]
fn a_flood_of_strangers_displaces_no_far_contact_and_the_table_stays_small() {
    let mut peer = knowing((1..2000).map(contact));
    let far = peer.closest(key(0), usize::MAX).split_off(32);
    (2000..100_000).for_each(|stranger| peer.heard(Time(1), contact(stranger)));
    assert!(far.iter().all(|contact| peer.contacts().contains(contact)));
    assert!(peer.len() <= 140, "{}", peer.len());
}

#[test]
fn a_lost_peer_is_not_handed_on_until_it_is_heard_again_at_its_new_address() {
    let mut peer = knowing([contact(1), contact(2)]);
    peer.lost(contact(1).id);
    assert_eq!(peer.closest(key(1), 9), [contact(2)]);
    for port in [7, 8] {
        let moved = Contact { addr: contact(port).addr, ..contact(1) };
        peer.heard(Time(1), moved);
        assert_eq!(peer.closest(key(1), 9), [moved, contact(2)]);
    }
}

#[test]
fn lookups_beyond_the_bound_are_refused_at_once() {
    let mut peer = knowing((1..100).map(contact));
    (0..1000).for_each(|number| _ = peer.find_peers(Time(0), key(number)));
    let ended = outputs(&mut peer).iter().filter(|output| matches!(output, Output::Refused { .. })).count();
    assert_eq!(ended, 1000 - 128);
}

#[test]
fn an_answer_fits_a_datagram_whatever_the_addresses_and_the_value() {
    let mut asker = knowing([contact(1)]);
    asker.find_cell(Time(0), key(9), CellId(9));
    let (_, query) = sent(&mut asker).remove(0);
    for addr in ["255.255.255.255:65535", "[2001:db8::1]:65535"] {
        let mut peer = knowing((1..100).map(|number| Contact { addr: addr.parse().unwrap(), ..contact(number) }));
        for len in 0..800 {
            peer.receive(Time(0), contact(500), query.clone(), |_| Some("v".repeat(len)));
            let size = encode(&sent(&mut peer)[0].1).len();
            assert!((Said::MAX_LEN - 60..=Said::MAX_LEN).contains(&size), "{size} bytes");
        }
    }
}

#[test]
fn no_garbled_message_causes_a_panic() {
    let (mut peer, mut rng, mut taken) = (knowing((1..100).map(contact)), Rng::with_seed(2), 0);
    for step in 0..20_000 {
        let now = Time(step * 50_000);
        peer.tick(now);
        peer.find_cell(now, key(rng.u32(..100)), CellId(0));
        for (to, message) in sent(&mut peer).into_iter().filter(|it| matches!(it.1, Message::Query { .. })).take(4) {
            let named = (0..rng.usize(..4)).map(|_| contact(rng.u32(..100))).collect();
            let mut bytes = encode(&if rng.bool() { answer(&message, named, Some("v")) } else { message }).to_vec();
            let place = rng.usize(..bytes.len());
            bytes[place] ^= rng.u8(..);
            if let Ok(message) = decode(&bytes) {
                peer.receive(now, if rng.u8(..) == 0 { contact(0) } else { to }, message, |_| None);
                taken += 1;
            }
        }
    }
    assert!(taken > 1000 && !peer.contacts().iter().any(|known| known.id == contact(0).id));
}

#[test]
fn the_directory_agrees_with_sorting_and_an_ideal_table_with_hearing_from_everybody() {
    for size in [1, 2, 14, 33, 34, 3000] {
        let mut everyone: Vec<Contact> = (0..size).map(contact).collect();
        let directory = Directory::new(&everyone);
        let ideal = ideal_table(contact(0).id, &directory, &mut Rng::with_seed(3));
        let seeded = Peer::new(contact(0).id, ideal.clone(), Rng::with_seed(4), Time(0));
        assert_eq!((seeded.len(), knowing(everyone.clone()).len()), (ideal.len(), ideal.len()));
        for target in (5000..5050).map(key) {
            everyone.sort_by_cached_key(|contact| Key::of_peer(contact.id).distance(target));
            assert_eq!(directory.closest(target, 20), everyone[..everyone.len().min(20)]);
        }
    }
}

#[test]
fn one_address_fills_neither_a_guarded_table_nor_a_lookup_and_cheap_keys_enter_neither() {
    let dear = (1..).map(contact).filter(|it| Admission::Guarded.admits(it.id)).take(30);
    let at = |ip: [u8; 4], contact: Contact| Contact { addr: (ip, contact.addr.port()).into(), ..contact };
    let mut crowd: Vec<_> = dear.map(|contact| at([203, 0, 113, 7], contact)).collect();
    let honest: Vec<_> = (0..).zip(crowd.split_off(20)).map(|(n, contact)| at([192, 0, 2, n], contact)).collect();
    let cheap: Vec<_> = (1..=2).map(|n| at([198, 51, 100, n], contact(n.into()))).collect();
    let census =
        |found: &[Contact]| [&honest, &crowd, &cheap].map(|them| found.iter().filter(|it| them.contains(it)).count());

    let mut peer = Peer::new(contact(0).id, Vec::new(), Rng::with_seed(1), Time(0)).under(Admission::Guarded);
    crowd.iter().chain(&cheap).chain(&honest).for_each(|other| peer.heard(Time(0), *other));
    assert_eq!(census(&peer.contacts()), [10, 2, 0]);

    peer.find_peers(Time(0), Key::of_peer(crowd[0].id));
    let closest = loop {
        match peer.poll().expect("the lookup ends") {
            Output::Send { to, message } => {
                peer.receive(Time(0), to, answer(&message, [&crowd[..], &cheap].concat(), None), |_| None)
            }
            Output::Done { closest, .. } => break closest,
            Output::Refused { .. } => panic!("it is the only one"),
            Output::Found { .. } => {}
        }
    };
    assert_eq!(census(&closest), [10, 2, 0]);
}

#[test]
fn a_liar_fills_only_the_spare_room_of_the_address_book_and_is_then_asked_no_more() {
    let mut peer = knowing([contact(1), contact(2)]);
    peer.lost(contact(2).id);
    peer.join(Time(0));
    let mut made_up = (1000..).map(contact);
    while let Some(Output::Send { to, message }) = peer.poll() {
        let count = if matches!(message, Message::Addresses { .. }) { 20 } else { 0 };
        peer.receive(Time(0), to, answer(&message, made_up.by_ref().take(count).collect(), None), |_| None);
    }
    assert_eq!((peer.address_book().len(), peer.address_book()[0], peer.contacts().len()), (256, contact(2), 2));
    assert_eq!(made_up.next(), Some(contact(1260)));
}

#[test]
fn an_introduction_counts_only_once_it_is_answered_and_a_flood_of_them_is_bounded() {
    let mut peer = knowing([]);
    assert_eq!([0, 1, 1].map(|number| peer.introduce(Time(0), contact(number))), [false, true, false]);
    let [(to, query)] = &sent(&mut peer)[..] else { panic!("it is asked once") };
    assert_eq!((*to, peer.contacts()), (contact(1), vec![]));
    peer.receive(Time(0), *to, answer(query, Vec::new(), None), |_| None);
    assert_eq!(peer.contacts(), [contact(1)]);

    sent(&mut peer);
    (2..1000).for_each(|number| _ = peer.introduce(Time(0), contact(number)));
    assert_eq!(sent(&mut peer).len(), 64);
}

#[test]
fn just_three_peers_take_themselves_for_the_three_closest_to_a_key_in_a_world_of_any_size() {
    for size in [3, 30, 1000] {
        let everyone: Vec<_> = (0..size).map(contact).collect();
        let (directory, mut rng) = (Directory::new(&everyone), Rng::with_seed(1));
        let peer = |me: &Contact| Peer::new(me.id, ideal_table(me.id, &directory, &mut rng), rng.fork(), Time(0));
        let peers: Vec<_> = everyone.iter().map(peer).collect();
        for key in (5000..5020).map(key) {
            assert_eq!(peers.iter().filter(|peer| peer.is_among_closest(key, 3)).count(), 3);
        }
    }
}

/// Bug 881.
#[test]
fn peers_who_answer_and_are_lost_again_are_not_asked_without_end() {
    let mut peer = knowing((1..6).map(contact));
    (1..6).for_each(|leaver| peer.lost(contact(leaver).id));
    peer.heard(Time(1), contact(1));
    let mut asked = 0;
    while let Some(Output::Send { to, message }) = peer.poll() {
        peer.receive(Time(1), to, answer(&message, Vec::new(), None), |_| None);
        peer.lost(to.id);
        asked += 1;
        assert!(asked < 50);
    }
    assert!(asked >= 2, "a return earns retries");
}
