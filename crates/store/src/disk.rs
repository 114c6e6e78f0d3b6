//! The two threads through which a running peer uses its folder, so that its event loop never waits for the disk.
//!
//! Neither gives up: a write that fails is tried again until it works, and the peer sees only a stall. Their queues are bounded
//! by the peer, which takes on no more work while its disk is stalled.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use peer::{Batch, Edit, Guard, Input, Key, Limits};
use wire::{Blob, Bytes, ChunkRef, Hash, Set};

use crate::error::{At, Error};
use crate::guard::{self, RollbackGuard};
use crate::log::salvage::{Remains, chunks_to_keep};
use crate::place::Place;
use crate::quota::{Quota, taken_by, taken_by_folder};
use crate::{CHUNKS_DIR, COPIES_DIR, Chunks, Copies, DAMAGED_LOG_FILE, Folder, LOG_FILE, Log, Outside, lineage, log};

/// Soon enough that a disk with room again is back before its seats are missed for long.
const RETRY: Duration = Duration::from_millis(200);
/// Between readings of the whole log, which take a few milliseconds. Damage that is found before the peer ends costs nothing.
const SCRUB: Duration = Duration::from_secs(5);
/// The same, while the file system says that the file has not changed.
const SCRUB_UNCHANGED: Duration = Duration::from_secs(600);
/// How often the copies of the world are trimmed, while the replicas want their room.
const GIVE_WAY: Duration = Duration::from_secs(5);

/// What a folder held at the start: the parts of a [`peer::Boot`].
#[derive(Debug)]
pub struct Contents {
    pub records: Vec<(Key, Bytes)>,
    pub chunks: Vec<ChunkRef>,
    /// Those of them that a damaged log names, for [`peer::Peer::keep_chunks`].
    pub kept: Vec<ChunkRef>,
    pub guard: Guard,
    /// What the limit leaves for cells, if there is one.
    pub room: Option<u64>,
    /// For [`peer::Peer::inherit_chunks`].
    pub ancestor: Option<wire::World>,
}

/// Carries out a peer's effects on its folder. The threads end when this is dropped.
pub struct Disk {
    log: Committer,
    /// Tells the log's thread that batches wait.
    nudges: Sender<()>,
    chunk_jobs: Sender<(Hash, Job)>,
    copies: Copies,
    /// It is dropped after the senders, which ends the threads.
    _last_scrub: LastScrub,
}

/// Waits for the log's thread to end, unless the disk has stalled.
struct LastScrub(Receiver<()>);

impl Drop for LastScrub {
    fn drop(&mut self) {
        let _ = self.0.recv_timeout(Duration::from_secs(1));
    }
}

/// The log, for whichever thread has the time to wait for the disk. Batches are committed in the order in which they were queued.
#[derive(Clone)]
pub struct Committer(Arc<Commits>);

struct Commits {
    /// Only the holder of `files` takes from it.
    queue: Mutex<Vec<Batch>>,
    /// `None` once the log's thread has ended, since the folder may then be somebody else's.
    files: Mutex<Option<(Log, RollbackGuard)>>,
}

impl Committer {
    /// Says whether any batch waits for a [`commit`](Self::commit). It never waits for the disk.
    pub fn queue(&self, batches: Vec<Batch>) -> bool {
        let mut queue = lock(&self.0.queue);
        queue.extend(batches);
        !queue.is_empty()
    }

