//! A backup is one state of the world, though its cells are copied at different times.
//!
//! A backup reads the root's cut number, and tells the next one to the root and then to the other cells. A cell's *image* for a
//! number is its state just before it first had that number or a later one. One avatar makes a few
//! crossings meanwhile, and its home is told of each. The last cell is born late, with the number zero. Every export may be repeated for ever, with any number
//! that its cell has had since.
//!
//! A cell is one log here: [`exports`](crate::exports) and [`restart`](crate::restart) show that what it commits outlives
//! elections, crashes and thaws. One cell may be frozen, and a backup then takes a copy of it from any time.

use stateright::{Model, Property};

pub const ONCE: &str = "a backup has the avatar once";
pub const FRESH: &str = "no image is from before its backup began";

const CELLS: usize = 4;
const ROOT: usize = 0;
const HOME: usize = 1;
const START: usize = 2;
const LATE: usize = 3;
const MAX_CUTS: usize = 2;

type Number = u8;
/// One bit for each, by the count of crossings before it.
type Crossings = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// An export of this kind carries its cell's number.
    Numbered(Export),
    /// A cell takes its image before the import that brings the number.
    CutFirst,
    /// The number is in the log, and so in whatever a crash or a thaw leaves.
    Logged,
    /// No other cell is told a number until the root has committed it.
    RootFirst,
    /// A backup also collects the cells that its images name, though their parent's image does not.
    FollowNames,
    /// A frozen cell's copy counts only if no cell lacks what another shows.
    CheckFit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Export {
    Deliver,
    Delivered,
    Moved,
    Noted,
}

const EXPORTS: [Export; 4] = [Export::Deliver, Export::Delivered, Export::Moved, Export::Noted];

