//! The judge's round: facts in, through the hosts, the players and the cells, and back to the players.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rayon::prelude::*;
use rules::Place;
use serde::{Deserialize, Serialize};
use wire::{CellId, MemberId, PeerId, Time};

use crate::at::{At, Who};
use crate::backups::Backups;
use crate::breakdown::Sighted;
use crate::cell;
use crate::census::Claim;
use crate::fact::{CutKind, Happening, HostFact, Outage, Tape};
use crate::hosts::{Hosts, Reach};
use crate::player::{Excuse, Players};
use crate::post::{CellNews, Post, ToCell, shard_of};
use crate::record::{Error, QUICK, Reader, Writer};
use crate::report::{Findings, Mark, Report};
use crate::setup::{Machine, Setup};
use crate::share::{Part, Sample};
use crate::tally::Tally;
use crate::transcript::{Entry, Past, Transcript};
use crate::violation::{Kind, Violation};

const RECORDING: &str = "facts.zst";
/// Shards are counted from the peers, never from the threads, so that no result depends on the machine.
const PEERS_PER_SHARD: u32 = 256;
const MAX_SHARDS: u32 = 96;
/// Seeds and audits come by the hundred thousand. This many are judged at a time.
const MAX_HAPPENINGS: usize = 4096;

/// What a recording holds after the [`Setup`]: rounds, each followed by the answers that it got from `reach`.
#[derive(Serialize, Deserialize)]
enum Frame {
    Round(Round),
    End(At, Machine),
}

#[derive(Serialize, Deserialize)]
struct Round {
    now: At,
    happenings: Vec<(At, Happening)>,
    tapes: Vec<Tape>,
}

/// Checks every promise and takes every figure of one run, as it goes.
pub struct Judge {
    setup: Setup,
    now: At,
    happenings: Vec<(At, Happening)>,
    hosts: Hosts,
    players: Players,
    cells: Vec<cell::Shard>,
    tally: Tally,
    marks: Vec<Mark>,
    backups: Backups,
    unreadable: Vec<(At, CellId)>,
    /// Frozen by promises, which the disks' configurations do not show.
    promised: Vec<CellId>,
    pages_read: u64,
    /// What the other machines' judges need to hear, if there are any.
    sample: Option<Sample>,
    recording: Option<Writer>,
    transcript: Option<Transcript>,
    /// A failure to record, kept for the next call that can report it.
    failure: Option<Error>,
}

impl Judge {
    /// With a folder to `record` into, the run can be judged again by [`check`].
    pub fn new(setup: Setup, record: Option<&Path>) -> Result<Self, Error> {
        let mut recording = record.map(|dir| Writer::create(dir, RECORDING, QUICK)).transpose()?;
        recording.as_mut().map_or(Ok(()), |recording| recording.write(&setup))?;
        let shards = (setup.peers / PEERS_PER_SHARD).clamp(1, MAX_SHARDS);
        let tally = || Tally::new(At(0) + setup.timed.start..At(0) + setup.timed.end);

        Ok(Self {
            now: At(0),
            happenings: Vec::new(),
            hosts: Hosts::new(setup.share.is_some(), setup.mode),
            sample: setup.share.map(|share| Sample::new(share, setup.peers)),
            players: Players::new(shards as usize, tally().timed),
            cells: (0..shards).map(|_| cell::Shard::new(tally())).collect(),
            tally: tally(),
            marks: Vec::new(),
            backups: Backups::default(),
            unreadable: Vec::new(),
            promised: Vec::new(),
            pages_read: 0,
            recording,
            transcript: None,
            failure: None,
            setup,
        })
    }

    /// Judges what earlier labs wrote at `path`, and goes on writing there. The caller must note each tape in the transcript.
    /// What has been observed so far, which is the starting world, is not written: each lab tells that again.
    pub fn transcribe(&mut self, path: &Path) -> Result<(Transcript, Past), Error> {
        self.feed(Time(0), Vec::new(), &|_, _| true)?;
        let (mut past, mut tapes) = (Past::default(), Vec::new());
        let transcript = Transcript::open(path, |entry| match entry {
            Entry::Tape(tape) => past.read(tapes.push_mut(tape)),
            Entry::Death(death) => past.deaths.push(death),
            Entry::Round(now, happenings) => {
                self.judge(Round { now, happenings, tapes: std::mem::take(&mut tapes) }, &mut |_, _| true);
            }
        })?;
        (past.judged_until, past.last_fact) = (Time(self.now.0), past.last_fact.max(self.now));
        self.transcript = Some(transcript.clone());
        if !past.peers.is_empty() {
            tapes.extend(past.stops().into_iter().inspect(|tape| transcript.note(tape)));
            // A cut may have healed since the last round.
            self.observe(past.judged_until, Happening::Outage(None));
            self.observe(Time(past.last_fact.0), Happening::Outage(Some(Outage::Down)));
            self.feed(Time(past.last_fact.0), tapes, &|_, _| true)?;
        }
        Ok((transcript, past))
    }

