//! One run, and what is demanded of it.

use std::cell::RefCell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use api::{Outcome, Role};
use judge::{Mode, Report, Violation};
use peer::genesis::GROUP_SIZE;
use peer::{Rare, stored};
use sim::{Options, Sim};
use stage::scenario::Nat;
use stage::{PeerNo, Scenario, judging};
use wire::{CellId, Planted};

use crate::blows::Blows;
use crate::catching_up::Commits;
use crate::moderation::{Moderators, has_closed_invite, is_put_out, last_action};
use crate::orders::Signers;
use crate::panics::Panics;
use crate::successor::Founders;
use crate::truth::{self, Watch};
use crate::waiver::{Excuse, Waiver, cells, serving};
use crate::{calm, laggards, leap, majority, open_peer, successor};

const SECOND: Duration = Duration::from_secs(1);
/// After the scenario's own settling, every group must be whole and every player in play within this many seconds.
const RECOVERY_S: u32 = 70;
/// The client API promises an answer within about ten seconds.
const ANSWER: Duration = Duration::from_secs(15);
/// For the last actions to reach every voter's disk before the audit.
const REST: Duration = Duration::from_secs(10);
/// The places in an invite that go first to open peers, online or not.
const OPEN_IN_AN_INVITE: usize = 3;

#[derive(Clone, Debug)]
pub enum Failure {
    /// The first of them.
    Violation(Violation),
    NoRecovery(String),
    /// Play broke down before anything had gone wrong.
    Collapse(String),
    /// A peer's `status` said what is not so, or kept quiet.
    Untruth(String),
    /// A cell gives out the numbers of a later era, though nothing begins one.
    Leap(String),
    /// A world could not go on in a successor, or that has the wrong contents.
    Successor(String),
    Panic(String),
}

