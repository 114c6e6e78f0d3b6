//! What shows one replica to have gone back stops every lone voter on its disk, and is not held against them twice.
//!
//! One peer has two cells. It votes alone in its *own*, of which a friend sees only some commits. The friend votes in the
//! *shared* one, or follows its log. The friend is always in reach, so no poll ends without its answer.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str =
    "no cell opens without a saved entry, if the friend has seen any commit that the disk has lost";
pub const SOUND_STAYS_OPEN: &str = "a cell that was confirmed after the friend's objection is not contested again";

const OWN: usize = 0;
const SHARED: usize = 1;
const MAX_ENTRIES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A log that is fetched counts against the whole disk, as an answer to a poll does.
    FetchedLogsCount,
    /// So does a later entry in a cell whose replica was in doubt already.
    DoubtedReplicasCount,
    /// The disk stores how far each replica has been shown to be behind.
    Shortfalls,
    /// How far, and not merely that it has.
    Heights,
    /// It stores who has objected, and no word of its owner outweighs that peer's next answer.
    Objectors,
}

#[derive(Clone, Copy)]
pub struct Verdicts {
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit {
        cell: usize,
        is_seen: bool,
    },
    /// The friend gives up its vote in the shared cell.
    VoteAlone,
    Snapshot,
    RollBack,
    Restart,
    /// The folder is moved, and counts as a copy.
    Move,
    /// The shared cell's log.
    Fetch,
    /// By another voter, who has all that was saved.
    Confirm(usize),
    Answer,
    EndPoll,
    Vouch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Open,
    Unproven,
    Contested,
    Copied,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    end: u8,
    standing: Standing,
    /// The furthest entry that it has been shown to lack.
    shortfall: u8,
    is_vouched_for: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    replicas: [Replica; 2],
    votes_alone_in_both: bool,
    has_objector: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disk: Disk,
    /// With whether the friend has seen a commit since.
    snapshot: Option<(Disk, bool)>,
    saved: [u8; 2],
    seen: [u8; 2],
    is_answered: bool,
    /// The last rollback undid a commit that the friend has seen.
    is_exposed: bool,
    has_answered_since_rollback: bool,
    /// Confirmed since that answer.
    is_sound: [bool; 2],
}

impl State {
    fn restart(&mut self, standing: Standing) {
        self.is_answered = false;
        self.disk.replicas.iter_mut().for_each(|it| it.standing = it.standing.max(standing));
    }

    fn open(&mut self, cell: usize) {
        self.disk.replicas[cell] = Replica { end: self.disk.replicas[cell].end, ..Replica::default() };
        self.is_sound[cell] = self.has_answered_since_rollback;
        self.disk.has_objector &= self.disk.replicas.iter().any(Replica::is_stopped);
        if !self.is_exposed {
            // Nothing could have shown this loss.
            self.saved[cell] = self.disk.replicas[cell].end;
        }
    }

    fn contest(&mut self, is_concerned: impl Fn(&Replica) -> bool) {
        for replica in self.disk.replicas.iter_mut().filter(|it| is_concerned(it)) {
            replica.standing = replica.standing.max(Standing::Contested);
        }
    }
}

impl Replica {
    fn is_stopped(&self) -> bool {
        self.standing > Standing::Unproven || self.is_vouched_for
    }
}

impl Verdicts {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// The friend tells how far it has seen the cell go.
    fn tell(&self, state: &mut State, cell: usize, counts: bool) {
        let (seen, replica) = (state.seen[cell], &mut state.disk.replicas[cell]);
        if replica.standing == Standing::Open || seen <= replica.end {
            return;
        }
        let is_known = if self.has(Guard::Heights) { seen <= replica.shortfall } else { replica.shortfall > 0 };
        let is_excused = !self.has(Guard::DoubtedReplicasCount) && replica.standing == Standing::Copied;
        replica.shortfall = if self.has(Guard::Shortfalls) { seen } else { 0 };
        replica.standing = replica.standing.max(Standing::Contested);
        if counts && !is_known && !is_excused {
            state.disk.has_objector = self.has(Guard::Objectors);
            state.contest(|it| it.standing != Standing::Open);
        }
    }
}

impl Model for Verdicts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Snapshot, Step::RollBack, Step::Restart, Step::Move, Step::Answer, Step::Vouch]);
        steps.extend(state.is_answered.then_some(Step::EndPoll));
        for (cell, replica) in state.disk.replicas.iter().enumerate() {
            if replica.standing != Standing::Open {
                steps.extend((cell == SHARED).then_some(Step::Fetch));
                steps.extend((replica.end == state.saved[cell]).then_some(Step::Confirm(cell)));
            } else if replica.end < MAX_ENTRIES {
                steps.push(Step::Commit { cell, is_seen: true });
                steps.push(if cell == OWN { Step::Commit { cell, is_seen: false } } else { Step::VoteAlone });
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Commit { cell, is_seen } => {
                state.disk.replicas[cell].end += 1;
                state.saved[cell] = state.disk.replicas[cell].end;
                if is_seen {
                    state.seen[cell] = state.saved[cell];
                    state.snapshot.iter_mut().for_each(|(_, has_seen_more)| *has_seen_more = true);
                }
            }
            Step::VoteAlone => state.disk.votes_alone_in_both = true,
            Step::Snapshot => state.snapshot = Some((state.disk, false)),
            Step::RollBack => {
                (state.disk, state.is_exposed) = state.snapshot?;
                (state.has_answered_since_rollback, state.is_sound) = (false, [false; 2]);
                state.restart(Standing::Unproven);
            }
            Step::Restart => state.restart(Standing::Unproven),
            Step::Move => state.restart(Standing::Copied),
            Step::Fetch => {
                self.tell(&mut state, SHARED, self.has(Guard::FetchedLogsCount));
                state.disk.replicas[SHARED].end = state.seen[SHARED];
            }
            Step::Confirm(cell) => state.open(cell),
            Step::Answer => {
                [OWN, SHARED].into_iter().for_each(|cell| self.tell(&mut state, cell, true));
                if state.disk.has_objector {
                    state.contest(Replica::is_stopped);
                }
                (state.is_answered, state.has_answered_since_rollback) = (true, true);
            }
            Step::EndPoll => {
                let is_alone = |&cell: &usize| cell == OWN || before.disk.votes_alone_in_both;
                let is_undoubted = |&cell: &usize| before.disk.replicas[cell].standing == Standing::Unproven;
                [OWN, SHARED].into_iter().filter(is_alone).filter(is_undoubted).for_each(|cell| state.open(cell));
            }
            Step::Vouch => {
                for replica in state.disk.replicas.iter_mut().filter(|it| it.standing == Standing::Contested) {
                    (replica.standing, replica.is_vouched_for) = (Standing::Unproven, true);
                }
                state.is_answered = false;
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                let mut cells = state.disk.replicas.iter().zip(state.saved);
                !state.is_exposed || cells.all(|(it, saved)| it.standing != Standing::Open || it.end == saved)
            }),
            Property::always(SOUND_STAYS_OPEN, |_, state: &State| {
                let mut cells = state.disk.replicas.iter().zip(state.is_sound);
                cells.all(|(it, is_sound)| !is_sound || it.standing != Standing::Contested)
            }),
            Property::sometimes("a lone voter is open beside a contested one", |_, state: &State| {
                let standings = state.disk.replicas.map(|it| it.standing);
                state.disk.votes_alone_in_both && standings == [Standing::Contested, Standing::Open]
            }),
        ]
    }
}
