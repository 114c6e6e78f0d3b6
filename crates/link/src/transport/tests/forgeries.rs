//! What an eavesdropper can make of the datagrams that it sees.

use super::*;
use crate::transport::datagram::Header;
use crate::transport::tokens::Token;

#[test]
fn a_reset_ends_a_session_only_with_the_token_of_its_other_end() {
    for (victim, other) in [(0, 1), (1, 0)] {
        let mut network = Network::connected();
        let session = *network.peers[victim].sessions.keys().next().unwrap();
        let header = Header { session, sent: Stamp::default(), echo: None };
        // Any peer that does not know the session will make a reset for it.
        let reset_by = |peer| {
            let mut oracle = boot(&identity(peer), &world(), 7);
            oracle.receive(Time(0), contact(9).addr, &header.write(None, &[0x40; 40]));
            flush(&mut oracle, Time(0)).remove(0).1
        };
        let resets = [header.write(None, &[]), header.write_reset(Token::default()), reset_by(2), reset_by(other)];
        let sessions_after = resets.map(|reset| {
            network.peers[victim].receive(network.now, contact(other).addr, &reset);
            network.peers[victim].sessions()
        });
        assert_eq!(sessions_after, [1, 1, 1, 0]);
    }
}

#[test]
fn a_call_that_is_repeated_while_it_waits_does_not_give_the_reset_token_away() {
    let mut network = Network::of(2);
    network.say(0, 1, 1);
    let (_, call) = flush(&mut network.peers[0], Time(0)).remove(0);
    (0..2).for_each(|_| network.peers[1].receive(Time(0), contact(0).addr, &call));
    let token = network.peers[1].tokens.reset(Datagram::parse(&call).unwrap().header.session);
    let sent = flush(&mut network.peers[1], Time(0));
    assert!(!sent.is_empty() && sent.iter().all(|(_, it)| Datagram::parse(it).unwrap().reset != Some(token)));
}

#[test]
fn a_handshake_whose_last_packet_comes_from_elsewhere_opens_where_it_was_answered() {
    let mut network = Network::of(2);
    network.say(0, 1, 1);
    network.run(2 * ONE_WAY);
    network.in_flight.iter_mut().take(1).for_each(|(_, from, ..)| *from = 7);
    network.run(ONE_WAY);
    assert_eq!(network.peers[1].direct_session(contact(0).id).unwrap().1, contact(0).addr);
}

#[test]
fn a_retry_token_proves_only_its_own_address_and_not_for_long() {
    let mut network = Network::of(2);
    network.say(0, 1, 1);
    let [dialler, listener] = &mut network.peers[..] else { unreachable!() };
    let mut hear = |now, from: usize, bytes: &[u8]| {
        let (call, origin) = (Datagram::parse(bytes)?, listener.tokens.origin(Path::Direct(contact(from).addr)));
        listener.endpoint.receive(now, call.header.session, origin.0, call.quic)
    };
    let (_, first) = flush(dialler, Time(0)).remove(0);
    let retry = hear(Time(0), 0, &first).unwrap().retry().unwrap();
    dialler.receive(Time(0), contact(1).addr, &Datagram::parse(&first).unwrap().header.write(None, &retry));
    let (_, second) = flush(dialler, Time(0)).remove(0);
    let is_proven = [(1, 0), (1, 7), (60, 0)]
        .map(|(seconds, from)| hear(Time(0) + seconds * SECOND, from, &second).is_some_and(|it| it.is_proven()));
    assert_eq!(is_proven, [true, false, false]);
}

#[test]
fn what_binds_a_retry_token_to_an_address_differs_by_peer_and_by_boot() {
    let origin = |peer, entropy| boot(&identity(peer), &world(), entropy).tokens.origin(Path::Direct(contact(7).addr));
    assert!(origin(0, 0) != origin(1, 0) && origin(0, 0) != origin(0, 1));
}
