//! Collecting one cut of a running world (`cell/cuts.rs`), for a shell that passes the questions to its peer.
//!
//! 1. Read the root's number, and choose a later one.
//! 2. Tell it to the root. Only then can another cell hear of it, so a backup that begins later chooses a later number.
//! 3. Tell it to each cell that the images so far name, and fetch its image and whatever chunks the [`Shelf`] lacks.
//!
//! A cell that does not answer *misses* the cut, and its voters are asked for their logs instead. If an image is gone, or is older
//! than the backup, all begins again with a later number. No step waits for players to stand still.
//!
//! Only a few hundred bytes of each cell stay in memory. A backup that was interrupted is simply a new one with a fuller shelf.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use game::Game;
use protocol::{Request, Tag};
use wire::{Bytes, CellId, ChunkRef, Contact, Data, Rng, Tick, World, decode, encode};

use crate::backup::{Census, ImageRecord, Snapshot, Survey, UnreadableCell};
pub use crate::backup::{Collection, Gaps, MemoryShelf, Pieces, Shelf};
pub use crate::cell::Cut;
use crate::cell::tree::{self, ROOT};
use crate::inquiries::Collect;
pub use crate::inquiries::{MAX_FETCHES, PUT_OFF};
use crate::message::{CutAnswer, ShownImage};

/// In the last, a cell without an image misses the cut.
const MAX_ROUNDS: u32 = 4;
/// Numbers are chosen at random within this, so that nobody can have had a cell take its image beforehand.
const MAX_STEP: u64 = 1 << 16;
/// For comparing a cell's clock with the backup's.
const CLOCK_SLACK: Duration = Duration::from_secs(1);
/// How many cells are asked at once. It grows with each answer, and halves with each silence.
const BREADTH: std::ops::RangeInclusive<usize> = 8..=64;
/// No further cell is asked while so many chunks wait for their turn. That is over a second of a fast line.
const MAX_BACKLOG: usize = 256;
/// For a chunk, or for a cell that has a coordinator. All but the first two are given only while others are being answered.
const MAX_TRIES: u32 = 5;

#[derive(Clone, Copy)]
pub struct Question(pub Collect);

impl Question {
    pub fn request<A>(self, tag: Tag) -> Request<A> {
        Request::Collect { tag, what: Data(encode(&self.0)) }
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

/// How much a collector takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Each with its whole list of elections.
    Images,
    /// With their chunks. The lists of elections are cut down to what earlier backups need, since they grow for years.
    Everything,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub cells: usize,
    /// The cells that the images so far name.
    pub known_cells: usize,
    /// Of the cut, on the shelf.
    pub bytes: u64,
    /// Over the network, in all rounds.
    pub fetched: u64,
}

pub struct Collector {
    game: &'static dyn Game,
    world: World,
    scope: Scope,
    rng: Rng,
    at_hand: Vec<Snapshot>,
    /// These are not waited for.
    frozen: BTreeSet<CellId>,
    /// The latest number that a cell has been seen to have.
    latest: Cut,
    /// The root's present number will do for the first round, unless its image is older than this.
    shared_within: Option<Duration>,
    max_breadth: usize,
    rounds: u32,
    round: Round,
    breadth: usize,
    /// Asked, and not yet answered.
    open_asks: usize,
    open_reads: usize,
    answers: u64,
    fetched: u64,
}

#[derive(Default)]
struct Round {
    /// `None` while the root's number is being read.
    cut: Option<Cut>,
    is_spoiled: bool,
    is_complete: bool,
    visited: BTreeSet<CellId>,
    /// They are taken at random, so that cells with chunks to fetch come evenly among those without.
    asks: Vec<Collect>,
    reads: VecDeque<(CellId, ChunkRef)>,
    /// How often a cell or a chunk has failed, and how many answers had come by the last time.
    failures: BTreeMap<(CellId, Option<ChunkRef>), (u32, u64)>,
    missed: BTreeMap<CellId, Miss>,
    /// Those of them that have a coordinator still.
    led: BTreeSet<CellId>,
    /// They wait for their pieces.
    shown: BTreeMap<CellId, Box<ShownImage>>,
    census: Census,
    bytes: u64,
    collection: Collection,
}

impl Collector {
    /// The copies `at_hand` stand in for cells that miss the cut.
    pub fn new(game: &'static dyn Game, world: World, scope: Scope, rng: Rng, at_hand: Vec<Snapshot>) -> Self {
        let (frozen, latest, rounds, round, open_asks, open_reads, answers, fetched) = Default::default();
        let breadth = *BREADTH.start();
        Self {
            game,
            world,
            scope,
            rng,
            at_hand,
            frozen,
            latest,
            shared_within: None,
            max_breadth: *BREADTH.end(),
            rounds,
            round,
            breadth,
            open_asks,
            open_reads,
            answers,
            fetched,
        }
    }

