//! A majority of a cell's voters must be able to commit with no other host at all, at whatever moment the world was stopped.
//!
//! Copies of their disks are started on a perfect network, so the run itself goes on as it would have. The excuses are those of
//! `docs/GUARANTEES.md`: a majority with a rebooted voter gets one more, and a voter that has promised its log does not count. Nor does
//! one whose disk is lost or known to be a copy, or whose release is too old.

use std::time::Duration;

use api::{Reply, Request, Role};
use peer::stored;
use sim::{Loopback, Sim};
use stage::scenario::Kind;
use stage::{PeerNo, Scenario, dice};
use wire::{CellId, MemberId, PeerId, Rng, Time};

use crate::moderation::is_out_anywhere;
use crate::waiver::cells;

/// Time for a peer to write down what it has found out about its disk.
const BETWEEN_STARTS: Duration = Duration::from_millis(100);

type Seat = (MemberId, PeerId);

/// When to try it among the faults.
pub(crate) fn moment(scenario: &Scenario) -> Time {
    Time(dice::rng(scenario.seed, "swarm majority", &[]).u64(scenario.timed_from().0..=scenario.ends_at().0))
}

/// Tries a random majority of a random cell.
pub(crate) fn resumes(sim: &Sim) -> Result<(), String> {
    let scenario = sim.population().scenario();
    let has_liar = scenario.events.iter().any(|event| matches!(event.kind, Kind::Lie { .. }));
    let mut rng = dice::rng(scenario.seed, "swarm majority", &[sim.now().0]);
    let Some(cell) = rng.choice(Vec::from_iter(cells(sim))).filter(|_| !has_liar) else { return Ok(()) };
    let Some((mut peers, back)) = start_majority(sim, cell, &mut rng) else { return Ok(()) };
    let is_moderated = scenario.events.iter().any(|it| it.kind == Kind::Moderate);
    // One that is expelled or banned votes, but may ask nothing.
    let Some(asker) = (0..back.len()).rfind(|&it| !is_moderated || !is_out_anywhere(sim, back[it])) else {
        return Ok(());
    };
    // A coordinator answers an audit only once it has committed an entry.
    let audited = |reply| matches!(reply, Reply::Audit { .. }).then_some(());
    peers.ask(asker, |tag| Request::Audit { tag, cell }, audited).map_err(|_| {
        let roles = Vec::from_iter(back.iter().enumerate().map(|(place, peer)| (peer.0, role(&peers, place, cell))));
        format!("stopped at {:?}, cell {cell} commits nothing with only these of its voters: {roles:?}", sim.now())
    })
}

/// Starts voters one by one, until they are enough. `None` if too few count.
fn start_majority(sim: &Sim, cell: CellId, rng: &mut Rng) -> Option<(Loopback, Vec<PeerNo>)> {
    let replica = |peer| sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value));
    let applied = sim.peers().filter_map(replica).map(|(_, group)| group).max_by_key(|it| it.index)?;
    // While a change is under way, either side of it may be the group.
    let logged = sim.peers().filter_map(|peer| stored::logged_group(&sim.shelf(peer, cell)));
    let mut groups = Vec::from_iter(logged.filter(|it| it.index > applied.index).map(|it| it.voters));
    groups.push(applied.voters);

    let seat = |peer| Some((replica(peer)?.0, sim.id(peer))).filter(|it| groups.iter().any(|all| all.contains(it)));
    let mut voters = Vec::from_iter(sim.peers().filter(|&peer| seat(peer).is_some()));
    rng.shuffle(&mut voters);
    let mut peers = sim.copy_to_loopback(&voters);
    if rng.bool() && groups.iter().all(|it| it.len() > 2) {
        peers.cut_the_power(&peers.everybody());
    }
    let has_order = sim.population().scenario().events.iter().any(|event| event.kind == Kind::Order);
    let (mut counted, mut one_more) = (Vec::<Seat>::new(), 0);
    for (place, &voter) in voters.iter().enumerate() {
        peers.start(&[place]);
        one_more |= usize::from(role(&peers, place, cell) == Some(Role::Unconfirmed));
        peers.run_for(BETWEEN_STARTS);
        let (folder, shelf) = (peers.folder(place), peers.folder(place).shelf(cell));
        let may_be_too_old = has_order && folder.game.id() == rules::id();
        let counts = stored::custodian(&shelf).is_none() && !stored::is_no_witness(&shelf) && !may_be_too_old;
        counted.extend(seat(voter).filter(|_| counts));
        if groups.iter().all(|all| counted.iter().filter(|it| all.contains(it)).count() > all.len() / 2 + one_more) {
            peers.discover();
            return Some((peers, voters[..=place].to_vec()));
        }
    }
    None
}

fn role(peers: &Loopback, peer: usize, cell: CellId) -> Option<Role> {
    peers.status(peer).hosted.iter().find(|it| it.cell == cell).map(|it| it.role)
}
