//! One run, and what is demanded of it.

use std::cell::RefCell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use api::{Outcome, Reply, Request, Role};
use judge::{Mode, Report, Violation};
use peer::genesis::GROUP_SIZE;
use peer::{Rare, stored};
use rules::Action;
use sim::{Options, Sim};
use stage::{PeerNo, Scenario, judging};
use wire::{CellId, MemberId, Planted};

const SECOND: Duration = Duration::from_secs(1);
/// After the scenario's own settling, every group must be whole and every player in play within this many seconds.
const RECOVERY_S: u32 = 70;
/// The client API promises an answer within about ten seconds.
const ANSWER: Duration = Duration::from_secs(15);
/// For the last actions to reach every voter's disk before the audit.
const REST: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub enum Failure {
    /// The first of them.
    Violation(Violation),
    NoRecovery(String),
    Panic(String),
}

impl Failure {
    /// Failures with one name are taken to have one cause.
    pub fn name(&self) -> String {
        match self {
            Self::Violation(violation) => violation.kind.to_string(),
            Self::NoRecovery(_) => "no_recovery".into(),
            Self::Panic(_) => "panic".into(),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Violation(violation) => violation.fmt(f),
            Self::NoRecovery(why) | Self::Panic(why) => write!(f, "{}: {why}", self.name()),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Trial {
    pub failure: Option<Failure>,
    /// A cell lost so many voters for good that recovery was not demanded.
    pub beyond_help: bool,
    pub rare: Vec<Rare>,
}

thread_local! {
    static PLAYING: RefCell<String> = const { RefCell::new(String::new()) };
}

pub fn trial(scenario: &Scenario, planted: Planted) -> Trial {
    name_the_scenario_on_a_panic();
    PLAYING.set(scenario.about.clone());
    let trial = panic::catch_unwind(AssertUnwindSafe(|| play(scenario, planted))).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Trial { failure: Some(Failure::Panic(message.unwrap_or_default().into())), ..Trial::default() }
    });
    PLAYING.take();
    trial
}

/// A release build aborts at a panic, so this may be all that is learned of it.
fn name_the_scenario_on_a_panic() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PLAYING.with_borrow(|about| (!about.is_empty()).then(|| eprintln!("A panic in this scenario: {about}.")));
            report(panic);
        }));
    });
}

fn play(scenario: &Scenario, planted: Planted) -> Trial {
    let setup = judging::setup(scenario, "swarm", Mode::Sim, String::new());
    let mut sim = Sim::new(scenario, setup, Options { planted, ..Options::default() }).expect("nothing is recorded");
    sim.play(|_| {});
    let recovered = recover(&mut sim);
    let mut lost: Vec<_> = cells(&sim).filter(|_| recovered.is_err()).collect();
    lost.retain(|cell| is_beyond_help(&mut sim, *cell));
    let beyond_help = !lost.is_empty();
    // Anybody may be waiting for a cell that is lost, but the other groups have no excuse.
    let others = || cells(&sim).filter(|cell| !lost.contains(cell)).try_for_each(|cell| is_whole(&sim, cell));
    let recovered = if beyond_help { others() } else { recovered };
    sim.run_for(REST);
    let report = sim.finish().expect("nothing is recorded");
    let violation = report.violations().first().cloned().map(Failure::Violation);
    let failure = violation.or(recovered.err().map(Failure::NoRecovery));
    Trial { failure, beyond_help, rare: Rare::ALL.into_iter().filter(|path| was_reached(&report, *path)).collect() }
}

fn was_reached(report: &Report, path: Rare) -> bool {
    let name = serde_json::to_value(path).expect("a path is a word");
    report.figure(&format!("rare_paths.{}", name.as_str().unwrap_or_default())).is_some_and(|count| count > 0.0)
}

fn recover(sim: &mut Sim) -> Result<(), String> {
    let running: Vec<_> = sim.peers().filter(|peer| sim.is_running(*peer)).collect();
    if let Some(&inviter) = running.iter().find(|peer| is_inside(sim, **peer)) {
        marooned(sim, &running).into_iter().for_each(|peer| sim.rejoin(peer, inviter));
    }
    for _ in 0..RECOVERY_S {
        if is_mended(sim, &running).is_ok() {
            break;
        }
        sim.run_for(SECOND);
    }
    is_mended(sim, &running)?;
    running.iter().for_each(|peer| sim.listen_to(*peer));
    let say = |peer: &PeerNo| (*peer, sim.send(*peer, Action::Say { text: "all is well".into() }));
    let said: Vec<_> = running.iter().map(say).collect();
    let unsaved =
        |sim: &Sim| said.iter().find(|(peer, id)| !matches!(sim.outcome(*peer, *id), Some(Outcome::Saved { .. })));
    _ = sim.run_until(ANSWER, |sim| unsaved(sim).is_none());
    match unsaved(sim) {
        Some((peer, id)) => Err(format!("{peer}'s last action ended as {:?}", sim.outcome(*peer, *id))),
        None => Ok(()),
    }
}