    /// For one that nobody waits for. It asks few cells at once, and takes the world's last cut if that is at most so `old`.
    /// So any number of them cost the cells one image in that time, and push out none that a backup still needs.
    pub fn in_the_background(self, old: Duration) -> Self {
        Self { shared_within: Some(old), max_breadth: *BREADTH.start(), ..self }
    }

    /// These cells are known to be frozen.
    pub fn pass_over(&mut self, cells: impl IntoIterator<Item = CellId>) {
        self.frozen.extend(cells);
    }

    pub fn progress(&self) -> Progress {
        let Round { collection, missed, visited, bytes, .. } = &self.round;
        let cells = collection.images.len() + missed.len();
        Progress { cells, known_cells: visited.len(), bytes: *bytes, fetched: self.fetched }
    }

    /// `None` until some question is answered. If none is open, the collection is complete.
    pub fn next_question<S: Shelf>(&mut self, shelf: &mut S) -> Result<Option<Question>, S::Error> {
        while self.is_idle() && self.advance(shelf)? {}
        let Round { asks, reads, .. } = &mut self.round;
        if self.open_reads < MAX_FETCHES
            && let Some((cell, chunk)) = reads.pop_front()
        {
            self.open_reads += 1;
            return Ok(Some(Question(Collect::Fetch(cell, chunk))));
        }
        if asks.is_empty() || self.open_asks >= self.breadth || reads.len() >= MAX_BACKLOG {
            return Ok(None);
        }
        self.open_asks += 1;
        Ok(Some(Question(asks.swap_remove(self.rng.usize(..asks.len())))))
    }

    /// For every question, with `None` if it has failed. One that is only [`PUT_OFF`] is asked again instead. `elapsed` counts from the first.
    pub fn on_answer<S: Shelf>(
        &mut self,
        shelf: &mut S,
        Question(what): Question,
        answer: Option<Bytes>,
        elapsed: Duration,
    ) -> Result<(), S::Error> {
        if matches!(what, Collect::Fetch(..)) {
            self.open_reads -= 1
        } else {
            self.open_asks -= 1
        }
        if matches!(what, Collect::Fetch(..) | Collect::Cut(..)) && answer.is_some() {
            self.answers += 1;
        }
        match what {
            Collect::Cut(cell, _) => self.on_cut(shelf, cell, answer.and_then(|it| decode(&it).ok()), elapsed)?,
            Collect::Fetch(cell, name) => self.on_read(shelf, cell, name, answer)?,
            Collect::Hosts(cell) => self.on_hosts(cell, answer.and_then(|it| decode(&it).ok()).unwrap_or_default()),
            Collect::Log(_, cell) => self.on_log(cell, answer.and_then(|it| decode(&it).ok())),
            _ => {}
        }
        if self.round.is_spoiled {
            self.round.asks.clear();
            self.round.reads.clear();
        }
        Ok(())
    }

    pub fn finish(self) -> Collection {
        self.round.collection
    }

