//! Strangers who talk without a handshake, and callers who are waited for.

use driftmoor_link::{Brief, Care, Class, Output};
use wire::{Blob, Bytes, Contact, Time};

use crate::net::{Net, ms};

const ASKER: usize = 0;
const ASKED: usize = 1;
const THIRD: usize = 2;

fn text(len: usize) -> Bytes {
    (0..len).map(|n| (n % 251) as u8).collect()
}

fn strangers(seed: u64, answer_len: usize) -> Net {
    let mut net = Net::strangers(3, seed);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    net.nodes[ASKED].answer = Some(text(answer_len));
    net
}

fn say(net: &mut Net, (from, to): (usize, usize), (care, brief): (Care, Brief), head: Bytes) {
    let to = net.nodes[to].contact;
    net.with(from, |links, now| {
        assert!(links.prefers_briefly(now, &to, head.len(), true));
        links.send_briefly(now, &to, (Class::Event, care), brief, head)
    });
}

fn ask(net: &mut Net, answer_len: usize) {
    say(net, (ASKER, ASKED), (Care::Reliable, Brief::Question { answer_len }), text(9));
}

fn state(net: &mut Net, pair: (usize, usize), head: Bytes) {
    say(net, pair, (Care::Reliable, Brief::Statement), head);
}

fn heads(net: &Net, n: usize) -> Vec<Bytes> {
    net.inbox(n).into_iter().map(|(_, head, _)| head).collect()
}

fn questions(net: &Net, n: usize) -> usize {
    net.nodes[n].log.iter().filter(|(_, output)| matches!(output, Output::Question { .. })).count()
}

fn dials(net: &Net) -> u64 {
    net.nodes.iter().map(|node| node.links.usage().dials).sum()
}

/// In round trips, rounded down.
fn answered_after(net: &Net) -> u32 {
    (net.inbox(ASKER)[0].0 - Time(0)).div_duration_f32(2 * net.distance(ASKER, ASKED)) as u32
}

#[test]
fn a_question_is_answered_in_one_round_trip_if_it_has_paid_for_the_answer_and_else_in_two() {
    for (answer_len, paid, round_trips) in [(60, 0, 1), (800, 1000, 1), (1800, 2100, 1), (800, 0, 2), (3500, 2100, 2)] {
        let mut net = strangers(1, answer_len);
        (net.jitter, net.nodes[ASKED].last_mile) = (ms(0), 30.0);
        ask(&mut net, paid);
        net.run(ms(2000));
        assert_eq!((heads(&net, ASKER), questions(&net, ASKED)), (vec![text(answer_len)], 1));
        assert_eq!((answered_after(&net), dials(&net)), (round_trips, 0), "{answer_len} bytes for {paid}");
    }
}

#[test]
fn long_statements_arrive_in_order_and_what_is_lost_twice_goes_on_a_session() {
    let (mut sessions, said) = (0, [text(3000), text(5), text(1200)]);
    for seed in 0..200 {
        let mut net = strangers(seed, 1);
        net.nodes[ASKED].loss = 0.1;
        said.iter().for_each(|head| state(&mut net, (ASKER, ASKED), head.clone()));
        net.run(ms(10_000));
        match dials(&net) {
            0 => assert_eq!(heads(&net, ASKED), said, "seed {seed}"),
            _ => assert!(said.iter().all(|head| heads(&net, ASKED).contains(head)), "seed {seed}"),
        }
        sessions += usize::from(dials(&net) > 0);
    }
    assert!((1..60).contains(&sessions), "{sessions}");
}

#[test]
fn a_hidden_peer_answers_through_its_rendezvous_peer_and_nobody_shakes_hands() {
    let mut net = strangers(2, 800);
    net.hidden.extend([ASKER, ASKED]);
    net.form(vec![ASKED, THIRD]);
    net.run(ms(3000));
    net.nodes[ASKED].contact.via = Some(net.nodes[THIRD].contact.into());
    let before = dials(&net);
    ask(&mut net, 1000);
    state(&mut net, (ASKER, ASKED), text(2000));
    net.run(ms(1000));
    state(&mut net, (ASKED, ASKER), text(7));
    net.run(ms(1000));
    assert_eq!((heads(&net, ASKER), heads(&net, ASKED)), (vec![text(800), text(7)], vec![text(2000)]));
    assert_eq!(dials(&net), before);
}

