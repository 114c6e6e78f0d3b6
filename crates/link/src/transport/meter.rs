//! What has lately been sent.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

const STEP: Duration = Duration::from_millis(10);
/// A second before a packet that waited in a very deep queue.
const MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Meter(VecDeque<Step>);

struct Step {
    began: Time,
    bytes: u32,
    prompt_bytes: u32,
}

impl Meter {
    pub fn count(&mut self, now: Time, bytes: usize, is_prompt: bool) {
        if self.0.back().is_none_or(|last| now - last.began >= STEP) {
            while self.0.pop_front_if(|first| now - first.began > MEMORY).is_some() {}
            self.0.push_back(Step { began: now, bytes: 0, prompt_bytes: 0 });
        }
        let step = self.0.back_mut().expect("one was just added");
        step.bytes += bytes as u32;
        step.prompt_bytes += if is_prompt { bytes as u32 } else { 0 };
    }

    /// The recent rate of all that cannot wait.
    pub fn prompt_kbit(&self, now: Time) -> u32 {
        let recent = self.0.iter().filter(|step| now - step.began <= MEMORY);
        kbit(recent.map(|step| u64::from(step.prompt_bytes)).sum(), MEMORY)
    }

    /// The rate in the `span` up to `end`.
    pub fn kbit_over(&self, end: Time, span: Duration) -> u32 {
        let until_then = self.0.iter().rev().skip_while(|step| step.began > end);
        let recent = until_then.take_while(|step| end - step.began <= span);
        kbit(recent.map(|step| u64::from(step.bytes)).sum(), span)
    }

    /// The fastest line on which our own traffic since `since` would make a packet sent at `sent` wait so long.
    pub fn kbit_that_explains(&self, since: Time, sent: Time, wait: Duration) -> u32 {
        let ahead = self.0.iter().rev().filter(|step| step.began + STEP > since && step.began <= sent);
        let rates = ahead.scan(0, |bytes, step| {
            *bytes += u64::from(step.bytes);
            Some(kbit(*bytes, sent - step.began + wait.max(STEP)))
        });
        rates.max().unwrap_or(0)
    }
}

pub fn kbit(bytes: u64, span: Duration) -> u32 {
    (bytes * 8000 / (span.as_micros() as u64).max(1)).try_into().unwrap_or(u32::MAX)
}
