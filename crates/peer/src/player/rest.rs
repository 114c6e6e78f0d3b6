//! Taking the avatar out of play once its last client has gone, and bringing it back for the next.
//!
//! A cell with a player in it commits every second or two, on all its voters' disks. The run keeps its login meanwhile, so
//! to the cell this is a player who was out of touch for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::Time;

use super::{Place, Player};
use crate::ClientId;
use crate::env::Env;
use crate::message::CellRequest;

/// Longer than a page takes to reload, or a person to type the next command.
const GRACE: Duration = Duration::from_secs(60);

pub(super) struct Rest {
    /// Those that are connected, and whether each has played. One that only asks for the status puts no rest off.
    clients: BTreeMap<ClientId, bool>,
    pub needed_at: Time,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Playing,
    Resting,
    /// A client has asked for the avatar, and the cell has yet to answer.
    Returning,
}

impl Rest {
    pub fn new(now: Time) -> Self {
        Self { clients: BTreeMap::new(), needed_at: now, stage: Stage::Playing }
    }

    pub fn on_play(&mut self, client: ClientId) {
        self.clients.insert(client, true);
    }
}

impl Player {
    pub fn on_client(&mut self, client: ClientId) {
        self.rest.clients.entry(client).or_default();
    }

    pub fn forget(&mut self, now: Time, client: ClientId) {
        self.viewers.forget(client);
        if self.rest.clients.remove(&client) == Some(true) {
            self.rest.needed_at = now;
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub fn rest_if_unneeded(&mut self, env: &mut Env) {
        let is_needed = !self.rest.clients.is_empty() || env.net.now - self.rest.needed_at < GRACE;
        let Place::In(visit) = &self.place else { return };
        if is_needed || !self.actions.is_idle() {
            return;
        }
        env.request(visit.cell, CellRequest::Goodbye(self.login));
        env.feeds.follow(&mut env.net, None);
        self.cargo = Some(visit.private.clone());
        self.place = Place::Seeking { landed: false, stale_read: None };
        (self.is_wanted, self.rest.stage, self.session_request) = (false, Stage::Resting, None);
        self.wake = env.net.now;
    }

    pub(super) fn tend_rest(&mut self, env: &mut Env) {
        match self.rest.stage {
            // It was on its way when the goodbye left.
            Stage::Resting if !self.is_wanted => self.session_reply = None,
            Stage::Resting => {
                self.rest.stage = Stage::Returning;
                env.feeds.follow(&mut env.net, self.cell());
            }
            Stage::Returning if matches!(self.place, Place::In(_)) => self.rest.stage = Stage::Playing,
            // The goodbye was committed after the request had come. No action would be taken before the next login.
            Stage::Returning if self.session_reply.take_if(|(_, reply, _)| !reply.present).is_some() => {
                self.ask(env.net.now);
            }
            Stage::Returning | Stage::Playing => {}
        }
    }
}
