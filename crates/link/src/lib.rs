//! One peer's links to the others: liveness, detours and the uplink.

mod api;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

pub use api::{Class, Condition, Health, MAX_MESSAGE, Output, Usage, Vitals};
use wire::{Blob, Bytes, Contact, Identity, Lane, Map, Packet, PeerId, Rng, Time};

/// Everything between one peer and its transport.
pub struct Links {
    heard: Map<PeerId, SocketAddr>,
    vitals: Vitals,
    outputs: VecDeque<Output>,
}

impl Links {
    pub fn new(_identity: Identity, _rng: Rng, _now: Time) -> Self {
        Self { heard: Map::default(), vitals: Vitals::default(), outputs: VecDeque::new() }
    }

    pub fn send(&mut self, _now: Time, to: &Contact, class: Class, head: Bytes, body: Blob) {
        let lane = if class.is_paced() { Lane::Bulk } else { Lane::Prompt };
        self.outputs.push_back(Output::Transmit { to: *to, packet: Packet { lane, head, body } });
    }

    pub fn receive(&mut self, _now: Time, from: Contact, packet: Packet) {
        self.heard.insert(from.id, from.addr);
        self.outputs.push_back(Output::Message { from, head: packet.head, body: packet.body });
    }

    pub fn tick(&mut self, _now: Time) {}

    pub fn next_wake(&self) -> Time {
        Time::NEVER
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn hold(&mut self, _now: Time, _contact: Contact) {}

    pub fn release(&mut self, _peer: PeerId) {}

    pub fn check(&mut self, _now: Time, _contact: Contact) {}

    pub fn alarm(&mut self, _now: Time, _suspect: PeerId, _tell: &[Contact]) {}

    pub fn health(&self, _peer: PeerId) -> Health {
        Health::Up
    }

    pub fn heard(&self, peer: PeerId) -> bool {
        self.heard.contains_key(&peer)
    }

    pub fn rtt(&self, _peer: PeerId) -> Option<Duration> {
        None
    }

    pub fn is_direct(&self, _peer: PeerId) -> bool {
        true
    }

    pub fn addr(&self, peer: PeerId) -> Option<SocketAddr> {
        self.heard.get(&peer).copied()
    }

    pub fn vitals(&self, _peer: PeerId) -> Option<Vitals> {
        None
    }

    pub fn own_vitals(&self) -> Vitals {
        self.vitals
    }

    pub fn set_condition(&mut self, _now: Time, condition: Condition) {
        self.vitals.condition = condition;
    }

    pub fn backlog(&self, _class: Class) -> usize {
        0
    }

    pub fn usage(&self) -> Usage {
        Usage::default()
    }
}
