//! Small, exhaustive models of the protocols whose mistakes could not be undone.
//!
//! - [`transfer`]: an avatar crosses between cells, and is in exactly one of them at every moment.
//! - [`exports`]: its destination takes it on the signatures of the source's voters, before any of them knows of the commit.
//! - [`arrivals`]: any follower of the destination can check that entry by itself.
//! - [`switch`]: it does so while the cells take up later rules.
//! - [`cuts`]: a backup that is made meanwhile has it once.
//! - [`restart`]: a member comes back on an old disk while its group changes, and there is still one history.
//! - [`restart::lost`]: it has no disk at all, or another member has an old one too.
//! - [`restart::marked`]: its original catches up from another member, and is not confirmed.
//! - [`restart::twins`]: the copy and its original reboot, and take the seat from each other.
//! - [`restart::receipts`]: a watcher counts that group's acknowledgments itself, and shows only what is kept.
//! - [`restart::thaw`]: a custodian gives that group a successor, and nothing is lost or forked.
//! - [`restart::traceless`]: several disks go back and pass for rebooted, with and without a voter away.
//! - [`restart::undo`]: the voters before a change elect one of them to undo it.
//! - [`restart::verdict`]: what one cell shows of a disk stops the lone voters of the others.
//! - [`ring`]: custodians that are in each other's care never wait for each other.
//! - [`certificates`]: signatures show only committed changes of a group, and every commit yields them.
//! - [`mandates`]: one lying voter cannot have a saved entry dropped in an election.
//!
//! Each model names its *guards*, and can run with any one of them removed. The tests show that it holds with all of
//! them and fails without each. The models share no code with the peer: they check the rules, and the lab checks the
//! code. `journal/model-checking.md` tells the counterexamples and what is left out.

pub mod arrivals;
pub mod certificates;
pub mod cuts;
pub mod exports;
pub mod mandates;
pub mod restart;
pub mod ring;
pub mod switch;
pub mod transfer;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// A model that can be explored on many threads.
pub trait Checkable:
    Model<State: Hash + Debug + Clone + Eq + Send + Sync, Action: Debug + Clone + Eq> + Send + Sync
{
}

impl Checkable for arrivals::Arrivals {}
impl Checkable for certificates::Certificates {}
impl Checkable for cuts::Cuts {}
impl Checkable for exports::Exports {}
impl Checkable for mandates::Mandates {}
impl Checkable for restart::Restarts {}
impl Checkable for restart::lost::LostDisks {}
impl Checkable for restart::marked::CatchingUp {}
impl Checkable for restart::receipts::Receipts {}
impl Checkable for restart::serials::Serials {}
impl Checkable for restart::thaw::Thaws {}
impl Checkable for restart::traceless::Traceless {}
impl Checkable for restart::twins::Twins {}
impl Checkable for restart::undo::LateUndo {}
impl Checkable for restart::verdict::Verdicts {}
impl Checkable for ring::Ring {}
impl Checkable for switch::Switches {}
impl Checkable for transfer::Transfers {}

/// Explores every state, and prints how many there are.
///
/// # Panics
///
/// If a promise is broken, or if something that ought to be possible never happens.
pub fn verify(model: impl Checkable + 'static) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    for promise in checker.model().properties().iter().filter(|it| it.expectation == Expectation::Always) {
        if let Some(path) = checker.discovery(promise.name) {
            panic!("\"{}\" is broken by {:#?}", promise.name, path.into_actions());
        }
    }
    checker.assert_properties();
    println!("{}: {} states", std::thread::current().name().unwrap_or_default(), checker.unique_state_count());
}

/// Finds steps that break `promise`, and prints them under `title`.
///
/// # Panics
///
/// If the promise holds.
pub fn refute(title: impl Debug, model: impl Checkable + 'static, promise: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
    let path = checker.discovery(promise).unwrap_or_else(|| panic!("{title:?}: \"{promise}\" holds after all"));
    let holds = checker.model().property(promise).condition;
    let steps = path.into_vec().into_iter().take_while(|(state, _)| holds(checker.model(), state));
    println!("{title:?} breaks \"{promise}\": {:?}", steps.filter_map(|(_, step)| step).collect::<Vec<_>>());
}
