//! One machine's facts, written as they happen, so that a lab that is killed can take its run up again.
//!
//! A recording is written a round at a time, and so lacks the last second. That second has the acknowledgments that a power cut
//! is likeliest to break. Here a request is written before it is sent, and a reply as soon as it is read.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use api::{Outcome, Position};
use rules::Action;
use serde::{Deserialize, Serialize};
use wire::{ActionId, Map, PeerId, Time};

use crate::at::At;
use crate::fact::{ClientFact, Happening, HostFact, Life, Tape};
use crate::record::Error;

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry<T = Tape, H = Vec<(At, Happening)>> {
    Tape(T),
    /// The tapes so far were judged at this time, with these happenings.
    Round(At, H),
    /// A peer ended unasked.
    Death(String),
}

type Borrowed<'a> = Entry<&'a Tape, &'a [(At, Happening)]>;

/// Entries in postcard, each after its length. Clones write to the same file.
#[derive(Clone)]
pub struct Transcript {
    path: PathBuf,
    /// After one failure nothing more is written, since a hole would pass for a broken promise.
    file: Arc<Mutex<io::Result<File>>>,
}

impl Transcript {
    /// Passes on the entries that are there already, and cuts off a torn last one.
    pub(crate) fn open(path: &Path, mut take: impl FnMut(Entry)) -> Result<Self, Error> {
        let mut open = || {
            let file = File::options().read(true).append(true).create(true).open(path)?;
            let (mut reader, size, mut sound) = (BufReader::new(&file), file.metadata()?.len(), 0);
            while sound + 4 <= size {
                let mut len = [0; 4];
                reader.read_exact(&mut len)?;
                let len = u32::from_le_bytes(len);
                if sound + 4 + u64::from(len) > size {
                    break;
                }
                let mut bytes = vec![0; len as usize];
                reader.read_exact(&mut bytes)?;
                take(wire::decode(&bytes).map_err(io::Error::other)?);
                sound += 4 + u64::from(len);
            }
            file.set_len(sound).map(|()| file)
        };
        let file = open().map_err(|error| Error::Read(path.into(), error))?;
        Ok(Self { path: path.into(), file: Arc::new(Mutex::new(Ok(file))) })
    }

    pub fn note(&self, tape: &Tape) {
        self.write(&Entry::Tape(tape));
    }

    pub fn note_death(&self, death: &str) {
        self.write(&Entry::Death(death.into()));
    }

    /// Fails if any write has.
    pub(crate) fn note_round(&self, now: At, happenings: &[(At, Happening)]) -> Result<(), Error> {
        self.write(&Entry::Round(now, happenings));
        let file = self.file.lock().expect("a write does not panic");
        file.as_ref().map(drop).map_err(|error| Error::Write(self.path.clone(), error.kind().into()))
    }

    fn write(&self, entry: &Borrowed) {
        let mut bytes = postcard::to_extend(entry, vec![0; 4]).expect("facts all serialise");
        let len = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&len.to_le_bytes());
        let mut file = self.file.lock().expect("a write does not panic");
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&bytes)) {
            *file = Err(error);
        }
    }
}

/// What a lab must know of the labs that ran before it on its machine.
#[derive(Debug, Default)]
pub struct Past {
    /// The judge has heard of all that happened to the world before this.
    pub judged_until: Time,
    /// Every peer that has run here.
    pub peers: Map<PeerId, Recollection>,
    pub deaths: Vec<String>,
    pub(crate) last_fact: At,
}

/// What a careful client keeps through a power cut.
#[derive(Debug, Default)]
pub struct Recollection {
    /// The newest version that it was shown of each cell, the latest cell last.
    pub seen: Vec<Position>,
    pub last_id: ActionId,
    /// Actions without a final outcome, and when each fell due.
    pub unanswered: BTreeMap<ActionId, (Time, Action)>,
    has_player: bool,
    has_process: bool,
}

impl Past {
    pub(crate) fn read(&mut self, tape: &Tape) {
        let peer = self.peers.entry(tape.peer).or_default();
        for (at, fact) in &tape.client {
            self.last_fact = self.last_fact.max(*at);
            peer.read(fact);
        }
        for (at, fact) in &tape.host {
            self.last_fact = self.last_fact.max(*at);
            if let HostFact::Life(life) = fact {
                peer.has_process = *life != Life::Stopped;
            }
        }
    }

    /// The peers died with the lab, which could not say so.
    pub(crate) fn stops(&self) -> Vec<Tape> {
        let stop = |(&peer, known): (&PeerId, &Recollection)| Tape {
            peer,
            client: Vec::from_iter(known.has_player.then_some((self.last_fact, ClientFact::Life(Life::Stopped)))),
            host: vec![(self.last_fact, HostFact::Life(Life::Stopped))],
        };
        self.peers.iter().filter(|(_, known)| known.has_process).map(stop).collect()
    }
}

impl Recollection {
    fn read(&mut self, fact: &ClientFact) {
        self.has_player = true;
        match fact {
            ClientFact::Acted { id, due, action, timed } => {
                self.last_id = self.last_id.max(*id);
                self.unanswered.extend(timed.then(|| (*id, (Time(due.0), (**action).clone()))));
            }
            ClientFact::Answered { id, outcome } if *outcome != Outcome::Unknown => _ = self.unanswered.remove(id),
            ClientFact::Viewed(scene) => self.see(Position { cell: scene.cell, version: scene.version }),
            ClientFact::Events { cell, events, .. } => {
                events.last().into_iter().for_each(|last| self.see(Position { cell: *cell, version: last.version }));
            }
            _ => {}
        }
    }

    fn see(&mut self, position: Position) {
        self.seen.retain(|seen| seen.cell != position.cell);
        self.seen.push(position);
    }
}
