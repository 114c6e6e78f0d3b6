//! Real peers behind the kernel's own NAT, on uplinks of 3 Mbit/s. No peer is told anything of its network.

mod addresses;
mod dht;
mod discovery;
mod doors;
mod five_friends;
mod internet;
mod narrow_path;
mod punching;
mod silence;

use api::Status;
use internet::{Internet, Line, eventually};
use wire::Reach;

#[track_caller]
fn until(net: &Internet, house: usize, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    eventually(&format!("peer {house} {what}"), || net.status(house).filter(&holds))
}

/// Everybody says something, and then everybody sees all that has been `said`, now or earlier.
fn talk(net: &Internet, said: &mut Vec<String>) {
    for house in net.running() {
        let words = format!("line-{}-from-{house}", said.len());
        eventually(&format!("peer {house} to be heard"), || net.cli(house, &["act", "say", &words]));
        said.push(words);
    }
    for house in net.running() {
        let fresh = || net.cli(house, &["look", "--json"]).filter(|scene| !is_stale(scene));
        let scene = eventually(&format!("peer {house} to see the cell"), fresh);
        assert!(said.iter().all(|words| scene.contains(words)), "peer {house} misses some of {said:?} in {scene}");
    }
}

fn is_stale(scene: &str) -> bool {
    serde_json::from_str::<serde_json::Value>(scene).unwrap()["stale"] != false
}

#[test]
fn peers_behind_routers_play_together_while_addresses_change_and_go_betweens_leave() {
    let Some(mut net) = Internet::new() else { return };
    let mut said = Vec::new();
    let founder = net.settle(Line::Open, &["new"]);
    let open = [founder, net.join(Line::Open, founder)];
    let cone = net.join(Line::PortRestricted, founder);
    until(&net, cone, "to have a go-between", |it| it.go_between.is_some());
    let other_cone = net.join(Line::PortRestricted, cone);
    let symmetric = net.join(Line::Symmetric, other_cone);
    talk(&net, &mut said);

    // The cones have punched through to each other, and neither can to the symmetric one.
    for (house, reach, detours) in
        [(cone, Reach::Cone, 1), (other_cone, Reach::Cone, 1), (symmetric, Reach::Symmetric, 2)]
    {
        let is_placed = |it: &Status| {
            it.go_between.is_some() && (it.reach, it.partners, it.partners_down, it.detours) == (reach, 4, 0, detours)
        };
        let status = until(&net, house, "to know its router and its partners", is_placed);
        assert_eq!(status.addr.ip().to_string(), format!("203.0.113.{}", house + 1));
    }
    assert!(net.cli(symmetric, &["doctor"]).unwrap().contains("symmetric"));

    for (house, to) in [(cone, "203.0.113.101"), (open[1], "203.0.113.102")] {
        net.renumber(house, to);
        until(&net, house, "to learn its new address", |it| it.addr.ip().to_string() == to && it.partners_down == 0);
        talk(&net, &mut said);
    }
    for house in [cone, other_cone] {
        until(&net, house, "to know that it is still hidden", |it| it.reach.is_hidden() && it.go_between.is_some());
    }

    let named = until(&net, symmetric, "to have a go-between", |it| it.go_between.is_some()).go_between;
    net.kill(open.into_iter().find(|house| net.status(*house).map(|it| it.peer) == named).expect("it is open"));
    until(&net, symmetric, "to have another go-between", |it| it.go_between.is_some() && it.go_between != named);
    talk(&net, &mut said);

    let invite = net.invite(symmetric);
    net.kill(symmetric);
    net.settle(Line::Symmetric, &["join", &invite]);
    talk(&net, &mut said);
}

#[test]
fn a_peer_with_only_ipv6_plays_with_one_that_has_only_ipv4_through_one_that_has_both() {
    let Some(mut net) = Internet::new() else { return };
    let founder = net.settle(Line::OnlyV6, &["new", "--listen", "[2001:db8::1]:7470"]);
    let both = net.join(Line::BothFamilies, founder);
    until(&net, founder, "to have a partner", |it| it.partners == 1);
    let only_v4 = net.join(Line::PortRestricted, both);
    talk(&net, &mut Vec::new());
    until(&net, only_v4, "to host with both", |it| (it.partners, it.partners_down, it.detours) == (2, 0, 1));
}