    fn is_idle(&self) -> bool {
        self.open_asks + self.open_reads == 0 && self.round.asks.is_empty() && self.round.reads.is_empty()
    }

    /// Nothing is due or open. Returns false if all is done.
    fn advance<S: Shelf>(&mut self, shelf: &mut S) -> Result<bool, S::Error> {
        if self.round.is_complete {
            return Ok(false);
        }
        if self.rounds == 0 || self.round.is_spoiled {
            (self.rounds, self.round) = (self.rounds + 1, Round::default());
            if !self.frozen.contains(&ROOT) {
                self.round.asks.push(Collect::Cut(ROOT, Cut::default()));
            }
        } else if self.round.cut.is_none() {
            self.shared_within.take_if(|_| self.rounds > 1 || self.latest == Cut::default());
            let step = if self.shared_within.is_some() { 0 } else { self.rng.u64(1..=MAX_STEP) };
            let cut = Cut(self.latest.0.saturating_add(step));
            (self.round.cut, self.round.collection.cut) = (Some(cut), cut);
            self.visit(ROOT);
        } else {
            let Round { missed, collection: Collection { copies, .. }, .. } = &mut self.round;
            // A cell that is lost for good then costs only what could travel from it, and not everybody's play since the last backup.
            for &cell in missed.keys() {
                let best = copies.iter().filter(|it| it.cell == cell).map(Snapshot::tip).max();
                copies.extend(shelf.earlier_copies(cell).into_iter().filter(|it| Some(it.tip()) > best));
            }
            let copies = Survey::of(self.game, self.world, &self.round.collection.copies)?;
            let mut named = self.round.census.named(&self.world);
            named.extend(copies.missing().into_iter().chain(self.at_hand.iter().map(|it| it.cell)));
            let before = self.round.visited.len();
            named.into_iter().for_each(|cell| self.visit(cell));
            if self.round.visited.len() == before {
                self.conclude(shelf, &copies)?;
            }
        }
        Ok(true)
    }

    /// Every cell has been asked.
    fn conclude<S: Shelf>(&mut self, shelf: &mut S, copies: &Survey) -> Result<(), S::Error> {
        let Round { census, collection, missed, .. } = &mut self.round;
        let behind = std::mem::take(census).conclude(collection, copies, missed.keys().copied().collect(), shelf)?;
        // A cell that froze after the cut may have taken in a traveller whose departure only a later cut has.
        if self.rounds == 1 && !missed.is_empty() && behind.iter().any(|it| collection.images.contains_key(it)) {
            self.round.is_spoiled = true;
            return Ok(());
        }
        let blames_all = !behind.is_empty() && missed.keys().all(|it| !behind.contains(it));
        // It is then likelier that this peer is cut off, and that they go on without it.
        let is_most = missed.len() >= collection.images.len();
        for (cell, &miss) in missed.iter() {
            let lacks = miss == Miss::Silent || is_most || blames_all || behind.contains(cell);
            if lacks { &mut collection.gaps.lacking } else { &mut collection.gaps.frozen }.insert(*cell);
        }
        self.round.is_complete = true;
        if self.scope == Scope::Everything {
            for copy in std::mem::take(&mut self.round.collection.copies) {
                let cell = copy.cell;
                let copy = copy.without_the_erased(self.game, &self.world).ok_or(UnreadableCell(cell))?;
                for chunk in copy.chunks() {
                    let spare = || if shelf.has_chunk(chunk) { None } else { shelf.spare_chunk(cell, chunk) };
                    // A shelf may not show at once what it has been given.
                    if let Some(contents) = copies.chunk(chunk.hash).or_else(spare) {
                        shelf.keep_chunk(chunk, contents)?;
                        self.round.bytes += u64::from(chunk.len);
                    } else {
                        self.want(shelf, cell, chunk);
                    }
                }
                self.round.collection.copies.push(copy);
            }
        }
        Ok(())
    }