/// Newcomers whose invites name only peers that have left for good, or each other. They have no address to turn to, so
/// their players ask for new invites, and they must then recover like everybody else.
fn marooned(sim: &mut Sim, running: &[PeerNo]) -> Vec<PeerNo> {
    let (mut inside, outside): (Vec<_>, Vec<_>) = running.iter().copied().partition(|peer| is_inside(sim, *peer));
    let mut outside: Vec<_> = outside.into_iter().map(|peer| (peer, sim.acquaintances(peer))).collect();
    while let Some(led) = outside.iter().position(|(_, known)| known.iter().any(|peer| inside.contains(peer))) {
        inside.push(outside.remove(led).0);
    }
    outside.into_iter().map(|(peer, _)| peer).collect()
}

fn is_inside(sim: &Sim, peer: PeerNo) -> bool {
    sim.is_in_play(peer) || sim.has_played(peer) || cells(sim).any(|cell| !sim.shelf(peer, cell).is_empty())
}

fn is_mended(sim: &Sim, running: &[PeerNo]) -> Result<(), String> {
    cells(sim).try_for_each(|cell| is_whole(sim, cell))?;
    running.iter().find(|peer| !sim.is_in_play(**peer)).map_or(Ok(()), |peer| Err(format!("{peer} is not in play")))
}

fn is_whole(sim: &Sim, cell: CellId) -> Result<(), String> {
    let (voters, serving) = (sim.voters(cell), serving(sim, cell).len());
    let running = sim.peers().filter(|peer| sim.is_running(*peer)).count();
    if serving < voters.len().max(GROUP_SIZE.min(running)) {
        return Err(format!("cell {cell} has only {serving} voters that run with its data, of {voters:?}"));
    }
    Ok(())
}

/// Those that have been born.
fn cells(sim: &Sim) -> impl Iterator<Item = CellId> {
    (0..sim.population().world().cells).map(CellId).filter(|cell| !sim.voters(*cell).is_empty())
}

/// Those of a cell's voters that are running with the replica that they were elected with.
fn serving(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    let votes = |(member, group): (MemberId, stored::Group)| group.voters.iter().any(|(voter, _)| *voter == member);
    let holds = |voter: &PeerNo| {
        let replica = sim.shelf(*voter, cell).iter().find_map(|(key, value)| stored::group(*key, value));
        // A backup may be of an earlier seat.
        replica.filter(|(member, _)| sim.seat(cell, *voter) == Some(*member)).is_some_and(votes)
    };
    sim.voters(cell).into_iter().filter(|voter| sim.is_running(*voter)).filter(holds).collect()
}

/// Whether so many of its voters are gone for good that the rest are no majority, or a bare one that a reboot has left
/// unconfirmed.
fn is_beyond_help(sim: &mut Sim, cell: CellId) -> bool {
    let (majority, serving) = (sim.voters(cell).len() / 2 + 1, serving(sim, cell));
    // Two of two need nobody else, unless they had agreed on a third who has gone: then they may be two of three.
    let lacks_third = |voter: &PeerNo| {
        let third = stored::promotion(&sim.shelf(*voter, cell)).map(|third| sim.number(third));
        third.is_some_and(|third| !sim.is_running(third) || sim.shelf(third, cell).is_empty())
    };
    let bare = serving.len() == majority && (majority < sim.voters(cell).len() || serving.iter().all(lacks_third));
    serving.len() < majority || bare && serving.iter().any(|voter| is_unconfirmed(sim, *voter, cell))
}

fn is_unconfirmed(sim: &mut Sim, peer: PeerNo, cell: CellId) -> bool {
    sim.listen_to(peer);
    let Reply::Status { status, .. } = sim.ask(peer, |tag| Request::Status { tag }) else { return false };
    status.hosted.iter().any(|hosted| hosted.cell == cell && hosted.role == Role::Unconfirmed)
}

#[cfg(test)]
mod tests {
    use stage::scenario::DiskFate;

    use super::*;

    #[test]
    fn only_a_newcomer_whose_invite_leads_to_nobody_gets_another() {
        let mut sim = Sim::story("world.cells_per_peer = 0.25");
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        // While all are down, an invite names only its maker.
        let [unlucky, _lucky] = [PeerNo(0), PeerNo(1)].map(|inviter| {
            let newcomer = sim.join(inviter);
            sim.run_for(SECOND);
            sim.crash(newcomer, DiskFate::Kept);
            newcomer
        });
        let running: Vec<_> = sim.peers().skip(1).collect();
        running.iter().rev().for_each(|peer| {
            sim.obey(stage::Order::Start { peer: *peer, arrival: stage::Arrival::Restarted, inviter: *peer });
        });
        assert_eq!(marooned(&mut sim, &running), [unlucky]);
        sim.run_for(30 * SECOND);
        assert!(!sim.is_in_play(unlucky));
        assert_eq!(recover(&mut sim), Ok(()));
    }
}