#[test]
fn across_a_cut_or_a_narrow_path_a_question_goes_on_a_session() {
    for is_cut in [true, false] {
        let mut net = strangers(3, 800);
        net.form(vec![ASKER, THIRD]);
        net.run(ms(3000));
        if is_cut {
            net.cut(ASKER, ASKED)
        } else {
            net.nodes[ASKED].mtu = 600
        }
        ask(&mut net, 1000);
        net.run(ms(3000));
        assert_eq!(heads(&net, ASKED), [text(9)], "{is_cut}");
    }
}

#[test]
fn a_peer_whose_exchanges_all_fail_dials_at_once_for_a_while() {
    let mut net = Net::strangers(10, 8);
    net.nodes[ASKER].mtu = 600;
    for asked in 1..9 {
        say(&mut net, (ASKER, asked), (Care::Reliable, Brief::Question { answer_len: 1000 }), text(9));
    }
    let would_open = [1000, 2000].map(|millis| {
        net.run(ms(millis));
        net.nodes[ASKER].links.prefers_briefly(net.now, &net.nodes[9].contact, 9, true)
    });
    assert_eq!(would_open, [false, true]);
}

/// All that the asked peer has received of a question and a statement.
fn overheard(net: &mut Net) -> Vec<Vec<u8>> {
    net.tap = Some((ASKED, Vec::new()));
    ask(net, 500);
    state(net, (ASKER, ASKED), text(300));
    net.run(ms(1000));
    assert_eq!(heads(net, ASKED), [text(300)]);
    net.tap.take().into_iter().flat_map(|(_, all)| all).map(|(_, datagram)| datagram).collect()
}

#[test]
fn a_replay_is_at_most_a_question_and_draws_no_more_bytes_than_it_has() {
    for (answer_len, has_forgotten) in [(300, true), (3000, true), (300, false)] {
        let mut net = strangers(4, answer_len);
        let datagrams = overheard(&mut net);
        net.kill(ASKER);
        net.run(ms(if has_forgotten { 40_000 } else { 1000 }));
        net.forget();
        let forged = net.nodes[THIRD].contact.addr;
        for datagram in datagrams.iter().chain(&datagrams) {
            net.with(ASKED, |links, now| links.receive(now, forged, datagram));
        }
        net.run(ms(40_000));
        let sent: usize = net.nodes[ASKED].sent.iter().map(|&(_, size, _)| size).sum();
        assert!(sent <= datagrams[0].len() + 28, "{sent}");
        assert_eq!((heads(&net, ASKED).len(), questions(&net, ASKED)), (0, usize::from(has_forgotten)));
        assert!(net.nodes[ASKED].log.iter().all(|(_, output)| !matches!(output, Output::Met(_))));
        assert_eq!(dials(&net), 0);
    }
}

#[test]
fn a_datagram_that_is_altered_or_meant_for_another_draws_nothing() {
    let mut net = strangers(5, 300);
    let (opening, from) = (overheard(&mut net).remove(0), net.nodes[ASKER].contact.addr);
    net.restart(ASKED);
    net.forget();
    net.with(THIRD, |links, now| links.receive(now, from, &opening));
    for place in 1..opening.len() {
        let mut altered = opening.clone();
        altered[place] ^= 1;
        net.with(ASKED, |links, now| links.receive(now, from, &altered));
        net.with(ASKED, |links, now| links.receive(now, from, &opening[..place]));
        net.run(ms(200));
    }
    assert!([ASKED, THIRD].iter().all(|&n| net.nodes[n].sent.is_empty() && net.nodes[n].log.is_empty()));
}

#[test]
fn spare_messages_are_not_acknowledged() {
    let mut net = strangers(6, 0);
    net.nodes[ASKED].answer = None;
    for _ in 0..100 {
        say(&mut net, (ASKER, ASKED), (Care::IfEasy, Brief::Question { answer_len: 0 }), text(60));
        net.run(ms(400));
    }
    assert_eq!((questions(&net, ASKED), heads(&net, ASKED).len(), dials(&net)), (1, 99, 0));
    assert!(net.nodes[ASKED].sent.len() <= 5);
}

