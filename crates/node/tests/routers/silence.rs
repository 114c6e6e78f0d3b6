//! Whoever gets no answer is told the causes that there may be, and no others.

use api::Cause;

use crate::internet::{Internet, Line};
use crate::until;

/// Both `status` and `doctor` say it, and the doctor calls it a problem.
#[track_caller]
fn assert_told(net: &Internet, house: usize, cause: Cause, saying: &str) {
    until(net, house, "to wait", |it| it.waiting.iter().any(|it| it.cause == cause));
    for (command, code) in [("status", 0), ("doctor", 1)] {
        let output = net.driftmoor(house, &[command]).output().unwrap();
        let words = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().split_whitespace()).join(" ");
        assert!(output.status.code() == Some(code) && words.contains(saying), "{words}");
        assert!(!["report a bug", "--listen", "none is online"].iter().any(|wrong| words.contains(wrong)), "{words}");
    }
}

#[test]
fn blocked_udp_and_a_missing_network_are_named_and_play_starts_once_they_are_mended() {
    let Some(mut net) = Internet::new() else { return };
    let (founder, guest) = (net.settle(Line::Open, &["new"]), net.build(Line::Open));
    let run = |net: &Internet, script| net.houses[guest].machine.run(script);
    run(&net, "ip link set dev wan down");
    net.start(guest, &["join", &net.invite(founder), "--dht", "203.0.113.99:6881"]);
    assert_told(&net, guest, Cause::Isolated, "This machine is on no network");

    run(&net, "nft 'table inet wall { chain out { type filter hook output priority 0; meta l4proto udp drop; }; }'");
    run(&net, "ip link set dev wan up; ip route add default dev wan");
    until(&net, guest, "to have asked the DHT", |it| it.dht_answers.is_some() && !it.addr.ip().is_loopback());
    assert_told(&net, guest, Cause::Isolated, "most likely blocks UDP");

    run(&net, "nft flush ruleset");
    for house in [guest, founder] {
        until(&net, house, "to vote with the other", |it| it.hosted.iter().any(|cell| cell.voters.len() == 2));
    }
    run(&net, "ip link set dev wan down");
    assert_told(&net, guest, Cause::Voters, "This machine is on no network");
}
