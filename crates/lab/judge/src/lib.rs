//! The lab's judge: it records what happens in a run, checks every promise, and takes every figure.
//!
//! It takes no peer's word. Its facts are what clients sent and got, what was done to processes and links, what lies on
//! disks, and a final audit, all on the lab's own clock. The simulator and the live lab feed it alike.
//!
//! ```text
//!   a Recorder        hosts      who runs, which group each cell has      one thread
//!   for each peer  -> players    answers, views, satchels, waits          sharded by player
//!                     cells      one history, the rules, seen_ms          sharded by cell
//!                     players    events that only others saw
//!   the final audit -> census    everything is in exactly one place    -> Report
//! ```
//!
//! That round runs about once a second, and keeps only what is undecided, plus eight bytes an event. The judge is strict
//! wherever it has evidence and silent where it has none: some events are seen by nobody, and those can excuse a
//! difference only as far as an action that was really sent could have made it.

mod at;
mod backups;
mod breakdown;
mod cell;
mod census;
mod crowds;
mod durability;
mod exposure;
mod fact;
mod histogram;
mod hosts;
mod judge;
mod player;
mod post;
mod record;
mod recorder;
mod report;
mod setup;
mod share;
mod tally;
mod time_use;
mod transcript;
mod violation;

pub use backups::{BackedUp, RestoredCell};
pub use breakdown::{Breakdown, Cause, CriticalPath, Sighted, Step, Trip};
pub use durability::{Blow, Estimate, Evidence, NoEvidence, Toll};
pub use fact::{CutKind, Happening, Household, Life, Outage, Replica, Stock, Tape, Usage, Voters};
pub use hosts::Nat;
pub use judge::{Judge, check};
pub use record::Error;
pub use recorder::Recorder;
pub use report::{Line, Report, Verdict, brief, is_figure};
pub use setup::{Expect, Machine, Mode, Setup, Share};
pub use share::merge;
pub use time_use::{Spent, TimeUse};
pub use transcript::{Past, Recollection, Transcript};
pub use violation::{Kind, Violation};
