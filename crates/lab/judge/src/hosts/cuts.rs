//! The partitions of a run, past and present. A scenario has at most a few hundred.

use std::ops::Range;

use wire::{PeerId, Set};

use crate::at::{At, Who};
use crate::fact::CutKind;

pub(super) struct Cut {
    id: u64,
    pub kind: CutKind,
    pub lasts: Range<At>,
    who: Set<Who>,
}

impl Cut {
    pub fn on_one_side(&self, a: Who, b: Who) -> bool {
        self.who.contains(&a) == self.who.contains(&b)
    }
}

#[derive(Default)]
pub(super) struct Cuts(Vec<Cut>);

impl Cuts {
    pub fn begin(&mut self, at: At, id: u64, who: &[PeerId], kind: CutKind) {
        self.0.push(Cut { id, kind, lasts: at..At::NEVER, who: who.iter().map(|peer| Who::from(*peer)).collect() });
    }

    pub fn heal(&mut self, at: At, id: u64) {
        self.0.iter_mut().filter(|cut| cut.id == id).for_each(|cut| cut.lasts.end = cut.lasts.end.min(at));
    }

    pub fn any_in_force(&self, at: At) -> bool {
        self.0.iter().any(|cut| cut.lasts.contains(&at))
    }

    /// Whether a cut that may have parted these two ended in `span`, or later.
    pub fn healed_between(&self, a: Who, b: Who, span: Range<At>) -> bool {
        let healed = |cut: &&Cut| cut.lasts.start < span.end && (span.start..At::NEVER).contains(&cut.lasts.end);
        self.0.iter().filter(healed).any(|cut| match cut.kind {
            // A cut that names nobody is one whose peers are not known.
            CutKind::Partial => cut.who.is_empty() || cut.who.contains(&a) || cut.who.contains(&b),
            CutKind::Both | CutKind::OneWay => !cut.on_one_side(a, b),
        })
    }

    /// The cuts across which no question can get its answer.
    pub fn total(&self) -> impl Iterator<Item = &Cut> {
        self.0.iter().filter(|cut| cut.kind != CutKind::Partial)
    }
}
