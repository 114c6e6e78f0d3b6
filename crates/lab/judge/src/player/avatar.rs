//! Promise 3 for one avatar: where it is and what it carries change only for a reason.
//!
//! While its player watches, every event is known, and each must fit the satchel exactly. Between one view and the
//! next the player sees nothing. Any difference across such a gap is kept until the end of the run, when it must be
//! explained by an event that others saw, or by an action of which nobody saw the event.

use api::Position;
use rules::{
    Action, Design, Event, Item, ItemId, LedgerEntry, Place, Slot,
    limits::{MAX_CARRIED, MAX_TRADED},
};
use serde::{Deserialize, Serialize};
use wire::{CellId, Map, Version};

use super::actions::Deed;
use crate::at::{At, Who};
use crate::census::QUIET;
use crate::tally::{Tally, fingerprint};
use crate::violation::{Kind, Violation};

/// What some events may have done to an avatar.
#[derive(Clone, Debug, Default, PartialEq)]
struct Leeway {
    may_gain: Vec<ItemId>,
    may_lose: Vec<ItemId>,
    /// Items that cannot be named.
    gains: usize,
    losses: usize,
    crossings: usize,
}

impl Leeway {
    fn add(&mut self, other: &Self) {
        self.may_gain.extend(&other.may_gain);
        self.may_lose.extend(&other.may_lose);
        self.gains += other.gains;
        self.losses += other.losses;
        self.crossings += other.crossings;
    }

    /// Anybody may accept an offer while its maker is not looking.
    fn of_offer(give: impl IntoIterator<Item = ItemId>, wanted: usize) -> Self {
        Self { may_lose: give.into_iter().collect(), gains: wanted, ..Self::default() }
    }

    fn of_action(action: &Action) -> Self {
        let none = Self::default();
        match action {
            Action::Gather { .. } | Action::Harvest { .. } => Self { gains: 1, ..none },
            // The lab's patch adds it, and it is made of one driftwood.
            Action::Craft { kind } if "gizmo".parse().ok() == Some(*kind) => Self { gains: 1, losses: 1, ..none },
            Action::Craft { kind } => Self { gains: 1, losses: kind.recipe().map_or(0, |r| r.cost.count()), ..none },
            Action::Build { design, .. } if is_bin(*design) => Self { losses: 1, ..none },
            Action::Build { design, .. } => Self { losses: design.info().cost.count(), ..none },
            Action::Drop { item } | Action::Put { item, .. } | Action::Plant { item, .. } | Action::Use { item } => {
                Self { may_lose: vec![*item], ..none }
            }
            Action::PickUp { item } | Action::Take { item, .. } => Self { may_gain: vec![*item], ..none },
            Action::Buy { item, .. } => Self { may_gain: vec![*item], losses: 1, ..none },
            Action::Offer { give, want, .. } => Self::of_offer(give.iter().copied(), want.len()),
            Action::Give { .. } => Self { losses: MAX_CARRIED, ..none },
            Action::Accept { .. } => Self { gains: MAX_TRADED, losses: MAX_TRADED, ..none },
            _ => Self { crossings: usize::from(action.is_crossing()), ..none },
        }
    }

    fn of_event(me: Option<Slot>, event: &Event) -> Self {
        match event {
            Event::Offered { give, want, .. } => Self::of_offer(give.iter().map(|item| item.id), want.len()),
            Event::Departed { .. } => Self { crossings: 1, ..Self::default() },
            _ => {
                let (may_gain, may_lose) = me.map(|me| changes(me, event)).unwrap_or_default();
                Self { may_gain, may_lose, ..Self::default() }
            }
        }
    }
}

/// The swarm's orders add such buildings, and each is made of any one item.
fn is_bin(design: Design) -> bool {
    design.to_string().starts_with("bin") && Design::all().all(|built_in| built_in != design)
}

/// For each cell, the version up to which all that happened to the avatar there has been taken into account.
type Seen = Map<CellId, Version>;

/// A difference between what a player last knew of its avatar and what was found next.
#[derive(Debug)]
struct Jump {
    from: (At, Option<CellId>),
    seen: Seen,
    to: (At, Position),
    gained: Vec<ItemId>,
    lost: Vec<ItemId>,
    /// What was already known to allow for a difference.
    leeway: Leeway,
}

