//! The one door through which every byte leaves.
//!
//! A home router has one deep queue, and whatever waits in it delays everything behind. So the waiting is done here, in
//! one lane for each [`Class`], where a vote can pass a copy.
//!
//! Two buckets model the uplink, and every datagram fills both. The *router* drains at the pace, so its level is how long
//! a datagram sent now would wait there. A lane is open while that is below the lane's own limit. The *budget* drains at
//! only a share of the pace, and only copies wait for it, so they get what the game leaves over.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::quic::MTU;
use crate::Class;
use crate::bucket::Bucket;

const LANES: usize = Class::ALL.len();
/// The router's level up to which each lane is open, in milliseconds.
const LIMITS_MS: [u64; LANES] = [25, 20, 15, 10, 6, 6, 6];
/// A closed lane is looked at again when it is this far below its limit, so that each wake-up sends several datagrams.
const BATCH: Duration = Duration::from_millis(4);
/// However busy the game is, each lane below it gets one datagram in so many. Otherwise nobody could join a crowd.
const TRICKLE: u32 = 12;
/// Views get more, since somebody waits for each.
const VIEW_TRICKLE: u32 = 2;
/// The image for a peer that is to relieve us of that game leaves the game only one datagram in so many.
const LEFT_BY_RELIEF: u32 = 4;
/// But it leaves half while the entries that wait would take longer than this. The members would else give up on their coordinator.
const ENTRIES_BESIDE_RELIEF: Duration = Duration::from_millis(150);
/// Copies for a cell in danger may go so many percent faster than others, which takes them from 70% of the line to 84%.
const RESCUE_PERCENT: u32 = 20;
/// How much fuller the router may get in a turn that has to send the commits.
const LAST_TURN: Duration = Duration::from_millis(100);
/// Copies make way for a burst of other traffic for no longer than this.
const LONGEST_DEBT: Duration = Duration::from_secs(1);

/// How fast the scheduler lets bytes out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    pub kbit: u32,
    /// Copies leave only while all traffic together is below this. At zero they get not even a trickle.
    pub copying_kbit: u32,
}

pub struct Scheduler<T> {
    pub pace: Pace,
    router: Bucket,
    budget: Bucket,
    /// Until then only votes leave.
    draining_until: Time,
    /// At this time, votes and commits may fill the router for [`LAST_TURN`] more.
    last_turn: Option<Time>,
    /// How many of the next turns in the views' lane are for such an image.
    hurried: usize,
    /// Drains at that image's share. A turn comes only between two datagrams, so a mere pause after each could give it no more than half.
    relief: Bucket,
    lanes: [Lane<T>; LANES],
    serving: Class,
}

struct Lane<T> {
    /// Each with the time since which it has waited. One that is put in front takes that of the turn behind it.
    turns: VecDeque<(Time, T)>,
    bytes: usize,
    /// Since when it has had something to send and no turn.
    since: Time,
    /// What its last turn put on the wire.
    taken: usize,
}

impl<T> Scheduler<T> {
    pub fn new(pace: Pace) -> Self {
        let lanes =
            std::array::from_fn(|_| Lane { turns: VecDeque::new(), bytes: 0, since: Time(0), taken: MTU.into() });
        let (router, budget, relief) = Default::default();
        let (draining_until, last_turn) = (Time(0), None);
        Self { pace, router, budget, draining_until, last_turn, hurried: 0, relief, lanes, serving: Class::Vote }
    }

    /// The front is for one that is in the middle of a message, or that holds up something more urgent.
    pub fn push(&mut self, now: Time, class: Class, turn: T, in_front: bool) {
        let lane = &mut self.lanes[class as usize];
        if lane.turns.is_empty() {
            lane.since = now;
        }
        match lane.turns.front() {
            Some(&(since, _)) if in_front => lane.turns.push_front((since, turn)),
            _ => lane.turns.push_back((now, turn)),
        }
    }

    pub fn hurry_views(&mut self, bytes: usize) {
        self.hurried = bytes.div_ceil(MTU.into());
    }

    pub fn turns(&self, class: Class) -> usize {
        self.lanes[class as usize].turns.len()
    }

