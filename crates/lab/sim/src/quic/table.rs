//! One process's connections, side by side.
//!
//! A start dials three times as many as are kept. Boxed one by one, the survivors would hold on to the pages of all.

use stage::PeerNo;
use wire::Map;

use super::connection::Connection;

#[derive(Debug, Default)]
pub struct Table {
    places: Map<PeerNo, u32>,
    connections: Vec<Connection>,
}

impl Table {
    pub fn get(&self, peer: &PeerNo) -> Option<&Connection> {
        self.places.get(peer).map(|&at| &self.connections[at as usize])
    }

    pub fn get_mut(&mut self, peer: &PeerNo) -> Option<&mut Connection> {
        self.places.get(peer).map(|&at| &mut self.connections[at as usize])
    }

    pub fn get_or_open(&mut self, peer: PeerNo, open: impl FnOnce() -> Connection) -> &mut Connection {
        let connections = &mut self.connections;
        let at = *self.places.entry(peer).or_insert_with(|| {
            if connections.len() == connections.capacity() {
                connections.reserve_exact(connections.len() / 4 + 4);
            }
            connections.push(open());
            connections.len() as u32 - 1
        });
        &mut connections[at as usize]
    }

    pub fn remove(&mut self, peer: &PeerNo) -> Option<Connection> {
        let at = self.places.remove(peer)?;
        let removed = self.connections.swap_remove(at as usize);
        self.places.extend(self.connections.get(at as usize).map(|moved| (moved.remote.peer, at)));
        Some(removed)
    }

    pub fn retain(&mut self, keep: impl Fn(&Connection) -> bool) {
        let gone: Vec<_> = self.connections.iter().filter(|it| !keep(it)).map(|it| it.remote.peer).collect();
        gone.iter().for_each(|peer| drop(self.remove(peer)));
        let room = self.connections.len() * 5 / 4 + 4;
        if self.connections.capacity() > room * 3 / 2 {
            self.connections = self.connections.drain(..).collect();
            self.places.shrink_to(room);
        }
    }
}