/// A change in an avatar's things or place, as its player saw it. In an overloaded world, some come after the audit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    at: At,
    pub position: Position,
    gained: Vec<ItemId>,
    lost: Vec<ItemId>,
    /// If it crossed, all that it may have carried.
    pub crossed_with: Option<Vec<ItemId>>,
}

impl Change {
    /// Whether an audit that was asked for then rightly lacks this: it is later in the history, and was seen late.
    pub fn is_newer_than(&self, asked: At, audit: Position) -> bool {
        self.position.cell == audit.cell && self.position.version > audit.version && self.at + QUIET > asked
    }
}

/// One end of a transfer. Both ends of one have the same `route`.
#[derive(Clone, Copy, Debug)]
struct Border {
    at: At,
    /// A fingerprint of both cells and of the luggage.
    route: u64,
    other: CellId,
    carried: usize,
}

#[derive(Debug, Default)]
pub(super) struct Avatar {
    /// When it was last seen, unless it may never have been created.
    known: Option<At>,
    seeded: bool,
    cell: Option<CellId>,
    /// The cell that it has left, until it is seen in the next.
    source: Option<CellId>,
    seen: Seen,
    items: Vec<ItemId>,
    offer: Leeway,
    jumps: Vec<Jump>,
    recent: Vec<Change>,
    /// Events about it that only others saw.
    hearsay: Vec<(Position, Leeway)>,
    departures: Map<(CellId, Version), Border>,
    arrivals: Vec<(Position, Border)>,
}

impl Avatar {
    pub fn seed(&mut self, cell: CellId, items: Vec<ItemId>) {
        (self.known, self.seeded, self.cell, self.items) = (Some(At(0)), true, Some(cell), items);
    }

    /// A view shows the avatar in this cell, with these things.
    pub fn viewed(&mut self, at: At, position: Position, items: Vec<ItemId>, offer: Option<&rules::Offer>) {
        let crossed = self.source.is_some() || self.cell.is_some_and(|cell| cell != position.cell);
        self.note(at, position, missing_from(&self.items, &items), missing_from(&items, &self.items), crossed);
        self.found(at, position, items, offer);
    }

    /// An audit shows the same. If the player has seen further, they may differ in what it has seen change since.
    pub fn audited(&mut self, at: At, position: Position, items: Vec<ItemId>) {
        let Some(first) = self.recent.iter().position(|change| change.is_newer_than(at, position)) else {
            return self.found(at, position, items, None);
        };
        let mut leeway = self.offer.clone();
        for change in &self.recent[first..] {
            leeway.may_gain.extend(&change.lost);
            leeway.may_lose.extend(&change.gained);
            leeway.crossings += usize::from(change.crossed_with.is_some());
        }
        self.compare(at, position, &items, leeway);
    }

    /// What the player has seen change since it last sent a new action.
    pub fn recent(&self) -> &[Change] {
        &self.recent
    }

    pub fn forget_changes_before(&mut self, at: At) {
        self.recent.retain(|change| change.at >= at);
    }

    fn note(&mut self, at: At, position: Position, gained: Vec<ItemId>, lost: Vec<ItemId>, crossed: bool) {
        if gained.len() + lost.len() > 0 || crossed {
            let crossed_with = crossed.then(|| [&self.items[..], &gained].concat());
            self.recent.push(Change { at, position, gained, lost, crossed_with });
        }
    }

    fn found(&mut self, at: At, position: Position, items: Vec<ItemId>, offer: Option<&rules::Offer>) {
        let standing = offer.map(|offer| Leeway::of_offer(offer.give.iter().map(|item| item.id), offer.want.len()));
        let offer = std::mem::replace(&mut self.offer, standing.unwrap_or_default());
        self.compare(at, position, &items, offer);
        (self.known, self.cell, self.source) = (Some(at), Some(position.cell), None);
        self.items = items;
        self.seen.insert(position.cell, position.version);
    }

    fn compare(&mut self, at: At, position: Position, items: &[ItemId], leeway: Leeway) {
        let (gained, lost) = (missing_from(&self.items, items), missing_from(items, &self.items));
        if gained.len() + lost.len() > 0 || self.cell.is_some_and(|cell| cell != position.cell) {
            let from = (self.known.unwrap_or_default(), self.cell);
            self.jumps.push(Jump { from, seen: self.seen.clone(), to: (at, position), gained, lost, leeway });
        }
    }

