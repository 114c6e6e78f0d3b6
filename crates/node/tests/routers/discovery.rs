//! Worlds in which every address has changed, and what a founder is told.

use crate::internet::{Internet, Line, eventually};
use crate::{talk, until};

/// Both are killed, and come back at other addresses and ports.
fn move_both(net: &mut Internet, addresses: [&str; 2], arguments: [&[&str]; 2]) {
    for house in [0, 1] {
        until(net, house, "to share its cells", |it| it.hosted.iter().all(|cell| cell.voters.len() == 2));
    }
    [0, 1].into_iter().for_each(|house| net.kill(house));
    for house in [0, 1] {
        net.renumber(house, addresses[house]);
        net.start(house, &[&["run", "--listen", &format!("[::]:{}", 7470 + house)], arguments[house]].concat());
    }
}

#[test]
fn friends_in_one_house_find_each_other_when_both_have_new_addresses() {
    let Some(mut net) = Internet::new() else { return };
    let (founder, mut said) = (net.settle(Line::Private, &["new"]), Vec::new());
    net.join(Line::Private, founder);
    talk(&net, &mut said);
    move_both(&mut net, ["10.7.7.1", "10.7.7.2"], [&[], &[]]);
    talk(&net, &mut said);
}

#[test]
fn a_lone_peer_that_started_before_its_network_invites_to_the_address_that_it_has_now() {
    let Some(mut net) = Internet::new() else { return };
    let founder = net.settle(Line::Open, &["new"]);
    net.kill(founder);
    net.houses[founder].machine.run("ip addr flush dev wan; ip route flush default");
    net.start(founder, &["run"]);
    until(&net, founder, "to start without a network", |it| it.addr.ip().is_loopback());
    for address in ["203.0.113.101", "203.0.113.102"] {
        net.renumber(founder, address);
        until(&net, founder, "to notice its network", |it| it.addr.ip().to_string() == address);
    }
    net.join(Line::PortRestricted, founder);
    talk(&net, &mut Vec::new());
}

#[test]
fn a_guests_host_name_is_remembered_and_looked_up_until_it_leads_somewhere_and_goes_into_invites() {
    let Some(mut net) = Internet::new() else { return };
    net.set_hosts("203.0.113.2 ada.example");
    let (founder, mut said) = (net.settle(Line::Open, &["new"]), Vec::new());
    let named = ["--listen", "[::]:7471", "--advertise", "ada.example:7471"];
    net.settle(Line::Open, &[&["join", &net.invite(founder)], &named[..]].concat());
    talk(&net, &mut said);
    let invite = net.invite(founder);
    eventually("the name to be on disk", || {
        let log = wire::encode(&store::Tail::of(&net.folder(founder)).poll().ok()?.edits);
        String::from_utf8_lossy(&log).contains("ada.example").then_some(())
    });

    // The name lags behind the move, as dynamic DNS does.
    move_both(&mut net, ["203.0.113.101", "203.0.113.102"], [&[], &[]]);
    until(&net, founder, "to give up on its friend", |it| it.partners_down == 1 && it.contacts == 0);
    net.set_hosts("203.0.113.102 ada.example");
    talk(&net, &mut said);

    net.settle(Line::PortRestricted, &["join", &invite]);
    talk(&net, &mut said);
}

#[test]
fn two_friends_behind_routers_meet_through_the_dht_with_no_open_peer() {
    let Some((mut net, nodes)) = crate::dht::internet_with_a_dht() else { return };
    let dht = ["--dht", &nodes];
    let (founder, mut said) = (net.settle(Line::PortRestricted, &[&["new"], &dht[..]].concat()), Vec::new());
    net.settle(Line::PortRestricted, &[&["join", &net.invite(founder)], &dht[..]].concat());
    talk(&net, &mut said);
    move_both(&mut net, ["203.0.113.101", "203.0.113.102"], [&dht, &dht]);
    talk(&net, &mut said);
}

#[test]
fn a_founder_is_told_whether_friends_can_reach_them_before_any_has_tried() {
    let Some(mut net) = Internet::new() else { return };
    let mut told = |line, arguments: &[&str]| {
        let house = net.settle(line, &[&["new", "--listen", "[::]:7470"], arguments].concat());
        eventually("a verdict", || Some(net.log(house).replace('\n', " ")).filter(|log| log.contains("reach you")))
    };
    assert!(told(Line::Open, &[]).contains("Friends can reach you: 203.0.113.1:7470"));
    let refused = told(Line::PortRestricted, &[]);
    assert!(refused.contains("did not open a port") && refused.contains("port 7470 to 192.168.1.2"), "{refused}");
    assert!(told(Line::PortRestricted, &["--map-port", "never"]).contains("restart with `--map-port always`"));
}

#[test]
fn a_peer_on_loopback_or_with_both_turned_off_calls_neither_the_public_dht_nor_the_local_network() {
    let Some(mut net) = Internet::new() else { return };
    net.set_hosts("203.0.113.250 router.bittorrent.com");
    let options: [&[&str]; 3] =
        [&["--dht", "on", "--listen", "127.0.0.1:0"], &["--dht", "off", "--lan", "off"], &["--dht", "on"]];
    let houses = options.map(|options| {
        let house = net.settle(Line::Private, &[&["new"], options].concat());
        net.kill(house);
        net.houses[house].machine.run(
            "nft 'table ip seen { chain out { type filter hook output priority 0; \
             udp dport 6881 counter; udp dport 7469 counter; }; }'",
        );
        net.start(house, &[&["run"], options].concat());
        house
    });
    let silent_ports = |house: usize| {
        let rules = net.houses[house].machine.command("nft").args(["list", "table", "ip", "seen"]).output().unwrap();
        String::from_utf8(rules.stdout).unwrap().matches("packets 0 ").count()
    };
    // The others have been running for longer.
    eventually("the last to call both", || (silent_ports(houses[2]) == 0).then_some(()));
    assert_eq!([houses[0], houses[1]].map(silent_ports), [2, 2]);
}
