//! The words that every part of Driftmoor shares: ids, keys, time, packets and their encoding.
//!
//! Each layer defines its own messages beside the code that handles them. This crate fixes how they become bytes
//! ([`encode`]), and the version that covers them all ([`WIRE_VERSION`]).

mod addresses;
mod admission;
mod ancestor;
mod blob;
mod codec;
mod contact;
mod door;
mod host_name;
mod ids;
mod keys;
mod lineage;
mod loan;
mod order;
mod packed;
mod packet;
mod pasted;
mod permit;
mod planted;
mod prefetch;
mod providers;
mod seal;
mod secret_key;
mod secrets;
mod signing_key;
mod text;
mod time;
mod verifying;
mod versions;
mod world;

pub use addresses::PackedAddr;
pub use admission::Admission;
pub use ancestor::Ancestor;
pub use blob::{Blob, ChunkRef, Data, Hash};
pub use bytes::Bytes;
pub use codec::{Malformed, decode, decode_head, encode, encoded_len};
pub use contact::{Contact, Reach, RendezvousPeer, is_local};
pub use door::{BadDoorUrl, CARRIER, Door, DoorUrl, carried_addr, is_carried};
/// A seeded generator, for all that need not be kept from others. For the rest there is [`Secrets`].
pub use fastrand::Rng;
pub use host_name::{BadHostName, HostName, NamedPeer};
pub use ids::{ActionId, CellId, Epoch, Index, MemberId, Tick, Version};
pub use keys::{Identity, PairKey, PeerId, PlayerId, Shortcut, Signature, SignatureWork, meter_signatures};
pub use lineage::{Branch, Chain, Grant, Lineage, Link, MAX_DEPTH, Screening};
pub use loan::{LENT_LOGIN, Lender, Loan, Question, Visitor};
pub use order::{Charter, Order, OrderTerms, Rank, Recovery, Staff};
pub use packed::{PackedMap, Spread};
pub use packet::{Lane, Packet};
pub use pasted::{MAX_PASTED, find_pasted};
pub use permit::{Code, CodeId, Permit, Stub, Terms};
pub use planted::{Bug, Planted};
pub use prefetch::{prefetch, prefetch_spare};
pub use providers::{Block, Provider, ProviderTable};
/// Hash tables without a random seed, so that iterating one repeats from run to run.
pub use rustc_hash::{FxHashMap as Map, FxHashSet as Set};
pub use seal::Seal;
pub use secret_key::{BadKey, KeyText};
pub use secrets::Secrets;
pub use text::printable;
pub use time::Time;
pub use versions::{DISK_VERSION, DISK_VERSIONS, OtherRules, RulesId, WIRE_VERSION, release_with};
pub use world::{BadInvite, Invite, World};
