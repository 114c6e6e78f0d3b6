//! An address that has passed to another peer of the same world.

use driftmoor_link::Health;
use wire::Contact;

use crate::net::{Net, ms};

#[test]
fn a_peer_is_reached_at_its_new_address_though_a_nearer_one_answers_at_its_old() {
    let is_missed = |&moment: &u64| {
        let (mut net, [caller, moved, tenant]) = (Net::strangers(3, moment), [0, 1, 2]);
        net.nodes[moved].last_mile = 150.0;
        let new = net.nodes[moved].contact;
        let old = Contact { addr: net.nodes[tenant].contact.addr, ..new };
        net.with(caller, |links, now| links.hold(now, old));
        net.with(caller, |links, now| links.check(now, old));
        net.run(ms(moment));
        net.with(caller, |links, now| links.try_contact(now, &new));
        net.run(ms(2500));
        !net.nodes[caller].links.heard(new.id) || net.health(caller, moved) != Health::Up
    };
    assert_eq!(Vec::from_iter([0, 5, 20, 500, 2000, 3010, 7000, 20_000].into_iter().filter(is_missed)), [0; 0]);
}
