//! Collecting one cut of a running world (`cell/cuts.rs`), for a shell that passes the questions to its peer.
//!
//! 1. Read the root's number, and choose a later one.
//! 2. Tell it to the root. Only then can another cell hear of it, so a backup that begins later chooses a later number.
//! 3. Tell it to each cell that the images so far name, and fetch its image.
//!
//! A cell that does not answer *misses* the cut, and its voters are asked for their logs instead. If an image is gone, or is older
//! than the backup, all begins again with a later number. No step waits for players to stand still.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use game::Game;
use protocol::{Request, Tag};
use wire::{Bytes, CellId, ChunkRef, Contact, Data, Hash, Rng, Tick, World, decode, encode};

use crate::backup::{Snapshot, Survey, UnreadableCell};
pub use crate::cell::Cut;
use crate::cell::tree::ROOT;
use crate::inquiries::Collect;
use crate::message::{CutAnswer, ShownImage};

/// In the last, a cell without an image misses the cut.
const MAX_ROUNDS: u32 = 4;
/// Numbers are chosen at random within this, so that nobody can have had a cell take its image beforehand.
const MAX_STEP: u64 = 1 << 16;
/// For comparing a cell's clock with the backup's.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Question {
    Collect(Collect),
    Read(CellId, ChunkRef),
}

impl Question {
    pub fn request<A>(self, tag: Tag) -> Request<A> {
        match self {
            Self::Collect(what) => Request::Collect { tag, what: Data(encode(&what)) },
            Self::Read(cell, ChunkRef { hash, .. }) => Request::Read { tag, cell, hash },
        }
    }
}

/// What became of a cell that has no image in the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Miss {
    /// It has no coordinator, and at least one of its voters has given its log.
    Frozen,
    /// It may have gone on beyond any copy that could be had.
    Silent,
}

#[derive(Default)]
pub struct Collection {
    pub images: BTreeMap<CellId, Snapshot>,
    /// The time in each of those cells when it answered.
    pub ticks: BTreeMap<CellId, Tick>,
    missed: BTreeMap<CellId, Miss>,
    /// What the voters of those have given, and the copies of them that were at hand.
    pub copies: Vec<Snapshot>,
}

/// The cells that have missed the cut.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// Their voters have given their logs, and no other cell shows anything that those lack.
    pub frozen: BTreeSet<CellId>,
    /// All the others. With any, a backup is partial.
    pub lacking: BTreeSet<CellId>,
}

impl Collection {
    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.images.values().chain(&self.copies)
    }

    pub fn gaps(&self, game: &'static dyn Game, world: World) -> Result<Gaps, UnreadableCell> {
        if self.missed.is_empty() {
            return Ok(Gaps::default());
        }
        let behind = Survey::of(game, world, self.snapshots())?.behind();
        let is_to_blame =
            |cell| behind.contains(cell) || !behind.is_empty() && self.missed.keys().all(|it| !behind.contains(it));
        // It is then likelier that this peer is cut off, and that they go on without it.
        let is_most = self.missed.len() >= self.images.len();
        let mut gaps = Gaps::default();
        for (cell, &miss) in &self.missed {
            let lacks = miss == Miss::Silent || is_most || is_to_blame(cell);
            if lacks { &mut gaps.lacking } else { &mut gaps.frozen }.insert(*cell);
        }
        Ok(gaps)
    }
}

pub struct Collector {
    game: &'static dyn Game,
    world: World,
    rng: Rng,
    at_hand: Vec<Snapshot>,
    /// These are not waited for.
    frozen: BTreeSet<CellId>,
    /// Of images, from this round, an earlier one or an earlier backup.
    pieces: BTreeMap<Hash, Bytes>,
    /// The latest number that a cell has been seen to have.
    latest: Cut,
    rounds: u32,
    round: Round,
    due: VecDeque<Question>,
    /// Asked, and not yet answered.
    open: usize,
}

#[derive(Default)]
struct Round {
    /// `None` while the root's number is being read.
    cut: Option<Cut>,
    is_spoiled: bool,
    visited: BTreeSet<CellId>,
    /// They had a coordinator, and so were given a second chance.
    retried: BTreeSet<CellId>,
    /// Those that have a coordinator still.
    led: BTreeSet<CellId>,
    /// They wait for their pieces.
    shown: BTreeMap<CellId, Box<ShownImage>>,
    collection: Collection,
}

