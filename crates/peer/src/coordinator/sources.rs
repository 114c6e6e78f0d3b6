//! Getting ready for an avatar from a cell that is no neighbour: a newcomer's home, or where a sail begins.
//!
//! Its delivery needs witnesses, a follower's endorsement, and sessions with those who sign it. Each takes a handshake with
//! strangers, so all begin as soon as that cell's voters have been named.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{CellId, Contact, Time};

use super::transfers::ALWAYS_ROOM;
use super::{Coordinator, Desk};
use crate::net::Net;

/// One that is forgotten costs only time.
const MAX_SOUGHT: usize = 8;
/// Nearly every newcomer is in by then.
const EXPECTED_FOR: Duration = Duration::from_secs(2);
/// Longer than a cell goes without an entry, so that a stream of newcomers cannot put off a handover for good.
const BETWEEN_WAITS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Newcomers {
    /// Their homes that are being looked up, each with its newcomer if that has asked the way.
    sought: VecDeque<(CellId, Option<Contact>)>,
    expected_until: Time,
}

impl Coordinator {
    /// A successor would have to begin all of this again.
    pub fn expects_a_newcomer(&self, now: Time) -> bool {
        now < self.newcomers.expected_until && self.audience.len() <= ALWAYS_ROOM && !self.is_filling()
    }

    /// Otherwise the uplink is needed for bringing in a successor, and nothing is done ahead of need.
    pub(super) fn is_at_leisure(&self, net: &Net) -> bool {
        !self.is_filling() && !self.is_in_a_rush() && !net.is_backed_up() && !net.links.own_vitals().is_strained()
    }

    pub(super) fn await_home(&mut self, desk: &mut Desk, home: CellId, newcomer: Option<Contact>) {
        let Newcomers { sought, expected_until } = &mut self.newcomers;
        if desk.env.net.now >= *expected_until + BETWEEN_WAITS {
            *expected_until = desk.env.net.now + EXPECTED_FOR;
        }
        sought.retain(|it| *it != (home, newcomer));
        sought.truncate(MAX_SOUGHT - 1);
        sought.push_front((home, newcomer));
        match desk.env.routes.coordinator(home) {
            Some(_) => self.on_home_routed(desk, home),
            None => desk.env.routes.hasten_home(&mut desk.env.net, home),
        }
    }

    pub(super) fn on_home_routed(&mut self, desk: &mut Desk, home: CellId) {
        while let Some(at) = self.newcomers.sought.iter().position(|it| it.0 == home) {
            match self.newcomers.sought.remove(at).and_then(|(_, newcomer)| newcomer) {
                Some(newcomer) => _ = desk.env.routes.give_directions(&mut desk.env.net, home, &newcomer),
                None => {
                    self.seek_endorsement(desk, home);
                    self.call_signers(desk, home);
                }
            }
        }
    }

    /// They send their signatures straight here only over sessions that are open. The source cannot have them call, since it
    /// does not know whether a rush has begun here.
    pub(super) fn call_signers(&self, Desk { env, .. }: &mut Desk, source: CellId) {
        let net = &mut env.net;
        if self.audience.len() <= ALWAYS_ROOM && self.is_at_leisure(net) {
            for voter in env.routes.hint(source).iter().flat_map(|hint| &hint.voters) {
                if !net.links.is_warm(net.now, voter.id) {
                    net.check(*voter);
                }
            }
        }
    }
}
