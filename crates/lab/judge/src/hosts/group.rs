//! One cell's group, as the disks show it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use peer::genesis::GROUP_SIZE;
use wire::{Epoch, Index, MemberId};

use super::State;
use super::peril::{Exposed, Peril};
use crate::at::{At, Who};
use crate::exposure::Strength;
use crate::fact::Voters;

/// A group acts on a change of its voters before any disk shows it, and the lab reads disks later still. So a loss of
/// majority that such a change ends within this time never happened.
pub(super) const DISK_LAG: Duration = Duration::from_secs(2);

/// A disk that has a replica of the cell.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    pub who: Who,
    pub member: MemberId,
    pub whole: bool,
    pub state: State,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Reign {
    pub who: Who,
    pub epoch: Epoch,
    pub since: At,
    /// Once it has stepped down: whether it could have gone on.
    pub ended_while_fit: Option<bool>,
}

/// A part of an outage in which the same voters ran.
#[derive(Debug)]
struct Shift {
    since: At,
    voters: Vec<Who>,
    /// All its voters, running or not.
    config: Vec<Who>,
}

#[derive(Debug, Default)]
pub(super) struct Group {
    index: Index,
    pub voters: Vec<(MemberId, Who)>,
    pub changed: At,
    pub holders: Vec<Holder>,
    pub bytes: u64,
    pub reign: Option<Reign>,
    /// Who vanished when, since the group was last whole.
    pub repairs: Vec<(At, Who)>,
    pub peril: Peril,
    /// A group cannot lose a majority before it has had one, as while the first peers are being started.
    has_begun: bool,
    pub frozen_since: Option<At>,
    pub has_thawed: bool,
    /// When no majority could have voted, even counting those with damaged chunks. The last may be open.
    pub outages: Vec<Range<At>>,
    shifts: Vec<Shift>,
    /// The members without a vote who ran, from each time in an outage at which they changed.
    learners: Vec<(At, Vec<(MemberId, Who)>)>,
}

impl Group {
    /// Takes these voters as the truth if they are newer, and says whether they were.
    pub fn adopt(&mut self, at: At, seen: &Voters) -> bool {
        if seen.index <= self.index && !self.voters.is_empty() {
            return false;
        }
        let voters: Vec<_> = seen.voters.iter().map(|(member, peer)| (*member, Who::from(*peer))).collect();
        if voters != self.voters {
            (self.voters, self.changed) = (voters, at);
        }
        self.index = seen.index;
        true
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// The voters whose disks still have their replicas.
    pub fn seated(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| self.voters.contains(&(holder.member, holder.who)))
    }

    /// The voters that are able to vote.
    pub fn working(&self) -> impl Iterator<Item = &Holder> {
        self.seated().filter(|holder| matches!(holder.state, State::Running | State::Leaving))
    }

    /// How many voters run with all their data.
    pub fn alive(&self) -> usize {
        self.working().filter(|holder| holder.whole).count()
    }

    /// How many of those are staying.
    pub fn sound(&self) -> usize {
        self.seated().filter(|holder| holder.whole && holder.state == State::Running).count()
    }

    /// By how many the voters that run with all their data exceed a majority. `None` means frozen.
    pub fn spare_voters(&self) -> Option<usize> {
        self.alive().checked_sub(self.majority())
    }

    /// Whether it has all the voters that a world of `peers` can give it, each staying and with every byte. Of two
    /// peers, one may vote alone.
    pub fn is_whole(&self, peers: usize) -> bool {
        self.sound() >= GROUP_SIZE.min(if peers == 2 { 1 } else { peers }).max(self.majority())
    }

