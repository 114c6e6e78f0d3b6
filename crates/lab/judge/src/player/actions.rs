//! One player's actions: each takes effect at most once and in its order, and every answer about it is true.

use std::collections::BTreeMap;

use api::{Outcome, Position};
use rules::{Action, Breach, Event};
use wire::{ActionId, CellId};

use crate::at::{At, Who};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// How things stood when an action fell due.
#[derive(Clone, Copy, Debug)]
pub(super) struct Occasion {
    pub due: At,
    pub crossing: bool,
    /// Where the player was.
    pub cell: Option<CellId>,
    /// Whether its view showed anybody else there.
    pub watched: bool,
}

/// An action, and all that is known of what became of it.
#[derive(Debug)]
pub(super) struct Deed {
    pub action: Box<Action>,
    pub occasion: Occasion,
    pub sent: At,
    /// Whether the figures still wait for its answer.
    pub timing: bool,
    /// Copies that were sent and not answered.
    in_flight: u32,
    pub saved: Option<(At, Position)>,
    /// The last word, if that was that it did not happen.
    denied: Option<(At, Outcome)>,
    event: Option<(At, Position)>,
    /// Whether its cell's history has been replayed this far. Nothing more will be heard of it then.
    replayed: bool,
    /// Its peer has stopped since it was first sent, so a retry takes a new place in the order.
    outlived_its_peer: bool,
}

impl Deed {
    /// Whether it may have an event that nobody saw.
    pub fn is_untraced(&self) -> bool {
        self.event.is_none() && self.denied.is_none()
    }
}

/// Who saw an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Witness {
    Actor,
    History,
}

#[derive(Debug, Default)]
pub(super) struct Actions {
    open: BTreeMap<ActionId, Deed>,
    /// Ids only grow, so one up to this that is not open was saved and seen once, and then forgotten.
    retired: Option<ActionId>,
    /// When the latest action was first sent.
    pub last_sent: At,
    /// The last action that each kind of witness has seen take effect.
    latest: [Option<(At, ActionId, Position)>; 2],
}

impl Actions {
    pub fn iter(&self) -> impl Iterator<Item = &Deed> {
        self.open.values()
    }

    pub fn send(&mut self, at: At, id: ActionId, occasion: Occasion, action: Box<Action>, timing: bool) {
        if self.is_retired(id) {
            return;
        }
        let (saved, denied, event) = (None, None, None);
        let (in_flight, replayed, outlived_its_peer) = (0, false, false);
        let fresh =
            Deed { action, occasion, sent: at, timing, in_flight, saved, denied, event, replayed, outlived_its_peer };
        let deed = self.open.entry(id).or_insert(fresh);
        deed.in_flight += 1;
        deed.denied = None;
        self.last_sent = self.last_sent.max(deed.sent);
    }

    /// The peer has stopped, and will answer nothing that it was asked.
    pub fn abandon(&mut self) {
        for deed in self.open.values_mut() {
            (deed.in_flight, deed.outlived_its_peer) = (0, true);
        }
    }

    pub fn answer(&mut self, at: At, who: Who, id: ActionId, outcome: Outcome, tally: &mut Tally) -> Option<&mut Deed> {
        let deed = self.open.get_mut(&id)?;
        deed.in_flight = deed.in_flight.saturating_sub(1);
        match outcome {
            Outcome::Saved { cell, version } => {
                let position = Position { cell, version };
                if let Some((first, other)) = deed.saved.or(deed.event).filter(|(_, other)| *other != position) {
                    tally.violated(twice(who, id, (first, other), (at, position)));
                }
                deed.saved.get_or_insert((at, position));
            }
            Outcome::AgainstRules { why } if matches!(*deed.action, Action::Walk { .. }) && why != Breach::NotHere => {
                let cell = deed.occasion.cell.unwrap_or_default();
                let violation = Violation::new(Kind::WrongOutcome, cell, "no rule forbids a walk");
                tally.violated(violation.given(at, format!("{who} was told of action {id}, a walk: {why:?}")));
            }
            // While another copy is in flight, that one may yet take effect.
            Outcome::AgainstRules { .. } | Outcome::Refused { .. } if deed.in_flight == 0 => {
                deed.denied = Some((at, outcome));
            }
            _ => {}
        }
        check_denial(who, id, deed, tally);
        Some(deed)
    }

