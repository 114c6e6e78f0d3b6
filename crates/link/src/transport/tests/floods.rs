//! Invited peers with altered code try to use up what all others share.

use std::ops::Range;
use std::sync::LazyLock;

use wire::Hash;

use super::*;
use crate::transport::callers::{GRACE, MAX_PER_HOME};
use crate::{Links, MAX_LINKS, MAX_MESSAGE};

type End = (Contact, Transport);

/// Those of whom every victim knows that they belong.
const FRIENDS: Range<u16> = 7000..7000 + MAX_PER_HOME as u16;

fn key(number: u16) -> Identity {
    Identity::from_secret(Hash::of(&number.to_le_bytes()).0)
}

fn is_friend(peer: PeerId) -> bool {
    static ALL: LazyLock<Set<PeerId>> = LazyLock::new(|| FRIENDS.map(|number| key(number).id()).collect());
    ALL.contains(&peer)
}

fn guarded(number: u16) -> End {
    let identity = key(number);
    let mut transport = boot(&identity, &World { admission: Admission::Guarded, ..world() }, 0);
    // As if it had done the work.
    transport.key_rule = Admission::Relaxed;
    (Contact::new(identity.id(), ([10, 0, 0, 1], number).into()), transport)
}

/// Gives `to` what `from` has for it, and loses the rest.
fn pass(now: Time, from: &mut End, to: &mut End) {
    for (_, datagram) in flush(&mut from.1, now).into_iter().filter(|(addr, _)| *addr == to.0.addr) {
        to.1.receive(now, from.0.addr, &datagram);
        to.1.make_room(now, is_friend);
    }
}

fn has_got_a_packet(end: &mut End) -> bool {
    end.1.arrivals.drain(..).map(|arrival| arrival.packets.len()).sum::<usize>() > 0
}

/// Says how many round trips it takes to get a packet through, if three will do.
fn deliver(now: Time, from: &mut End, to: &mut End) -> Option<usize> {
    send(&mut from.1, now, to.0, &packet(Lane::Prompt, 1, 0));
    (0..=3).find(|_| {
        pass(now, from, to);
        pass(now, to, from);
        has_got_a_packet(to)
    })
}

fn call(now: Time, number: u16, ip: [u8; 4], victim: &mut End) -> Option<usize> {
    let mut caller = guarded(number);
    caller.0.addr.set_ip(ip.into());
    deliver(now, &mut caller, victim)
}

#[test]
fn a_key_that_cost_nothing_finishes_no_handshake_whoever_dials() {
    for is_dialler in [true, false] {
        let (mut cheap, mut honest) = (guarded(1), guarded(2));
        honest.1.key_rule = Admission::Guarded;
        let (from, to) = if is_dialler { (&mut cheap, &mut honest) } else { (&mut honest, &mut cheap) };
        assert_eq!((deliver(Time(0), from, to), honest.1.usage.handshakes), (None, 0));
    }
}

#[test]
fn a_flood_of_calls_from_one_address_costs_few_handshakes_and_holds_up_nobody_else() {
    let (mut victim, mut now) = (guarded(5000), Time(0));
    let mut let_in = 0;
    for number in 1..=1000 {
        now += Duration::from_millis(5);
        let_in += usize::from(call(now, number, [203, 0, 113, 7], &mut victim).is_some());
        if number % 100 == 0 {
            assert_eq!(call(now, 2000 + number, [192, 0, 2, 1], &mut victim), Some(1));
        }
    }
    assert_eq!(let_in, MAX_PER_HOME);
}

