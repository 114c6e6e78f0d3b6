//! One replicated state machine: log, membership and recovery.
