//! Symmetric routers in a world with no open peer.

use std::time::{Duration, Instant};

use crate::dht::internet_with_a_dht;
use crate::internet::{Internet, Line, eventually};
use crate::{talk, until};

/// A quarter of the smallest tables in home routers.
const MOST_ENTRIES: usize = 1100;
/// By then a lone founder reads the DHT as seldom as it ever will.
const RESTED: Duration = Duration::from_secs(45);

/// The count includes lapsed entries until the kernel comes across them, as it does when it lists the table.
fn entries(net: &Internet, house: usize) -> usize {
    let mut shell = net.houses[house].router.as_ref().unwrap().command("sh");
    let script = "cat /proc/net/nf_conntrack > /dev/null; cat /proc/sys/net/netfilter/nf_conntrack_count";
    let count = shell.args(["-c", script]).output().unwrap().stdout;
    String::from_utf8(count).unwrap().trim().parse().unwrap()
}

fn meet(lines: [Line; 2]) {
    let Some((mut net, nodes)) = internet_with_a_dht() else { return };
    let founder = net.settle(lines[0], &["new", "--dht", &nodes]);
    std::thread::sleep(RESTED);
    let (invite, guest, mut most) = (net.invite(founder), net.build(lines[1]), [0; 2]);
    let began = Instant::now();
    net.start(guest, &["join", &invite, "--dht", &nodes]);
    eventually("the guest to be in play", || {
        most = [founder, guest].map(|house| most[house].max(entries(&net, house)));
        net.status(guest)?.cell
    });
    println!("in play after {:.1?}, with at most {most:?} entries in the routers", began.elapsed());
    assert!(most.iter().all(|entries| *entries < MOST_ENTRIES), "{most:?}");
    talk(&net, &mut Vec::new());
    for house in [founder, guest] {
        let status = until(&net, house, "to host with its friend", |it| (it.partners, it.partners_down) == (1, 0));
        assert_ne!(status.reach, wire::Reach::Open);
    }
}

#[test]
fn a_guest_behind_a_symmetric_router_meets_a_founder_behind_an_ordinary_one() {
    meet([Line::PortRestricted, Line::Symmetric]);
}

#[test]
fn a_guest_behind_an_ordinary_router_meets_a_founder_behind_a_symmetric_one() {
    meet([Line::Symmetric, Line::PortRestricted]);
}

#[test]
fn two_behind_symmetric_routers_are_told_why_they_cannot_meet_and_do_once_a_third_comes() {
    let Some((mut net, nodes)) = internet_with_a_dht() else { return };
    let founder = net.settle(Line::Symmetric, &["new", "--dht", &nodes, "--listen", "[::]:7470"]);
    let guest = net.build(Line::Symmetric);
    net.start(guest, &["join", &net.invite(founder), "--dht", &nodes, "--listen", "[::]:7470"]);
    for (house, friends) in [(founder, "at 203.0.113.2,"), (guest, "at 203.0.113.1,")] {
        let words = || Some(Vec::from_iter(net.cli(house, &["status"])?.split_whitespace()).join(" "));
        let told = eventually("the cause", || words().filter(|it| it.contains(friends)));
        assert!(told.contains("Your router is symmetric") && told.contains("forward UDP port 7470"), "{told}");
    }
    net.settle(Line::PortRestricted, &["join", &net.invite(founder), "--dht", &nodes]);
    talk(&net, &mut Vec::new());
}

#[test]
fn a_peer_behind_a_symmetric_router_finds_its_friends_again_when_the_only_open_peer_has_gone() {
    let Some((mut net, nodes)) = internet_with_a_dht() else { return };
    let (open, mut said) = (net.settle(Line::Open, &["new", "--dht", &nodes]), Vec::new());
    let friends = [Line::PortRestricted, Line::PortRestricted, Line::Symmetric]
        .map(|line| net.settle(line, &["join", &net.invite(open), "--dht", &nodes]));
    until(&net, friends[2], "to know its router", |it| (it.partners, it.partners_down, it.detours) == (3, 0, 2));
    talk(&net, &mut said);
    net.kill(open);
    talk(&net, &mut said);
    assert!(net.log(friends[2]).contains("a hole has been punched"));
    for house in friends {
        assert_ne!(net.status(house).unwrap().reach, wire::Reach::Open);
    }
}
