//! Short stories about a few peers on a small network, in virtual time.

mod congestion;
mod estimate;
mod families;
mod forwarded_paths;
mod hostile;
mod liveness;
mod moves;
mod narrow_paths;
mod net;
mod old_addresses;
mod pace;
mod routers;
mod sessionless;
mod uplink;
mod wake_ups;
