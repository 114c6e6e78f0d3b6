//! What is done to a host from outside: starting, stopping and freezing its process, and changing its conditions.

use std::time::Duration;

use judge::{Life, Stock, Usage};
use peer::{Boot, Input, Origin, Peer};
use stage::scenario::DiskFate;
use stage::{Conditions, Endpoint, Population};
use wire::{Planted, Time};

use super::{CLIENT, Context, Host, Process};
use crate::clock::Clock;
use crate::{address, quic, trace};

impl Host {
    pub fn boot(&mut self, context: &mut Context, population: &Population, origin: Origin, planted: Planted) {
        let (now, no) = (context.now, self.no());
        assert!(self.process.is_none(), "{no} is running already");
        trace::enter(now, no);
        if let Origin::Invited(invite) = &origin {
            self.invite = Some(invite.clone());
        }
        let is_founder = matches!(origin, Origin::Found);
        let boot = Boot {
            game: game::guard::guarded(self.guest.as_ref().map_or(self.game, |guest| guest.game)),
            identity: population.identity(no).simulated(context.network.shortcut()),
            world: *population.world(),
            addr: address::of(population.addresses(), Endpoint { peer: no, port: self.line.router.port() }),
            name: population.name(no),
            origin,
            date: crate::clock::date(now, self.line.link.conditions().clock_offset.micros),
            entropy: self.rng.u64(..).into(),
            records: self.disk.contents.records.iter().collect(),
            chunks: self.disk.contents.chunks(),
            guard: self.disk.guard,
            planted,
        };
        let clock = Clock::new(now, self.line.link.conditions().clock_rate);
        let model = context.network.models_quic.then(|| Box::new(quic::Model(boot.identity.clone())) as _);
        let mut peer = Peer::boot_on(model, clock.read(now), boot).expect("a peer can read what it wrote");
        peer.allow_stand_ins();
        peer.set_lies(self.line.link.conditions().lies);
        if self.diary.is_some() {
            peer.start_tracing();
        }
        if is_founder {
            peer.set_providers(&population.addresses().table());
        }
        if population.is_always_on(no) {
            peer.set_always_on();
        }
        if population.is_door(no) {
            peer.open_door(population.door_url(no));
            self.web.get_or_insert_default().door = Some(super::web::Door::new(*population.world()));
        }
        self.process = Some(Box::new(Process { peer, clock, wake: now, lab_time: None, account: None }));
        self.processor.cores = self.line.link.conditions().cores;
        self.install_intercept(context.network);
        self.recorder.life(now, Life::Started);
        if !population.is_always_on(no) {
            if self.guest.is_none() {
                self.player.start(now);
            }
            self.inputs.push(Input::ClientCame(CLIENT));
        }
        self.react(context);
    }

    pub fn terminate(&mut self, context: &mut Context) {
        if self.has_process() {
            self.recorder.life(context.now, Life::Leaving);
            self.player.stop();
            if self.process.is_none() {
                return self.close_page(context);
            }
            self.inputs.push(Input::Leave);
            self.react(context);
        }
    }

    /// Ends the process, if there is one, and then does this to the disk.
    pub fn kill(&mut self, now: Time, fate: DiskFate) {
        let had_process = self.has_process();
        self.process = None;
        self.web.iter_mut().for_each(|web| web.lose_all());
        if had_process {
            self.recorder.life(now, Life::Stopped);
            self.player.disconnected();
        }
        if fate != DiskFate::Kept {
            self.recorder.rebooted(now, fate.sets_back());
        }
        if let Some(job) = &mut self.backing_up {
            job.kill(now, fate != DiskFate::Kept);
        }
        self.inputs.clear();
        self.socket = None;
        self.processor.forget_unread();
        let Self { disk, shelves, recorder, rng, .. } = self;
        disk.crash(fate, rng, &mut |change, contents| shelves.note(now, change, contents, recorder));
    }

    pub fn swap_disks(&mut self, now: Time, guard: peer::Guard) -> peer::Guard {
        let Self { disk, shelves, recorder, .. } = self;
        recorder.rebooted(now, true);
        disk.swap_with_backup(&mut |change, contents| shelves.note(now, change, contents, recorder));
        std::mem::replace(&mut disk.guard, guard)
    }

    pub fn lose_log(&mut self, now: Time) {
        let Self { disk, shelves, recorder, .. } = self;
        recorder.rebooted(now, true);
        disk.lose_log(&mut |change, contents| shelves.note(now, change, contents, recorder));
    }

    pub fn renumber(&mut self) {
        self.line.router.renumber();
    }

    pub fn filter_by_address(&mut self) {
        self.line.router.filters_by_address = true;
    }

    pub fn pause(&mut self, now: Time) {
        if self.is_running() {
            self.socket = Some(Vec::new());
            self.recorder.life(now, Life::Paused);
        }
    }

    pub fn resume(&mut self, context: &mut Context) {
        let Some(held) = self.socket.take() else { return };
        self.recorder.life(context.now, Life::Resumed);
        self.wake(context);
        held.iter().for_each(|flight| self.deliver(context, flight));
    }

    pub fn set_limits(&mut self, limits: peer::Limits) {
        self.process.iter_mut().for_each(|process| process.peer.set_limits(limits));
    }

    pub fn set_conditions(&mut self, context: &mut Context, conditions: Conditions) {
        self.line.link.set_conditions(context.now, conditions);
        self.processor.cores = conditions.cores;
        self.recorder.clock_rate(context.now, conditions.clock_rate);
        self.recorder.lying(context.now, conditions.lies != peer::Falsehoods::NONE);
        if let Some(process) = &mut self.process {
            process.peer.set_lies(conditions.lies);
            process.clock.set_rate(context.now, conditions.clock_rate);
            process.wake = context.now;
        }
    }

    /// Reports what the uplink has carried, if the peer has been there for all of this `span`.
    pub fn read_meter(&mut self, now: Time, span: Duration) {
        let (meter, household) = (std::mem::take(&mut self.line.meter), self.line.link.take_household(now));
        let cpu = self.processor.cores.and(Some(std::mem::take(&mut self.processor.used)));
        if let Some(process) = self.process.as_ref().filter(|process| process.clock.started() + span <= now) {
            let uplink_mbit = self.line.link.conditions().uplink_mbit;
            let (bytes, packets) = (meter.bytes, meter.packets);
            let (contents, contacts) = (&self.disk.contents, process.peer.status().contacts);
            let stock =
                Some(Stock { chunk_bytes: contents.chunk_bytes(), log_bytes: contents.records.bytes(), contacts });
            self.recorder
                .usage(now, Usage { span, bytes, packets, uplink_mbit, cpu, memory_mb: None, stock, household });
        }
    }
}