#[test]
fn callers_from_many_addresses_neither_overfill_the_table_nor_oust_a_friend_nor_stop_a_dial() {
    let ([mut victim, mut friend, mut fellow], mut now) = ([5000, 5001, 5002].map(guarded), Time(0));
    assert_eq!(deliver(now, &mut friend, &mut victim), Some(1));
    for number in 0..MAX_SESSIONS as u16 + 100 {
        let [a, b] = number.to_be_bytes();
        now += Duration::from_micros(10);
        call(now, number, [198, 18, a, b], &mut victim);
    }
    assert_eq!(call(now, 5003, [192, 0, 2, 1], &mut victim), None, "the attack has filled all that it can");
    assert_eq!(deliver(now, &mut friend, &mut victim), Some(0));
    assert_eq!(deliver(now, &mut victim, &mut fellow), Some(1));

    // Nor can it be lured into dialling without end.
    for number in 0..MAX_SESSIONS as u16 {
        let nobody = Contact::new(PeerId(Hash::of(&number.to_be_bytes()).0), ([192, 0, 2, 2], 1 + number).into());
        send(&mut victim.1, now, nobody, &packet(Lane::Prompt, 1, 0));
    }
    assert_eq!(victim.1.sessions(), MAX_SESSIONS);

    let later = now + 2 * IDLE;
    flush(&mut victim.1, later);
    assert_eq!(call(later, 5003, [192, 0, 2, 1], &mut victim), Some(1));
}

#[test]
#[should_panic(expected = "known issue K70: the table is full")]
fn nor_do_they_keep_a_newcomer_out() {
    let (mut victim, mut now) = (guarded(5000), Time(0));
    for number in 0..MAX_SESSIONS as u16 + 100 {
        let [a, b] = number.to_be_bytes();
        now += Duration::from_micros(10);
        call(now, number, [198, 18, a, b], &mut victim);
    }
    assert!(call(now, 5003, [192, 0, 2, 1], &mut victim).is_some(), "known issue K70: the table is full");
}

#[test]
fn senders_that_one_forwarder_makes_up_leave_room_for_another_forwarders() {
    let ([mut victim, mut liar], mut honest, mut now) = ([5000, 5001].map(guarded), at([192, 0, 2, 1], 5002), Time(0));
    let mut is_let_in = |forwarder: &mut End, number: u16| {
        now += Duration::from_millis(10);
        assert!(deliver(now, forwarder, &mut victim).is_some());
        let (session, _) = forwarder.1.direct_session(victim.0.id).unwrap();
        let (mut caller, [a, b]) = (guarded(number), number.to_be_bytes());
        caller.0.addr.set_ip([198, 18, a, b].into());
        send(&mut caller.1, now, victim.0, &packet(Lane::Prompt, 1, 0));
        for _ in 0..2 {
            for (_, datagram) in flush(&mut caller.1, now) {
                let item = Item::Forwarded { from: caller.0.id, addr: caller.0.addr, datagram: datagram.into() };
                forwarder.1.queue_item(now, session, Class::Event, &item);
            }
            pass(now, forwarder, &mut victim);
            for (to, datagram) in flush(&mut victim.1, now) {
                let hearer = if to == caller.0.addr { &mut caller.1 } else { &mut forwarder.1 };
                hearer.receive(now, victim.0.addr, &datagram);
            }
        }
        has_got_a_packet(&mut victim)
    };
    let let_in = (0..MAX_SESSIONS as u16 / 3).filter(|&number| is_let_in(&mut liar, number)).count();
    assert!((1..MAX_SESSIONS / 4).contains(&let_in), "{let_in}");
    assert!(is_let_in(&mut honest, 4000));
}

/// A sender that the forwarder has made up calls, and sends a packet. With `is_direct` it ends the handshake from its own address.
fn call_through(now: Time, forwarder: &mut End, caller: &mut End, victim: &mut End, is_direct: bool) -> bool {
    deliver(now, forwarder, victim);
    send(&mut caller.1, now, victim.0, &packet(Lane::Prompt, 1, 0));
    exchange_through(now, forwarder, caller, victim);
    if is_direct {
        pass(now, caller, victim)
    } else {
        exchange_through(now, forwarder, caller, victim)
    }
    has_got_a_packet(victim)
}

