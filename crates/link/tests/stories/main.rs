//! Short stories about a few peers on a small network, in virtual time.

mod detours;
mod hostile;
mod liveness;
mod net;
mod routers;
mod uplink;
