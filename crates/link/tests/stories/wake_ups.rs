//! What the links do at a moment when they are awake anyway, so that no timer has to wake them.

use driftmoor_link::{Care, Class};
use wire::Blob;

use crate::net::{Net, ms};

#[test]
fn a_second_copy_leaves_with_the_first_on_a_clean_line_and_after_it_on_a_lossy_one() {
    let gaps = [0.0, 0.15].map(|loss| {
        let mut net = Net::settled(9, 4);
        net.nodes[0].loss = loss;
        net.run(ms(30_000));
        net.forget();
        let (to, head) = (net.nodes[1].contact, vec![7; 500].into());
        net.with(0, |links, now| links.send_with(now, &to, Class::Vote, Care::Twice, head, Blob::default()));
        net.run(ms(10));
        let times = Vec::from_iter(net.nodes[0].sent.iter().filter(|it| (500..700).contains(&it.1)).map(|it| it.0));
        assert_eq!(times.len(), 2);
        times[1] - times[0]
    });
    assert_eq!(gaps, [ms(0), ms(3)]);
}

#[test]
fn most_pings_of_a_busy_peer_leave_while_it_is_awake_anyway() {
    let mut net = Net::settled(20, 4);
    net.run(ms(60_000));
    net.forget();
    let mut at_its_turns = 0;
    for _ in 0..600 {
        let before = net.nodes[0].sent.len();
        net.with(0, |_, _| ());
        at_its_turns += net.nodes[0].sent.len() - before;
        net.run(ms(100));
    }
    // It has 19 partners, and the turn with each once in 7.6 s. Some of those pings ride on arrivals instead.
    assert!((60..=150).contains(&at_its_turns), "{at_its_turns} of about 150");
    assert_eq!(net.reports(driftmoor_link::Health::Down), 0);
}
