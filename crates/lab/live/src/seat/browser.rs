//! A visitor's seat has no process and no folder. The lab itself is the page, and plays through real doors.

use std::sync::Arc;

use client::Visit;
use stage::{FOUNDER, PeerNo};
use tokio::task::AbortHandle;
use wire::{Contact, Data, DoorUrl, Invite};

use super::{Desk, Venue};

#[derive(Default)]
pub struct Browser {
    /// What the browser keeps from one visit to the next.
    visit: Option<Visit>,
    page: Option<AbortHandle>,
}

impl Browser {
    /// `invite` counts only at the first visit.
    pub fn open(&mut self, venue: &Venue, no: PeerNo, invite: Option<&Invite>, desk: &Arc<Desk>) {
        let visit = self.visit.get_or_insert_with(|| first_visit(venue, no, invite)).clone().reloaded();
        let run = desk.process_started();
        desk.play(|player, now, _| player.start(now));
        self.page = Some(venue.runtime.spawn(desk.clone().visit(run, visit)).abort_handle());
    }

    pub fn close(&mut self) {
        if let Some(page) = self.page.take() {
            page.abort();
        }
    }

    pub fn door(&self) -> Option<DoorUrl> {
        self.visit.as_ref()?.door()
    }
}

/// A visitor of the starting world has been admitted, and has kept its link.
fn first_visit(venue: &Venue, no: PeerNo, invite: Option<&Invite>) -> Visit {
    let (population, plan) = (&venue.population, venue.network.plan());
    let link = || {
        let founder = Contact::new(population.identity(FOUNDER).id(), plan.advertised(FOUNDER).into());
        let maker = (FOUNDER, &population.lineage(FOUNDER));
        population.written_invite(maker, no.0.into(), population.haunt(no), vec![founder])
    };
    let is_seeded = population.seeded().any(|seeded| seeded == no);
    let memory = if is_seeded { Data(peer::visitors_memory(&population.lineage(no))) } else { Data::default() };
    Visit::new(population.identity(no), invite.cloned().unwrap_or_else(link), &population.name(no))
        .remembering(population.doors_near(no).into_iter().map(|door| population.door_url(door)), memory)
        .through_proxy(plan.proxy(no).into())
}
