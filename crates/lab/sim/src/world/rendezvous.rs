//! A model of the rendezvous through BitTorrent's DHT (`node/src/discovery/dht.rs`).
//!
//! Who searches and when is the peer's own code. The DHT is one record, which takes seconds to read and more to write, and
//! of two writes that overlap only the later counts. It always answers, and its packets cost no uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use peer::{Outlook, SearchSchedule};
use stage::{PeerNo, Population};
use wire::{Contact, Rng, Time};

use crate::engine::Engine;

/// From the start of a round until the first node has sent the record, and until the last has answered and it is written.
const READ: Duration = Duration::from_secs(2);
const WRITTEN: Duration = Duration::from_secs(5);
/// As many open peers as a record has room for.
const MAX_NAMED: usize = 22;

pub(super) struct Rendezvous {
    record: Vec<Contact>,
    searchers: BTreeMap<PeerNo, Searcher>,
    rng: Rng,
    /// If set, all others only write the record, and dial nobody whom it names.
    pub only_for: Option<Vec<PeerNo>>,
}

struct Searcher {
    schedule: SearchSchedule,
    step: Step,
    named: Vec<Contact>,
    named_before: Vec<Contact>,
    has_written: bool,
}

/// Each until the given time.
enum Step {
    Resting(Time),
    Reading(Time),
    Writing(Time),
}

impl Rendezvous {
    pub fn new(population: &Population) -> Option<Self> {
        let scenario = population.scenario();
        let is_wanted = scenario.week.as_ref().map_or(scenario.network.rendezvous, |week| week.rendezvous);
        is_wanted.then(|| Self::empty(population))
    }

    pub fn empty(population: &Population) -> Self {
        let rng = population.rng("rendezvous", PeerNo(0));
        Self { record: Vec::new(), searchers: BTreeMap::new(), rng, only_for: None }
    }

    pub fn on_start(&mut self, now: Time, peer: PeerNo) {
        let searcher = Searcher {
            schedule: SearchSchedule::new(now),
            step: Step::Resting(now),
            named: Vec::new(),
            named_before: Vec::new(),
            has_written: false,
        };
        self.searchers.insert(peer, searcher);
    }

    /// To be called every [`SearchSchedule::GLANCE`].
    pub fn glance(&mut self, engine: &mut Engine) {
        self.searchers.retain(|peer, _| engine.host(*peer).has_process());
        // The hours until the next visit are seconds here. The DHT would have dropped the record.
        if self.searchers.is_empty() {
            self.record.clear();
        }
        for (&peer, searcher) in &mut self.searchers {
            let Some(outlook) = engine.host(peer).outlook() else { continue };
            if searcher.advance(engine.now(), outlook, &mut self.record, &mut self.rng)
                && self.only_for.as_ref().is_none_or(|few| few.contains(&peer))
            {
                engine.with(peer, |host, context| host.discover(context, searcher.named.clone()));
            }
        }
    }
}

impl Searcher {
    /// Returns whether to dial those who are named.
    fn advance(&mut self, now: Time, outlook: Outlook, record: &mut Vec<Contact>, rng: &mut Rng) -> bool {
        match self.step {
            Step::Resting(_) if self.schedule.is_due(now, &outlook) && outlook.is_announcer => {
                self.schedule.put_off(now, rng.u8(..));
                self.step = Step::Reading(now + READ);
                false
            }
            Step::Resting(until) if now >= until => {
                self.step = Step::Resting(now + SearchSchedule::REDIAL);
                self.named.retain(|_| outlook.is_alone);
                true
            }
            Step::Reading(until) if now >= until => {
                self.step = Step::Writing(now + (WRITTEN - READ));
                self.named_before = std::mem::replace(&mut self.named, record.clone());
                true
            }
            Step::Writing(until) if now >= until => {
                let me = outlook.contacts[0];
                let writes = !self.named.contains(&me);
                if std::mem::replace(&mut self.has_written, writes) && writes {
                    self.schedule.collide(now, rng.u8(..));
                }
                if writes {
                    record.clear();
                    for &contact in [me].iter().chain(&self.named).chain(&outlook.contacts).chain(&self.named_before) {
                        if record.len() < MAX_NAMED && record.iter().all(|named| named.id != contact.id) {
                            record.push(contact);
                        }
                    }
                }
                self.step = Step::Resting(now + SearchSchedule::REDIAL);
                false
            }
            _ => false,
        }
    }
}
