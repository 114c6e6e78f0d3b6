//! A majority of a cell's voters must be able to commit with no other host at all.
//!
//! Copies of their disks are started on a perfect network, so the run itself goes on as it would have. The only excuses are those that
//! `docs/GUARANTEES.md` gives: a majority with a rebooted voter gets one more, and a voter that has promised its log does not count.

use api::{Reply, Request, Role};
use peer::stored;
use sim::Sim;
use stage::scenario::Kind;
use stage::{PeerNo, dice};
use wire::{CellId, Rng};

use crate::laggards::is_too_old;
use crate::waiver::{Waiver, cells, serving};

/// Tries a random majority of a random cell.
pub(crate) fn resumes(sim: &Sim, waiver: &Waiver) -> Result<(), String> {
    let scenario = sim.population().scenario();
    let has_liar = scenario.events.iter().any(|event| matches!(event.kind, Kind::Lie { .. }));
    let mut rng = dice::rng(scenario.seed, "swarm majority", &[sim.now().0]);
    let cell = rng.choice(Vec::from_iter(cells(sim).filter(|cell| !waiver.cells.contains_key(cell))));
    let Some(cell) = cell.filter(|_| !has_liar) else { return Ok(()) };
    let Some((back, is_power_cut)) = draw_majority(sim, cell, &mut rng) else { return Ok(()) };

    let mut peers = sim.copy_to_loopback(&back);
    let everybody = peers.everybody();
    if is_power_cut {
        peers.cut_the_power(&everybody);
    }
    peers.start(&everybody);
    peers.discover();
    // A coordinator answers an audit only once it has committed an entry.
    let audited = |reply| matches!(reply, Reply::Audit { .. }).then_some(());
    peers.ask(0, |tag| Request::Audit { tag, cell }, audited).map_err(|_| {
        let how = if is_power_cut { "rebooted" } else { "restarted" };
        format!("cell {cell} commits nothing once only {back:?} of its voters {:?} are {how}", sim.voters(cell))
    })
}

/// Who is started, and whether their machines have rebooted. `None` if too few voters count.
fn draw_majority(sim: &Sim, cell: CellId, rng: &mut Rng) -> Option<(Vec<PeerNo>, bool)> {
    let mut voters = serving(sim, cell);
    // While a change is under way, either side of it may be the group.
    let logged =
        voters.iter().filter_map(|&it| stored::logged_group(&sim.shelf(it, cell))).max_by_key(|it| it.index)?;
    let groups = [sim.voters(cell), logged.voters.iter().map(|&(_, id)| sim.number(id)).collect()];
    voters.retain(|&voter| {
        let shelf = sim.shelf(voter, cell);
        stored::custodian(&shelf).is_none() && !stored::is_no_witness(&shelf) && !is_too_old(sim, voter)
    });
    rng.shuffle(&mut voters);

    let is_unconfirmed = |voter: &PeerNo| {
        let mut hosted = sim.peer(*voter).into_iter().flat_map(|it| it.status().hosted);
        hosted.any(|it| it.cell == cell && it.role == Role::Unconfirmed)
    };
    let is_power_cut = rng.bool() && groups.iter().all(|it| it.len() > 2);
    let suffices = |back: &&[PeerNo]| {
        let one_more = usize::from(is_power_cut || back.iter().any(is_unconfirmed));
        groups.iter().all(|group| back.iter().filter(|it| group.contains(it)).count() > group.len() / 2 + one_more)
    };
    (1..=voters.len()).map(|count| &voters[..count]).find(suffices).map(|back| (back.to_vec(), is_power_cut))
}