    /// The player saw an event about its avatar, and every event since its last view.
    pub fn follow(&mut self, at: At, who: Who, position: Position, me: Slot, event: &Event, tally: &mut Tally) {
        let mut fault = |kind, what: &str, items: &[ItemId]| {
            let violation = Violation::new(kind, position.cell, what)
                .given(self.known.unwrap_or_default(), format!("{who} carried {items:?}"))
                .given(at, format!("{who} saw version {}: {event:?}", position.version));
            tally.violated(violation);
        };
        let (gained, lost) = changes(me, event);
        if lost.iter().any(|item| !self.items.contains(item)) || gained.iter().any(|item| self.items.contains(item)) {
            fault(
                Kind::Duplicated,
                "an avatar parted with an item that it lacked, or got one that it had",
                &self.items,
            );
        }
        self.items.retain(|item| !lost.contains(item));
        self.items.extend(&gained);
        match event {
            Event::Departed { to, items, .. } => {
                if self.items.iter().any(|item| !items.contains(item)) {
                    fault(Kind::Vanished, "an avatar departed without all its things", &self.items);
                } else if items.len() > self.items.len() {
                    fault(Kind::Duplicated, "an avatar departed with things that it never had", &self.items);
                }
                (self.cell, self.source, self.offer) = (Some(*to), Some(position.cell), Leeway::default());
                self.items.clone_from(items);
                self.pass(at, position, event);
            }
            Event::Offered { .. } => self.offer = Leeway::of_event(Some(me), event),
            Event::Traded { with, .. } if *with == me => self.offer = Leeway::default(),
            Event::Cancelled { .. } | Event::Left { .. } => self.offer = Leeway::default(),
            _ => {}
        }
        self.note(at, position, gained, lost, matches!(event, Event::Departed { .. }));
        self.known = Some(at);
        self.seen.insert(position.cell, position.version);
    }

    /// Others saw an event about the avatar that its player did not.
    pub fn hear(&mut self, position: Position, me: Option<Slot>, event: &Event) {
        let leeway = Leeway::of_event(me, event);
        if leeway != Leeway::default() {
            self.hearsay.push((position, leeway));
        }
    }

    /// Whether the player has seen this far, with no difference left to explain on the way.
    pub fn has_followed(&self, position: Position) -> bool {
        let covers = |seen: &Seen| seen.get(&position.cell).is_some_and(|version| *version >= position.version);
        covers(&self.seen) && self.jumps.last().is_none_or(|jump| covers(&jump.seen))
    }

    /// Somebody saw the avatar arrive or depart.
    pub fn pass(&mut self, at: At, position: Position, event: &Event) {
        let border = |from: CellId, to: CellId, other, items: &[ItemId]| Border {
            at,
            route: fingerprint((from, to, Luggage::of(items))),
            other,
            carried: items.len(),
        };
        match event {
            Event::Departed { to, items, .. } => {
                self.departures.insert((position.cell, position.version), border(position.cell, *to, *to, items));
            }
            Event::Arrived { from, items, .. } => {
                self.arrivals.push((position, border(*from, position.cell, *from, items)));
            }
            _ => {}
        }
    }

    /// When and in which cells the avatar was last known to be, if it surely exists. With a crossing that it did not
    /// see, it may also be `anywhere`.
    pub fn last_known(&self, untraced: &[&Deed]) -> Option<Trace> {
        let mut unseen = self.leeway(&self.seen, At::NEVER, untraced);
        unseen.add(&self.offer);
        let luggage = (unseen == Leeway::default()).then(|| Luggage::of(&self.items));
        Some(Trace { at: self.known?, cell: self.cell?, source: self.source, anywhere: unseen.crossings > 0, luggage })
    }