fn exchange_through(now: Time, forwarder: &mut End, caller: &mut End, victim: &mut End) {
    let Some((session, _)) = forwarder.1.direct_session(victim.0.id) else { return };
    for (_, datagram) in flush(&mut caller.1, now) {
        let item = Item::Forwarded { from: caller.0.id, addr: caller.0.addr, datagram: datagram.into() };
        forwarder.1.queue_item(now, session, Class::Event, &item);
    }
    pass(now, forwarder, victim);
    for (to, datagram) in flush(&mut victim.1, now) {
        let hearer = if to == caller.0.addr { &mut caller.1 } else { &mut forwarder.1 };
        hearer.receive(now, victim.0.addr, &datagram);
    }
}

fn at(ip: [u8; 4], number: u16) -> End {
    let mut end = guarded(number);
    end.0.addr.set_ip(ip.into());
    end
}

#[test]
fn a_forwarder_gets_no_more_sessions_by_having_many_keys_or_by_taking_its_senders_direct() {
    for (keys, is_direct) in [(4, false), (1, true)] {
        let (mut victim, mut now) = (guarded(5000), Time(0));
        let mut liars = Vec::from_iter((0..keys).map(|key| at([203, 0, 113, 7], 5001 + key)));
        for number in 0..MAX_SESSIONS as u16 / 3 {
            now += Duration::from_millis(10);
            let (liar, caller) = (&mut liars[usize::from(number % keys)], &mut at([203, 0, 113, 7], number));
            call_through(now, liar, caller, &mut victim, is_direct);
        }
        assert!((MAX_PER_HOME..MAX_SESSIONS / 4).contains(&victim.1.sessions()), "{}", victim.1.sessions());
        let (honest, friend) = (&mut at([192, 0, 2, 1], 6000), &mut at([192, 0, 2, 2], 6001));
        assert!(call_through(now, honest, friend, &mut victim, is_direct));
    }
}

#[test]
fn callers_who_pose_as_forwarders_at_a_few_addresses_give_way_to_newcomers() {
    let (mut victim, mut now) = (guarded(5000), Time(0));
    let mut liars = Vec::from_iter((0..7).map(|it| at([203, 0, 113, it], 5001 + u16::from(it))));
    for number in 0..MAX_SESSIONS as u16 {
        now += Duration::from_micros(1500);
        let (liar, [a, b]) = (&mut liars[usize::from(number % 7)], number.to_be_bytes());
        call_through(now, liar, &mut at([198, 18, a, b], number), &mut victim, false);
    }
    let full = victim.1.sessions();
    assert_eq!(full, MAX_SESSIONS - 256, "the attack has filled all that it can");

    let (honest, hidden) = (&mut at([192, 0, 2, 1], 6000), &mut at([192, 0, 2, 2], 6001));
    assert!(call_through(now, honest, hidden, &mut victim, false));
    assert_eq!((call(now, 6002, [192, 0, 2, 3], &mut victim), victim.1.sessions()), (Some(2), full));
}

#[test]
fn callers_at_any_number_of_addresses_give_way_in_time_and_those_who_belong_never_do() {
    let (mut victim, mut now) = (guarded(5000), Time(0));
    for friend in FRIENDS {
        now += Duration::from_millis(100);
        assert!(call(now, friend, [192, 0, 2, 1], &mut victim).is_some());
    }
    for number in 0..MAX_SESSIONS as u16 {
        let [a, b] = number.to_be_bytes();
        call(now, number, [198, 18, a, b], &mut victim);
    }
    assert_eq!(victim.1.sessions(), MAX_SESSIONS - 256, "the attack has filled all that it can");
    assert_eq!(call(now + GRACE, 6000, [192, 0, 2, 2], &mut victim), Some(2));
    assert!(FRIENDS.into_iter().all(|friend| victim.1.has_session(key(friend).id())));
}