impl Failure {
    /// Failures with one name are taken to have one cause.
    pub fn name(&self) -> String {
        match self {
            Self::Violation(violation) => violation.kind.to_string(),
            Self::NoRecovery(_) => "no_recovery".into(),
            Self::Collapse(_) => "collapse".into(),
            Self::Untruth(_) => "untruth".into(),
            Self::Leap(_) => "leap".into(),
            Self::Successor(_) => "successor".into(),
            Self::Panic(_) => "panic".into(),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Violation(violation) => violation.fmt(f),
            Self::NoRecovery(why)
            | Self::Collapse(why)
            | Self::Untruth(why)
            | Self::Leap(why)
            | Self::Successor(why)
            | Self::Panic(why) => {
                write!(f, "{}: {why}", self.name())
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Trial {
    pub failure: Option<Failure>,
    pub waiver: Waiver,
    pub successor: Option<successor::Verdict>,
    pub rare: Vec<Rare>,
    /// Whether a voter lied in a group that is too small to stop it.
    pub was_misled: bool,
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

/// Many scenarios run at once, and a panic's own report does not say in which it was.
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

/// The faults, the recovery and the rest. Returns what else went wrong meanwhile, too.
fn live_through(scenario: &Scenario, planted: Planted) -> (Sim, Waiver, Result<(), String>, Option<Failure>) {
    let setup = judging::setup(scenario, "swarm", Mode::Sim, String::new());
    let mut sim = Sim::new(scenario, setup, Options { planted, ..Options::default() }).expect("nothing is recorded");
    let mut blows = Blows::default();
    let (mut watch, mut moderators) = (Watch::default(), Moderators::of(scenario));
    let (mut signers, mut founders) = (Signers::of(scenario), Founders::of(scenario));
    let mut panics = Panics::of(scenario);
    let (moment, mut resumed) = (majority::moment(scenario), None);
    blows.play(&mut sim, |sim| {
        watch.glance(sim);
        moderators.act(sim);
        signers.act(sim);
        founders.act(sim);
        panics.act(sim);
        (sim.now() >= moment).then(|| resumed.get_or_insert_with(|| majority::resumes(sim)));
    });
    let (waiver, recovered) = recover(&mut sim, &blows);
    let commits = Commits::of(&sim, &waiver);
    sim.run_for(REST);
    let recovered = recovered.and(resumed.unwrap_or(Ok(()))).and_then(|()| commits.have_reached_every_voter(&sim));
    let lie = watch.lie.or_else(|| signers.check(&sim, &waiver).err());
    let lie = lie.or_else(|| moderators.check(&mut sim, |peer| blows.took_disk_of(peer)).err()).map(Failure::Untruth);
    let collapse = calm::check(&mut sim).err().map(Failure::Collapse);
    (sim, waiver, recovered, lie.or(collapse).or(founders.failure.map(Failure::Successor)))
}

fn play(scenario: &Scenario, planted: Planted) -> Trial {
    let (mut sim, waiver, recovered, meanwhile) = live_through(scenario, planted);
    let promised = waiver.cells.iter().filter(|(_, excuse)| **excuse == Excuse::AwaitsCustodian);
    promised.for_each(|(cell, _)| sim.note_promised(*cell));
    let sound: Vec<_> = welcome(&sim).filter(|_| waiver.cells.is_empty() && recovered.is_ok()).collect();
    let is_tidy = truth::complaint(&sim, &sound).is_none();
    let leap = leap::find(&sim, |peer, cell| sim.shelf(peer, cell)).map(Failure::Leap);
    let successor = (!waiver.cells.is_empty()).then(|| successor::go_on(&sim)).flatten();
    let recovered = recovered.and_then(|()| majority::resumes(&sim));
    let report = sim.finish().expect("nothing is recorded");
    // The audit is not put off for a complaint to pass, so that is waited for in a second run.
    let lasting = || truth::lasting_complaint(&mut live_through(scenario, planted).0, &sound);
    let other = meanwhile.or_else(|| (!is_tidy).then(lasting)?.map(Failure::Untruth));
    let violation = report.violations().first().cloned().map(Failure::Violation);
    let failure = violation.or(leap).or(recovered.err().map(Failure::NoRecovery)).or(other);
    let failure = failure.or(successor.clone().and_then(Result::err).map(Failure::Successor));
    let paths = Rare::ALL.into_iter().chain(Rare::OF_THAWS);
    Trial {
        failure,
        waiver,
        successor: successor.and_then(Result::ok),
        was_misled: report.figure("excused_cells.small_group").is_some_and(|cells| cells > 0.0),
        rare: paths.filter(|path| was_reached(&report, *path)).collect(),
    }
}

fn was_reached(report: &Report, path: Rare) -> bool {
    let name = serde_json::to_value(path).expect("a path is a word");
    report.figure(&format!("rare_paths.{}", name.as_str().unwrap_or_default())).is_some_and(|count| count > 0.0)
}

/// Demands that every group becomes whole and every player can act, but for those that the waiver names.
pub(crate) fn recover(sim: &mut Sim, blows: &Blows) -> (Waiver, Result<(), String>) {
    laggards::update_unless_spared(sim, blows);
    let running: Vec<_> = welcome(sim).collect();
    let mut players: Vec<_> = sim.players().filter(|peer| running.contains(peer)).collect();
    // It lost its disk while nobody was there to invite it again.
    let is_uninvited =
        |peer: &PeerNo| blows.took_disk_of(*peer) && sim.lineage(*peer).is_none() && sim.invite_of(*peer).is_none();
    let mut outsiders: Vec<_> = running.iter().copied().filter(is_uninvited).collect();
    if let Some(&inviter) = running.iter().find(|peer| is_inside(sim, **peer) && !outsiders.contains(peer)) {
        outsiders.retain(|peer| is_inside(sim, *peer));
        outsiders.extend(marooned(sim, &running));
        let needs_dht = |peer: &PeerNo| {
            blows.shut_out.includes(sim, *peer)
                || !outsiders.contains(peer) && has_outlived_a_good_invite(sim, blows, *peer)
        };
        let hermits = Vec::from_iter(running.iter().copied().filter(|peer| blows.hermits.includes(sim, *peer)));
        if running.iter().any(needs_dht) {
            sim.open_rendezvous();
        } else if !hermits.is_empty() {
            sim.open_rendezvous_for(hermits);
        }
        outsiders.into_iter().for_each(|peer| sim.rejoin(peer, inviter));
    }
    let open_peer = open_peer::start_if_lacking(sim);
    for _ in 0..RECOVERY_S {
        if is_mended(sim, &[], &players).is_ok() {
            break;
        }
        sim.run_for(SECOND);
    }
    let mut waiver = Waiver { open_peer, ..Waiver::of(sim, blows, &players) };
    players.retain(|peer| !waiver.players.contains(peer));
    let lost = Vec::from_iter(waiver.cells.keys().copied());
    let in_reach = Vec::from_iter(players.iter().copied().filter(|it| !open_peer::is_needed_by(sim, *it)));
    let mut recovered = has_recovered(sim, &lost, &in_reach);
    if recovered.is_ok() && in_reach != players {
        waiver.open_peer = open_peer::start(sim);
        // One who is cut off may be in play by a stale view, so nothing shows sooner that it is over.
        sim.run_for(RECOVERY_S * SECOND);
        recovered = has_recovered(sim, &lost, &players);
    }
    (waiver, recovered.map_err(|why| why + &routers(sim)))
}

fn has_recovered(sim: &mut Sim, lost: &[CellId], players: &[PeerNo]) -> Result<(), String> {
    is_mended(sim, lost, players)?;
    can_act(sim, players)?;
    are_led(sim, lost)?;
    are_kept_out(sim)
}

/// Voters may all run and yet elect nobody. In a cell without players nothing else would show that.
fn are_led(sim: &mut Sim, lost: &[CellId]) -> Result<(), String> {
    let mut unled = Vec::from_iter(cells(sim).filter(|cell| !lost.contains(cell)));
    _ = sim.run_until(ANSWER, |sim| {
        let hosts = welcome(sim).chain(sim.peers().filter(|peer| has_closed_invite(sim, *peer)));
        let hosted = hosts.filter_map(|peer| sim.peer(peer)).flat_map(|peer| peer.status().hosted);
        hosted.filter(|it| it.role == Role::Coordinator).for_each(|led| unled.retain(|cell| *cell != led.cell));
        unled.is_empty()
    });
    unled.first().map_or(Ok(()), |&cell| Err(format!("cell {cell} has no coordinator among {:?}", sim.voters(cell))))
}

/// The running peers, but for those that were turned away or put out, or are too old.
pub(crate) fn welcome(sim: &Sim) -> impl Iterator<Item = PeerNo> {
    sim.peers().filter(|peer| {
        sim.is_running(*peer)
            && !sim.population().is_turned_away(*peer)
            && !laggards::is_too_old(sim, *peer)
            && !is_put_out(sim, *peer)
    })
}

fn are_kept_out(sim: &Sim) -> Result<(), String> {
    let intruder = sim.peers().find(|peer| sim.population().is_turned_away(*peer) && is_inside(sim, *peer));
    intruder.map_or(Ok(()), |peer| Err(format!("{peer} was turned away, and yet plays or hosts")))
}

/// The first thing to know of a world behind routers that has not recovered: it cannot without an open peer.
fn routers(sim: &Sim) -> String {
    let (open, hidden): (Vec<_>, Vec<_>) =
        welcome(sim).partition(|peer| sim.population().traits(*peer).nat == Nat::Open);
    match hidden.len() {
        0 => String::new(),
        hidden => format!(" ({hidden} running peers are behind a NAT, and these are open: {open:?})"),
    }
}

fn can_act(sim: &mut Sim, running: &[PeerNo]) -> Result<(), String> {
    running.iter().for_each(|peer| sim.listen_to(*peer));
    let say = |peer: &PeerNo| (*peer, sim.send(*peer, last_action(sim, *peer)));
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

/// Whether a newcomer has heard from nobody, since the open peers that its invite rightly named have all left for good. A real
/// one then has the DHT. An invite that passed over open peers is the peer's fault, and its guest gets no such help.
fn has_outlived_a_good_invite(sim: &Sim, blows: &Blows, newcomer: PeerNo) -> bool {
    let is_open = |peer: &PeerNo| sim.population().traits(*peer).nat == Nat::Open;
    let named = sim.invite_of(newcomer).into_iter().flat_map(|invite| &invite.contacts);
    let named: Vec<_> = named.filter_map(|contact| sim.owner_of(contact.id)).filter(is_open).collect();
    let online: Vec<_> = blows.known_to_inviter_of(newcomer).iter().copied().filter(is_open).collect();
    let was_good =
        named.len() >= OPEN_IN_AN_INVITE && (online.is_empty() || online.iter().any(|it| named.contains(it)));
    was_good
        && named.iter().all(|peer| !sim.is_running(*peer))
        && !is_inside(sim, newcomer)
        && sim.peer(newcomer).is_some_and(|peer| peer.status().contacts == 0)
}

pub(crate) fn is_inside(sim: &Sim, peer: PeerNo) -> bool {
    sim.is_in_play(peer)
        || sim.last_played_in(peer).is_some()
        || cells(sim).any(|cell| !sim.shelf(peer, cell).is_empty())
}

fn is_mended(sim: &Sim, lost: &[CellId], running: &[PeerNo]) -> Result<(), String> {
    cells(sim).filter(|cell| !lost.contains(cell)).try_for_each(|cell| is_whole(sim, cell))?;
    match running.iter().find(|peer| !sim.is_in_play(**peer)) {
        Some(&peer) if is_inside(sim, peer) => Err(format!("{peer} is not in play")),
        Some(&peer) => Err(format!("{peer} is not in play, and its invite names {}", named_in_invite(sim, peer))),
        None => Ok(()),
    }
}

fn named_in_invite(sim: &Sim, newcomer: PeerNo) -> String {
    let named = sim.invite_of(newcomer).into_iter().flat_map(|it| &it.contacts).filter_map(|it| sim.owner_of(it.id));
    let state = |peer| if sim.is_running(peer) { "running" } else { "gone" };
    Vec::from_iter(named.map(|it| format!("{it} ({:?}, {})", sim.population().traits(it).nat, state(it)))).join(", ")
}

fn is_whole(sim: &Sim, cell: CellId) -> Result<(), String> {
    let (voters, serving) = (sim.voters(cell), serving(sim, cell).len());
    let running = welcome(sim).count();
    // Of two, one may vote alone, unless both are always on.
    let has_player = welcome(sim).any(|peer| !sim.population().is_always_on(peer));
    let seats = GROUP_SIZE.min(if running == 2 && has_player { 1 } else { running });
    if serving < voters.len() || serving < seats && !rightly_withholds_votes(sim, cell, seats) {
        return Err(format!("cell {cell} has only {serving} voters that run with its data, of {voters:?}"));
    }
    if sim.made_up_voters(cell) > 0 {
        return Err(format!("cell {cell} still has a voter whose key was made up"));
    }
    let outdated = voters.iter().find(|voter| stored::is_outdated(&sim.shelf(**voter, cell)));
    outdated.map_or(Ok(()), |voter| Err(format!("{voter}'s replica of cell {cell} is still outdated")))
}

/// Whether a group of five or more has a running member with a replica for each of its `seats`, and votes for any other
/// running peers, one or several, would end the minority of a branch.
fn rightly_withholds_votes(sim: &Sim, cell: CellId, seats: usize) -> bool {
    let branches = |peer: &PeerNo| sim.lineage(*peer).map_or(Vec::new(), |lineage| lineage.branches().collect());
    let voters = sim.voters(cell);
    let others: Vec<_> = welcome(sim).filter(|peer| !voters.contains(peer)).map(|peer| branches(&peer)).collect();
    let voters: Vec<_> = voters.iter().map(branches).collect();
    voters.len() >= 5 && seated(sim, cell) >= seats && !could_grow(&voters, &others, seats)
}

/// How many running peers have a replica that fills a seat of the latest configuration. A folder from an earlier seat
/// does not.
fn seated(sim: &Sim, cell: CellId) -> usize {
    let replica = |peer| sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value));
    let latest = sim.peers().filter_map(replica).map(|(_, group)| group).max_by_key(|group| group.index);
    let seats = latest.map_or(Vec::new(), |group| [group.voters, group.learners].concat());
    welcome(sim).filter(|peer| replica(*peer).is_some_and(|(me, _)| seats.contains(&(me, sim.id(*peer))))).count()
}

/// Whether some of the `others` could vote too, up to `seats` in all, and leave every branch a minority that is one now.
/// Each peer is given as its branches.
fn could_grow<B: PartialEq>(voters: &[Vec<B>], others: &[Vec<B>], seats: usize) -> bool {
    let votes = |branch: &B, peers: &[&Vec<B>]| peers.iter().filter(|peer| peer.contains(branch)).count();
    let voters = Vec::from_iter(voters);
    let mut choices = vec![(voters.clone(), others)];
    while let Some((chosen, rest)) = choices.pop() {
        for (at, other) in rest.iter().enumerate().filter(|_| chosen.len() < seats) {
            let more = [&chosen[..], &[other]].concat();
            let minorities = more.iter().copied().flatten().filter(|it| 2 * votes(it, &voters) < voters.len());
            let largest = minorities.map(|it| votes(it, &more)).max().unwrap_or(0);
            if 2 * largest < more.len() {
                return true;
            }
            choices.extend((2 * largest < seats).then_some((more, &rest[at + 1..])));
        }
    }
    false
}

#[cfg(test)]
mod tests;
