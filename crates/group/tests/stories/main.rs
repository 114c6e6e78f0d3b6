//! Short stories of one group, in virtual time. Throughout each, the [`crew`] checks that there is one history.

mod crew;
mod elections;
mod random;
mod reconfiguration;
mod restarts;
mod strangers;
mod traps;