    /// How long the oldest turn in a lane has waited.
    pub fn age(&self, now: Time, class: Class) -> Duration {
        self.lanes[class as usize].turns.front().map_or(Duration::ZERO, |&(since, _)| now - since)
    }

    /// Notes that some sender in this lane, which had `before` bytes ready, has `after`.
    pub fn recount(&mut self, class: Class, before: usize, after: usize) {
        let lane = &mut self.lanes[class as usize];
        lane.bytes = lane.bytes + after - before;
    }

    /// Whose turn it is to send a datagram, if anybody's.
    pub fn next(&mut self, now: Time) -> Option<(Class, T)> {
        let waiting = Class::ALL.into_iter().filter(|&class| self.turns(class) > 0);
        let starved = waiting.clone().find(|&class| self.trickles_at(class) <= now);
        let class = starved.or_else(|| waiting.clone().find(|&class| self.is_open(now, class)))?;
        if let Some(kbit) = self.trickle_kbit(class).filter(|_| self.is_hurried(class)) {
            self.relief.pour(now, time_to_send(MTU.into(), kbit), 2 * time_to_send(MTU.into(), kbit));
            self.hurried -= 1;
        }
        // Only a turn that was taken from somebody is counted by its bytes.
        let is_contended = self.lanes[..class as usize].iter().any(|lane| !lane.turns.is_empty());
        let lane = &mut self.lanes[class as usize];
        (lane.since, lane.taken, self.serving) = (now, if is_contended { 0 } else { MTU.into() }, class);
        Some((class, lane.turns.pop_front()?.1))
    }

    /// The least urgent class that may share a datagram whose turn was that of `class`.
    pub fn riders(&self, now: Time, class: Class) -> Class {
        let is_open = |other: &Class| !other.is_paced() && self.opens_at(*other, Duration::ZERO) <= now;
        Class::ALL.into_iter().rfind(is_open).map_or(class, |open| open.max(class))
    }

    pub fn next_wake(&self) -> Time {
        let waiting = Class::ALL.into_iter().filter(|&class| self.turns(class) > 0);
        waiting.map(|class| self.opens_at(class, BATCH).min(self.trickles_at(class))).min().unwrap_or(Time::NEVER)
    }

    fn is_open(&self, now: Time, class: Class) -> bool {
        let is_pressing = self.last_turn == Some(now) && class <= Class::Commit;
        self.opens_at(class, Duration::ZERO) <= if is_pressing { now + LAST_TURN } else { now }
    }

    fn opens_at(&self, class: Class, margin: Duration) -> Time {
        let limit = Duration::from_millis(LIMITS_MS[class as usize]) - margin;
        let drained = self.router.falls_to(limit).max(self.draining_until);
        match class.is_copy() {
            true if self.pace.copying_kbit == 0 => Time::NEVER,
            true => drained.max(self.budget.falls_to(limit)),
            false if class == Class::Vote => self.router.falls_to(limit),
            false => drained,
        }
    }

    fn is_hurried(&self, class: Class) -> bool {
        class == Class::View && self.hurried > 0
    }

    fn has_many_entries(&self) -> bool {
        time_to_send(self.backlog(Class::Commit), self.pace.kbit) > ENTRIES_BESIDE_RELIEF
    }

    fn trickle_kbit(&self, class: Class) -> Option<u32> {
        let kbit = match class {
            Class::Vote | Class::Commit => 0,
            // QUIC's repeats and acknowledgments go with the events, and no lane below gets far without them.
            Class::Event | Class::Lookup => self.pace.kbit / TRICKLE,
            Class::View if self.hurried > 0 && !self.has_many_entries() => {
                self.pace.kbit - self.pace.kbit / LEFT_BY_RELIEF
            }
            Class::View => self.pace.kbit / VIEW_TRICKLE,
            // It comes on top of the game's traffic, so it must stay well within a share that has been cut.
            Class::Rescue | Class::Repair => (self.pace.kbit / TRICKLE).min(self.pace.copying_kbit / 2),
        };
        (kbit > 0).then_some(kbit)
    }

