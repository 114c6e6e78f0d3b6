//! What one machine of several can tell of outages, from its own clock and from the datagrams that the others forward.

use std::time::Duration;

use judge::Outage;
use wire::Time;

/// A shorter gap may be a busy machine's, and counts against the figures.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(2);

pub struct Watch {
    /// When each machine was last heard.
    pub heard: Vec<Time>,
    /// When each outage began and ended, for the judge.
    pub news: Vec<(Time, Option<Outage>)>,
    ran: Time,
    silent_since: Time,
    is_cut_off: bool,
}

impl Watch {
    pub fn new(now: Time, machines: u32) -> Self {
        Self {
            heard: vec![Time(0); machines as usize],
            news: Vec::new(),
            ran: now,
            silent_since: now,
            is_cut_off: false,
        }
    }

    /// This machine is running.
    pub fn run(&mut self, now: Time) {
        if now - self.ran >= SHORTEST_OUTAGE {
            self.news.extend([(self.ran, Some(Outage::Paused)), (now, None)]);
            (self.silent_since, self.is_cut_off) = (now, false);
        } else if now - self.silent_since >= SHORTEST_OUTAGE && !self.is_cut_off {
            self.news.push((self.silent_since, Some(Outage::CutOff)));
            self.is_cut_off = true;
        }
        self.ran = now;
    }

    pub fn hear(&mut self, at: Time, machine: u32) {
        if std::mem::take(&mut self.is_cut_off) {
            self.news.push((at.max(self.silent_since), None));
        }
        (self.heard[machine as usize], self.silent_since) = (at, self.silent_since.max(at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_is_a_cut_only_while_the_machine_runs() {
        let (mut watch, second) = (Watch::new(Time(0), 2), |n: u64| Time(n * 1_000_000));
        for now in (1..=8).chain(20..=22) {
            watch.run(second(now));
            if [1, 7, 8, 21].contains(&now) {
                watch.hear(second(now), 1);
            }
        }
        let expected = [(1, Some(Outage::CutOff)), (7, None), (8, Some(Outage::Paused)), (20, None)];
        assert_eq!(watch.news, expected.map(|(at, outage)| (second(at), outage)));
    }
}
