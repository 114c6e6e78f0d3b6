//! How many datagrams a second this peer's processor has time for.
//!
//! Datagrams are most of a busy peer's work. Nothing tells a peer what share of a core the game leaves it, so it finds out: after a
//! burst it sets a timer, and if that fires late again and again, what it handled meanwhile was all that it could.
//! `journal/one-controller.md` has the measurements.

use std::time::Duration;

use wire::{PeerId, Time};

use super::rehearsal::{Rehearsal, Step};

/// A turn that handles this many datagrams is followed by a timer. An entry of a small cell has fewer.
const BURST: u64 = 20;
/// Longer than the gap between a crowd's entries, so the timer seldom fires.
const TIMER: Duration = Duration::from_millis(35);
/// A timer may be this late on a healthy machine.
const PUNCTUAL: Duration = Duration::from_millis(10);
/// The peer is at its limit if its turns were late more than once in a span this long, for three quarters of the time.
const SPAN: Duration = Duration::from_millis(300);
/// A longer gap between turns is a pause, which says nothing of the rate.
const PAUSE: Duration = Duration::from_secs(3);
const LEAST_PER_S: f32 = 200.0;
/// The share of the limit that work which can be spread out may fill.
const SHARE: f32 = 0.7;
/// The shortage may pass, so the peer dares more and more: twice as much after this long, and nine times after twice as long.
/// A machine that is busy for a moment looks the same. So that is the first of these at first, and three times as long whenever the limit is met again.
const DOUBLES_AFTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(25));
/// Once that is the second. Until then a limit is forgotten as soon as it has been outgrown.
const REMEMBERED: Duration = Duration::from_secs(300);
/// The same for a limit that is only suspected.
const DOUBT_DOUBLES_AFTER: Duration = Duration::from_millis(1000);
/// A rehearsal stands for this long, and for the second time if a coordinator has just met its own limit.
const REHEARSED: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3));
const LONGEST_DEBT: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(crate) struct Processor {
    /// When the last turn was, and the count of datagrams before and after it.
    turn: (Time, u64, u64),
    timer: Option<Time>,
    /// The gap before the last late turn, and when that was.
    lapse: (Duration, Time),
    span: Option<Span>,
    /// Datagrams a second, and when they were last too many.
    limit: Option<(f32, Time)>,
    doubles_after: Duration,
    forget_at: Time,
    /// With the coordinator who is to hear of a failure.
    rehearsal: Option<(Rehearsal, PeerId)>,
    rehearsed_at: Option<Time>,
    /// The datagrams that all rehearsals' work stands for.
    exercised: u64,
    doubt: Option<(f32, Time)>,
    /// When the share will have had time for all that was handled.
    done_by: Time,
}

struct Span {
    began: Time,
    datagrams: u64,
    late_turns: u32,
    lost: Duration,
}

impl Processor {
    /// Begins a rehearsal for the sake of `coordinator`'s crowd, unless the answer is known.
    pub fn rehearse(&mut self, now: Time, coordinator: PeerId, is_urgent: bool) {
        let stands_for = if is_urgent && self.limit.is_none() { REHEARSED.1 } else { REHEARSED.0 };
        if self.rehearsal.is_none() && self.rehearsed_at.is_none_or(|at| now - at >= stands_for) {
            self.rehearsal = Some((Rehearsal::new(now), coordinator));
        }
    }

    /// Whether a rehearsal has lately shown that it can carry a crowd.
    pub fn is_proven(&self, now: Time) -> bool {
        self.limit.is_none() && self.rehearsed_at.is_some_and(|at| now - at < REHEARSED.0)
    }

    /// Returns the idle work that this turn is to do, in datagrams, and whom to tell of a limit that it has just found.
    pub fn exercise(&mut self, now: Time, datagrams: u64) -> (u32, Option<PeerId>) {
        let Some((rehearsal, coordinator)) = self.rehearsal.as_mut().filter(|(it, _)| now >= it.wake()) else {
            return (0, None);
        };
        let told = match rehearsal.step(now, datagrams + self.exercised) {
            Step::Work(work) => {
                self.exercised += u64::from(work);
                return (work, None);
            }
            Step::Passed => None,
            Step::Failed(per_s) => {
                (self.limit, self.forget_at) = (Some((per_s.max(LEAST_PER_S), now)), now + REMEMBERED);
                self.doubles_after = self.doubles_after.max(DOUBLES_AFTER.0);
                Some(*coordinator)
            }
        };
        (self.rehearsal, self.rehearsed_at) = (None, Some(now));
        (0, told)
    }

    /// Call it after each turn, with the count of all `datagrams` that were ever sent or received.
    pub fn end_turn(&mut self, now: Time, datagrams: u64) {
        let ((last, before, after), datagrams) = (self.turn, datagrams + self.exercised);
        let is_late = self.timer.take_if(|due| now >= *due).is_some_and(|due| now - due > PUNCTUAL);
        if now - last > PAUSE {
            self.span = None;
        } else if is_late || self.limit.is_some() {
            let span =
                self.span.get_or_insert(Span { began: last, datagrams: before, late_turns: 0, lost: Duration::ZERO });
            if is_late {
                (span.late_turns, span.lost) = (span.late_turns + 1, span.lost + (now - last));
                self.lapse = (now - last, now);
            }
        }
        // One long gap shows nothing until the next turn has come.
        if let Some(span) = self.span.take_if(|it| now - it.began >= SPAN && (it.late_turns > 1 || !is_late)) {
            self.judge(now, &span, after - span.datagrams);
        }
        self.doubt.take_if(|(_, at)| now - *at > PAUSE);
        let handled = datagrams - after;
        self.done_by = (self.done_by.max(now) + self.time_for(now, handled as u32)).min(now + LONGEST_DEBT);
        self.turn = (now, if now == last { before } else { after }, datagrams);
        if datagrams - self.turn.1 >= BURST || is_late || handled > 0 && self.done_by > now + TIMER {
            self.timer = Some(now + TIMER);
        }
    }

