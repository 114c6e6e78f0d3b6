//! What one machine hands on for the figures and checks that need several.
//!
//! All machines pick the same versions, cells and items without a word between them. So a picked action is timed at
//! every one of its watchers, and a picked cell's disks are all known, and the usual code can judge them afterwards.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::Hash;
use std::ops::Range;

use api::Position;
use serde::{Deserialize, Serialize};
use wire::{CellId, Map, PeerId, Set, Version};

use crate::at::{At, Who};
use crate::cell::{Sightings, print_of};
use crate::census::{Holdings, QUIET};
use crate::fact::{CutKind, Happening, HostFact, Life, Outage, Voters};
use crate::hosts::{Ack, Hosts};
use crate::player::{Excuses, Players, Scope};
use crate::post::{CellNews, ToCell};
use crate::report::{Findings, Mark};
use crate::setup::Share;
use crate::tally::{Count, Gauge, STEP, Tally, fingerprint};
use crate::violation::{Kind, Violation};

/// A sample is as large as all that this many peers would give, however many there are.
const PEERS_WORTH: u32 = 128;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sieve {
    pub one_in: u64,
}

impl Sieve {
    pub fn keeps(self, thing: impl Hash) -> bool {
        fingerprint(("sieve", thing)).is_multiple_of(self.one_in)
    }

    /// Whether a version after `from`, up to `to`, is picked. They are evenly spaced, from a start of the cell's own.
    fn keeps_any(self, cell: CellId, from: Version, to: Version) -> bool {
        let picked = |upto: Version| upto.0.saturating_add(fingerprint(cell) % self.one_in) / self.one_in;
        picked(to) > picked(from)
    }

