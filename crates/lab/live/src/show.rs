//! The run itself: the schedule, the watching of disks and processes beside it, and the audit after it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use judge::{Machine, TimeUse};
use tokio::signal::unix::{SignalKind, signal};
use wire::Time;

use crate::ask::{self, AUDIT_TIME, Inquiry};
use crate::conductor::Conductor;
use crate::machine::Syncs;
use crate::machine::load::{self, Processors};
use crate::seat::Venue;

const FEED_EVERY: Duration = Duration::from_secs(1);
/// The error in when a disk is seen to change, and so in `repair_s`.
const SURVEY_EVERY: Duration = Duration::from_millis(200);
/// The span that the report's figures of usage are defined over.
const METER_EVERY: Duration = Duration::from_secs(10);
/// As in the simulator, a peer counts only if it was there for a whole span, give or take the meter's own round.
const SHORTEST_SPAN: Duration = Duration::from_secs(9);

struct Show<'a, 'b> {
    venue: &'a Arc<Venue>,
    conductor: &'a mut Conductor<'b>,
    progress: &'a mut dyn FnMut(Time),
    /// Set by Ctrl-C, by a watcher that fails, and at the end.
    over: &'a AtomicBool,
}

/// Plays the scenario to its end, and says how well the machine kept up while it was timed. Without `inquiries`, it
/// audits whichever cells have been born.
pub fn perform(
    venue: &Arc<Venue>,
    conductor: &mut Conductor<'_>,
    inquiries: Option<Vec<Inquiry>>,
    mut progress: impl FnMut(Time),
) -> Result<Machine> {
    let over = &*end_on_signal(venue)?;
    thread::scope(|scope| {
        let surveyor = scope.spawn(|| {
            let surveyed = watch(venue, over, SURVEY_EVERY, || venue.survey());
            over.store(true, Ordering::Relaxed);
            surveyed
        });
        let meter = scope.spawn(|| meter(venue, over));
        let machine = Show { venue, conductor, progress: &mut progress, over }.perform(inquiries);
        over.store(true, Ordering::Relaxed);
        let machine = surveyor.join().expect("a survey does not panic").and(machine)?;
        Ok(Machine { time_use: meter.join().expect("the meter does not panic")?, ..machine })
    })
}

/// Records every peer's usage until the show is over, and sums up the steps that were timed.
fn meter(venue: &Venue, over: &AtomicBool) -> Result<TimeUse> {
    let (scenario, mut time_use) = (venue.population.scenario(), TimeUse::default());
    watch(venue, over, METER_EVERY, || {
        let now = venue.clock.now();
        let is_timed = (scenario.timed_from() + METER_EVERY..scenario.settles_at() + METER_EVERY).contains(&now);
        for seat in venue.all_seats() {
            if let Some(spent) = seat.meter(venue, SHORTEST_SPAN).filter(|_| is_timed) {
                let steps_ended = (now - scenario.timed_from()).as_secs() / METER_EVERY.as_secs();
                time_use.add(((steps_ended - 1) * METER_EVERY.as_secs()) as u32, seat.no.0, spent);
            }
        }
        Ok(())
    })?;
    Ok(time_use)
}

impl Show<'_, '_> {
    fn perform(&mut self, inquiries: Option<Vec<Inquiry>>) -> Result<Machine> {
        let scenario = self.venue.population.scenario();
        self.play_until(scenario.timed_from())?;
        let own_time = || load::cpu_time(std::process::id()).unwrap_or_default();
        let (before, own_before, began) = (Processors::read(), own_time(), self.venue.clock.now());
        self.take_measures();
        self.play_until(scenario.settles_at())?;
        let (busy, mut lab) = (Some(Processors::read().busy_since(before)), self.take_measures());
        lab.push(("machine_stolen".into(), Processors::read().stolen_since(before)));
        // A lab that has come back only now has timed nothing.
        let timed = (self.venue.clock.now() - began).max(FEED_EVERY);
        lab.push(("own_cores".into(), (own_time() - own_before).div_duration_f64(timed)));
        lab.extend(load::memory_bytes(std::process::id()).map(|bytes| ("own_memory_mb".into(), bytes as f64 / 1e6)));
        self.play_until(scenario.ends_at())?;
        let inquiries = match inquiries {
            Some(own) => own.into_iter().chain(ask::of_lost_machines(self.venue, &mut self.conductor.judge)).collect(),
            None => ask::of_founded(&self.conductor.judge, scenario),
        };
        self.audit(inquiries)?;
        lab.push(("audit_s".into(), (self.venue.clock.now() - scenario.ends_at()).as_secs_f64()));

        let machines = self.venue.network.plan().machines();
        if machines > 1 {
            // The others may still be auditing cells that are hosted here, and nothing tells us when they have done.
            self.play_until(scenario.ends_at() + AUDIT_TIME)?;
        }
        lab.push(("invites_written_by_lab".into(), self.conductor.written_invites as f64));
        Ok(Machine { wall_s: 0.0, machines, busy, lab, ..Machine::default() })
    }