#[derive(Clone, Copy)]
pub struct Cuts {
    pub crossings: usize,
    /// Two at most.
    pub backups: usize,
    pub has_a_frozen_cell: bool,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    /// With so many crossings.
    avatar: Option<u8>,
    sent: Crossings,
    outbound: Crossings,
    taken: Crossings,
    /// A trail, or what the home has been told.
    leads: Crossings,
    has_child: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    now: Contents,
    number: Number,
    /// For each number from one.
    images: [Option<Contents>; MAX_CUTS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Crossing {
    from: usize,
    to: usize,
    /// For each of its exports, the first number that it went with.
    exported: [Option<Number>; EXPORTS.len()],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    cells: [Cell; CELLS],
    crossings: Vec<Crossing>,
    /// Each one's number, and whether some cell had that already when it began.
    backups: Vec<(Number, bool)>,
    copy: Option<(usize, Contents)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Birth,
    Depart(usize, usize),
    Import(usize, Export, Number),
    Begin,
    Tell(usize, Number),
    CrashOrThaw(usize),
    Copy(usize),
}

impl Cell {
    fn cut(&mut self, number: Number) {
        for image in &mut self.images[..usize::from(number)] {
            image.get_or_insert(self.now);
        }
        self.number = self.number.max(number);
    }
}

impl Crossing {
    /// The cell that makes the export, and the one that takes it.
    fn ends(&self, export: Export) -> (usize, usize) {
        match export {
            Export::Deliver => (self.from, self.to),
            Export::Delivered => (self.to, self.from),
            Export::Moved => (self.from, HOME),
            Export::Noted => (HOME, self.from),
        }
    }
}

impl State {
    fn is_born(&self, cell: usize) -> bool {
        cell != LATE || self.cells[ROOT].now.has_child
    }

    fn among(&self, which: Crossings) -> impl Iterator<Item = (usize, &Crossing)> {
        self.crossings.iter().enumerate().filter(move |(nth, _)| which & 1 << nth != 0)
    }

    /// Whether the late cell has sent an avatar, or is where one was last heard of.
    fn name_the_late_cell(&self, set: &[Contents]) -> bool {
        let all = |part: fn(&Contents) -> Crossings| set.iter().map(part).fold(0, |all, it| all | it);
        let is_awaited = self.among(all(|it| it.outbound)).any(|(_, it)| it.to == LATE);
        let last_lead = self.among(all(|it| it.leads | it.taken | it.outbound)).last();
        self.among(all(|it| it.taken)).any(|(_, it)| it.from == LATE)
            || last_lead.is_some_and(|(_, it)| it.to == LATE) && !is_awaited
    }

    /// The crossings of each body of the avatar: in a cell, or on its way and not taken.
    fn bodies(&self, set: &[Contents; CELLS]) -> Vec<u8> {
        let under_way = set.iter().flat_map(|source| self.among(source.outbound));
        let under_way = under_way.filter(|(nth, it)| set[it.to].taken & 1 << nth == 0);
        set.iter().filter_map(|it| it.avatar).chain(under_way.map(|(nth, _)| nth as u8 + 1)).collect()
    }

    fn fits(&self, set: &[Contents; CELLS]) -> bool {
        let was_sent = |(nth, it): (usize, &Crossing)| set[it.from].sent & 1 << nth != 0;
        let last_lead = set.iter().flat_map(|it| self.among(it.leads)).map(|(nth, _)| nth as u8 + 1).max();
        set.iter().all(|it| self.among(it.taken).all(was_sent))
            && self.bodies(set).into_iter().max() >= last_lead.max(Some(0))
    }
}

impl Cuts {
    fn lacks(&self, guard: Guard) -> bool {
        self.without == Some(guard)
    }

    /// What the backup with this number is saved with, if it can end now.
    fn collected(&self, state: &State, number: Number) -> Option<[Contents; CELLS]> {
        let of = |cell: usize| match state.copy {
            Some((frozen, copy)) if frozen == cell => Some(copy),
            _ => state.cells[cell].images[usize::from(number) - 1],
        };
        let mut set = [of(ROOT)?, of(HOME)?, of(START)?, Contents::default()];
        if set[ROOT].has_child || !self.lacks(Guard::FollowNames) && state.name_the_late_cell(&set) {
            set[LATE] = of(LATE)?;
        }
        (state.copy.is_none() || self.lacks(Guard::CheckFit) || state.fits(&set)).then_some(set)
    }

    fn import(&self, state: &mut State, nth: usize, export: Export, number: Number) {
        let (crossing, bit) = (&mut state.crossings[nth], 1 << nth);
        let cell = &mut state.cells[crossing.ends(export).1];
        let number = if self.lacks(Guard::Numbered(export)) { 0 } else { number };
        if !self.lacks(Guard::CutFirst) {
            cell.cut(number);
        }
        match export {
            Export::Deliver if cell.now.taken & bit != 0 => {}
            Export::Deliver => (cell.now.avatar, cell.now.taken) = (Some(nth as u8 + 1), cell.now.taken | bit),
            Export::Delivered => cell.now.outbound &= !bit,
            Export::Moved => cell.now.leads |= bit,
            Export::Noted => cell.now.leads &= !bit,
        }
        cell.cut(number);
        let is_home_told = export == Export::Delivered && crossing.from == HOME;
        if let Some(next) = crossing.exported.get_mut(export as usize + 1).filter(|_| !is_home_told) {
            next.get_or_insert(cell.number);
        }
    }
}

impl Model for Cuts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut cells = [Cell::default(); CELLS];
        cells[START].now.avatar = Some(0);
        vec![State { cells, crossings: Vec::new(), backups: Vec::new(), copy: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Birth, Step::Begin]);
        for cell in (0..CELLS).filter(|&it| state.is_born(it)) {
            steps.extend((0..CELLS).filter(|&to| to != cell).map(|to| Step::Depart(cell, to)));
            steps.extend(state.backups.iter().map(|&(number, _)| Step::Tell(cell, number)));
            steps.extend([Step::CrashOrThaw(cell), Step::Copy(cell)]);
        }
        for (nth, crossing) in state.crossings.iter().enumerate().filter(|(_, it)| state.is_born(it.to)) {
            for export in EXPORTS {
                let Some(first) = crossing.exported[export as usize] else { continue };
                let last = first.max(state.cells[crossing.ends(export).0].number);
                steps.extend((first..=last).map(|number| Step::Import(nth, export, number)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Birth => state.cells[ROOT].now.has_child = true,
            Step::Depart(from, to) => {
                let (Cell { now, number, .. }, bit) = (&mut state.cells[from], 1 << state.crossings.len());
                now.avatar.take().filter(|_| state.crossings.len() < self.crossings)?;
                (now.sent, now.outbound, now.leads) = (now.sent | bit, now.outbound | bit, now.leads | bit);
                state.crossings.push(Crossing { from, to, exported: [Some(*number), None, None, None] });
            }
            Step::Import(nth, export, number) => self.import(&mut state, nth, export, number),
            Step::Begin if state.backups.len() < self.backups => {
                let number = state.cells[ROOT].number + 1;
                state.backups.push((number, state.cells.iter().any(|it| it.number >= number)));
            }
            Step::Tell(cell, number)
                if cell == ROOT || state.cells[ROOT].number >= number || self.lacks(Guard::RootFirst) =>
            {
                state.cells[cell].cut(number)
            }
            Step::CrashOrThaw(cell) if self.lacks(Guard::Logged) => state.cells[cell].number = 0,
            Step::Copy(cell) if self.has_a_frozen_cell && state.copy.is_none() => {
                state.copy = Some((cell, state.cells[cell].now))
            }
            Step::Begin | Step::Tell(..) | Step::CrashOrThaw(_) | Step::Copy(_) => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONCE, |model, state| {
                let mut sets = state.backups.iter().filter_map(|&(number, _)| model.collected(state, number));
                sets.all(|set| state.bodies(&set).len() == 1 && state.fits(&set))
            }),
            Property::<Self>::always(FRESH, |_, state| state.backups.iter().all(|&(_, is_stale)| !is_stale)),
            Property::<Self>::sometimes("a backup has a cell that its parent's image lacks", |model, state| {
                let mut sets = state.backups.iter().filter_map(|&(number, _)| model.collected(state, number));
                sets.any(|set| !set[ROOT].has_child && set[LATE].avatar.is_some())
            }),
        ]
    }
}