    fn keeps_version(self, cell: CellId, version: Version) -> bool {
        self.keeps_any(cell, Version(version.0.saturating_sub(1)), version)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Cell {
    sightings: Sightings,
    /// Fingerprints of the picked events.
    prints: BTreeMap<Version, u32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sample {
    pub sieve: Sieve,
    share: Share,
    cells: BTreeMap<CellId, Cell>,
    /// For every cell: the highest version that was acknowledged, and in which second.
    highest: BTreeMap<CellId, (Version, u32)>,
    /// For the picked cells: their first voters and size, every acknowledgment, and every fact about their hosts.
    seeds: Vec<(Voters, u64)>,
    acks: Vec<Ack>,
    hosts: Vec<(At, PeerId, HostFact)>,
    /// When cuts began and ended, without who was in them.
    cuts: Vec<(At, Happening)>,
    excuses: Vec<(PeerId, Excuses)>,
    outages: Vec<(Outage, Range<At>)>,
    /// The peers that are paused with the whole machine.
    #[serde(skip)]
    paused: Vec<PeerId>,
}

impl Sample {
    pub fn new(share: Share, peers: u32) -> Self {
        let (cells, highest, seeds, acks, hosts, cuts, excuses, outages, paused) = Default::default();
        let sieve = Sieve { one_in: peers.div_ceil(PEERS_WORTH).max(1).into() };
        Self { sieve, share, cells, highest, seeds, acks, hosts, cuts, excuses, outages, paused }
    }

    pub fn happen(&mut self, at: At, happening: &Happening, hosts: &Hosts) {
        let is_ours = |cell: CellId| cell.0.checked_rem(self.share.of) == Some(self.share.index);
        match *happening {
            Happening::Seeded { ref group, bytes, .. } if self.sieve.keeps(group.cell) && is_ours(group.cell) => {
                self.seeds.push((group.clone(), bytes));
            }
            Happening::Cut { id, .. } => {
                self.cuts.push((at, Happening::Cut { id, who: Vec::new(), kind: CutKind::Partial }))
            }
            Happening::Healed { id } => self.cuts.push((at, Happening::Healed { id })),
            Happening::Outage(outage) => self.suffer(at, outage, hosts),
            _ => {}
        }
    }

    fn suffer(&mut self, at: At, outage: Option<Outage>, hosts: &Hosts) {
        self.outages.last_mut().into_iter().for_each(|(_, lasts)| lasts.end = lasts.end.min(at));
        self.outages.extend(outage.map(|outage| (outage, at..At::NEVER)));
        self.hosts.extend(self.paused.drain(..).map(|peer| (at, peer, HostFact::Life(Life::Resumed))));
        if outage == Some(Outage::Paused) {
            self.paused = hosts.running().collect();
            self.hosts.extend(self.paused.iter().map(|peer| (at, *peer, HostFact::Life(Life::Paused))));
        }
    }

    fn marks(&self) -> impl Iterator<Item = Mark> {
        self.outages.iter().map(|(outage, lasts)| {
            let what = match outage {
                Outage::CutOff => "cut off",
                Outage::Paused => "paused",
                Outage::Down => "down",
            };
            Mark { label: format!("machine {} {what}", self.share.index), lasts: lasts.clone() }
        })
    }

    pub fn record(&mut self, at: At, peer: PeerId, fact: &HostFact) {
        let wanted = match fact {
            HostFact::Lying(_) | HostFact::Lied(..) | HostFact::Convicted(..) => false,
            HostFact::Life(_) | HostFact::Rebooted { .. } => true,
            HostFact::Behind(_) | HostFact::DiskReplaced | HostFact::ClockRate(_) => true,
            HostFact::Holds { group, .. } => self.sieve.keeps(group.cell),
            HostFact::Dropped(cell) | HostFact::Elected { cell, .. } | HostFact::SteppedDown { cell, .. } => {
                self.sieve.keeps(cell)
            }
            HostFact::Alarm(..)
            | HostFact::Copied(_)
            | HostFact::Rare(_)
            | HostFact::Used(_)
            | HostFact::HostedCrowd { .. } => false,
        };
        if wanted {
            self.hosts.push((at, peer, fact.clone()));
        }
    }

    /// Reads a letter on its way to a cell, and takes over the timing of its action.
    pub fn overhear(&mut self, letter: &mut ToCell) {
        let (cell, who, at, sieve) = (letter.cell, letter.who, letter.at, self.sieve);
        let Cell { sightings, prints } = self.cells.entry(cell).or_default();
        let mut advance = |to| {
            if sightings.reached(who).is_some_and(|from| sieve.keeps_any(cell, from, to)) {
                sightings.advance(at, who, to);
            }
        };
        match &mut letter.news {
            CellNews::Scene { scene, subscribed: true, .. } => advance(scene.version),
            CellNews::Events(events) => {
                for committed in events.iter().filter(|committed| sieve.keeps_version(cell, committed.version)) {
                    advance(committed.version);
                    prints.entry(committed.version).or_insert_with(|| print_of(committed));
                }
            }
            CellNews::Enters(version) => sightings.enter(at, who, *version),
            CellNews::Departs(version) => sightings.depart(who, *version),
            CellNews::MovesOn => sightings.move_on(at, who),
            CellNews::Stops => sightings.stop(at, who),
            CellNews::Saved(saved) => {
                let highest = self.highest.entry(cell).or_default();
                *highest = (saved.version, at.seconds().ceil() as u32).max(*highest);
                if sieve.keeps_version(cell, saved.version) {
                    sightings.time(at, who, saved);
                }
                if sieve.keeps(cell) {
                    let event = Position { cell, version: saved.version };
                    self.acks.push(Ack { who, id: saved.id, event, sent: saved.sent, at });
                }
                saved.scope = Scope::NONE;
            }
            _ => {}
        }
    }

    /// Drops what turned out to touch nothing that was picked.
    pub fn seal(mut self, players: &mut Players) -> Self {
        let sieve = self.sieve;
        self.cells.retain(|&id, cell| {
            cell.sightings.thin(|from, to| sieve.keeps(id) || sieve.keeps_any(id, from, to));
            !(cell.sightings.is_idle() && cell.prints.is_empty())
        });
        let ours = players.iter_mut().filter(|player| player.has_run());
        self.excuses = ours.map(|player| (player.key, player.excuses.clone())).collect();
        self
    }
}

/// Judges all machines' samples together, and adds the result to `findings`.
pub(super) fn judge(mut samples: Vec<Sample>, audits: &[Holdings], findings: &mut Findings) {
    let mut tally = Tally { crowds: findings.tally.crowds.clone(), ..Tally::new(findings.tally.timed.clone()) };
    check_acks(&samples, audits, &mut tally);
    findings.marks.extend(samples.iter().flat_map(Sample::marks));
    if let Some(sampling) = &mut findings.sampling {
        sampling.outages = samples.iter().map(|sample| sample.outages.len() as u32).sum();
        let mut unaudited: Set<_> = samples.iter().flat_map(|sample| sample.highest.keys()).collect();
        audits.iter().for_each(|audit| _ = unaudited.remove(&audit.position.cell));
        // A scenario's own lines say whether its faults may leave cells frozen. None speaks for the faults of machines.
        if sampling.outages + sampling.parts_missing == 0 {
            unaudited.retain(|cell| !findings.frozen_at_end.contains(cell));
        }
        sampling.cells_unaudited = unaudited.len() as u32;
    }
    let mut cells = merge_cells(&mut samples, &mut tally);
    // The peers of a machine that handed in nothing would pass for dead from the start.
    if findings.sampling.is_some_and(|sampling| sampling.parts_missing == 0) {
        let mut hosts = replay_hosts(&mut samples, &mut tally);
        for ack in samples.iter().flat_map(|sample| &sample.acks) {
            cells.entry(ack.event.cell).or_default().sightings.commit(ack.sent, ack.at);
            hosts.suspect(hosts.doubts(ack).then_some(*ack));
        }
        for &(at, cell, who) in &hosts.vanished {
            cells.entry(cell).or_default().sightings.orphan(at, who);
        }
        let (ever, at_end) = hosts.finish(&mut tally);
        // So far these are the cells whose audits failed.
        for &cell in findings.frozen_at_end.difference(&at_end).filter(|cell| hosts.must_answer(**cell)) {
            let violation = Violation::new(Kind::Vanished, cell, "a cell with a running majority does not answer");
            tally.violated(violation.given(tally.timed.end, "its final audit failed"));
        }
        findings.frozen_ever.extend(ever);
        findings.frozen_at_end.extend(at_end);
    }
    let (one_in, mut players) = (samples[0].sieve.one_in, Players::new(1, tally.timed.clone()));
    for (key, excuses) in samples.into_iter().flat_map(|sample| sample.excuses) {
        players.entry(key).excuses = excuses;
    }
    cells.iter_mut().for_each(|(id, cell)| cell.sightings.settle(*id, At::NEVER, &players, &mut tally));

    // Every action that failed is in its machine's tally, so those that were picked must stand for all the rest.
    let sightings = tally.measures.iter_mut().filter(|((_, measure), _)| measure.is_of_sightings());
    sightings.for_each(|(_, histogram)| histogram.scale(one_in));
    // The machines have these exactly.
    tally.counts.retain(|(_, count), _| *count != Count::LostBytes);
    tally.gauges.retain(|(_, gauge), _| *gauge != Gauge::Population);
    tally.sum_up();
    findings.tally.absorb(&mut tally);
}

fn check_acks(samples: &[Sample], audits: &[Holdings], tally: &mut Tally) {
    let audits: Map<_, _> = audits.iter().map(|audit| (audit.position.cell, audit)).collect();
    for (Sample { share, .. }, (cell, &(saved, second))) in
        samples.iter().flat_map(|s| s.highest.iter().map(move |h| (s, h)))
    {
        let at = At(u64::from(second) * 1_000_000);
        if let Some(audit) = audits.get(cell).filter(|audit| audit.position.version < saved && at + QUIET < audit.at) {
            let violation = Violation::new(Kind::LostAck, *cell, "the final audit lacks a saved action")
                .given(at, format!("version {saved} had been acknowledged on machine {}", share.index))
                .given(audit.at, format!("the audit found the cell at version {}", audit.position.version));
            tally.violated(violation);
        }
    }
}

fn merge_cells(samples: &mut [Sample], tally: &mut Tally) -> BTreeMap<CellId, Cell> {
    let mut all = BTreeMap::<_, Cell>::new();
    for sample in samples {
        for (id, cell) in std::mem::take(&mut sample.cells) {
            let merged = all.entry(id).or_default();
            merged.sightings.merge(cell.sightings);
            for (version, print) in cell.prints {
                match merged.prints.entry(version) {
                    Entry::Vacant(line) => _ = line.insert(print),
                    Entry::Occupied(line) if *line.get() == print => {}
                    Entry::Occupied(_) => {
                        let violation =
                            Violation::new(Kind::ForkedHistory, id, format!("version {version} is two events"));
                        let fact =
                            format!("by now machine {} and an earlier one had seen it differently", sample.share.index);
                        tally.violated(violation.given(tally.timed.end, fact));
                    }
                }
            }
        }
    }
    all
}

fn replay_hosts(samples: &mut [Sample], tally: &mut Tally) -> Hosts {
    let mut hosts = Hosts::new(false, crate::Mode::Live);
    for (group, bytes) in samples.iter().flat_map(|sample| &sample.seeds) {
        hosts.seed(At(0), group, *bytes, tally);
    }
    samples[0].cuts.iter().for_each(|(at, cut)| hosts.happen(*at, cut, tally));
    let outages = samples.iter().flat_map(|sample| &sample.outages);
    for (id, (_, lasts)) in (0..).zip(outages.filter(|(outage, _)| *outage == Outage::CutOff)) {
        hosts.happen(lasts.start, &Happening::Cut { id, who: Vec::new(), kind: CutKind::Partial }, tally);
        hosts.happen(lasts.end, &Happening::Healed { id }, tally);
    }
    let mut facts: Vec<_> = samples.iter_mut().flat_map(|sample| sample.hosts.drain(..)).collect();
    facts.sort_by_key(|(at, peer, _)| (*at, Who::from(*peer)));
    let mut facts = facts.into_iter().peekable();
    let mut now = At(0);
    while facts.peek().is_some() || now < tally.timed.end {
        now = now + STEP / 10;
        while let Some((at, peer, fact)) = facts.next_if(|(at, ..)| *at < now) {
            // Who could reach whom is not known here, so no election during a cut is called needless.
            hosts.record(at, peer, &fact, &mut |_, _| false, tally);
        }
        hosts.gauge(At(now.0 - 1), tally);
    }
    hosts
}
