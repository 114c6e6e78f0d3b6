//! A watcher shows an entry's events once a majority of the voters have told it that they hold the entry, before any coordinator knows.
//!
//! The group is that of [`Restarts`]. At any moment one coordinator may add an entry and send its *draft*, which is also its own
//! receipt. Each follower that acknowledges the entry sends a receipt too. Receipts may wait at the watcher for any time, and
//! nothing voids them there: no election, no change of voters, and no news of a restart.

use stateright::{Model, Property};

use super::log::{Log, MEMBERS};
use super::steps::member;
use super::variant::Either;
use super::{Members, ProcessId, Restarts, Step};

pub const SHOWN_IS_KEPT: &str = "what a watcher has shown is in every later coordinator's log";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// Half of the voters, rounded down, are not enough.
    Majority,
    /// A receipt counts only for a draft of its own epoch.
    SameEpoch,
    /// And only if its sender knew of the same incarnations.
    SameIncarnations,
    /// And only from a voter of the configuration that the coordinator had applied.
    OnlyVoters,
}

#[derive(Clone, Copy)]
pub struct Receipts {
    pub group: Restarts,
    pub without: Option<Guard>,
}

/// By this coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendDraft(ProcessId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    group: super::State,
    draft: Option<Draft>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Draft {
    log: Log,
    voters: Members,
    knows_new_life: bool,
    receipts: Members,
}

impl std::hash::Hash for State {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        let has_answered = |member| self.draft.is_some_and(|it| it.receipts.contains(member));
        self.group.hash_tagged(std::array::from_fn::<_, MEMBERS, _>(has_answered), hasher);
        self.draft.map(|it| (it.log, it.knows_new_life)).hash(hasher);
    }
}

impl Receipts {
    fn lacks(&self, guard: Guard) -> bool {
        self.without == Some(guard)
    }

    fn shown(&self, state: &State) -> Option<Log> {
        let spared = usize::from(self.lacks(Guard::Majority));
        state.draft.filter(|it| it.receipts.len() + spared > it.voters.len() / 2).map(|it| it.log)
    }
}

impl Model for Receipts {
    type State = State;
    type Action = Either<SendDraft>;

    fn init_states(&self) -> Vec<State> {
        self.group.init_states().into_iter().map(|group| State { group, draft: None }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Self::Action>) {
        let mut of_group = Vec::new();
        self.group.actions(&state.group, &mut of_group);
        steps.extend(of_group.into_iter().map(Either::Group));
        steps.extend((0..=MEMBERS).filter(|_| state.draft.is_none()).map(|it| Either::Own(SendDraft(it))));
    }

    fn next_state(&self, before: &State, step: Self::Action) -> Option<State> {
        let mut state = *before;
        match step {
            Either::Own(SendDraft(id)) => {
                let sender = &mut state.group.processes[id];
                let (applied, last) = (sender.committed().last(), sender.log.last());
                (sender.is_coordinator() && applied == last && last.epoch == sender.epoch).then_some(())?;
                sender.log.push(last);
                let (voters, receipts) = (self.group.voters(sender), Members::of(&[member(id)]));
                state.draft = Some(Draft { log: sender.log, voters, knows_new_life: sender.knows_new_life, receipts });
            }
            Either::Group(step) => state.group = self.group.next_state(&before.group, step)?,
        }
        if let (Either::Group(Step::Append { follower, index, .. }), Some(draft)) = (step, &mut state.draft)
            && let sender = state.group.processes[follower]
            && self.shown(before).is_none()
            && index >= draft.log.len()
            && (sender.epoch == draft.log.last().epoch || self.lacks(Guard::SameEpoch))
            && (sender.knows_new_life == draft.knows_new_life || self.lacks(Guard::SameIncarnations))
            && (draft.voters.contains(member(follower)) || self.lacks(Guard::OnlyVoters))
        {
            draft.receipts = draft.receipts.with(member(follower));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SHOWN_IS_KEPT, |model, state| {
                model.shown(state).is_none_or(|shown| {
                    let mut later = state.group.processes.iter().filter(|it| it.epoch >= shown.last().epoch);
                    let history = state.group.history;
                    later.all(|it| !it.is_coordinator() || it.log.starts_with(&shown))
                        && (history.starts_with(&shown) || shown.starts_with(&history))
                })
            }),
            Property::<Self>::sometimes("a watcher knows before any coordinator", |model, state| {
                model.shown(state).is_some_and(|shown| !state.group.history.starts_with(&shown))
            }),
        ]
    }
}