    /// And those that have given birth to it, unless it has been visited.
    fn visit(&mut self, cell: CellId) {
        if self.world.contains(cell) && self.round.visited.insert(cell) {
            self.ask_for_image(cell);
            tree::parent(cell).into_iter().for_each(|parent| self.visit(parent));
        }
    }

    fn ask_for_image(&mut self, cell: CellId) {
        let cut = self.round.cut.filter(|_| !self.frozen.contains(&cell));
        self.round.asks.push(cut.map_or(Collect::Hosts(cell), |cut| Collect::Cut(cell, cut)));
    }

    fn on_cut<S: Shelf>(
        &mut self,
        shelf: &mut S,
        cell: CellId,
        answer: Option<CutAnswer>,
        elapsed: Duration,
    ) -> Result<(), S::Error> {
        let breadth = if answer.is_some() { self.breadth + 1 } else { self.breadth / 2 };
        self.breadth = breadth.clamp(*BREADTH.start(), self.max_breadth);
        match (answer, self.round.cut) {
            (Some(CutAnswer::Number(number)), None) => self.latest = self.latest.max(number),
            (_, None) => self.pass_over([ROOT]),
            (None, Some(_)) => self.round.asks.push(Collect::Hosts(cell)),
            (Some(CutAnswer::Image(shown)), Some(cut)) if self.is_fresh(&shown, cut, elapsed) => {
                // Ahead of all chunks, so that few images are open at once.
                for &name in shown.image.pieces.iter().filter(|&&it| shelf.piece(it).is_none()) {
                    self.round.reads.push_front((cell, name));
                }
                self.round.shown.insert(cell, shown);
                self.assemble(shelf, cell)?;
            }
            (Some(CutAnswer::Image(shown)), Some(_)) => self.on_lost_image(cell, shown.image.upto),
            (Some(CutAnswer::Number(number)), Some(_)) => self.on_lost_image(cell, number),
        }
        Ok(())
    }

    /// Whether the image was taken after the backup began. One that a later number has brought is, unless that number reached
    /// its cell before the root: the root was frozen, or somebody has made it up.
    fn is_fresh(&self, ShownImage { image, now, .. }: &ShownImage, cut: Cut, elapsed: Duration) -> bool {
        let age_ms = u128::from(now.0.saturating_sub(image.tick.0)) * 1000 / u128::from(Tick::PER_SECOND);
        image.upto == cut && self.shared_within.is_none()
            || age_ms <= (elapsed + CLOCK_SLACK + self.shared_within.unwrap_or_default()).as_millis()
    }

    /// The cell has this number, and no image that will do.
    fn on_lost_image(&mut self, cell: CellId, number: Cut) {
        self.latest = self.latest.max(number).max(self.round.cut.unwrap_or_default());
        if self.rounds < MAX_ROUNDS {
            self.round.is_spoiled = true;
        } else {
            self.round.failures.insert((cell, None), (MAX_TRIES, self.answers));
            self.round.asks.push(Collect::Hosts(cell));
        }
    }

    fn on_read<S: Shelf>(
        &mut self,
        shelf: &mut S,
        cell: CellId,
        name: ChunkRef,
        contents: Option<Bytes>,
    ) -> Result<(), S::Error> {
        let Round { shown, collection, is_complete, .. } = &self.round;
        let is_piece = shown.get(&cell).is_some_and(|it| it.image.pieces.contains(&name));
        // Otherwise it is a piece of an image that has been given up.
        let is_chunk =
            !is_piece && self.scope == Scope::Everything && (*is_complete || collection.images.contains_key(&cell));
        self.fetched += contents.as_ref().map_or(0, |_| name.len.into());
        match contents {
            Some(contents) if is_piece => {
                shelf.keep_piece(name, contents)?;
                self.assemble(shelf, cell)?;
            }
            Some(contents) if is_chunk => {
                shelf.keep_chunk(name, contents)?;
                self.round.bytes += u64::from(name.len);
            }
            None if is_piece => {
                self.round.shown.remove(&cell);
                self.round.asks.push(Collect::Hosts(cell));
            }
            None if is_chunk && self.may_try_again(cell, Some(name)) => self.round.reads.push_back((cell, name)),
            None if is_chunk => _ = self.round.collection.lacking_chunks.entry(cell).or_default().insert(name),
            _ => {}
        }
        Ok(())
    }

