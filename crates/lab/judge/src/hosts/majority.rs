//! Promise 4: what a client must not be told while it has no majority to hear it from.
//!
//! That is so while too few of a cell's voters run, and while too few are on the client's side of a partition.

use std::ops::Range;
use std::time::Duration;

use api::Position;
use serde::{Deserialize, Serialize};
use wire::{ActionId, CellId};

use super::Hosts;
use super::cuts::Cut;
use super::group::{DISK_LAG, Group};
use crate::at::{At, Who};
use crate::fact::CutKind;
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// How long a subscription may stay unmarked after its cell has lost its majority, by its peer's clock if very slow.
const NOTICE: Duration = Duration::from_secs(5);
/// The lab notes a real signal a little before or after it strikes.
pub(crate) const BLUR: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub who: Who,
    pub id: ActionId,
    pub event: Position,
    /// When the action was first sent. An acknowledgment of anything sent earlier may have been in flight.
    pub sent: At,
    pub at: At,
}

/// A time in which a client had no majority, and why.
type Lack = (Range<At>, &'static str);

impl Hosts {
    /// Whether no majority can have saved this action, as far as is known yet.
    pub fn doubts(&self, ack: &Ack) -> bool {
        self.lack_around(ack, true).is_some()
    }

    /// Whether a majority of the cell's voters ran for `least` without a break, at some time `within` this span.
    pub fn had_majority_for(&self, cell: CellId, least: Duration, within: Range<At>) -> bool {
        let Some(Group { outages, .. }) = self.groups.get(&cell) else { return false };
        let starts = [At(0)].into_iter().chain(outages.iter().map(|outage| outage.end));
        let ends = outages.iter().map(|outage| outage.start).chain([At::NEVER]);
        starts.zip(ends).any(|(start, end)| {
            end.min(within.end).0.saturating_sub(start.max(within.start).0) >= least.as_micros() as u64
        })
    }

    pub fn suspect(&mut self, acks: impl IntoIterator<Item = Ack>) {
        self.suspects.extend(acks);
    }

    /// Reports the suspects that no disk has cleared by `now`.
    pub fn convict(&mut self, now: At, tally: &mut Tally) {
        let due: Vec<_> = self.suspects.extract_if(.., |ack| ack.at + DISK_LAG <= now).collect();
        for ack in due {
            let Some((lack, why)) = self.lack_around(&ack, false) else { continue };
            let Ack { who, id, event, sent, at } = ack;
            let violation = Violation::new(Kind::MinorityWrite, event.cell, "an action was saved without a majority")
                .given(lack.start, why)
                .given(sent, format!("{who} first sent action {id}"))
                .given(at, format!("{who} was told that it is saved as version {}", event.version));
            tally.violated(violation);
        }
    }

    /// Checks a view that passed for current throughout `shown`, at a peer that has been running since `awake`. It was
    /// `answered` at some time, and a majority that was back by then may have vouched for it.
    pub fn check_unmarked(&self, who: Who, cell: CellId, shown: Range<At>, answered: At, awake: At, tally: &mut Tally) {
        let Some(group) = self.groups.get(&cell) else { return };
        let overdue = |(lack, _): &Lack, since: At| {
            let since = since.max(awake);
            let noticed = self.deadline(who, since, NOTICE);
            let overdue = shown.start.max(noticed) + BLUR;
            (overdue <= shown.end && overdue.max(answered) + BLUR < lack.end).then_some(overdue)
        };
        // Voters that ran by turns may have committed, and then the time runs from a later turn.
        let silenced = outages(group).filter_map(|lack| {
            let in_vain =
                |since| overdue(&lack, since).filter(|until| !group.ran_by_turns(since..answered.max(*until)));
            Some((group.turns(lack.0.clone()).find_map(in_vain)?, lack))
        });
        // Across a one-way cut, a subscriber may well go on hearing the majority.
        let cuts = self.cuts.total().filter(|cut| cut.kind == CutKind::Both);
        let lacks = cuts.filter_map(|cut| outnumbered(group, cut, who, true));
        let cut_off = lacks.filter_map(|lack| Some((overdue(&lack, lack.0.start)?, lack)));
        for (overdue, (lack, why)) in silenced.chain(cut_off) {
            let violation =
                Violation::new(Kind::UnmarkedStale, cell, "a view with no majority behind it was not marked")
                    .given(lack.start, why)
                    .given(overdue, format!("{who} was still shown the cell as current"));
            tally.violated(violation);
        }
    }

    fn lack_around(&self, ack: &Ack, since_last_change: bool) -> Option<Lack> {
        let group = self.groups.get(&ack.event.cell)?;
        let mut cuts = self.cuts.total().filter_map(|cut| outnumbered(group, cut, ack.who, since_last_change));
        let spans = |(lack, _): &Lack| lack.start + BLUR < ack.sent && ack.at + BLUR < lack.end;
        outages(group).find(spans).filter(|_| !group.ran_by_turns(ack.sent..ack.at)).or_else(|| cuts.find(spans))
    }
}

fn outages(group: &Group) -> impl Iterator<Item = Lack> {
    group.outages.iter().map(|outage| (outage.clone(), "from here on, no majority of its voters was running"))
}

/// When `cut` left `who` with a minority of the present voters. Earlier voters are not kept, so only the time
/// `since_last_change` is certain.
fn outnumbered(group: &Group, cut: &Cut, who: Who, since_last_change: bool) -> Option<Lack> {
    let start = if since_last_change { cut.lasts.start.max(group.changed) } else { cut.lasts.start };
    let beside = || group.voters.iter().filter(|(_, voter)| cut.on_one_side(who, *voter)).count();
    (start < cut.lasts.end && !group.voters.is_empty() && beside() < group.majority())
        .then_some((start..cut.lasts.end, "from here on, a partition left the client with a minority of its voters"))
}
