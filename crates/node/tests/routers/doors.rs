//! Friends whose network passes no UDP.

use crate::internet::{Internet, Line};
use crate::{talk, until};

pub const NO_UDP: &str =
    "nft 'table inet wall { chain out { type filter hook output priority 0; meta l4proto udp drop; }; }'";

#[test]
fn friends_without_udp_play_through_a_door_on_port_443_until_udp_returns() {
    let Some(mut net) = Internet::new() else { return };
    // No authority is there, and no peer minds that.
    let door = net.settle(Line::Open, &["new", "--door", "203.0.113.1", "--door-acme", "https://127.0.0.1:9/dir"]);
    let (cone, mut said) = (net.join(Line::PortRestricted, door), Vec::new());
    net.join(Line::Symmetric, door);
    let walled = [(); 2].map(|()| {
        let house = net.build(Line::PortRestricted);
        net.houses[house].machine.run(NO_UDP);
        net.start(house, &["join", &net.invite(cone)]);
        house
    });
    talk(&net, &mut said);
    for house in net.running() {
        let status = until(&net, house, "to host with all", |it| (it.partners, it.partners_down) == (4, 0));
        assert_eq!(status.through_door.as_deref(), walled.contains(&house).then_some("https://203.0.113.1"));
    }
    assert!(net.cli(walled[0], &["status"]).unwrap().contains("passes no UDP"));

    net.houses[walled[0]].machine.run("nft flush ruleset");
    until(&net, walled[0], "to leave its door", |it| it.through_door.is_none() && it.partners_down == 0);
    net.houses[cone].machine.run(NO_UDP);
    until(&net, cone, "to turn to the door", |it| it.through_door.is_some());
    talk(&net, &mut said);
}
