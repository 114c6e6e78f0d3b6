//! Machines that have more than one address.

use crate::internet::{Internet, Line};
use crate::{talk, until};

#[test]
fn play_goes_on_when_a_founder_plugs_in_a_cable_beside_her_wifi() {
    let Some(mut net) = Internet::new() else { return };
    let mut said = Vec::new();
    let founder =
        net.settle(Line::PortRestricted, &["new", "--listen", "[::]:7470", "--advertise", "203.0.113.1:7470"]);
    net.houses[founder].router.as_ref().unwrap().run(
        "nft 'table ip home {
            chain forwarded { type nat hook prerouting priority dstnat; iifname wan udp dport 7470 dnat to 192.168.1.2; }
        }'",
    );
    let friend = net.join(Line::PortRestricted, founder);
    until(&net, friend, "to have a partner", |it| it.partners == 1);

    let machine = &net.houses[founder].machine;
    machine.run("ip addr add 192.168.1.3/24 dev lan; ip route replace default via 192.168.1.1 src 192.168.1.3");
    talk(&net, &mut said);

    // The friend's own address goes, while its session is still answered from there.
    let machine = &net.houses[friend].machine;
    machine.run("ip -4 addr flush dev lan; ip addr add 192.168.1.9/24 dev lan; ip route add default via 192.168.1.1");
    talk(&net, &mut said);
}

#[test]
fn friends_with_only_ipv6_join_a_founder_who_has_both_by_anybodys_invite() {
    let Some(mut net) = Internet::new() else { return };
    let founder = net.settle(Line::BothFamilies, &["new"]);
    let only_v4 = net.join(Line::PortRestricted, founder);
    let only_v6 = [only_v4, founder].map(|inviter| net.join(Line::OnlyV6, inviter));
    talk(&net, &mut Vec::new());
    for house in only_v6 {
        until(&net, house, "to need a forwarder only for IPv4", |it| {
            (it.partners, it.partners_down, it.detours) == (3, 0, 1)
        });
    }
}
