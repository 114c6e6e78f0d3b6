//! Carries out the director's orders.

use peer::Origin;
use stage::scenario::DiskFate;
use stage::{Arrival, Order, PeerNo, judging};
use wire::CellId;

use super::Sim;
use crate::disk::Disk;
use crate::trace;

impl Sim {
    /// Does this now. A script may give orders too.
    pub fn obey(&mut self, order: Order) {
        let now = self.now();
        trace::order(now, &order);
        if let Some(peer) = order.peer() {
            self.make_homes(peer);
        }
        for happening in judging::happenings(&order, now, self.population.scenario(), |peer| self.id(peer)) {
            self.judge.observe(now, happening);
        }
        match order {
            Order::Crash { peer, .. } | Order::Pause(peer) | Order::Vanish(peer) => self.tell_visitors_of(peer, false),
            Order::Resume(peer) => self.tell_visitors_of(peer, true),
            _ => {}
        }
        match order {
            Order::Start { peer, arrival, inviter } => self.start(peer, arrival, inviter),
            Order::Terminate(peer) => self.engine.with(peer, |host, context| host.terminate(context)),
            Order::Vanish(peer) => self.vanish(peer),
            Order::Crash { peer, disk } => {
                self.probe_cells_of(peer);
                self.engine.with(peer, |host, _| host.kill(now, disk));
            }
            Order::Install(peer) => self.engine.with(peer, |host, _| host.game = &next::Next),
            Order::Switch(peer) => {
                self.engine.with(peer, |host, context| host.tell(context, self.population.order(0).encode()))
            }
            Order::Patch { peer, number } => {
                self.engine.with(peer, |host, context| host.tell(context, self.population.patch(0, number).encode()))
            }
            Order::Move(peer) => self.engine.with(peer, |host, _| host.renumber()),
            Order::Pause(peer) => {
                self.probe_cells_of(peer);
                self.engine.with(peer, |host, _| host.pause(now));
            }
            Order::Resume(peer) => self.engine.with(peer, |host, context| host.resume(context)),
            Order::Condition { peer, conditions } => {
                self.engine.with(peer, |host, context| host.set_conditions(context, conditions));
            }
            Order::Cut(cut) => self.engine.network.cuts.add(cut),
            Order::Mend(id) => drop(self.engine.network.cuts.mend(id)),
            Order::Gather { peer, crowd } => {
                self.engine
                    .with(peer, |host, context| host.play(context, |player, moves| player.gather(now, crowd, moves)));
            }
            Order::GoHome(peer) => {
                self.engine.with(peer, |host, context| host.play(context, |player, moves| player.go_home(now, moves)))
            }
            Order::BackUp(peer) => self.engine.with(peer, |host, context| {
                host.back_up(&self.population);
                host.play(context, |_, _| {});
            }),
            Order::Began { .. } | Order::Degraded(_) | Order::Dispersed(_) => {}
            Order::Settle => drop(self.engine.with_all(|host, _| {
                host.player.settle(now);
                None::<()>
            })),
        }
    }

    fn start(&mut self, peer: PeerNo, arrival: Arrival, inviter: PeerNo) {
        if self.population.is_visitor(peer) {
            let invite = (arrival == Arrival::New).then(|| self.invite_from(inviter));
            let invite = invite.map(|own| self.population.first_invite(peer, own));
            return self
                .engine
                .with(peer, |host, context| host.open_page(context, &self.population, invite, Default::default()));
        }
        let host = self.engine.host(peer);
        let knows_nobody = host.disk.contents.records.is_empty();
        let origin = match arrival {
            Arrival::Founder => Origin::Found,
            Arrival::New if inviter != peer => {
                let own = self.invite_from(inviter);
                Origin::Invited(self.population.first_invite(peer, own))
            }
            _ if knows_nobody && inviter != peer => Origin::Invited(self.invite_from(inviter)),
            _ => host.invite.clone().map_or(Origin::Return, Origin::Invited),
        };
        let back_up = arrival == Arrival::Returning && self.population.scenario().needs_old_disks();
        self.engine.with(peer, |host, context| {
            if back_up {
                host.disk.back_up();
            }
            host.boot(context, &self.population, origin, self.options.planted);
        });
        self.rendezvous.iter_mut().for_each(|rendezvous| rendezvous.on_start(self.engine.now(), peer));
    }

    /// Their recorders, that is. The pages find out for themselves.
    fn tell_visitors_of(&mut self, door: PeerNo, is_there: bool) {
        if self.population.is_door(door) {
            self.engine.with_all(|host, context| {
                (host.visits() == Some(door)).then(|| host.recorder.has_a_door(context.now, is_there))
            });
        }
    }

    fn vanish(&mut self, peer: PeerNo) {
        self.probe_cells_of(peer);
        let for_good = !self.population.scenario().has_returns() && !self.options.scripted;
        self.engine.with(peer, |host, context| {
            host.kill(context.now, DiskFate::Kept);
            host.player.stop();
            if for_good {
                host.disk = Disk::default();
            }
        });
    }

    /// The peer is about to fall silent. In each cell that it coordinates, another player finds out for how long.
    fn probe_cells_of(&mut self, peer: PeerNo) {
        if !self.engine.host(peer).is_running() || self.options.scripted {
            return;
        }
        for cell in self.judge.coordinated_by(self.id(peer)) {
            if !self.probe(cell, peer) {
                self.unprobed.push((cell, peer));
            }
        }
    }

    /// The judge has just been fed, and so knows of the players who had come into a cell in the moment before its
    /// coordinator fell silent. It times those failovers too.
    pub(super) fn probe_the_rest(&mut self) {
        for (cell, coordinator) in std::mem::take(&mut self.unprobed) {
            self.probe(cell, coordinator);
        }
    }

    /// Returns whether there was a player to do it.
    fn probe(&mut self, cell: CellId, coordinator: PeerNo) -> bool {
        let mut players = self.judge.players_in(cell).into_iter().map(|id| self.engine.network.numbers[&id]);
        let able = |other: &PeerNo| {
            *other != coordinator && self.engine.host(*other).is_running() && self.cell_of(*other) == Some(cell)
        };
        let prober = players.find(able);
        prober.inspect(|&prober| self.engine.with(prober, |host, context| host.player.probe(context.now))).is_some()
    }
}