impl Collector {
    /// The copies `at_hand` stand in for cells that miss the cut. Images among the `earlier` ones are not fetched again.
    pub fn new(game: &'static dyn Game, world: World, rng: Rng, at_hand: Vec<Snapshot>, earlier: &[Snapshot]) -> Self {
        let pieces = earlier.iter().flat_map(Snapshot::pieces).map(|(name, contents)| (name.hash, contents)).collect();
        let (frozen, latest, round, due) = Default::default();
        Self { game, world, rng, at_hand, frozen, pieces, latest, rounds: 0, round, due, open: 0 }
    }

    /// These cells are known to be frozen.
    pub fn pass_over(&mut self, cells: impl IntoIterator<Item = CellId>) {
        self.frozen.extend(cells);
    }

    /// `None` until some question is answered. If none is open, the collection is complete.
    pub fn next_question(&mut self) -> Result<Option<Question>, UnreadableCell> {
        while self.due.is_empty() && self.open == 0 && self.advance()? {}
        let question = self.due.pop_front();
        self.open += usize::from(question.is_some());
        Ok(question)
    }

    /// For every question, with `None` if it has failed. `elapsed` counts from the first.
    pub fn on_answer(&mut self, question: Question, answer: Option<Bytes>, elapsed: Duration) {
        self.open -= 1;
        match question {
            Question::Collect(Collect::Cut(cell, _)) => {
                self.on_cut(cell, answer.and_then(|it| decode(&it).ok()), elapsed)
            }
            Question::Read(cell, name) => self.on_piece(cell, name, answer),
            Question::Collect(Collect::Hosts(cell)) => {
                self.on_hosts(cell, answer.and_then(|it| decode(&it).ok()).unwrap_or_default())
            }
            Question::Collect(Collect::Log(_, cell)) => self.on_log(cell, answer.and_then(|it| decode(&it).ok())),
            Question::Collect(_) => {}
        }
        if self.round.is_spoiled {
            self.due.clear();
        }
    }

    pub fn finish(self) -> Collection {
        self.round.collection
    }

    /// Nothing is due or open. Returns false if all is done.
    fn advance(&mut self) -> Result<bool, UnreadableCell> {
        if self.rounds == 0 || self.round.is_spoiled {
            (self.rounds, self.round) = (self.rounds + 1, Round::default());
            if !self.frozen.contains(&ROOT) {
                self.ask(Collect::Cut(ROOT, Cut::default()));
            }
        } else if self.round.cut.is_none() {
            self.round.cut = Some(Cut(self.latest.0.saturating_add(self.rng.u64(1..=MAX_STEP))));
            self.visit(ROOT);
        } else {
            let survey = Survey::of(self.game, self.world, self.round.collection.snapshots())?;
            let named = BTreeSet::from_iter(survey.missing().into_iter().chain(self.at_hand.iter().map(|it| it.cell)));
            let unvisited = &named - &self.round.visited;
            if unvisited.is_empty() {
                // A cell that froze after the cut may have taken in a traveller whose departure only a later cut has.
                let may_fit_later = survey.behind().iter().any(|it| self.round.collection.images.contains_key(it));
                self.round.is_spoiled = self.rounds == 1 && !self.round.collection.missed.is_empty() && may_fit_later;
                return Ok(self.round.is_spoiled);
            }
            unvisited.into_iter().for_each(|cell| self.visit(cell));
        }
        Ok(true)
    }

    fn ask(&mut self, what: Collect) {
        self.due.push_back(Question::Collect(what));
    }

    fn visit(&mut self, cell: CellId) {
        self.round.visited.insert(cell);
        match self.round.cut.filter(|_| !self.frozen.contains(&cell)) {
            Some(cut) => self.ask(Collect::Cut(cell, cut)),
            None => self.ask(Collect::Hosts(cell)),
        }
    }