    fn play_until(&mut self, end: Time) -> Result<()> {
        let clock = self.venue.clock;
        loop {
            let feed_at = end.min(clock.now() + FEED_EVERY);
            while self.conductor.next_at() < feed_at {
                clock.sleep_until(self.conductor.next_at());
                self.conductor.conduct()?;
            }
            clock.sleep_until(feed_at);
            ensure!(!self.over.load(Ordering::Relaxed), "interrupted");
            self.conductor.feed()?;
            (self.progress)(clock.now());
            if feed_at == end {
                return Ok(());
            }
        }
    }

    fn audit(&mut self, inquiries: Vec<Inquiry>) -> Result<()> {
        let audit = self.venue.runtime.spawn(ask::audit(inquiries, self.venue.clone()));
        while !audit.is_finished() {
            self.play_until(self.venue.clock.now() + FEED_EVERY)?;
        }
        for (asked, found) in self.venue.runtime.block_on(audit)? {
            self.conductor.judge.observe(asked, found);
        }
        self.conductor.feed()
    }

    /// How far the machine has been from what it stands in for, since this was last asked.
    fn take_measures(&mut self) -> Vec<(String, f64)> {
        let links = self.venue.network.take_fidelity();
        let mut syncs: Syncs = std::mem::take(&mut self.conductor.syncs);
        let (mut wakeups, mut synced, mut seconds) = (0, 0, 0.0);
        for seat in self.venue.all_seats() {
            let before = syncs.real_us.len();
            seat.count_syncs(&mut syncs);
            if let Some((count, span)) = seat.take_wakeups(self.venue.clock.now()).filter(|_| seat.is_running()) {
                (wakeups, synced) = (wakeups + count, synced + syncs.real_us.len() - before);
                seconds += span.as_secs_f64();
            }
        }
        let rates = [("mean_peer_wakeups_per_s", wakeups), ("mean_peer_syncs_per_s", synced)];
        let rates = rates.map(|(name, count)| (name.to_owned(), count as f64 / seconds.max(1.0)));
        let counts = [
            ("link_packets", links.lateness_us.len()),
            ("link_packets_dropped_by_machine", links.dropped),
            ("fsyncs", syncs.real_us.len()),
            ("fsyncs_slower_than_scenario", syncs.over_floor),
            ("unsynced_writes_untracked", syncs.untracked_writes),
        ];
        let counts = counts.map(|(name, count)| (name.to_owned(), count as f64));
        [&counts[..], &rates, &spread("link_late_ms", &links.lateness_us), &spread("real_fsync_ms", &syncs.real_us)]
            .concat()
    }
}

fn spread(name: &str, micros: &Histogram<u64>) -> [(String, f64); 4] {
    [("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("max", 1.0)]
        .map(|(label, share)| (format!("{name}_{label}"), micros.value_at_quantile(share) as f64 / 1e3))
}

/// Looks at regular times, of which the end of the warm-up is one, until the show is over.
fn watch(venue: &Venue, over: &AtomicBool, every: Duration, mut look: impl FnMut() -> Result<()>) -> Result<()> {
    let mut next = Time(venue.population.scenario().timed_from().0 % every.as_micros() as u64);
    while !over.load(Ordering::Relaxed) {
        let now = venue.clock.now();
        if now >= next {
            look()?;
            while next <= now {
                next += every;
            }
        }
        venue.clock.sleep_until(next.min(now + SURVEY_EVERY));
    }
    Ok(())
}

/// Ctrl-C ends a run in good order. Any other end leaves the tidying up to the kernel and to the scratch's janitor.
fn end_on_signal(venue: &Venue) -> Result<Arc<AtomicBool>> {
    let (_inside, over) = (venue.runtime.enter(), Arc::new(AtomicBool::new(false)));
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signal, over) = (signal(kind).context("cannot listen for Ctrl-C")?, over.clone());
        tokio::spawn(async move {
            signal.recv().await;
            over.store(true, Ordering::Relaxed);
        });
    }
    Ok(over)
}
