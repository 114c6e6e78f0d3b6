//! Turning to a cell's voters when its coordinator seems well and does nothing (`host/replica/complaints.rs`).

use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, Time};

use crate::cell::Complaint;
use crate::env::Env;
use crate::message::{CellRequest, Message};
use crate::sizes::SHED_FLOOR;

/// By then an action has been sent twice, and a coordinator that had died would have been missed.
pub(super) const COMPLAIN_AFTER: Duration = Duration::from_millis(1500);
/// Longer than the voters take to judge.
const AGAIN: Duration = Duration::from_secs(4);
/// A coordinator that says that its line is full hands over by itself, and complaints would only add to its load.
const STRAIN_EXCUSES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Complainant {
    quiet_until: Time,
    /// From when to when there has been cause.
    aggrieved: Option<(Time, Time)>,
}

impl Complainant {
    /// Call it whenever there is cause to.
    pub fn may_complain(&mut self, Env { net, routes, .. }: &Env, cell: CellId) -> bool {
        let since = self.aggrieved.filter(|&(_, last)| net.now - last < 2 * AGAIN).map_or(net.now, |(since, _)| since);
        self.aggrieved = Some((since, net.now));
        let has_no_excuse = |it: Contact| {
            let is_strained = net.vitals(it.id).is_strained() && net.now - since < STRAIN_EXCUSES;
            it.id != net.me.id && net.standing(it.id) == Standing::Up && !is_strained
        };
        let hint = routes.vouched(net.now, cell).filter(|it| it.voters.len() >= SHED_FLOOR);
        net.now >= self.quiet_until
            && !routes.is_in_a_crowd()
            // The fault is more likely our own line's, and eight handshakes would not mend it.
            && !net.is_backed_up()
            && !net.links.own_vitals().is_strained()
            && hint.and_then(|it| it.coordinator).is_some_and(has_no_excuse)
    }

    pub fn complain(&mut self, Env { net, routes, .. }: &mut Env, cell: CellId, about: Option<Complaint>) {
        let Some(hint) = routes.hint(cell) else { return };
        self.quiet_until = net.now + AGAIN + 4 * net.slowness();
        let request = Message::Request(cell, CellRequest::Unanswered(about.map(Box::new)));
        for voter in &hint.voters {
            if hint.coordinator.is_some_and(|it| it.id != voter.id) && net.standing(voter.id) != Standing::Down {
                net.send(voter, request.clone());
            }
        }
    }
}