    fn on_cut(&mut self, cell: CellId, answer: Option<CutAnswer>, elapsed: Duration) {
        let number = match (answer, self.round.cut) {
            (Some(CutAnswer::Number(number)), None) => return self.latest = self.latest.max(number),
            (_, None) => return self.pass_over([ROOT]),
            (None, Some(_)) => return self.ask(Collect::Hosts(cell)),
            (Some(CutAnswer::Image(shown)), Some(cut)) if is_fresh(&shown, cut, elapsed) => {
                let lacking = shown.image.pieces.iter().filter(|it| !self.pieces.contains_key(&it.hash));
                // Ahead of other cells, so that few images are open at once.
                lacking.for_each(|&name| self.due.push_front(Question::Read(cell, name)));
                self.round.shown.insert(cell, shown);
                return self.assemble(cell);
            }
            (Some(CutAnswer::Image(shown)), Some(_)) => shown.image.upto,
            (Some(CutAnswer::Number(number)), Some(_)) => number,
        };
        self.latest = self.latest.max(number).max(self.round.cut.unwrap_or_default());
        if self.rounds < MAX_ROUNDS {
            self.round.is_spoiled = true;
        } else {
            self.round.retried.insert(cell);
            self.ask(Collect::Hosts(cell));
        }
    }

    fn on_piece(&mut self, cell: CellId, name: ChunkRef, contents: Option<Bytes>) {
        match contents.filter(|it| Hash::of(it) == name.hash) {
            Some(contents) => {
                self.pieces.insert(name.hash, contents);
                self.assemble(cell);
            }
            None if self.round.shown.remove(&cell).is_some() => self.ask(Collect::Hosts(cell)),
            None => {}
        }
    }

    fn assemble(&mut self, cell: CellId) {
        let piece = |name: &ChunkRef| self.pieces.get(&name.hash).map(|it| &it[..]);
        let pieces =
            self.round.shown.get(&cell).and_then(|it| it.image.pieces.iter().map(piece).collect::<Option<Vec<_>>>());
        let Some(whole) = pieces.map(|all| all.concat()) else { return };
        let Some(shown) = self.round.shown.remove(&cell) else { return };
        let ShownImage { image, now, openings, epoch_history, .. } = *shown;
        match Snapshot::of_image((cell, self.round.cut.unwrap_or_default()), &image, &whole, (openings, epoch_history))
        {
            Some(snapshot) => {
                self.round.collection.images.insert(cell, snapshot);
                self.round.collection.ticks.insert(cell, now);
            }
            None => self.ask(Collect::Hosts(cell)),
        }
    }

    fn on_hosts(&mut self, cell: CellId, (voters, is_led): (Vec<Contact>, bool)) {
        if is_led && self.round.retried.insert(cell) {
            self.frozen.remove(&cell);
            return self.visit(cell);
        }
        if is_led { &mut self.round.led } else { &mut self.frozen }.insert(cell);
        self.round.collection.missed.insert(cell, Miss::Silent);
        self.round.collection.copies.extend(self.at_hand.iter().filter(|it| it.cell == cell).cloned());
        voters.into_iter().for_each(|voter| self.ask(Collect::Log(voter, cell)));
    }

    fn on_log(&mut self, cell: CellId, log: Option<Snapshot>) {
        let is_sound = |log: &Snapshot| log.cell == cell && Survey::of(self.game, self.world, [log]).is_ok();
        let Some(log) = log.filter(is_sound) else { return };
        let Collection { missed, copies, .. } = &mut self.round.collection;
        if !self.round.led.contains(&cell) {
            missed.insert(cell, Miss::Frozen);
        }
        if !copies.contains(&log) {
            copies.push(log);
        }
    }
}

/// Whether the image was taken after the backup began. One that a later number has brought is, unless that number reached
/// its cell before the root: the root was frozen, or somebody has made it up.
fn is_fresh(ShownImage { image, now, .. }: &ShownImage, cut: Cut, elapsed: Duration) -> bool {
    let age_ms = u128::from(now.0.saturating_sub(image.tick.0)) * 1000 / u128::from(Tick::PER_SECOND);
    image.upto == cut || age_ms <= (elapsed + CLOCK_SLACK).as_millis()
}