    /// Makes all that is queued durable with one fsync, however long that takes. `None` if another thread has taken it.
    pub fn commit(&self) -> Option<Input> {
        let mut files = lock(&self.0.files);
        let ((log, witnesses), batches) = (files.as_mut()?, std::mem::take(&mut *lock(&self.0.queue)));
        let &Batch { seq, mark, counter, .. } = batches.last()?;
        let edits: Vec<_> = batches.into_iter().flat_map(|batch| batch.edits).chain(witnesses.edit()).collect();
        insist("the log", || log.commit(&edits));
        insist("the rollback guard (in the folder, --marks or --state)", || witnesses.keep(mark, counter));
        Some(Input::Written { seq })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no commit panics")
}

enum Job {
    Store(Bytes),
    Read,
    Erase,
}

impl Disk {
    /// `limit` is in bytes, for all files in the folder. `done` is called, from other threads, with each completion.
    pub fn open(
        folder: &Folder,
        outside: Outside,
        limit: Option<u64>,
        done: impl Fn(Input) + Clone + Send + 'static,
    ) -> Result<(Self, Contents), Error> {
        let folder = folder.path();
        guard::notice_a_move(folder).at(folder)?;
        let (mut log, records) = Log::open(folder)?;
        let mut records = Vec::from_iter(records.0);
        if records.is_empty() {
            let remains = Remains::of(&folder.join(DAMAGED_LOG_FILE)).ok();
            records.extend(remains.iter().flat_map(Remains::own_records));
            lineage::restore(folder, &mut records);
            if remains.is_some() || !records.is_empty() {
                log.commit(&Vec::from_iter(records.iter().map(|(key, value)| Edit::Put(*key, value.clone()))))
                    .at(folder)?;
            }
        }
        let (witnesses, guard) = RollbackGuard::open(folder, outside, &mut records, log.was_sealed()).at(folder)?;
        lineage::keep_spare(folder, &records);
        let chunks = Chunks::of(folder);
        // The limit counts a file once for each of its names.
        if limit.is_none() {
            chunks.create_dir().and_then(|()| Copies::of(folder).share_chunks()).at(folder)?;
        }
        let stored = chunks.recover().and_then(|()| chunks.list()).at(folder)?;
        let (ancestor, old_chunks) = crate::ancestors::inherited(folder).unzip();
        let kept = chunks_to_keep(folder, &stored);
        let mut contents = Contents { records, kept, chunks: stored, guard, room: None, ancestor };
        let mut quota = Quota::default();
        if let Some(limit) = limit {
            let [of_chunks, of_copies, of_log] =
                [CHUNKS_DIR, COPIES_DIR, LOG_FILE].map(|it| taken_by(&folder.join(it)));
            let of_the_rest = taken_by_folder(folder).saturating_sub(of_chunks + of_copies + of_log);
            quota = log.limit(limit, of_chunks + of_copies + of_the_rest);
            contents.room = Some(limit.saturating_sub(of_the_rest + log::OVERHEAD));
        }
        let ((nudges, nudged), (chunk_jobs, jobs)) = (channel(), channel());
        let place = Place::of(folder).at(folder)?;
        let (written, copies) = (done.clone(), Copies::under(folder, quota.clone(), place.clone()));
        let named = |name: &str| thread::Builder::new().name(name.into());
        let (running, ended) = channel();
        let log = Committer(Arc::new(Commits { queue: Mutex::default(), files: Mutex::new(Some((log, witnesses))) }));
        let kept = log.clone();
        let keep = move || {
            keep_log(&kept, &nudged, written);
            drop(running);
        };
        named("log").spawn(keep).at(folder)?;
        let spare = copies.clone();
        let old_chunks = old_chunks.map_or(Vec::new(), Vec::from);
        let keep = move || keep_chunks(&place, &chunks, &spare, &old_chunks, &quota, &jobs, done);
        named("chunks").spawn(keep).at(folder)?;
        Ok((Self { log, nudges, chunk_jobs, copies, _last_scrub: LastScrub(ended) }, contents))
    }

    /// They count towards the limit, and give way to the replicas.
    pub fn copies(&self) -> Copies {
        self.copies.clone()
    }

    /// Batches that are handed over together are sure to share an fsync.
    pub fn write(&self, batches: Vec<Batch>) {
        self.log.queue(batches);
        let _ = self.nudges.send(());
    }

    /// What it commits is not reported to `done`.
    pub fn committer(&self) -> Committer {
        self.log.clone()
    }

    pub fn store_chunk(&self, hash: Hash, bytes: Bytes) {
        let _ = self.chunk_jobs.send((hash, Job::Store(bytes)));
    }

    pub fn read_chunk(&self, hash: Hash) {
        let _ = self.chunk_jobs.send((hash, Job::Read));
    }