    /// Notes something about the whole world. It is judged with the next [`feed`](Self::feed).
    pub fn observe(&mut self, now: Time, happening: Happening) {
        self.happenings.push((now.into(), happening));
        if self.happenings.len() >= MAX_HAPPENINGS {
            self.failure = self.feed(Time(self.now.0), Vec::new(), &|_, _| true).err();
        }
    }

    /// Judges the recorders' tapes, which must hold every fact up to `now`. `reach` says whether packets get from one
    /// peer to another at present; it is asked only about elections during a cut.
    pub fn feed(&mut self, now: Time, tapes: Vec<Tape>, reach: &dyn Fn(PeerId, PeerId) -> bool) -> Result<(), Error> {
        self.transcript.as_ref().map_or(Ok(()), |transcript| transcript.note_round(now.into(), &self.happenings))?;
        let frame = Frame::Round(Round { now: now.into(), happenings: std::mem::take(&mut self.happenings), tapes });
        self.write(&frame);
        let mut answers = Vec::new();
        if let Frame::Round(round) = frame {
            self.judge(round, &mut |from, to| *answers.push_mut(reach(from, to)));
        }
        self.write(&answers);
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Ends the run. Whatever is still awaited counts as infinitely slow.
    pub fn finish(self, now: Time, machine: Machine) -> Result<Report, Error> {
        Ok(self.end(now, machine)?.report())
    }

    /// Ends one machine's [`Share`](crate::Share) of a run, and writes what [`merge`](crate::merge) needs of it into
    /// `dir`. Gives the file's path.
    pub fn finish_part(self, now: Time, machine: Machine, dir: &Path) -> Result<PathBuf, Error> {
        self.end(now, machine)?.write(dir)
    }

    /// One sighting, picked evenly, of each action that the last [`feed`](Self::feed) timed.
    pub fn sighted(&self) -> impl Iterator<Item = Sighted> {
        self.tally.sighted.iter().filter_map(|sighted| sighted.renamed(|who| self.hosts.key(who)))
    }

    /// The cell's voters, as the disks have them.
    pub fn voters(&self, cell: CellId) -> Vec<PeerId> {
        self.keys(self.hosts.voters(cell))
    }

    /// The member that this voter is. A peer that leaves a group and joins it again is another member.
    pub fn seat(&self, cell: CellId, voter: PeerId) -> Option<MemberId> {
        self.hosts
            .voters(cell)
            .find(|who| self.hosts.key(*who) == Some(voter))
            .and_then(|who| self.hosts.seat(cell, who))
    }

    /// The cell's coordinator, if it is running.
    pub fn coordinator(&self, cell: CellId) -> Option<PeerId> {
        self.hosts.coordinator(cell).filter(|who| self.hosts.is_running(*who)).and_then(|who| self.hosts.key(who))
    }

    /// The cells that this peer coordinates, or did when it stopped.
    pub fn coordinated_by(&self, peer: PeerId) -> Vec<CellId> {
        sorted(self.hosts.coordinated_by(peer.into()))
    }

    /// The players who are in play in this cell, at running peers.
    pub fn players_in(&self, cell: CellId) -> Vec<PeerId> {
        self.keys(self.watchers(cell))
    }

    pub fn cells_with_players(&self) -> Vec<CellId> {
        sorted(self.cells.iter().flat_map(cell::Shard::busy).filter(|cell| self.watchers(*cell).next().is_some()))
    }

    /// The running coordinators of cells with players.
    pub fn coordinators(&self) -> Vec<PeerId> {
        sorted(self.cells_with_players().into_iter().filter_map(|cell| self.coordinator(cell)))
    }

    /// Whether a peer has had `span` between these times, by its own clock if that is far too slow.
    pub fn has_had(&self, peer: PeerId, span: Duration, between: Range<Time>) -> bool {
        self.hosts.deadline(peer.into(), between.start.into(), span) <= between.end.into()
    }

    /// The cell's majority runs, but is bound to a custodian that is lost. So its transfers may hang. This is not recorded.
    pub fn note_promised(&mut self, cell: CellId) {
        self.promised.push(cell);
    }

    /// A moderator has asked that cell to erase the player's chat, which may happen while nobody watches.
    pub fn note_erasure(&mut self, cell: CellId, player: wire::PlayerId) {
        let shard = shard_of(cell.0.into(), self.cells.len());
        self.cells[shard].note_erasure(cell, player);
    }

    /// Their majorities run, but symmetric routers keep them apart until an open peer starts.
    pub fn cells_that_lack_an_open_peer(&self) -> Vec<CellId> {
        sorted(self.hosts.cells_that_lack_an_open_peer().into_iter())
    }

    pub fn is_frozen(&self, cell: CellId) -> bool {
        self.hosts.is_frozen(cell)
    }

    /// How many violations are proven so far. Some take ten seconds to prove, and some take the final audit.
    pub fn violations(&self) -> u64 {
        self.tally.violations.iter().filter(|it| !self.tally.excused_cells.cover(it)).count() as u64
    }

    fn end(mut self, now: Time, machine: Machine) -> Result<Part, Error> {
        self.feed(now, Vec::new(), &|_, _| true)?;
        if let Some(mut recording) = self.recording.take() {
            recording.write(&Frame::End(now.into(), machine.clone()))?;
            recording.close()?;
        }
        Ok(self.conclude(now.into(), machine))
    }

    fn watchers(&self, cell: CellId) -> impl Iterator<Item = Who> {
        self.cells[shard_of(cell.0.into(), self.cells.len())].watchers(cell).filter(|who| self.hosts.is_running(*who))
    }

    fn keys(&self, peers: impl Iterator<Item = Who>) -> Vec<PeerId> {
        sorted(peers.filter_map(|who| self.hosts.key(who)))
    }

    fn write(&mut self, frame: &impl Serialize) {
        if let Some(Err(error)) = self.recording.as_mut().map(|recording| recording.write(frame)) {
            (self.recording, self.failure) = (None, Some(error));
        }
    }

    fn judge(&mut self, Round { now, mut happenings, mut tapes }: Round, reach: Reach) {
        self.now = now;
        self.tally.sighted.clear();
        let shards = self.cells.len();
        // Stable, because one peer may have several tapes.
        tapes.sort_by_key(|tape| Who::from(tape.peer));
        happenings.sort_by_key(|(at, _)| *at);
        let mut news = Post::new(shards);
        self.track_hosts(happenings, &tapes, reach, &mut news);

        let mut sorter = Post::new(shards);
        tapes.into_iter().for_each(|tape| sorter.send(Who::from(tape.peer).0, tape));
        let work = self.players.0.par_iter_mut().zip(sorter.into_bundles());
        let (mut posts, suspects): (Vec<_>, Vec<_>) =
            work.map(|(shard, tapes)| shard.play(now, tapes, &self.hosts, shards)).unzip();
        self.hosts.suspect(suspects.into_iter().flatten());
        self.hosts.convict(now, &mut self.tally);
        if let Some(sample) = &mut self.sample {
            posts.iter_mut().flat_map(Post::letters).for_each(|letter| sample.overhear(letter));
        }
        posts.iter_mut().flat_map(Post::letters).for_each(|letter| self.backups.overhear(letter));
        self.backups.review(&mut self.tally);
        posts.push(news);
        self.judge_cells(now, posts);
    }

    fn track_hosts(&mut self, happenings: Vec<(At, Happening)>, tapes: &[Tape], reach: Reach, news: &mut Post<ToCell>) {
        let facts = tapes.iter().flat_map(|tape| tape.host.iter().map(|(at, fact)| (*at, tape.peer, fact)));
        let mut facts: Vec<_> = facts.collect();
        facts.sort_by_key(|(at, ..)| *at);
        let mut happenings = happenings.into_iter().peekable();
        for (at, peer, fact) in facts {
            while let Some((at, happening)) = happenings.next_if(|(earlier, _)| *earlier <= at) {
                self.happen(at, happening, news);
            }
            self.sample.iter_mut().for_each(|sample| sample.record(at, peer, fact));
            self.hosts.record(at, peer, fact, reach, &mut self.tally);
            if let HostFact::Convicted(_, liar) = *fact
                && self.hosts.has_lied(liar.into())
                && let Some(player) = self.players.get_mut(liar.into())
            {
                player.excuses.begin_once(at, Excuse::Convicted);
            }
        }
        happenings.for_each(|(at, happening)| self.happen(at, happening, news));
        self.hosts.gauge(At(self.now.0.saturating_sub(1)), &mut self.tally);
        for (at, cell, who) in std::mem::take(&mut self.hosts.vanished) {
            news.tell(cell, who, at, CellNews::CoordinatorVanished);
            if self.tally.crowds.orphan(cell, at) {
                self.share_crowds();
            }
        }
    }

    fn share_crowds(&mut self) {
        self.each_tally(|sum, tally| tally.crowds.clone_from(&sum.crowds));
    }

    fn happen(&mut self, at: At, happening: Happening, news: &mut Post<ToCell>) {
        self.sample.iter_mut().for_each(|sample| sample.happen(at, &happening, &self.hosts));
        self.hosts.happen(at, &happening, &mut self.tally);
        match happening {
            Happening::Seeded { group, ledger, .. } => {
                self.backups.seed(group.cell, &ledger.avatars);
                for &key in &ledger.avatars {
                    let carried =
                        ledger.items.iter().filter(|(_, place)| *place == Place::Avatar(rules::Who::Player(key)));
                    self.players.entry(key).seed(group.cell, carried.map(|(item, _)| item.id).collect());
                }
                news.tell(group.cell, Who::default(), at, CellNews::Seeded(ledger.pages));
            }
            Happening::Mark { label, lasts } => self.marks.push(Mark { label, lasts: at..at + lasts }),
            Happening::Crowd { cell, lasts } => {
                self.tally.crowds.stay(cell, at..at + lasts);
                self.share_crowds();
            }
            Happening::Gathering { cell, over } => {
                self.tally.crowds.gather(cell, at, over);
                self.share_crowds();
            }
            Happening::Degraded(peer) => {
                for cell in self.coordinated_by(peer) {
                    if self.tally.crowds.degrade(cell, at) {
                        self.share_crowds();
                    }
                }
            }
            Happening::Cut { kind: CutKind::Partial, .. } => {}
            Happening::Cut { id, who, .. } => {
                who.into_iter().for_each(|key| self.players.entry(key).excuses.begin(at, Excuse::Cut(id)));
            }
            Happening::ContinentCut { id, who } => {
                for key in who {
                    self.players.get_mut(key.into()).into_iter().for_each(|it| it.excuses.cut_with_continent(id));
                }
            }
            Happening::Healed { id } => {
                self.players.iter_mut().for_each(|player| player.excuses.end(at, Excuse::Cut(id)))
            }
            Happening::Outage(outage) => {
                for player in self.players.iter_mut().filter(|player| player.has_run()) {
                    player.excuses.end(at, Excuse::Outage);
                    outage.inspect(|_| player.excuses.begin(at, Excuse::Outage));
                }
            }
            Happening::PagesNamed(cell, pages) => news.tell(cell, Who::default(), at, CellNews::Seeded(pages)),
            Happening::Line { peer, troubled } => self.players.entry(peer).excuses.set_line_trouble(at, troubled),
            Happening::Installed(peer) => self.players.entry(peer).install(at),
            Happening::Ordered { rules } => {
                self.tally.ordered.get_or_insert((at, rules));
                self.each_tally(|sum, tally| tally.ordered = sum.ordered);
                self.players.iter_mut().for_each(|player| player.excuse_if_too_old(at, Excuse::Untold));
            }
            // What is left of a frozen cell may lack anything.
            Happening::Audited(audit) if self.hosts.is_frozen(audit.cell) => {}
            Happening::Audited(audit) => {
                self.unreadable.extend(self.hosts.awaits_one_more(audit.cell).then_some((at, audit.cell)));
                if !self.hosts.may_lack_saves(audit.cell) {
                    self.backups.audit(at, &audit, &mut self.tally);
                    news.tell(audit.cell, Who::default(), at, CellNews::Audited(audit));
                }
            }
            Happening::BackupBegan => self.backups.begin(at),
            Happening::BackedUp(backup) => self.backups.end(at, backup),
            Happening::Explained(breakdown) => self.tally.breakdown = breakdown,
            Happening::AuditFailed(cell) => self.unreadable.push((at, cell)),
            Happening::PageRead { cell, hash, intact } => {
                self.pages_read += 1;
                if !intact && !self.hosts.is_frozen(cell) {
                    let violation = Violation::new(Kind::Vanished, cell, "a page cannot be read back");
                    self.tally.violated(violation.given(at, format!("page {hash:?} did not come, or came changed")));
                }
            }
        }
    }

    fn judge_cells(&mut self, now: At, posts: Vec<Post<ToCell>>) {
        let shards = self.cells.len();
        let work = self.cells.par_iter_mut().zip(Post::deliver(posts, shards));
        let posts = work.map(|(shard, letters)| shard.judge(now, letters, &self.players)).collect();
        self.players
            .0
            .par_iter_mut()
            .zip(Post::deliver(posts, shards))
            .for_each(|(shard, letters)| shard.read(letters));
        self.each_tally(Tally::absorb);
    }

    /// Calls `visit` with the sum, and with each shard's tally.
    fn each_tally(&mut self, visit: impl Fn(&mut Tally, &mut Tally)) {
        self.players.0.iter_mut().for_each(|shard| visit(&mut self.tally, &mut shard.tally));
        self.cells.iter_mut().for_each(|shard| visit(&mut self.tally, &mut shard.tally));
    }

    /// Decides all that is still open, apart from the census.
    fn conclude(mut self, now: At, machine: Machine) -> Part {
        self.judge_cells(At::NEVER, Vec::new());
        let (mut frozen_ever, mut frozen_at_end) = self.hosts.finish(&mut self.tally);
        frozen_ever.extend(&self.promised);
        frozen_at_end.extend(&self.promised);
        let kept_apart = self.cells_that_lack_an_open_peer();
        for &(at, cell) in &self.unreadable {
            if self.hosts.must_answer(cell) && !kept_apart.contains(&cell) {
                let violation = Violation::new(Kind::Vanished, cell, "a cell with a running majority does not answer");
                self.tally.violated(violation.given(at, "its final audit failed"));
            } else {
                frozen_ever.insert(cell);
                frozen_at_end.insert(cell);
            }
        }
        self.backups.finish(&frozen_ever, &mut self.tally);
        // Every machine is told of every seeded avatar, but only one has run its player.
        let ran = self.players.iter_mut().filter(|player| self.sample.is_none() || player.has_run());
        let claims = ran.map(|player| Claim::of(player)).collect();
        let audits: Vec<_> = self.cells.iter_mut().flat_map(|shard| shard.audited.drain(..)).collect();
        audits.iter().for_each(|audit| audit.show(&mut self.players));
        self.players.0.par_iter_mut().for_each(|shard| {
            shard.players.values_mut().for_each(|player| player.finish(now, &mut shard.tally));
        });
        self.each_tally(Tally::absorb);
        self.tally.sum_up();
        let sample = self.sample.take().map(|sample| sample.seal(&mut self.players));
        let (Self { setup, tally, marks, pages_read, .. }, cells_audited, sampling) = (self, 0, None);
        let findings =
            Findings { setup, machine, tally, marks, frozen_ever, frozen_at_end, cells_audited, pages_read, sampling };
        Part { findings, audits, claims, sample }
    }
}

/// Judges a run again from its recording, or from its parts if it ran on many machines.
pub fn check(dir: &Path) -> Result<Report, Error> {
    let parts = Part::paths_in(dir);
    if !parts.is_empty() {
        return crate::merge(&parts);
    }
    let mut recording = Reader::open(dir.join(RECORDING))?;
    let mut judge = Judge::new(recording.read()?, None)?;
    loop {
        match recording.read()? {
            Frame::Round(round) => {
                let mut answers = recording.read::<Vec<bool>>()?.into_iter();
                judge.judge(round, &mut |_, _| answers.next().unwrap_or(true));
            }
            Frame::End(now, machine) => return Ok(judge.conclude(now, machine).report()),
        }
    }
}

fn sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.dedup();
    items
}
