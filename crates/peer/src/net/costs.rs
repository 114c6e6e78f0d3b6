//! Weighing peers as a cell's founders or its coordinator, by what they have told of themselves.

use group::Configuration;
use wire::{CellId, Contact, PeerId};

use super::{Net, UNFIT_COST};
use crate::placement::aim::Aim;
use crate::placement::nearness::{Focus, Site};
use crate::placement::{Candidate, Spread};
use crate::sizes::{CROWD, LARGE_CROWD};

impl Net {
    pub fn site(&self, id: PeerId) -> Site {
        Site { id, vitals: self.vitals(id) }
    }

    /// The best of these for a new cell, in order. Those who ask for its birth are its first visitors, or were chosen to be near them.
    pub fn founders(&self, cell: CellId, mut candidates: Vec<Candidate<Contact>>, askers: &[Contact]) -> Vec<Contact> {
        if let Some(focus) = Focus::on(askers.iter().map(|it| (self.site(it.id), 1))) {
            let sites: Vec<_> = candidates.iter().map(|it| self.site(it.peer.id)).collect();
            let aim = Aim::at_rest(focus, self.overlay.population() as usize);
            candidates.iter_mut().zip(&sites).for_each(|(candidate, site)| aim.weigh_founder(candidate, site));
        }
        Spread::of(&self.world, cell).choose(candidates, overlay::CLOSEST)
    }

    pub fn voter_sites(&self, config: &Configuration) -> Vec<Site> {
        config.voters().map(|voter| self.site(voter.contact.id)).collect()
    }
}

pub(crate) struct Costs<'a> {
    net: &'a Net,
    crowd: usize,
    focus: Focus,
    voters: Vec<Site>,
}

impl<'a> Costs<'a> {
    /// Followers have no `focus`, so that all put the voters in one order for an election.
    pub fn new(net: &'a Net, config: &Configuration, crowd: usize, focus: Option<Focus>) -> Self {
        let voters = net.voter_sites(config);
        Self { net, crowd, focus: focus.unwrap_or_else(|| Focus::amid(&voters)), voters }
    }

    pub fn of(&self, peer: PeerId) -> u32 {
        if self.net.is_unfit(peer) || self.net.distrusts(peer) {
            UNFIT_COST
        } else {
            self.of_site(&self.net.site(peer))
        }
    }

    /// Milliseconds that an action would lose to this coordinator: to distance, to its uplink and to its processor.
    pub fn of_site(&self, site: &Site) -> u32 {
        let commit_ms = site.commit_ms(&self.voters, self.voters.len() / 2 + 1);
        // A crowd's disk is never idle, so an entry waits for half a sync and then its own. No draft leaves until then.
        let writing_ms = if self.crowd >= CROWD { 3 * u32::from(site.vitals.sync_ms) / 2 } else { 0 };
        let trips_ms = self.focus.round_trip_ms(site) + commit_ms.max(commit_ms / 2 + writing_ms);
        // A crowd is itself the load, so whoever has it would always look worse than its equals. A large one has more to lose by a
        // line that is overrun, or hard to call, than by distance.
        let trips_ms = if self.crowd >= LARGE_CROWD { trips_ms / 2 } else { trips_ms };
        let (way_ms, delay_ms) = match self.crowd >= CROWD {
            true => (trips_ms + 2 * site.calling_ms(), site.vitals.foreign_delay_ms()),
            false => (trips_ms + site.calling_ms(), site.vitals.delay_ms),
        };
        let computing_ms = if self.crowd >= CROWD { site.computing_ms(self.crowd) } else { 0 };
        // An action passes its coordinator's uplink twice.
        way_ms + 2 * u32::from(delay_ms) + site.sending_ms(self.crowd) + computing_ms
    }
}
