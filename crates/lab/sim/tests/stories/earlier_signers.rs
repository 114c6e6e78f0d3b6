//! Patches that were signed without asking the root or leaving room, as release 0.1.0 did, and are then published.

use api::{Moderation, Request};
use driftmoor_sim::Sim;
use game::Game;
use rules::Driftmoor;
use stage::{FOUNDER, PeerNo};
use wire::{Data, Identity, KeyText, Order, OrderTerms, encode, encoded_len};

use crate::bans::moderate;
use crate::order_races::{DEPUTY, TAG, adding, is_confirmed, tables};
use crate::telling::{Telling, secs};

fn recovery_key() -> Identity {
    Identity::from_secret([1; 32])
}

fn sign(sim: &Sim, signer: PeerNo, last: Option<&Order>, terms: OrderTerms) -> Order {
    Order::sign(&sim.population().identity(signer), sim.population().world(), last, terms).expect("it may sign")
}

fn spread(sim: &mut Sim, order: &Order) {
    sim.ask(FOUNDER, |tag| Request::Publish { tag, order: Data(encode(order)) });
    sim.run_for(secs(15));
    assert!(sim.peers().all(|peer| sim.status(peer).in_force.order == order.terms.number), "the scene is not set");
}

/// A world, and an order of rules 18 that names its deputy and its recovery key.
fn studio() -> (Sim, Order) {
    let (mut sim, mut terms) = (Sim::story("peers.online = 5"), OrderTerms::first(Driftmoor.first_base()));
    terms.charter.deputies.push(sim.id(DEPUTY));
    terms.charter.name_recovery_key(sim.population().world(), &sim.population().identity(FOUNDER), recovery_key().id());
    let first = sign(&sim, FOUNDER, None, terms);
    spread(&mut sim, &first);
    (sim, first)
}

fn with_design(last: &Order, design: &str, about: &str) -> OrderTerms {
    let tables = Driftmoor.read_tables(&last.terms.tables, &adding(design, about).tables.unwrap()).unwrap().encoded;
    OrderTerms { tables, ..last.terms.clone() }
}

#[test]
fn of_two_such_patches_at_once_each_that_is_confirmed_holds() {
    let (mut sim, first) = studio();
    let patches = [(FOUNDER, "hamper"), (DEPUTY, "barrel")];
    for (signer, design) in patches {
        let order = sign(&sim, signer, Some(&first), with_design(&first, design, "Roomy."));
        sim.request(signer, Request::Publish { tag: TAG, order: Data(encode(&order)) });
    }
    sim.run_for(secs(40));
    let in_force = tables(&mut sim, FOUNDER);
    assert!(patches.iter().any(|(_, design)| in_force.contains(design)), "the scene is not set");
    for (signer, design) in patches {
        assert!(in_force.contains(design) || !is_confirmed(&sim, signer), "the {design} is lost");
    }
}

#[test]
fn the_recovery_key_works_after_the_longest_such_patch() {
    let take_over = |spare: usize| {
        let (mut sim, first) = studio();
        let patch = |len| sign(&sim, FOUNDER, Some(&first), with_design(&first, "barrel", &"o".repeat(len)));
        let longest = patch(1000 + Order::MAX_LEN - spare - encoded_len(&patch(1000)));
        spread(&mut sim, &longest);
        moderate(&mut sim, PeerNo(2), Moderation::TakeOver { key: KeyText::of(&recovery_key()), stolen: false })
    };
    take_over(300).expect("the scene is not set");
    take_over(0).expect("the takeover has room");
}