#[test]
fn callers_who_have_come_and_gone_leave_room_for_a_link_to_the_next() {
    let mut links = Links::new(&identity(0), &world(), RULES, Rng::with_seed(1), Time(0));
    // No greeting is sent, so none of them has a session.
    links.set_filter(Some(Box::new(|_, _| false)));
    let callers = (0..MAX_LINKS).map(|it| Contact::new(PeerId(Hash::of(&it.to_le_bytes()).0), contact(2).addr));
    for caller in [contact(1)].into_iter().chain(callers).chain([contact(3)]) {
        links.inject(Time(0), caller, crate::frame::Frame::Message.alone(Lane::Prompt));
        links.set_admitted(contact(1).id, true);
    }
    assert!(links.heard(contact(1).id) && links.heard(contact(3).id));
}

#[test]
fn what_a_forwarders_senders_hoard_between_them_does_not_cost_a_friend_its_session() {
    let ([mut victim, mut friend], mut liar, mut now) =
        ([5000, 5001].map(guarded), at([203, 0, 113, 7], 5002), Time(0));
    assert!(deliver(now, &mut friend, &mut victim).is_some());
    let hoard = |victim: &mut End, peer: PeerId, len| {
        let id = victim.1.peers[&peer][0];
        victim.1.session(id).queue_message(Time(0), Class::Repair, packet(Lane::Bulk, 1, len), false);
        victim.1.settle(Time(0), id);
    };
    let mut senders = Vec::new();
    for number in 0..40 {
        now += Duration::from_millis(10);
        let caller = &mut at([198, 18, 0, number], number.into());
        assert!(call_through(now, &mut liar, caller, &mut victim, false));
        senders.push(caller.0.id);
    }
    hoard(&mut victim, friend.0.id, MAX_MESSAGE / 2);
    senders.into_iter().for_each(|sender| hoard(&mut victim, sender, MAX_MESSAGE / 4));
    victim.1.evict_hoarders();
    assert!(victim.1.memory <= MAX_MEMORY && victim.1.peers.contains_key(&friend.0.id));
}

#[test]
fn a_peer_that_everybody_calls_can_still_call_somebody() {
    let mut links = Links::new(&identity(0), &world(), RULES, Rng::with_seed(1), Time(0));
    for caller in 0..MAX_LINKS {
        let caller = Contact::new(PeerId(Hash::of(&caller.to_le_bytes()).0), contact(2).addr);
        links.inject(Time(0), caller, crate::frame::Frame::Message.alone(Lane::Prompt));
    }
    links.send(Time(0), &contact(1), Class::Lookup, "hello".into(), Blob::default());
    assert!(links.contact(contact(1).id).is_some());
}

#[test]
fn senders_who_hoard_unfinished_messages_do_not_shut_out_a_whole_one() {
    const HOARDERS: usize = MAX_MEMORY / MAX_MESSAGE + 2;
    let mut network = Network::of(HOARDERS + 2);
    let endless = packet(Lane::Bulk, 1, MAX_MESSAGE);
    (2..HOARDERS + 2).for_each(|hoarder| network.send(hoarder, contact(0), &endless));
    let mut most = 0;
    while network.peers[2..].iter().all(|hoarder| hoarder.memory > MAX_MESSAGE / 64 || hoarder.sessions() == 0) {
        network.run(ONE_WAY);
        most = most.max(network.peers[0].memory);
    }
    network.peers.truncate(2);
    assert!((MAX_MEMORY / 8 * 7..=MAX_MEMORY).contains(&most), "{most}");
    network.send(1, contact(0), &packet(Lane::Bulk, 2, MAX_MESSAGE / 2));
    network.run(10 * SECOND);
    assert_eq!(network.numbers(0), [2]);
}

#[test]
fn a_session_that_only_confirms_indirect_probes_is_given_up_before_its_keys_wear_out() {
    let mut network = Network::connected();
    let (session, _) = network.peers[1].direct_session(contact(0).id).unwrap();
    while matches!(&network.peers[1].sessions[&session].stage, Stage::Open(cipher) if !cipher.is_spent()) {
        network.peers[1].session(session).datagram(network.now, false, &[0], &[]);
    }
    network.run(SWEEP);
    assert!(!network.peers[1].sessions.contains_key(&session));
}
