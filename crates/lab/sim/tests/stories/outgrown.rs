//! A world grows to many times its size within seconds.

use api::{Outcome, Refusal};
use driftmoor_sim::Sim;
use overlay::Key;
use rules::Action;
use stage::{FOUNDER, Order};
use wire::CellId;

use crate::telling::{Telling, secs};

const CHILDREN: u32 = 512;
/// The cells below this one have children.
const PARENTS: u32 = 380;

/// Ten peers become over two hundred. Only those in one eighth of the keys are run, since lookups for that eighth end among them.
#[test]
#[should_panic(expected = "known issue 770")]
fn first_sails_find_parents_that_were_born_among_the_first_few() {
    let mut sim = Sim::story("peers.online = 10\nworld.start = 'founded'\nworld.cells_per_peer = 20000");
    let (world, early) = (*sim.population().world(), sim.all_but(&[]));
    let early_keys = Vec::from_iter(early.iter().map(|&peer| Key::of_peer(sim.id(peer))));
    let key_of = |cell| Key::of_cell(&world, CellId(cell));
    let emptiest = (1..PARENTS).map(key_of).max_by_key(|key| early_keys.iter().map(|&it| key.distance(it)).min());
    let is_near = |key| emptiest.unwrap().distance(key).0 < u64::MAX / 8;
    assert!(!early_keys.iter().copied().any(is_near), "the scene is not set");

    let unborn = Vec::from_iter((1..PARENTS).filter(|&it| is_near(key_of(it)) && sim.voters(CellId(it)).is_empty()));
    let (parents, ports) = (&unborn[..8], &unborn[8..16]);
    for &parent in parents {
        sim.travel(FOUNDER, CellId(parent));
    }
    sim.run_for(secs(5));

    let mut newcomers = Vec::new();
    while newcomers.len() < 28 {
        let newcomer = sim.join(early[newcomers.len() % early.len()]);
        if is_near(Key::of_peer(sim.id(newcomer))) {
            newcomers.push(newcomer);
            sim.run_for(secs(1) / 20);
        } else {
            sim.obey(Order::Vanish(newcomer));
        }
    }
    sim.within(20, "most are in play", |sim| newcomers.iter().filter(|&&it| sim.is_in_play(it)).count() >= 22);
    newcomers.retain(|&it| sim.is_in_play(it));

    // They set out from cells that only newcomers host.
    for (&sailor, &port) in newcomers.iter().zip(ports) {
        sim.send(sailor, Action::Sail { cell: CellId(port) });
    }
    let have_arrived =
        |sim: &mut Sim| newcomers.iter().zip(ports).all(|(&it, &at)| sim.cell_of(it) == Some(CellId(at)));
    sim.within(5, "they are in their ports", have_arrived);
    let mut sails = Vec::new();
    for (&sailor, &parent) in newcomers.iter().zip(parents) {
        sails.push((sailor, sim.send(sailor, Action::Sail { cell: CellId(parent * CHILDREN + 100) })));
    }
    sim.run_for(secs(6));
    let unavailable = Some(Outcome::Refused { why: Refusal::DestinationUnavailable });
    let refused = sails.iter().filter(|&&(sailor, id)| sim.outcome(sailor, id) == unavailable).count();
    assert_eq!(refused, 0, "known issue 770: first sails are refused");
}
