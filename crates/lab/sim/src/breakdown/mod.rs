//! Finds out where each action's time went. See `docs/TESTING.md`.
//!
//! Each host keeps a [`Diary`] of the last half minute: the messages that did something for an action, the datagrams
//! that brought them, and its syncs. When the judge has timed a sighting, [`critical_path`] walks back through the
//! diaries from the watcher to the actor. It all only watches: no packet, draw or timer of a run depends on it.

mod diary;
mod walk;

pub use diary::{Diary, Passage};
pub use walk::critical_path;
