//! One thread's part of the emulator: the homes of some peers, and the datagrams that wait at them.

use std::collections::BTreeMap;
use std::mem::take;
use std::net::Ipv4Addr;
use std::sync::Arc;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use stage::{Copies, Cuts, PeerNo, Population};
use wire::{Map, Time};

use super::Plan;
use super::datagram::{Datagram, Leg};
use super::home::Home;
use super::socket::{Inbox, Parcel, Socket};
use super::streams::News;
use super::trunk::{self, Bundle, Outbox};
use super::watch::Watch;
use crate::Clock;

/// A round reads at most this many batches from a socket, so that a flood cannot hold up what is due.
const BATCHES_A_ROUND: usize = 8;

/// What all of a machine's shards share.
pub struct Exchange {
    pub plan: Plan,
    pub population: Population,
    pub clock: Clock,
    pub trunk: Socket,
    pub outbox: Mutex<Outbox>,
    /// For each shard, what the others have handed to it. The links' own queues bound these.
    pub handed: Vec<Mutex<Vec<(Time, Datagram)>>>,
}

pub struct Shard {
    pub homes: Map<PeerNo, Home>,
    pub cuts: Cuts,
    /// How long after its due time each datagram had been sent on.
    pub lateness_us: Histogram<u64>,
    /// Datagrams that the kernel would not send.
    pub refused: u64,
    pub socket: Socket,
    /// Kept by the shard that hears the other machines, if there are any.
    pub watch: Option<Watch>,
    index: usize,
    exchange: Arc<Exchange>,
    /// By due time, and then in order of coming.
    waiting: BTreeMap<(Time, u64), Datagram>,
    count: u64,
    handing: Vec<Vec<(Time, Datagram)>>,
}

impl Shard {
    pub fn new(index: usize, socket: Socket, exchange: Arc<Exchange>) -> Self {
        let machines = exchange.plan.machines();
        Self {
            watch: (index == 0 && machines > 1).then(|| Watch::new(exchange.clock.now(), machines)),
            homes: Map::default(),
            cuts: Cuts::default(),
            lateness_us: crate::histogram(),
            refused: 0,
            socket,
            index,
            waiting: BTreeMap::new(),
            count: 0,
            handing: vec![Vec::new(); exchange.plan.shards],
            exchange,
        }
    }

    /// Takes in what has come and passes on what is due.
    pub fn round(&mut self, inbox: &mut Inbox) {
        let exchange = self.exchange.clone();
        let came = self.read(inbox, &exchange);
        let handed = take(&mut *exchange.handed[self.index].lock());
        for (due, datagram) in came.into_iter().chain(handed) {
            self.route(due, datagram);
        }
        self.pass_on(&exchange);
        for (handing, handed) in self.handing.iter_mut().zip(&exchange.handed) {
            if !handing.is_empty() {
                handed.lock().append(handing);
            }
        }
    }

    /// Each datagram comes with the time at which the kernel had it, so reading it late does not delay it.
    fn read(&mut self, inbox: &mut Inbox, exchange: &Exchange) -> Vec<(Time, Datagram)> {
        let (plan, mut came) = (&exchange.plan, Vec::new());
        (0..BATCHES_A_ROUND).all(|_| {
            inbox.receive(&self.socket, exchange.clock, |arrival| {
                if let (Some(from), Some(to)) = (plan.listener(arrival.from), plan.endpoint(arrival.to)) {
                    came.push((arrival.at, Datagram { leg: Leg::Uplink, from, to, bytes: arrival.bytes.to_vec() }));
                }
            })
        });
        if let Some(watch) = &mut self.watch {
            watch.run(exchange.clock.now());
            (0..BATCHES_A_ROUND).all(|_| {
                inbox.receive(&exchange.trunk, exchange.clock, |arrival| {
                    for (wait, datagram) in trunk::unwrap(arrival.bytes).filter(|(_, it)| plan.is_here(it.keeper())) {
                        if !plan.is_here(datagram.from.peer) {
                            watch.hear(arrival.at, plan.machine_of(datagram.from.peer));
                        }
                        came.push((arrival.at + wait, datagram));
                    }
                })
            });
        }
        came
    }

    fn route(&mut self, due: Time, datagram: Datagram) {
        let (plan, keeper) = (&self.exchange.plan, datagram.keeper());
        // One that has yet to meet its uplink is in the wrong place only if several "machines" share a kernel.
        if !plan.is_here(keeper) {
            self.exchange.outbox.lock().add(plan, due, datagram);
        } else if plan.shard(keeper) != self.index {
            self.handing[plan.shard(keeper)].push((due, datagram));
        } else {
            self.count += 1;
            self.waiting.insert((due, self.count), datagram);
        }
    }

    fn route_copies(&mut self, copies: Copies, datagram: Datagram) {
        let duplicate = copies.duplicate.map(|due| (due, datagram.clone()));
        for (due, datagram) in copies.first.map(|due| (due, datagram)).into_iter().chain(duplicate) {
            self.route(due, datagram);
        }
    }

    fn pass_on(&mut self, exchange: &Exchange) {
        let (plan, now) = (&exchange.plan, exchange.clock.now());
        let (mut delivered, mut forwarded, mut dues) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(entry) = self.waiting.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), mut datagram) = entry.remove_entry();
            let keeper = datagram.keeper();
            let Some(home) = self.homes.get_mut(&keeper) else { continue };
            match datagram.leg {
                Leg::Uplink => {
                    let copies = home.send(due, &mut datagram, &exchange.population);
                    if !self.cuts.sever(keeper, datagram.to.peer) {
                        self.route_copies(copies, Datagram { leg: Leg::Downlink, ..datagram });
                    }
                }
                // A machine that cuts off its own coordinators is the only one that knows who they are.
                Leg::Downlink if !plan.is_here(datagram.from.peer) && self.cuts.sever(datagram.from.peer, keeper) => {}
                Leg::Downlink => {
                    let copies = home.receive(due, &mut datagram);
                    self.route_copies(copies, Datagram { leg: Leg::Delivery, ..datagram });
                }
                Leg::Delivery if datagram.to.port == Plan::TCP => {
                    let segment = News::Segment(datagram.from.peer, datagram.bytes);
                    let _ = home.streams.as_ref().map(|streams| streams.send(segment));
                }
                Leg::Delivery => {
                    let from = plan.public_ip(datagram.from);
                    delivered.push(Parcel { from, to: plan.socket(datagram.to), bytes: datagram.bytes });
                    dues.push(due);
                }
            }
        }
        self.refused += self.socket.send(&delivered);
        // The lock is kept while they are sent, or another thread's bundles could overtake them.
        if let Some(mut outbox) = exchange.outbox.try_lock() {
            for Bundle { machine, due, bytes } in outbox.take_due(exchange.clock.now()) {
                forwarded.push(Parcel { from: Ipv4Addr::UNSPECIFIED, to: plan.trunk(machine), bytes });
                dues.push(due);
            }
            self.refused += exchange.trunk.send(&forwarded);
        }
        let now = exchange.clock.now();
        dues.into_iter().for_each(|due| self.lateness_us.saturating_record((now - due).as_micros() as u64));
    }
}
