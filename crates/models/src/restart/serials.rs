//! A folder's serial stops its lone voters once it has gone back, and is never held against sound ones.
//!
//! One folder has two cells. It votes alone in its *own*, and beside another voter in the *shared* one until that gives up its
//! vote. One witness sees some of the commits, and has no evidence but the serials that it was told. It may be out of reach of any
//! poll. Another folder of the same key may stand in, as a second machine or a wiped one does.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "once the witness is heard, no lone voter runs without a commit that the witness saw";
pub const SOUND_OPENS: &str = "no lone voter is stopped whose log is whole, and was confirmed after any rollback";

const OWN: usize = 0;
const SHARED: usize = 1;
const LAST_DATE: u8 = 4;
const LAST_RUN: u8 = 4;
const STAND_IN: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A serial counts only against the folder whose id it has.
    FolderIds,
    /// It leaps to the date, and so past all that a lost branch has told.
    Dates,
    /// It stands still until the first poll of a run has ended.
    Hold,
    /// It is told only once another write has followed its own.
    FollowedWrites,
    /// A witness keeps a serial that the teller's run began below.
    KeptEvidence,
    /// A folder that is shown to be old takes a new id.
    NewId,
}

#[derive(Clone, Copy)]
pub struct Serials {
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit {
        cell: usize,
        is_seen: bool,
    },
    /// A commit after which the folder votes alone in the shared cell.
    VoteAlone,
    /// The power fails, and damages a write on which nothing saved rests.
    LoseLastWrite,
    Restart,
    Snapshot,
    RollBack,
    /// The disk that was rolled back returns as it was.
    PutNewestBack,
    StandIn,
    /// The other voter confirms the shared cell.
    Confirm,
    Show,
    EndPoll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Open,
    /// Only because a poll of this run found nothing.
    Unchallenged,
    Waiting,
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    standing: Standing,
    is_alone: bool,
    /// Of its last commit.
    date: u8,
    /// Neither of these is known to the peer.
    has_gone_back: bool,
    lacks_what_was_seen: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    id: usize,
    number: u8,
    replicas: [Replica; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Serial {
    run: u8,
    began_at: u8,
    number: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disk: Disk,
    snapshot: Option<Disk>,
    newest: Option<Disk>,
    has_rolled_back: bool,
    date: u8,
    run: u8,
    began_at: u8,
    is_polling: bool,
    is_heard: bool,
    /// By folder.
    kept: [Serial; 3],
    /// The date of each cell's last commit that the witness saw.
    seen: [u8; 2],
}

impl Replica {
    fn is_open(&self) -> bool {
        matches!(self.standing, Standing::Open | Standing::Unchallenged)
    }
}

impl State {
    fn restart(&mut self) {
        (self.run, self.began_at, self.is_polling, self.is_heard) = (self.run + 1, self.disk.number, true, false);
        for replica in self.disk.replicas.iter_mut().filter(|it| it.is_open()) {
            // If it ran a whole run with nobody in reach, that is the stated limit.
            (replica.standing, replica.lacks_what_was_seen) = (Standing::Waiting, false);
        }
    }
}

impl Serials {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn next_number(&self, state: &mut State) -> u8 {
        state.date += 1;
        if self.has(Guard::Dates) { state.date } else { state.disk.number + 1 }
    }

    fn commit(&self, state: &mut State, cell: usize) {
        let number = self.next_number(state);
        if !state.is_polling || !self.has(Guard::Hold) {
            state.disk.number = number;
        }
        let replica = &mut state.disk.replicas[cell];
        replica.date = state.date;
        // Two disks that have both saved something alone are a fork.
        state.newest.take_if(|_| replica.is_alone);
    }

    fn tell(&self, state: &mut State, folder: usize, told: Serial) {
        let kept = &mut state.kept[if self.has(Guard::FolderIds) { folder } else { 0 }];
        if kept.run == told.run || told.began_at >= kept.number || !self.has(Guard::KeptEvidence) {
            *kept = told;
        }
    }

    fn tell_own(&self, state: &mut State, number: u8) {
        self.tell(state, state.disk.id, Serial { run: state.run, began_at: state.began_at, number });
    }

    fn show(&self, state: &mut State) {
        let kept = state.kept[state.disk.id];
        state.is_heard = true;
        if kept.run != state.run && kept.number > state.began_at {
            for replica in state.disk.replicas.iter_mut().filter(|it| it.standing != Standing::Open) {
                replica.standing = Standing::Stopped;
            }
            state.disk.id = usize::from(self.has(Guard::NewId));
        }
    }
}

impl Model for Serials {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.disk.replicas[OWN].is_alone = true;
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (shared, has_time) = (state.disk.replicas[SHARED], state.date < LAST_DATE);
        steps.push(Step::Show);
        steps.extend(state.is_polling.then_some(Step::EndPoll));
        steps.extend((!state.has_rolled_back).then_some(Step::Snapshot));
        steps.extend((!shared.is_open() && !shared.is_alone).then_some(Step::Confirm));
        if state.run < LAST_RUN {
            steps.extend([Step::Restart, Step::RollBack, Step::PutNewestBack]);
            steps.extend((has_time && !state.is_polling).then_some(Step::LoseLastWrite));
            steps.extend((has_time && !shared.is_alone).then_some(Step::StandIn));
        }
        for cell in [OWN, SHARED].into_iter().filter(|&cell| has_time && state.disk.replicas[cell].is_open()) {
            steps.extend([true, false].map(|is_seen| Step::Commit { cell, is_seen }));
            steps.extend((cell == SHARED && !shared.is_alone && !state.is_polling).then_some(Step::VoteAlone));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Commit { cell, is_seen } => {
                self.commit(&mut state, cell);
                if is_seen {
                    let number = state.disk.number;
                    state.seen[cell] = state.date;
                    self.tell_own(&mut state, number);
                }
            }
            Step::VoteAlone => {
                state.disk.replicas[SHARED].is_alone = true;
                self.commit(&mut state, SHARED);
            }
            Step::LoseLastWrite => {
                let lost = self.next_number(&mut state);
                if !self.has(Guard::FollowedWrites) {
                    self.tell_own(&mut state, lost);
                }
                state.restart();
            }
            Step::Restart => state.restart(),
            Step::Snapshot => state.snapshot = Some(state.disk),
            Step::RollBack => {
                state.disk = state.snapshot.take()?;
                (state.newest, state.has_rolled_back) = (Some(before.disk), true);
                state.restart();
                for (replica, seen) in state.disk.replicas.iter_mut().zip(before.seen) {
                    (replica.has_gone_back, replica.lacks_what_was_seen) = (true, seen > replica.date);
                }
            }
            Step::PutNewestBack => {
                let has_opened = state.disk.replicas.iter().any(|it| it.is_alone && it.standing != Standing::Stopped);
                state.disk = state.newest.take().filter(|_| !has_opened)?;
                state.restart();
            }
            Step::StandIn => {
                let number = self.next_number(&mut state);
                self.tell(&mut state, STAND_IN, Serial { run: u8::MAX, began_at: number, number });
                state.restart();
            }
            Step::Confirm => state.disk.replicas[SHARED] = Replica { date: state.date, ..Replica::default() },
            Step::Show => self.show(&mut state),
            Step::EndPoll => {
                state.is_polling = false;
                for replica in state.disk.replicas.iter_mut().filter(|it| it.is_alone) {
                    if replica.standing == Standing::Waiting {
                        replica.standing = Standing::Unchallenged;
                    }
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                !state.is_heard || state.disk.replicas.iter().all(|it| !it.is_open() || !it.lacks_what_was_seen)
            }),
            Property::always(SOUND_OPENS, |_, state: &State| {
                let is_locked = |it: &Replica| it.is_alone && it.standing == Standing::Stopped;
                state.disk.replicas.iter().all(|it| it.has_gone_back || !is_locked(it))
            }),
            Property::sometimes("a lone voter is open beside a stopped one", |_, state: &State| {
                let [own, shared] = state.disk.replicas;
                own.standing == Standing::Stopped && shared.is_alone && shared.standing == Standing::Unchallenged
            }),
        ]
    }
}