#[test]
fn a_peer_whose_call_is_expected_is_dialled_only_if_it_does_not_call() {
    for calls in [true, false] {
        let mut net = strangers(7, 1);
        let (caller, host): (Contact, Contact) = (net.nodes[ASKER].contact, net.nodes[ASKED].contact);
        net.with(ASKED, |links, now| links.expect_call(now, caller.id));
        net.send(ASKED, ASKER, Class::Event, text(5), Blob::default());
        net.run(ms(300));
        if calls {
            net.with(ASKER, |links, now| links.check(now, host));
        }
        net.run(ms(if calls { 300 } else { 1000 }));
        assert_eq!((heads(&net, ASKER), net.nodes[ASKED].links.usage().dials), (vec![text(5)], u64::from(!calls)));
    }
}

#[test]
fn a_question_that_others_could_answer_is_dialled_only_if_nobody_answers() {
    for has_an_answer in [true, false] {
        let mut net = strangers(9, 800);
        net.kill(THIRD);
        let how = (Care::Repeated, Brief::Question { answer_len: 1000 });
        if has_an_answer {
            say(&mut net, (ASKER, ASKED), how, text(9));
        }
        say(&mut net, (ASKER, THIRD), how, text(9));
        net.run(ms(1500));
        let would_ask_again = net.nodes[ASKER].links.prefers_briefly(net.now, &net.nodes[THIRD].contact, 9, true);
        assert_eq!((dials(&net) == 0, would_ask_again), (has_an_answer, has_an_answer));
    }
}

#[test]
fn a_peer_that_many_ask_dials_nobody_for_an_answer_that_was_lost() {
    for (askers, dials_back) in [(1, true), (30, false)] {
        let mut net = Net::strangers(31, 10);
        net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
        let (host, asker) = (30, net.nodes[ASKER].contact);
        state(&mut net, (ASKER, host), text(9));
        net.run(ms(400));
        net.kill(ASKER);
        (1..askers).for_each(|n| state(&mut net, (n, host), text(9)));
        net.with(host, |links, now| {
            links.send_briefly(now, &asker, (Class::Event, Care::Reliable), Brief::Statement, text(500))
        });
        net.run(ms(1500));
        assert_eq!(net.nodes[host].links.usage().dials > 0, dials_back);
    }
}

#[test]
fn a_peer_whose_line_is_full_of_entries_still_hears_strangers_at_once() {
    let mut net = Net::strangers(33, 11);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    net.with(ASKED, |links, now| links.set_max_kbit(now, Some(1000)));
    net.form(vec![ASKED, THIRD]);
    net.run(ms(3000));
    (0..400).for_each(|_| net.send(ASKED, THIRD, Class::Commit, text(1000), Blob::default()));
    net.run(ms(200));
    let before = dials(&net);
    (3..33).for_each(|n| state(&mut net, (n, ASKED), text(9)));
    net.run(ms(250));
    assert_eq!(heads(&net, ASKED).len(), 30);
    net.run(ms(1500));
    assert_eq!(dials(&net), before);
}

#[test]
fn across_a_cut_a_go_between_carries_a_statement_without_a_handshake_and_a_call_without_a_scout() {
    const PARTNER: usize = 3;
    for is_call in [false, true] {
        let mut net = Net::strangers(4, 12);
        net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
        net.form(vec![ASKED, THIRD]);
        net.form(vec![ASKER, PARTNER]);
        net.run(ms(3000));
        net.cut(ASKER, ASKED);
        let (asked, third, before) = (net.id(ASKED), net.nodes[THIRD].contact, net.nodes[ASKED].links.usage().calls);
        net.with(ASKER, |links, now| links.suggest_go_betweens(now, asked, &[third]));
        match is_call {
            true => net.send(ASKER, ASKED, Class::Event, text(900), Blob::default()),
            false => state(&mut net, (ASKER, ASKED), text(900)),
        }
        net.run(ms(1500));
        assert_eq!(heads(&net, ASKED), [text(900)]);
        assert_eq!(net.nodes[ASKED].links.usage().calls - before, u64::from(is_call));
    }
}
