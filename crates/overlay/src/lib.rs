//! The Kademlia overlay: routing table and lookups.
