//! Telling apart the datagrams of several worlds that share a socket, as a successor does with its ancestor.

use wire::{Identity, World};

use super::datagram::Datagram;
use super::handshake::Credentials;

/// It goes by the tag in a session's id, which is short. So it passes a few other datagrams too.
pub struct WorldFilter(Credentials);

impl WorldFilter {
    pub fn new(identity: &Identity, world: &World) -> Self {
        Self(Credentials::new(identity, world, 0))
    }

    pub fn passes(&self, datagram: &[u8]) -> bool {
        Datagram::parse(datagram).is_some_and(|it| self.0.knows(it.header.session))
    }
}
