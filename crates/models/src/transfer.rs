//! Avatars that cross between cells.
//!
//! ```text
//! player        source                          destination
//!   Cross(a) ->   Offer ------------------------> commit Reserve
//!                 commit Depart(a) <------------- Reserved          (or, on a timeout, commit Abort(a))
//!                 Deliver{n, avatar, floor} ----> commit Arrive
//!                 commit Forget(n) <------------- Delivered(n)
//! ```
//!
//! A destination may also answer from memory, with no reservation, and the player may ask it before the source has.
//!
//! A cell is its applied state, and a step is one entry being applied. A message, once sent, stays in the network for
//! ever, and may take effect at any time, any number of times or never. That one rule covers loss, reordering, replay,
//! a client's retries, and a deposed coordinator whose proposal commits late or who speaks from an old state.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

pub const ONE_PLACE: &str = "every avatar is in exactly one place";
pub const AT_MOST_ONCE: &str = "an action takes effect at most once";
pub const REFUSED_IS_FINAL: &str = "a refused action never takes effect";
pub const CAN_FINISH: &str = "every transfer can finish";

/// How many outcomes an avatar carries. It is tiny, so that the model forgets some.
const RECENT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// Depart takes effect only if the avatar carries no outcome for the action.
    DepartChecksOutcomes,
    /// So does Abort.
    AbortChecksOutcomes,
    /// The outcomes cross the border with the avatar.
    OutcomesTravel,
    /// An action no newer than one whose outcome was forgotten takes no effect.
    Horizon,
    /// The player hears "refused" only of an Abort that took effect.
    RefuseOnlyByRecord,
    /// Arrive takes no number twice.
    TakenSet,
    /// Arrive takes no number below the floor, where the taken set has been pruned.
    Floor,
    /// The floor is the lowest number still open, and not the number being delivered.
    FloorIsLowestOpen,
    /// The source keeps an avatar until it hears Delivered.
    ForgetAfterDelivered,
    /// An Arrive without effect is answered too.
    AnswerDuplicates,
    /// Arrive does not need its reservation, which may have expired.
    ArriveUnreserved,
}

type CellId = usize;
/// A place in [`Transfers::actions`].
type ActionId = usize;
type Number = u8;

#[derive(Clone, Copy)]
pub struct Cross {
    pub player: usize,
    pub to: CellId,
}

