//! What `driftmoor backup` does beside its peer. It begins again whenever that does, with the chunks that it has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use judge::Happening;
use peer::backup::Snapshot;
use peer::cuts::{Collector, MemoryShelf, PUT_OFF, Question, Scope};
use peer::succession::Collect;
use peer::{ClientId, Input};
use protocol::{Admission, Reply, Tag};
use stage::{Population, judging};
use wire::{ChunkRef, Time};

use super::Host;

pub(super) const BACKUP_CLIENT: ClientId = ClientId(2);
/// Each chunk is synced as it comes, so a reboot takes no more than the last of them.
const UNSYNCED: Duration = Duration::from_secs(1);

pub struct BackingUp {
    population: Population,
    is_due: bool,
    run: Option<Run>,
    shelf: MemoryShelf,
    /// The images of the last one that ended.
    earlier: Vec<Snapshot>,
    unsynced: VecDeque<(Time, ChunkRef)>,
    /// For the judge.
    pub ended: Vec<(Time, Happening)>,
}

struct Run {
    collector: Collector,
    began: Time,
    open: BTreeMap<Tag, Question>,
    last_tag: Tag,
}

impl BackingUp {
    pub(super) fn kill(&mut self, now: Time, is_reboot: bool) {
        self.run = None;
        for (_, chunk) in self.unsynced.drain(..).filter(|&(at, _)| is_reboot && now < at + UNSYNCED) {
            self.shelf.chunks.remove(&chunk);
        }
    }

    pub(super) fn hear(&mut self, now: Time, reply: Reply, inputs: &mut Vec<Input>) {
        let (tag, answer) = match reply {
            Reply::Read { tag, data } => (tag, Some(data.0)),
            Reply::Error { tag: Some(tag), message } if message == PUT_OFF => {
                let question = self.run.as_ref().and_then(|run| run.open.get(&tag));
                return inputs.extend(question.map(|it| Input::Request(BACKUP_CLIENT, it.request(tag))));
            }
            Reply::Error { tag: Some(tag), .. } => (tag, None),
            _ => return,
        };
        let Some((question, run)) = self.run.as_mut().and_then(|run| Some((run.open.remove(&tag)?, run))) else {
            return;
        };
        if let Question(Collect::Fetch(_, chunk)) = question {
            while self.unsynced.pop_front_if(|(at, _)| now >= *at + UNSYNCED).is_some() {}
            self.unsynced.push_back((now, chunk));
        }
        run.collector.on_answer(&mut self.shelf, question, answer, now - run.began).expect("its images are readable");
    }
}

impl Host {
    /// Unless one is under way.
    pub fn back_up(&mut self, population: &Population) {
        let (is_due, run, shelf, earlier, unsynced, ended) = Default::default();
        let fresh =
            || Box::new(BackingUp { population: population.clone(), is_due, run, shelf, earlier, unsynced, ended });
        self.backing_up.get_or_insert_with(fresh).is_due = true;
    }

    pub(super) fn drive_backup(&mut self, now: Time) {
        let (Some(job), Some(process)) = (self.backing_up.as_deref_mut().filter(|it| it.is_due), &self.process) else {
            return;
        };
        let world = *job.population.world();
        if job.run.is_none() && process.peer.admission() == Admission::Admitted {
            let chunks = std::mem::take(&mut job.shelf.chunks);
            job.shelf = MemoryShelf::with(&job.earlier);
            job.shelf.chunks = chunks;
            let collector = Collector::new(&next::Next, world, Scope::Everything, self.rng.fork(), Vec::new());
            job.run = Some(Run { collector, began: now, open: BTreeMap::new(), last_tag: 0 });
        }
        let Some(run) = &mut job.run else { return };
        while let Some(question) = run.collector.next_question(&mut job.shelf).expect("its images are readable") {
            run.last_tag += 1;
            run.open.insert(run.last_tag, question);
            self.inputs.push(Input::Request(BACKUP_CLIENT, question.request(run.last_tag)));
        }
        if let Some(Run { collector, .. }) = job.run.take_if(|run| run.open.is_empty()) {
            let (progress, collection) = (collector.progress(), collector.finish());
            let has_chunk = |chunk| job.shelf.chunks.contains(&chunk);
            let sizes = (progress.bytes, progress.fetched);
            job.ended.push((now, judging::backed_up(&job.population, &collection, &job.shelf, has_chunk, sizes)));
            (job.earlier, job.is_due) = (collection.snapshots(&job.shelf).flatten().collect(), false);
        }
    }
}