    /// Whether a majority ran during `span`, which lies within an outage, though never all at once. Some write an
    /// action down and stop, others start and do the same, and then it is rightly saved.
    pub fn ran_by_turns(&self, span: Range<At>) -> bool {
        let first = self.shifts.partition_point(|shift| shift.since <= span.start).saturating_sub(1);
        let until = |end: At| self.shifts[first..].iter().take_while(move |shift| shift.since <= end);
        let mut ran: BTreeSet<_> = until(span.end).flat_map(|shift| &shift.voters).collect();
        // A promotion counts for the entries behind it in the log, which its member may write before any disk shows it.
        let learners =
            &self.learners[self.learners.partition_point(|(since, _)| *since <= span.start).saturating_sub(1)..];
        let learners = learners.iter().take_while(|(since, _)| *since <= span.end).flat_map(|(_, learners)| learners);
        ran.extend(learners.filter(|seat| self.voters.contains(seat)).map(|(_, who)| who));
        // Those turns may also have committed the removal of one voter, which the disks show only later.
        let shown = until(span.end).last().map_or(&[][..], |shift| &shift.config[..]);
        let is_next = |config: &[_]| config.len() + 1 == shown.len() && config.iter().all(|it| shown.contains(it));
        until(span.end + DISK_LAG)
            .filter(|shift| shift.since <= span.end || is_next(&shift.config))
            .any(|shift| shift.config.iter().filter(|voter| ran.contains(voter)).count() > shift.config.len() / 2)
    }

    /// When an outage began, and each time in it that other voters came to be the ones running.
    pub fn turns(&self, outage: Range<At>) -> impl Iterator<Item = At> {
        let later = self.shifts[self.shifts.partition_point(|shift| shift.since <= outage.start)..].iter();
        [outage.start].into_iter().chain(later.map(|shift| shift.since).take_while(move |since| *since < outage.end))
    }

    pub fn track_majority(&mut self, at: At, reads_late: bool) -> Option<At> {
        let imagined = |since: At| self.changed == at && at < since + DISK_LAG;
        let (frozen, silenced) = (self.spare_voters().is_none(), self.working().count() < self.majority());
        self.has_begun |= !frozen;
        if !self.has_begun {
            return None;
        }
        if frozen {
            self.frozen_since.get_or_insert(at);
        }
        let thawed = self.frozen_since.take_if(|_| !frozen).filter(|since| !imagined(*since));
        self.has_thawed |= thawed.is_some();
        // A removal that ends an outage is on a disk before anybody is answered, but we may see it only afterwards.
        let ends_by_change = self.changed == at && self.outages.last().is_some_and(|outage| outage.end == At::NEVER);
        if silenced || ends_by_change && reads_late {
            let voters = self.working().map(|holder| holder.who).collect();
            let config = self.voters.iter().map(|(_, who)| *who).collect();
            if self.shifts.last().is_none_or(|last| (&last.voters, &last.config) != (&voters, &config)) {
                self.shifts.push(Shift { since: at, voters, config });
            }
            let running = self.holders.iter().filter(|it| matches!(it.state, State::Running | State::Leaving));
            let learners = Vec::from_iter(running.map(|it| (it.member, it.who)).filter(|it| !self.voters.contains(it)));
            if self.learners.last().is_none_or(|(_, last)| *last != learners) {
                self.learners.push((at, learners));
            }
        }
        match (silenced, self.outages.last_mut().filter(|outage| outage.end == At::NEVER)) {
            (true, None) => self.outages.push(at..At::NEVER),
            (false, Some(outage)) if imagined(outage.start) => _ = self.outages.pop(),
            (false, Some(outage)) => outage.end = at,
            _ => {}
        }
        thawed
    }
}

impl Exposed for Group {
    fn strength(&self) -> Strength {
        Strength { voters: self.voters.len(), alive: self.alive() }
    }

    fn counts(&self, who: Who) -> bool {
        self.voters.iter().any(|(_, voter)| *voter == who)
    }

    fn is_served_by(&self, who: Who) -> bool {
        self.working().any(|holder| holder.who == who)
    }

    fn whole_copies(&self) -> usize {
        self.sound()
    }
}