/// Every avatar starts in cell 0. Its player may send any of the actions at any time, to any cell that holds it.
pub struct Transfers {
    pub cells: usize,
    pub actions: &'static [Cross],
    pub without: Option<Guard>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Avatar {
    player: usize,
    /// The actions whose outcomes it carries.
    outcomes: BTreeSet<ActionId>,
    /// The newest action whose outcome it has forgotten.
    horizon: Option<ActionId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Inbound {
    floor: Number,
    taken: BTreeSet<Number>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    /// Sorted. It is a list so that a duplicate shows.
    avatars: Vec<Avatar>,
    has_reservation: bool,
    next_number: Number,
    outbound: BTreeMap<Number, (CellId, Avatar)>,
    inbound: BTreeMap<CellId, Inbound>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Offer { source: CellId, action: ActionId },
    Reserved { source: CellId, action: ActionId },
    Deliver { source: CellId, to: CellId, number: Number, floor: Number, avatar: Avatar },
    Delivered { source: CellId, number: Number },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    cells: Vec<Cell>,
    network: BTreeSet<Message>,
    /// What an all-seeing observer knows: each departure's action, each refusal, and each transfer that was taken.
    departures: Vec<u8>,
    refused: BTreeSet<ActionId>,
    arrived: BTreeSet<(CellId, Number)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Cross { source: CellId, action: ActionId },
    Receive(Message),
    Abort { source: CellId, action: ActionId },
    ExpireReservation(CellId),
    AnswerFromMemory { source: CellId, action: ActionId },
}

impl Transfers {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn players(&self) -> std::ops::RangeInclusive<usize> {
        0..=self.actions.iter().map(|cross| cross.player).max().unwrap_or(0)
    }

    /// Records an outcome for `action`, if its avatar is here and it has none. Returns the avatar's place in the cell.
    fn decide(&self, cell: &mut Cell, action: ActionId, check: Guard) -> Option<usize> {
        let place = cell.avatars.iter().position(|avatar| avatar.player == self.actions[action].player)?;
        let avatar = &mut cell.avatars[place];
        let is_forgotten = self.has(Guard::Horizon) && Some(action) <= avatar.horizon;
        if is_forgotten || (self.has(check) && avatar.outcomes.contains(&action)) {
            return None;
        }
        avatar.outcomes.insert(action);
        if avatar.outcomes.len() > RECENT {
            avatar.horizon = avatar.horizon.max(avatar.outcomes.pop_first());
        }
        Some(place)
    }

    fn abort(&self, state: &mut State, source: CellId, action: ActionId) {
        let took_effect = self.decide(&mut state.cells[source], action, Guard::AbortChecksOutcomes).is_some();
        if took_effect || !self.has(Guard::RefuseOnlyByRecord) {
            state.refused.insert(action);
        }
    }

    fn depart(&self, state: &mut State, source: CellId, action: ActionId) {
        let cell = &mut state.cells[source];
        let Some(place) = self.decide(cell, action, Guard::DepartChecksOutcomes) else { return };
        let mut avatar = cell.avatars.remove(place);
        if !self.has(Guard::OutcomesTravel) {
            avatar = Avatar { player: avatar.player, ..Avatar::default() };
        }
        let number = cell.next_number;
        cell.next_number += 1;
        cell.outbound.insert(number, (self.actions[action].to, avatar));
        state.departures[action] += 1;
        state.network.extend(self.deliveries(state, source));
        if !self.has(Guard::ForgetAfterDelivered) {
            state.cells[source].outbound.remove(&number);
        }
    }

    /// What any coordinator of `source` repeats.
    fn deliveries(&self, state: &State, source: CellId) -> Vec<Message> {
        let outbound = &state.cells[source].outbound;
        let deliver = |(&number, &(to, ref avatar)): (&Number, &(CellId, Avatar))| {
            let lowest_open = outbound.iter().find(|(_, open)| open.0 == to).map(|(&lowest, _)| lowest);
            let floor = lowest_open.filter(|_| self.has(Guard::FloorIsLowestOpen)).unwrap_or(number);
            Message::Deliver { source, to, number, floor, avatar: avatar.clone() }
        };
        outbound.iter().map(deliver).collect()
    }

    /// Applies what `message` makes its receiver commit, and returns the answer.
    fn receive(&self, state: &mut State, message: Message) -> Option<Message> {
        match message {
            Message::Offer { source, action } => {
                state.cells[self.actions[action].to].has_reservation = true;
                Some(Message::Reserved { source, action })
            }
            Message::Reserved { source, action } => {
                self.depart(state, source, action);
                None
            }
            Message::Deliver { source, to, number, floor, avatar } => {
                let cell = &mut state.cells[to];
                if !cell.has_reservation && !self.has(Guard::ArriveUnreserved) {
                    return None;
                }
                let inbound = cell.inbound.entry(source).or_default();
                let is_duplicate = (self.has(Guard::Floor) && number < inbound.floor)
                    || (self.has(Guard::TakenSet) && inbound.taken.contains(&number));
                if !is_duplicate {
                    inbound.taken.insert(number);
                    inbound.floor = inbound.floor.max(floor);
                    inbound.taken = inbound.taken.split_off(&inbound.floor);
                    cell.avatars.push(avatar);
                    cell.avatars.sort();
                    state.arrived.insert((source, number));
                }
                (!is_duplicate || self.has(Guard::AnswerDuplicates)).then_some(Message::Delivered { source, number })
            }
            Message::Delivered { source, number } => {
                state.cells[source].outbound.remove(&number);
                state.network.extend(self.deliveries(state, source));
                None
            }
        }
    }

    /// An avatar that has departed and not yet arrived is in one place: its destination's.
    fn places(state: &State, player: usize) -> usize {
        let places = state.cells.iter().enumerate().flat_map(|(id, cell)| {
            let on_the_way = cell.outbound.iter().filter(move |&(&number, _)| !state.arrived.contains(&(id, number)));
            cell.avatars.iter().chain(on_the_way.map(|(_, (_, avatar))| avatar))
        });
        places.filter(|avatar| avatar.player == player).count()
    }

    /// Whether all ends well if everything in flight is lost, the players leave, and the network heals.
    fn can_finish(&self, state: &State) -> bool {
        let mut state = State { cells: state.cells.clone(), ..self.init_states().remove(0) };
        for source in 0..self.cells {
            for deliver in self.deliveries(&state, source) {
                if let Some(delivered) = self.receive(&mut state, deliver) {
                    self.receive(&mut state, delivered);
                }
            }
        }
        state.cells.iter().all(|cell| cell.outbound.is_empty())
            && self.players().all(|player| Self::places(&state, player) == 1)
    }
}

impl Model for Transfers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut cells = vec![Cell::default(); self.cells];
        cells[0].avatars = self.players().map(|player| Avatar { player, ..Avatar::default() }).collect();
        let (network, refused, arrived) = Default::default();
        vec![State { cells, network, departures: vec![0; self.actions.len()], refused, arrived }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (source, cell) in state.cells.iter().enumerate() {
            for (action, cross) in self.actions.iter().enumerate() {
                let may_cross = cross.to != source && cell.avatars.iter().any(|avatar| avatar.player == cross.player);
                steps.extend(may_cross.then_some(Step::AnswerFromMemory { source, action }));
                if state.network.contains(&Message::Offer { source, action }) {
                    steps.push(Step::Abort { source, action });
                } else if may_cross {
                    steps.push(Step::Cross { source, action });
                }
            }
            steps.extend(cell.has_reservation.then_some(Step::ExpireReservation(source)));
        }
        steps.extend(state.network.iter().cloned().map(Step::Receive));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Cross { source, action } => _ = state.network.insert(Message::Offer { source, action }),
            Step::AnswerFromMemory { source, action } => {
                state.network.extend([Message::Offer { source, action }, Message::Reserved { source, action }])
            }
            Step::Receive(message) => {
                let answer = self.receive(&mut state, message);
                state.network.extend(answer);
            }
            Step::Abort { source, action } => self.abort(&mut state, source, action),
            Step::ExpireReservation(cell) => state.cells[cell].has_reservation = false,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        let sometimes = Property::<Self>::sometimes;
        vec![
            always(ONE_PLACE, |model, state| model.players().all(|player| Self::places(state, player) == 1)),
            always(AT_MOST_ONCE, |_, state| state.departures.iter().all(|&count| count <= 1)),
            always(REFUSED_IS_FINAL, |_, state| state.refused.iter().all(|&action| state.departures[action] == 0)),
            always(CAN_FINISH, Self::can_finish),
            sometimes("every action is saved", |model, state| state.arrived.len() == model.actions.len()),
            sometimes("an action is refused", |_, state| !state.refused.is_empty()),
        ]
    }
}
