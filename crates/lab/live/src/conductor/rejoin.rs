//! Takes up a run whose lab was killed, as by a power cut. The schedule has gone on meanwhile, on the other machines.

use std::collections::BTreeMap;

use anyhow::Result;
use judge::{Happening, Past};
use stage::judging::JudgedGroups;
use stage::{Arrival, FOUNDER, Order, PeerNo};

use super::Conductor;
use crate::machine::Places;

impl Conductor<'_> {
    /// Starts the peers that the schedule has running by now, on the folders that they left.
    pub fn rejoin(&mut self, mut past: Past) -> Result<()> {
        let (venue, population) = (self.venue, &self.venue.population);
        self.deaths = std::mem::take(&mut past.deaths);
        let groups = JudgedGroups { judge: &self.judge, numbers: &self.numbers };
        let [mut given, missed] = [past.judged_until, venue.clock.now()].map(|to| self.director.advance(to, &groups));
        given.retain(|order| !matches!(order, Order::Switch(_) | Order::Patch { .. }));
        missed.iter().for_each(|order| self.announce(order));

        // For each peer so far, who invited it if it should be running.
        let mut peers: BTreeMap<_, _> = population.seeded().map(|peer| (peer, Some(FOUNDER))).collect();
        let mut lasting = Vec::new();
        for order in given.into_iter().chain(missed) {
            match order {
                Order::Start { peer, inviter, .. } => {
                    self.numbers.insert(population.identity(peer).id(), peer);
                    peers.insert(peer, Some(inviter));
                }
                Order::Terminate(peer) | Order::Vanish(peer) | Order::Crash { peer, .. } => {
                    _ = peers.insert(peer, None)
                }
                Order::Pause(_) | Order::Resume(_) => {}
                _ => lasting.push(order),
            }
        }
        peers.retain(|peer, _| venue.network.plan().is_here(*peer));
        for (&peer, inviter) in &peers {
            self.reseat(peer, inviter.is_some(), &mut past)?;
        }
        // Those with folders come first, since newcomers need their invites.
        let running = peers.into_iter().filter_map(|(peer, inviter)| Some((peer, inviter?)));
        let (back, new): (Vec<_>, Vec<_>) = running.partition(|(peer, _)| venue.seat(*peer).is_some());
        let start = |arrival| move |(peer, inviter)| Order::Start { peer, arrival, inviter };
        let starts = back.into_iter().map(start(Arrival::Restarted)).chain(new.into_iter().map(start(Arrival::New)));
        let (installs, rest): (Vec<_>, Vec<_>) = lasting.into_iter().partition(|it| matches!(it, Order::Install(_)));
        self.judge.observe(venue.clock.now(), Happening::Outage(None));
        installs.into_iter().chain(starts).chain(rest).try_for_each(|order| self.carry_out(order))
    }

    fn reseat(&mut self, peer: PeerNo, should_run: bool, past: &mut Past) -> Result<()> {
        let (population, places) = (&self.venue.population, Places::of(self.scratch, peer));
        let is_seeded = || population.seeded().any(|seeded| seeded == peer).then(Default::default);
        // A newcomer that never ran may have half a folder.
        let Some(recollection) = past.peers.remove(&population.identity(peer).id()).or_else(is_seeded) else {
            return Ok(places.remove()?);
        };
        if !should_run && !places.folder.exists() {
            return Ok(());
        }
        let seat = self.seat(peer)?;
        seat.desk.play(|player, _, _| player.recall(recollection));
        // The whole machine may have gone down with its lab.
        seat.desk.record(|recorder, now| recorder.rebooted(now, false));
        // The last survey may have seen what was never synced.
        seat.desk.record(|recorder, now| recorder.disk_replaced(now));
        seat.survey()
    }
}