    /// Reports every difference and every arrival that nothing explains.
    pub fn explain(&self, who: Who, untraced: &[&Deed], tally: &mut Tally) {
        for jump in &self.jumps {
            let ((since, from), (at, to)) = (jump.from, jump.to);
            let mut leeway = self.leeway(&jump.seen, at, untraced);
            leeway.add(&jump.leeway);
            let beyond = |items: &[ItemId], named: &[ItemId]| items.iter().filter(|item| !named.contains(item)).count();
            let (kind, what) = if from.is_some_and(|from| from != to.cell) && leeway.crossings == 0 {
                (Kind::Duplicated, "an avatar is in a cell that it did not go to")
            } else if beyond(&jump.lost, &leeway.may_lose) > leeway.losses {
                (Kind::Vanished, "an avatar lost items that no action explains")
            } else if beyond(&jump.gained, &leeway.may_gain) > leeway.gains {
                (Kind::Duplicated, "an avatar has items that no action explains")
            } else {
                continue;
            };
            let before = from.map_or("was new".to_owned(), |cell| format!("was in, or had departed for, cell {cell}"));
            let after =
                format!("{who} is here at version {}, without {:?}, with {:?}", to.version, jump.lost, jump.gained);
            tally
                .violated(Violation::new(kind, to.cell, what).given(since, format!("{who} {before}")).given(at, after));
        }
        self.explain_arrivals(who, untraced, tally);
    }

    fn explain_arrivals(&self, who: Who, untraced: &[&Deed], tally: &mut Tally) {
        let mut routes: Vec<_> = self.departures.values().map(|departure| departure.route).collect();
        let mut unseen_departures = untraced.iter().filter(|deed| deed.action.is_crossing()).count();
        let mut unborn = !self.seeded;
        for (position, arrival) in &self.arrivals {
            if let Some(index) = routes.iter().position(|route| *route == arrival.route) {
                routes.swap_remove(index);
            } else if unborn && arrival.carried == 0 {
                unborn = false;
            } else if unseen_departures > 0 {
                unseen_departures -= 1;
            } else {
                let Border { at, other, carried, .. } = *arrival;
                let what = "an avatar arrived more often than it departed, or with other things";
                let arrived =
                    format!("version {}: {who} arrived from cell {other} with {carried} items", position.version);
                let mut violation = Violation::new(Kind::Duplicated, position.cell, what).given(at, arrived);
                for ((_, version), left) in self.departures.iter().filter(|((cell, _), _)| *cell == other) {
                    let Border { at, other: to, carried, .. } = *left;
                    let fact =
                        format!("version {version} of cell {other}: {who} departed for {to} with {carried} items");
                    violation = violation.given(at, fact);
                }
                tally.violated(violation);
            }
        }
    }

    /// All that may have happened before `until`, and lies beyond what the player had `seen`.
    fn leeway(&self, seen: &Seen, until: At, untraced: &[&Deed]) -> Leeway {
        let earlier = |event: Position| seen.get(&event.cell).is_some_and(|version| *version >= event.version);
        let mut sum = Leeway::default();
        self.hearsay.iter().filter(|(event, _)| !earlier(*event)).for_each(|(_, leeway)| sum.add(leeway));
        for deed in untraced.iter().filter(|deed| deed.sent <= until) {
            if !deed.saved.is_some_and(|(_, event)| earlier(event)) {
                sum.add(&Leeway::of_action(&deed.action));
            }
        }
        sum
    }
}

/// Where to look for an avatar.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub at: At,
    pub cell: CellId,
    pub source: Option<CellId>,
    pub anywhere: bool,
    /// What it carries, unless something may have changed that.
    pub luggage: Option<Luggage>,
}

/// A set of items, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Luggage {
    pub count: usize,
    print: u32,
}

impl Luggage {
    pub fn of(items: &[ItemId]) -> Self {
        Self { count: items.len(), print: items.iter().map(fingerprint).fold(0, u64::wrapping_add) as u32 }
    }
}

fn missing_from(these: &[ItemId], those: &[ItemId]) -> Vec<ItemId> {
    those.iter().filter(|item| !these.contains(item)).copied().collect()
}

pub(super) fn ids(items: impl IntoIterator<Item = Item>) -> Vec<ItemId> {
    items.into_iter().map(|item| item.id).collect()
}

/// The items that an event inside a cell puts into the satchel of the avatar in slot `me`, and those that it takes out.
fn changes(me: Slot, event: &Event) -> (Vec<ItemId>, Vec<ItemId>) {
    let mine = Place::Avatar(rules::Who::Slot(me));
    let (mut gained, mut lost) = (Vec::new(), Vec::new());
    for entry in event.ledger() {
        match entry {
            LedgerEntry::Made { item, at: to } | LedgerEntry::Moved { item, to, .. } if to == mine => gained.push(item),
            LedgerEntry::UsedUp { item, at: from } | LedgerEntry::Moved { item, from, .. } if from == mine => {
                lost.push(item);
            }
            _ => {}
        }
    }
    (gained, lost)
}
