//! Spreading the world's latest order. See `net/orders.rs`.

use serde::{Deserialize, Serialize};
use wire::{Order, Rank};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OrderTalk {
    /// Of the latest that the sender has.
    Rank(Rank),
    Latest(Box<Order>),
}