    fn trickles_at(&self, class: Class) -> Time {
        let Some(kbit) = self.trickle_kbit(class) else { return Time::NEVER };
        // Most of a lookup's datagrams are short. At the pace of long ones, a thin and full line could never recruit.
        let taken = if class == Class::Lookup { self.lanes[class as usize].taken } else { usize::MAX };
        let pause = time_to_send(taken.min(MTU.into()), kbit);
        let due =
            if self.is_hurried(class) { self.relief.falls_to(pause) } else { self.lanes[class as usize].since + pause };
        due.max(self.opens_at(Class::Commit, Duration::ZERO))
    }

    /// Accounts for bytes that have left.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.lanes[self.serving as usize].taken += bytes;
        self.router.pour(now, time_to_send(bytes, self.pace.kbit), Duration::MAX);
        if self.pace.copying_kbit > 0 {
            let more = if self.serving == Class::Rescue { self.pace.copying_kbit * RESCUE_PERCENT / 100 } else { 0 };
            self.budget.pour(now, time_to_send(bytes, self.pace.copying_kbit + more), LONGEST_DEBT);
        }
    }

    /// Accounts for a burst whose very point is that the pace may be wrong, as if it took no more than `longest`.
    pub fn forgive(&mut self, now: Time, longest: Duration) {
        self.router.pour(now, Duration::ZERO, longest);
    }

    /// The router has turned out to hold this much. Votes and probes' answers still go: if the queue is somebody else's after all,
    /// it will not drain, and the wait would come on top of it.
    pub fn drain(&mut self, now: Time, level: Duration) {
        self.draining_until = now + level;
    }

    /// The lanes' limits count on another turn within milliseconds. A starved peer's acknowledgments alone reach them in each of its few.
    pub fn send_commits_now(&mut self, now: Time) {
        self.last_turn = Some(now);
    }

    /// How long a datagram sent now would wait in the router, if the pace is right and nobody else uses the line.
    pub fn router_level(&self, now: Time) -> Duration {
        self.router.level(now)
    }

    pub fn backlog(&self, class: Class) -> usize {
        self.lanes[class as usize].bytes
    }

    /// How long a message of this class would wait here.
    pub fn wait(&self, now: Time, class: Class) -> Duration {
        let ahead =
            Class::ALL.into_iter().filter(|&other| other <= class).map(|other| self.backlog(other)).sum::<usize>();
        // A hurried image takes at least as much of the line as the game does.
        let is_passed = self.hurried > 0 && (Class::Commit..Class::View).contains(&class);
        let ahead = ahead + if is_passed { self.backlog(Class::View).min(ahead) } else { 0 };
        let kbit = if class.is_copy() { self.pace.copying_kbit.max(self.pace.kbit / TRICKLE) } else { self.pace.kbit };
        // However much is ahead of it, a view gets its share.
        let trickling = self.trickle_kbit(class).filter(|_| class == Class::View);
        let trickling = trickling.map_or(Duration::MAX, |kbit| time_to_send(self.backlog(class), kbit));
        let level =
            self.router.level(now).max(if class == Class::Vote { Duration::ZERO } else { self.draining_until - now });
        (level + time_to_send(ahead, kbit).min(trickling))
            .saturating_sub(Duration::from_millis(LIMITS_MS[class as usize]))
    }
}

pub fn time_to_send(bytes: usize, kbit: u32) -> Duration {
    Duration::from_micros((bytes as u64 * 8000).div_ceil(kbit.max(1).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The classes that get a turn at one moment, on a line of 8 Mbit/s, when acknowledgments worth 40 ms are ahead of an entry and an event.
    fn served(is_last_turn: bool) -> Vec<Class> {
        let (now, mut scheduler) = (Time(1_000_000), Scheduler::new(Pace { kbit: 8000, copying_kbit: 0 }));
        for class in [Class::Vote; 400].into_iter().chain([Class::Commit, Class::Event]) {
            scheduler.push(now, class, (), false);
        }
        if is_last_turn {
            scheduler.send_commits_now(now);
        }
        let mut classes = Vec::new();
        while let Some((class, ())) = scheduler.next(now) {
            scheduler.charge(now, 100);
            classes.push(class);
        }
        classes.dedup();
        classes
    }

    #[test]
    fn a_last_turn_sends_the_commits_behind_a_flood_of_acknowledgments_and_nothing_less_urgent() {
        assert_eq!(served(false), [Class::Vote]);
        assert_eq!(served(true), [Class::Vote, Class::Commit]);
    }
}
