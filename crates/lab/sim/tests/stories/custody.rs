//! The worlds and scenes in which custodians are put to the test.

use driftmoor_sim::{Sim, Verdict};
use overlay::Key;
use peer::hostile::kinds_of;
use stage::PeerNo;
use wire::CellId;

use crate::telling::secs;
use crate::thaws::{MIDDLE, ROOT, shared};

/// The first byte of a packet that carries a message.
const MESSAGE_FRAME: u8 = 0;
/// What comes before the member's id in an entry that removes it.
const REMOVAL: [u8; 2] = [1, 3];

/// Nine cells, and the child of the root that has the fewest voters in common with its custodians.
pub fn world() -> (Sim, CellId) {
    world_with("")
}

pub fn world_with(keys: &str) -> (Sim, CellId) {
    let shape = "duration = '1500s'\npeers.online = 45\nworld.cells_per_peer = 0.2\nworld.thaws = true";
    let mut sim = Sim::story(&format!("{keys}\n{shape}\nplayers.zipf = 0\nplayers.actions_per_s = 0.2"));
    sim.run_for(secs(10));
    let children = (1..9).map(CellId).filter(|&cell| cell != MIDDLE);
    let cell = children.min_by_key(|&cell| shared(&sim, cell, ROOT) + shared(&sim, cell, MIDDLE)).unwrap();
    (sim, cell)
}

/// The same world, and a child whose neighbourhood can go without taking the root's coordinator or its majority along.
pub fn world_apart() -> (Sim, CellId) {
    let (mut sim, _) = world();
    let (custodian, keepers) = (sim.coordinator(ROOT).unwrap(), sim.voters(ROOT));
    let children = (1..9).map(CellId).filter(|&cell| cell != MIDDLE);
    let apart = children.filter(|&cell| {
        let near = neighbourhood(&sim, cell);
        !near.contains(&custodian) && 2 * keepers.iter().filter(|it| near.contains(it)).count() < keepers.len()
    });
    let cell = apart.min_by_key(|&cell| shared(&sim, cell, ROOT) + shared(&sim, cell, MIDDLE));
    (sim, cell.expect("the scene is not set: no cell is apart from the root"))
}

/// A world, and a child in which the root's coordinator votes, but whose other voters the root can do without.
pub fn world_beside_the_custodian() -> (Sim, CellId, PeerNo) {
    let scene = |seed| {
        let (mut sim, _) = world_with(&format!("seed = {seed}"));
        let custodian = sim.coordinator(ROOT)?;
        let suits =
            |&cell: &CellId| cell != MIDDLE && sim.voters(cell).contains(&custodian) && shared(&sim, cell, ROOT) <= 5;
        let cell = (1..9).map(CellId).find(suits)?;
        Some((sim, cell, custodian))
    };
    (1..20).find_map(scene).expect("the scene is not set")
}

/// A cell's voters, and the three others nearest its key, who are the first to be recruited.
fn neighbourhood(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    let (voters, key) = (sim.voters(cell), Key::of_cell(sim.population().world(), cell));
    let mut peers = Vec::from_iter(sim.peers());
    peers.sort_by_key(|peer| (!voters.contains(peer), key.distance(Key::of_peer(sim.id(*peer)))));
    peers.truncate(voters.len() + 3);
    peers
}

pub fn settled_custodian(sim: &mut Sim) -> PeerNo {
    settled_coordinator(sim, ROOT)
}

/// Waits for a coordinator that outlasts two reviews of its place. The first few hand over to better placed voters.
pub fn settled_coordinator(sim: &mut Sim, cell: CellId) -> PeerNo {
    let stays = |_| {
        let coordinator = sim.coordinator(cell);
        let has_gone = sim.run_until(secs(60), |sim| sim.coordinator(cell) != coordinator);
        coordinator.filter(|_| !has_gone)
    };
    (0..10).find_map(stays).expect("the scene is not set: the cell keeps changing hands")
}

/// The coordinator tells nobody of this voter's removal, since whoever heard would pass it on. Nor can it recruit or hand
/// over. All else reaches its followers, or it would propose nothing.
pub fn withhold_removal(sim: &mut Sim, cell: CellId, coordinator: PeerNo, voter: PeerNo) {
    let (voters, seat) = (sim.voters(cell), sim.seat(cell, voter).unwrap());
    let removal = [&REMOVAL[..], &seat.0.to_le_bytes()].concat();
    sim.intercept(move |_, from, to, packet| {
        let message = packet.head.strip_prefix(&[MESSAGE_FRAME]).filter(|_| from == coordinator);
        let is_lost = message.is_some_and(|message| {
            !voters.contains(&to)
                || message.windows(removal.len()).any(|it| it == removal)
                || kinds_of(message).is_some_and(|(kinds, _)| kinds.iter().any(|it| it == "Body HandOver"))
        });
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
}
