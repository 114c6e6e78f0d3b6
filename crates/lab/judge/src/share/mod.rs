//! A run on many machines, which do not talk to each other.
//!
//! Each machine judges its own players in full, as far as their accounts go, and hands in a [`Part`]: its tally, its
//! share of the audits in brief, and a [`Sample`] of what can only be judged with the others. [`merge`] does that.
//! The lab's `README.md` lists what is then exact and what is sampled. A run on one machine is one part with no sample.

mod sample;

use std::path::{Path, PathBuf};

pub(crate) use sample::Sample;
use serde::{Deserialize, Serialize};

use crate::census::{Census, Claim, Holdings};
use crate::record::{Error, Reader, SMALL, Writer};
use crate::report::{Findings, Report, Sampling};
use crate::tally::Span;
use crate::time_use;

const PREFIX: &str = "part-";
const SUFFIX: &str = ".bin";

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    pub findings: Findings,
    pub audits: Vec<Holdings>,
    pub claims: Vec<Claim>,
    pub sample: Option<Sample>,
}

impl Part {
    pub fn paths_in(dir: &Path) -> Vec<PathBuf> {
        let is_part = |name: &str| name.starts_with(PREFIX) && name.ends_with(SUFFIX);
        let files = std::fs::read_dir(dir).into_iter().flatten().flatten();
        files.filter(|file| file.file_name().to_str().is_some_and(is_part)).map(|file| file.path()).collect()
    }

    pub fn write(mut self, dir: &Path) -> Result<PathBuf, Error> {
        if let Some(sample) = &self.sample {
            self.audits.iter_mut().for_each(|audit| audit.keep_items(|item| sample.sieve.keeps(item)));
        }
        // At full precision, the timeline would be most of the part.
        let steps = self.findings.tally.measures.iter_mut().filter(|((span, _), _)| *span != Span::Whole);
        steps.for_each(|(_, histogram)| histogram.coarsen());
        let name = format!("{PREFIX}{}{SUFFIX}", self.index());
        let mut file = Writer::create(dir, &name, SMALL)?;
        file.write(&self)?;
        file.close().map(|()| dir.join(name))
    }

    pub fn report(self) -> Report {
        self.report_with(Vec::new())
    }

    fn index(&self) -> u32 {
        self.findings.setup.share.map_or(0, |share| share.index)
    }

    fn report_with(self, others: Vec<Self>) -> Report {
        let Self { mut findings, mut audits, mut claims, sample } = self;
        let (parts, mut samples) = (others.len() as u32 + 1, Vec::from_iter(sample));
        for other in others {
            add(&mut findings, other.findings);
            audits.extend(other.audits);
            claims.extend(other.claims);
            samples.extend(other.sample);
        }
        if let Some((share, first)) = findings.setup.share.zip(samples.first()) {
            findings.machine.machines = share.of;
            findings.sampling = Some(Sampling {
                one_in: first.sieve.one_in,
                parts_missing: share.of.saturating_sub(parts),
                ..Sampling::default()
            });
            sample::judge(samples, &audits, &mut findings);
        }
        let census = Census::new(audits.iter(), &findings.frozen_at_end, findings.setup.cells);
        census.take(claims.into_iter(), &mut findings.tally);
        findings.cells_audited = census.audited() as u64;
        Report::new(findings)
    }
}

/// The report on a run, from the parts that its machines wrote. A machine that was lost may be missing.
pub fn merge(paths: &[PathBuf]) -> Result<Report, Error> {
    let read = |path: &PathBuf| Reader::open(path.clone())?.read::<Part>();
    let mut parts = paths.iter().map(read).collect::<Result<Vec<_>, _>>()?;
    parts.sort_by_key(Part::index);
    let run = |Part { findings: Findings { setup, .. }, .. }: &Part| {
        (setup.scenario.clone(), setup.seed, setup.peers, setup.share.map(|share| share.of))
    };
    if parts.is_empty()
        || parts.windows(2).any(|pair| run(&pair[0]) != run(&pair[1]) || pair[0].index() == pair[1].index())
    {
        return Err(Error::NotOneRun);
    }
    let row = |part: &Part| time_use::of_machine(part.index(), &part.findings.machine, &part.findings.tally);
    let rows = parts.iter().map(row).collect();
    let mut report = parts.remove(0).report_with(parts);
    report.list_machines(rows);
    Ok(report)
}

/// Of the machines' own measures, the report gives the worst.
fn add(sum: &mut Findings, mut part: Findings) {
    sum.tally.absorb(&mut part.tally);
    sum.frozen_ever.append(&mut part.frozen_ever);
    sum.frozen_at_end.append(&mut part.frozen_at_end);
    sum.pages_read += part.pages_read;
    sum.machine.wall_s = sum.machine.wall_s.max(part.machine.wall_s);
    sum.machine.busy = sum.machine.busy.into_iter().chain(part.machine.busy).reduce(f64::max);
    sum.machine.time_use.absorb(&part.machine.time_use);
    for (name, value) in part.machine.lab {
        match sum.machine.lab.iter_mut().find(|(known, _)| *known == name) {
            Some((_, worst)) => *worst = worst.max(value),
            None => sum.machine.lab.push((name, value)),
        }
    }
}