    /// Takes in an event that names this player and one of its actions. Says whether it is news.
    pub fn witness(&mut self, seen: &Sighted, by: Witness, tally: &mut Tally) -> bool {
        let Sighted { at, who, id, position, event } = *seen;
        let showing = || format!("version {} is action {id} of {who}: {event:?}", position.version);
        let Some(deed) = self.open.get_mut(&id) else {
            // An actor who lags may see an event after the history has.
            if by == Witness::History {
                let (kind, what) = match self.is_retired(id) {
                    true => (Kind::Duplicated, "an action took effect again, long after it was saved"),
                    false => (Kind::WrongOutcome, "an event answers an action that was never sent"),
                };
                tally.violated(Violation::new(kind, position.cell, what).given(at, showing()));
            }
            return false;
        };
        if !event.answers(&deed.action) {
            let violation =
                Violation::new(Kind::WrongOutcome, position.cell, "an event is not what its action asked for");
            let asked = format!("{who} sent action {id}: {:?}", deed.action);
            tally.violated(violation.given(deed.sent, asked).given(at, showing()));
        }
        if let Some(first) = deed.event.or(deed.saved).filter(|(_, other)| *other != position) {
            tally.violated(twice(who, id, first, (at, position)));
        }
        if !deed.outlived_its_peer {
            check_order(self.latest[by as usize].replace((at, id, position)), seen, by, tally);
        }
        let news = deed.event.is_none_or(|(_, known)| known != position);
        deed.event.get_or_insert((at, position));
        deed.replayed |= by == Witness::History;
        check_denial(who, id, deed, tally);
        if deed.replayed && deed.saved.is_some() && deed.in_flight == 0 {
            self.open.remove(&id);
            self.retired = self.retired.max(Some(id));
        }
        news
    }

    fn is_retired(&self, id: ActionId) -> bool {
        Some(id) <= self.retired && !self.open.contains_key(&id)
    }
}

/// The event of an action.
#[derive(Clone, Copy)]
pub(super) struct Sighted<'a> {
    pub at: At,
    pub who: Who,
    pub id: ActionId,
    pub position: Position,
    pub event: &'a Event,
}

fn twice(who: Who, id: ActionId, first: (At, Position), second: (At, Position)) -> Violation {
    let fact = |at: Position| format!("action {id} of {who} is version {} of cell {}", at.version, at.cell);
    let violation = Violation::new(Kind::Duplicated, second.1.cell, "one action took effect twice");
    violation.given(first.0, fact(first.1)).given(second.0, fact(second.1))
}

/// Ids grow in the order of sending. The actor sees its events in their order, but each cell's history is replayed by itself.
fn check_order(before: Option<(At, ActionId, Position)>, seen: &Sighted, by: Witness, tally: &mut Tally) {
    let Some((then, later_id, first)) = before.filter(|&(_, other, _)| other > seen.id) else { return };
    let second = seen.position;
    let follows = if first.cell == second.cell { first.version < second.version } else { by == Witness::Actor };
    if follows {
        let fact =
            |id, at: Position| format!("action {id} of {} is version {} of cell {}", seen.who, at.version, at.cell);
        let violation =
            Violation::new(Kind::WrongOutcome, second.cell, "an action took effect after one that was sent later");
        tally.violated(violation.given(then, fact(later_id, first)).given(seen.at, fact(seen.id, second)));
    }
}

fn check_denial(who: Who, id: ActionId, deed: &Deed, tally: &mut Tally) {
    if let Some(((told, outcome), (seen, event))) = deed.denied.zip(deed.saved.or(deed.event)) {
        let violation = Violation::new(Kind::WrongOutcome, event.cell, "an action that was turned down took effect")
            .given(deed.sent, format!("{who} first sent action {id}: {:?}", deed.action))
            .given(told, format!("{who} was told: {outcome:?}"))
            .given(seen, format!("action {id} of {who} is version {}", event.version));
        tally.violated(violation);
    }
}
