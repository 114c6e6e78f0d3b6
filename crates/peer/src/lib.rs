//! A whole Driftmoor peer, without any I/O.
