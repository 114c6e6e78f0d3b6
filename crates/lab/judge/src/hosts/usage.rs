//! What peers cost their owners.

use wire::Map;

use crate::at::{At, Who};
use crate::fact::{Household, Stock, Usage};
use crate::histogram::WHOLE;
use crate::tally::{Measure, Span, Tally};

/// One peer's sums over the timed window.
#[derive(Default)]
struct Meter {
    seconds: f64,
    packets: u64,
    cpu_seconds: Option<f64>,
    peak_memory_mb: Option<f64>,
}

#[derive(Default)]
pub(super) struct Meters(Map<Who, Meter>);

impl Meters {
    pub fn read(&mut self, at: At, who: Who, usage: &Usage, replicas: usize, tally: &mut Tally) {
        let (middle, seconds) = (at - usage.span / 2, usage.span.as_secs_f64());
        if seconds == 0.0 || tally.step(middle).is_none() {
            return;
        }
        let meter = self.0.entry(who).or_default();
        meter.seconds += seconds;
        meter.packets += usage.packets;
        tally.measure(middle, Measure::Uplink, usage.bytes as f64 * 8.0 / (usage.uplink_mbit * 1e6 * seconds));
        tally.measure(middle, Measure::Packets, usage.packets as f64 / seconds);
        tally.measure(middle, Measure::Replicas, replicas as f64);
        measure_household(middle, seconds, &usage.household, tally);
        if let Some(Stock { chunk_bytes, log_bytes, contacts }) = usage.stock {
            tally.measure(middle, Measure::Disk, (chunk_bytes + log_bytes) as f64 / 1e6);
            tally.measure(middle, Measure::Log, log_bytes as f64 / 1e3);
            tally.measure(middle, Measure::Contacts, contacts.into());
        }
        if let Some(cpu) = usage.cpu {
            *meter.cpu_seconds.get_or_insert(0.0) += cpu.as_secs_f64();
            tally.measure(middle, Measure::Cpu, 100.0 * cpu.as_secs_f64() / seconds);
        }
        if let Some(memory) = usage.memory_mb {
            meter.peak_memory_mb = Some(memory.max(meter.peak_memory_mb.unwrap_or(0.0)));
            tally.measure(middle, Measure::Memory, memory);
        }
    }

    /// For the whole run, each peer is one sample: its mean rates, and its peak memory.
    pub fn finish(&self, tally: &mut Tally) {
        for meter in self.0.values() {
            tally.histogram(Span::Whole, Measure::Packets).add(meter.packets as f64 / meter.seconds);
            if let Some(cpu) = meter.cpu_seconds {
                tally.histogram(Span::Whole, Measure::Cpu).add(100.0 * cpu / meter.seconds);
            }
            if let Some(memory) = meter.peak_memory_mb {
                tally.histogram(Span::Whole, Measure::Memory).add(memory);
            }
        }
    }
}

fn measure_household(at: At, seconds: f64, household: &Household, tally: &mut Tally) {
    tally.measure_weighted(at, Measure::OwnQueue, 0.0, WHOLE * u64::from(household.queue_empty));
    household.queue_waits_us.iter().for_each(|&wait| tally.measure(at, Measure::OwnQueue, f64::from(wait) / 1e3));
    if let Some(share) = household.upload_share() {
        let weight = WHOLE as f64 * household.upload_time.as_secs_f64() / seconds;
        tally.measure_weighted(at, Measure::Upload, share, weight as u64);
    }
}
