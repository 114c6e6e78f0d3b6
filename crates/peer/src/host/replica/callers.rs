//! Telling those who keep a route to this cell that its coordinator has changed.
//!
//! A neighbour checks its route only every few seconds. A crossing in between would go to the former coordinator first, and
//! then wait for a handshake with the new one.

use std::time::Duration;

use group::Role;
use wire::{Contact, Time};

use super::Replica;
use crate::message::{Message, RouteTalk};
use crate::net::Net;
use crate::routes::directions;

/// A little longer than a neighbour takes to ask again.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);
/// The coordinators of four neighbours, and as many others. In a rush, those whose offers wait.
const MAX_CALLERS: (usize, usize) = (8, 128);

/// Who has lately been told that this member coordinates, and until when that is remembered.
#[derive(Default)]
pub(super) struct Callers(Vec<(Contact, Time)>);

impl Replica {
    pub fn is_in_a_rush(&self) -> bool {
        self.coordinator().is_some_and(|it| it.is_in_a_rush())
    }

    pub fn note_caller(&mut self, now: Time, caller: Contact) {
        if self.group.role() == Role::Coordinator {
            let most = if self.is_in_a_rush() { MAX_CALLERS.1 } else { MAX_CALLERS.0 };
            let Callers(callers) = &mut **self.callers.get_or_insert_default();
            callers.retain(|&(other, until)| other.id != caller.id && now < until);
            callers.drain(..(callers.len() + 1).saturating_sub(most));
            callers.push((caller, now + REMEMBERED_FOR));
        }
    }

    pub(super) fn redirect_callers(&mut self, net: &mut Net) {
        self.callers.take_if(|callers| callers.0.last().is_none_or(|&(_, until)| net.now >= until));
        let has_successor = |_: &mut _| self.group.coordinator().is_some_and(|it| it.id != net.me.id);
        let Some(callers) = self.callers.take_if(has_successor) else { return };
        let hint = net.hint_of(&self.group);
        // Those of a rush wait for nothing else.
        let is_rush = callers.0.len() > MAX_CALLERS.0;
        let news = if is_rush { directions(net, &hint) } else { (!net.is_backed_up()).then_some(hint) };
        let Some(news) = news else { return };
        for (caller, until) in callers.0 {
            if net.now < until {
                net.send(&caller, Message::Route(self.cell, RouteTalk::Here(news.clone())));
            }
        }
    }
}
