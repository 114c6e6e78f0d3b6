//! The network between homes, one packet at a time.
//!
//! A packet leaves through its sender's [`Router`] and [`HomeLink::send`], is lost if [`Cuts`] sever the pair, and
//! comes in through its receiver's [`Router`] and [`HomeLink::receive`]. Each of these belongs to one peer and
//! never looks at another's, so peers can be carried by different threads or machines.

mod cuts;
mod home_link;
mod queue;
mod router;
pub mod tcp;
mod upload;

pub use cuts::{Cut, CutId, Cuts, Shape};
pub use home_link::{Conditions, Copies, HomeLink, Path, UDP_OVERHEAD};
pub use router::{Endpoint, Router};