    fn judge(&mut self, now: Time, span: &Span, datagrams: u64) {
        let per_s = (datagrams as f32 / (now - span.began).as_secs_f32()).max(LEAST_PER_S);
        if span.late_turns > 1 && 4 * span.lost >= 3 * (now - span.began) {
            let again = self.limit.map_or(Duration::ZERO, |_| 3 * self.doubles_after);
            (self.limit, self.doubles_after) = (Some((per_s, now)), again.clamp(DOUBLES_AFTER.0, DOUBLES_AFTER.1));
            let remembered = if self.doubles_after < DOUBLES_AFTER.1 { 2 * self.doubles_after } else { REMEMBERED };
            self.forget_at = self.forget_at.max(now + remembered);
        } else if let Some((limit, _)) = &mut self.limit
            && span.late_turns == 0
            && per_s > *limit
        {
            // A single span may have been run on time that was saved up.
            *limit += (per_s - *limit) / 8.0;
        }
        self.limit.take_if(|_| now > self.forget_at);
    }

    /// Zero if it has lately had time for everything.
    pub fn limit_per_s(&self) -> u16 {
        self.limit.map_or(0, |(per_s, _)| per_s.round() as u16)
    }

    fn dared_per_s(&self, now: Time) -> Option<f32> {
        let grown = |(per_s, at): (f32, Time), span| per_s * (1.0 + (now - at).div_duration_f32(span).powi(3));
        self.limit.map(|it| grown(it, self.doubles_after)).or(self.doubt.map(|it| grown(it, DOUBT_DOUBLES_AFTER)))
    }

    /// How long its inputs have just had to wait, if it is at its limit.
    pub fn lapse(&self, now: Time) -> Duration {
        if self.limit.is_some() && now - self.lapse.1 <= SPAN { self.lapse.0 } else { Duration::ZERO }
    }

    /// Whether it is at its limit, and this very turn has been waited for so long.
    pub fn has_waited(&self, now: Time, span: Duration) -> bool {
        self.limit.is_some() && self.overdue(now) >= span
    }

    /// How late this very turn is, if the one before was busy.
    pub fn overdue(&self, now: Time) -> Duration {
        self.timer.map_or(Duration::ZERO, |due| now - due)
    }

    /// How long work that can be spread out should wait.
    pub fn wait(&self, now: Time) -> Duration {
        self.done_by - now
    }

    /// How long the share takes for so many datagrams. Zero if no limit is known.
    pub fn time_for(&self, now: Time, datagrams: u32) -> Duration {
        self.dared_per_s(now)
            .map_or(Duration::ZERO, |per_s| Duration::from_secs_f32(datagrams as f32 / (SHARE * per_s)))
    }

    /// Takes `per_s` for the limit, and soon much more, unless its turns come late.
    pub fn doubt(&mut self, now: Time, per_s: u32) {
        self.doubt = Some((per_s as f32, now));
    }

    pub fn wake(&self) -> Time {
        self.timer.unwrap_or(Time::NEVER).min(self.rehearsal.as_ref().map_or(Time::NEVER, |(it, _)| it.wake()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Turns of 50 datagrams, after these gaps in milliseconds.
    fn after_turns(gaps: &[u64]) -> Processor {
        let (mut processor, mut now) = (Processor::default(), Time(0));
        for (turns, &gap) in (1..).zip(gaps) {
            now += Duration::from_millis(gap);
            processor.end_turn(now, 50 * turns);
        }
        processor
    }

    #[test]
    fn turns_that_keep_coming_late_show_the_limit() {
        assert_eq!(after_turns(&[25, 25, 100, 100, 100, 100]).limit_per_s(), 500);
    }

    #[test]
    fn a_limit_that_was_met_only_once_is_soon_forgotten() {
        assert_eq!(after_turns(&[[25, 25, 100, 100, 100].as_slice(), &[30; 170]].concat()).limit_per_s(), 0);
        assert!(after_turns(&[[100; 20].as_slice(), &[30; 170]].concat()).limit_per_s() > 0);
    }

    /// What a rehearsal finds on a processor that takes so long for each datagram.
    fn rehearsed(each: Duration) -> u16 {
        let (mut processor, mut now) = (Processor::default(), Time(0));
        processor.rehearse(now, PeerId([0; 32]), false);
        while processor.rehearsal.is_some() {
            let (work, _) = processor.exercise(now, 0);
            processor.end_turn(now, 0);
            now = processor.wake().max(now + each * work);
        }
        processor.limit_per_s()
    }

    #[test]
    fn a_rehearsal_finds_the_limit_of_a_processor_that_could_not_carry_a_crowd_and_of_no_other() {
        assert_eq!([55, 250, 1000, 4000].map(|us| rehearsed(Duration::from_micros(us))), [0, 0, 1000, 250]);
    }

    #[test]
    fn one_hiccup_or_a_pause_shows_none() {
        assert_eq!(after_turns(&[25, 25, 900, 25, 25, 25]).limit_per_s(), 0);
        assert_eq!(after_turns(&[25, 25, 9000, 100, 25, 25]).limit_per_s(), 0);
    }
}