    pub fn erase_chunk(&self, hash: Hash) {
        let _ = self.chunk_jobs.send((hash, Job::Erase));
    }
}

fn keep_log(committer: &Committer, nudged: &Receiver<()>, done: impl Fn(Input)) {
    let (mut scrubbed, mut read_at) = (Instant::now(), Instant::now());
    let scrub = |log: &mut Log| log.scrub().unwrap_or_else(|error| tracing::error!(%error, "cannot mend the log"));
    loop {
        if scrubbed.elapsed() >= SCRUB {
            if let Some((log, _)) = lock(&committer.0.files).as_mut()
                && (read_at.elapsed() >= SCRUB_UNCHANGED || !log.is_as_last_scrubbed())
            {
                scrub(log);
                read_at = Instant::now();
            }
            scrubbed = Instant::now();
        }
        let nudge = nudged.recv_timeout(SCRUB.saturating_sub(scrubbed.elapsed()));
        if nudge != Err(RecvTimeoutError::Timeout) {
            committer.commit().into_iter().for_each(&done);
        }
        if nudge == Err(RecvTimeoutError::Disconnected) {
            break;
        }
    }
    let Some((mut log, mut witnesses)) = lock(&committer.0.files).take() else { return };
    scrub(&mut log);
    if witnesses.last_edit().is_some_and(|edit| log.commit(&[edit]).is_ok()) {
        witnesses.renew_anchor();
    }
}

fn insist(what: &str, mut write: impl FnMut() -> io::Result<()>) {
    let Err(error) = write() else { return };
    tracing::error!(%error, "cannot write {what}, so this peer saves nothing; make room on the disk, or replace it");
    thread::sleep(RETRY);
    while write().is_err() {
        thread::sleep(RETRY);
    }
    tracing::info!("{what} can be written again");
}

/// A job that fails holds up only later jobs on its own chunk: on a full disk, erasing is the way out.
fn keep_chunks(
    place: &Place,
    chunks: &Chunks,
    copies: &Copies,
    old_chunks: &[Chunks],
    quota: &Quota,
    jobs: &Receiver<(Hash, Job)>,
    done: impl Fn(Input),
) {
    let mut queue = VecDeque::new();
    let mut failed = Set::default();
    let (mut complained, mut tidied) = (false, Instant::now());
    loop {
        // Whoever renews the copies may be held up, or have stopped since the world has outgrown them.
        if tidied.elapsed() >= GIVE_WAY && !quota.has_slack_for(0) {
            copies.tidy().unwrap_or_else(|error| tracing::debug!(%error, "the copies keep their room"));
            tidied = Instant::now();
        }
        queue.extend(jobs.try_iter());
        let Some((hash, job)) = next_job(&queue, &failed).and_then(|at| queue.remove(at)) else {
            match jobs.recv_timeout(if failed.is_empty() { GIVE_WAY } else { RETRY }) {
                Ok(job) => queue.push_back(job),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            complained &= !failed.is_empty();
            failed.clear();
            continue;
        };
        let run = |job: &Job| {
            if !matches!(job, Job::Read) {
                place.check()?;
            }
            run_within(quota, chunks, hash, job)
        };
        match run(&job) {
            // The copy of the world may have a file of its own, or a second name for the damaged one.
            Ok(Some(Input::ChunkRead(_, None))) => {
                let spare = copies.check_chunk(hash).ok().flatten();
                let is_mended = |bytes: &Bytes| run(&Job::Store(bytes.clone())).is_ok();
                // The peer stores an old world's chunk itself if it wants it, unless it believes that it has it.
                let old = || old_chunks.iter().find_map(|it| it.read(hash).ok()?);
                let is_needless_or_mended = |bytes: &Bytes| !chunks.damaged(hash).exists() || is_mended(bytes);
                let found = spare.filter(is_mended).or_else(|| old().filter(is_needless_or_mended));
                done(Input::ChunkRead(hash, found.map(Blob::Bytes)));
            }
            Ok(completion) => completion.into_iter().for_each(&done),
            Err(error) => {
                if !std::mem::replace(&mut complained, true) {
                    tracing::error!(%error, "cannot keep a chunk; make room on the disk, or replace it");
                }
                failed.insert(hash);
                queue.push_front((hash, job));
            }
        }
    }
}

/// Somebody may be waiting for a read, so it passes the fsyncs of other chunks.
fn next_job(queue: &VecDeque<(Hash, Job)>, failed: &Set<Hash>) -> Option<usize> {
    let mut busy = failed.clone();
    let read = queue.iter().position(|(hash, job)| busy.insert(*hash) && matches!(job, Job::Read));
    read.or_else(|| queue.iter().position(|(hash, _)| !failed.contains(hash)))
}

fn run_within(quota: &Quota, chunks: &Chunks, hash: Hash, job: &Job) -> io::Result<Option<Input>> {
    if !quota.is_limited() {
        return run(chunks, hash, job);
    }
    let taken = || taken_by(&chunks.path(hash)) + taken_by(&chunks.damaged(hash));
    let before = taken();
    let draft = if let Job::Store(bytes) = job { Limits::on_disk(bytes.len() as u64) } else { 0 };
    quota.resize(0, draft)?;
    let done = run(chunks, hash, job);
    quota.resize(before + draft, taken()).and(done)
}

fn run(chunks: &Chunks, hash: Hash, job: &Job) -> io::Result<Option<Input>> {
    match job {
        Job::Store(bytes) => chunks.store(hash, bytes).map(|()| Some(Input::ChunkStored(hash))),
        Job::Erase => chunks.erase(hash).map(|()| None),
        Job::Read => {
            // A read always ends, for its readers hold up others. A file that cannot be opened just now may be sound, so
            // it is left alone, and the peer tries it again if nobody has another.
            let read = chunks.read(hash).inspect_err(|error| tracing::warn!(%error, "cannot read chunk {hash}"));
            if matches!(read, Ok(None)) {
                let _ = chunks.set_aside(hash);
            }
            let bytes = read.ok().flatten();
            Ok(Some(Input::ChunkRead(hash, bytes.map(Blob::Bytes))))
        }
    }
}