    fn may_try_again(&mut self, cell: CellId, chunk: Option<ChunkRef>) -> bool {
        let (tries, answers) = self.round.failures.entry((cell, chunk)).or_default();
        let others_are_answered = std::mem::replace(answers, self.answers) < self.answers;
        *tries += 1;
        *tries == 1 || others_are_answered && *tries < MAX_TRIES
    }

    fn assemble<S: Shelf>(&mut self, shelf: &mut S, cell: CellId) -> Result<(), S::Error> {
        let all_of =
            |it: &ShownImage| it.image.pieces.iter().map(|&name| shelf.piece(name)).collect::<Option<Vec<_>>>();
        let Some(pieces) = self.round.shown.get(&cell).and_then(|it| all_of(it)) else { return Ok(()) };
        let Some(shown) = self.round.shown.remove(&cell) else { return Ok(()) };
        let ShownImage { image, now, openings, mut epoch_history, .. } = *shown;
        if self.scope == Scope::Everything {
            epoch_history = epoch_history.only_of(&shelf.earlier_ends(cell));
        }
        let record = ImageRecord { image, now, openings, epoch_history };
        let snapshot = record.snapshot(cell, self.round.collection.cut, &pieces.concat());
        let Some((state, snapshot)) = snapshot.and_then(|it| Some((it.state(self.game, &self.world)?, it))) else {
            self.round.asks.push(Collect::Hosts(cell));
            return Ok(());
        };
        for (&name, piece) in record.image.pieces.iter().zip(pieces) {
            shelf.keep_piece(name, piece)?;
            self.round.bytes += u64::from(name.len);
        }
        self.round.census.add_image(&self.world, &state, record.image.epoch);
        self.round.collection.images.insert(cell, record);
        state.offspring().for_each(|child| self.visit(child));
        if self.scope == Scope::Everything {
            snapshot.chunks().into_iter().for_each(|chunk| self.want(shelf, cell, chunk));
        }
        Ok(())
    }

    fn want(&mut self, shelf: &impl Shelf, cell: CellId, chunk: ChunkRef) {
        if shelf.has_chunk(chunk) {
            self.round.bytes += u64::from(chunk.len);
        } else {
            self.round.reads.push_back((cell, chunk));
        }
    }

    fn on_hosts(&mut self, cell: CellId, (voters, is_led): (Vec<Contact>, bool)) {
        if is_led && self.may_try_again(cell, None) {
            self.frozen.remove(&cell);
            return self.ask_for_image(cell);
        }
        if is_led { &mut self.round.led } else { &mut self.frozen }.insert(cell);
        self.round.missed.insert(cell, Miss::Silent);
        self.round.collection.copies.extend(self.at_hand.iter().filter(|it| it.cell == cell).cloned());
        self.round.asks.extend(voters.into_iter().map(|voter| Collect::Log(voter, cell)));
    }

    fn on_log(&mut self, cell: CellId, log: Option<Snapshot>) {
        let is_sound = |log: &Snapshot| log.cell == cell && Survey::of(self.game, self.world, [log]).is_ok();
        let readable = log.as_ref().and_then(|it| it.up_to_a_panic(self.game, &self.world));
        let is_whole = readable.is_none();
        let Some(log) = readable.or(log).filter(is_sound) else { return };
        let Round { missed, led, collection: Collection { copies, .. }, .. } = &mut self.round;
        if is_whole && !led.contains(&cell) {
            missed.insert(cell, Miss::Frozen);
        }
        if !copies.contains(&log) {
            copies.push(log);
        }
    }
}
