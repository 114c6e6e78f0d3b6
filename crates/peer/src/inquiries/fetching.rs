//! Fetching a backup's chunks from all their hosts at once, as fast as this peer's downlink takes them.
//!
//! Each host paces only its own uplink, and serves a backup after all else. So the asker must keep its downlink from queueing,
//! or its own player and the cells that it coordinates would wait behind the backup.

use std::time::Duration;

use group::Standing;
use protocol::{Reply, Tag};
use wire::{CellId, ChunkRef, Contact, Data, Hash, PeerId, Time};

use super::{DEADLINE, fail};
use crate::ClientId;
use crate::env::Env;
use crate::message::{ChunkTalk, Message};
use crate::net::Net;
use crate::sizes::FOR_A_BACKUP;

/// What one backup keeps open. Their contents fit a client's backlog.
pub const MAX_FETCHES: usize = 160;
/// The bytes that may be on their way. One chunk is asked for whatever its length.
const WINDOW: std::ops::RangeInclusive<u32> = 32 << 10..=12 << 20;
const FIRST_WINDOW: u32 = 128 << 10;
/// What was asked for before a cut in the window is still on its way for about this long.
const ON_ITS_WAY: Duration = Duration::from_millis(400);
/// Then another host is asked too.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a host that was busy is left alone, and how often hosts are looked at while none will do.
const REST: Duration = Duration::from_millis(200);
/// Every question is answered within the [`DEADLINE`]. So one that has not had its turn by this time is [put off](PUT_OFF).
const TURN_WITHIN: Duration = Duration::from_secs(4);
/// The error that means nothing but "ask again".
pub const PUT_OFF: &str = "that chunk has not had its turn yet";
/// What was learned of the downlink holds for so long after the last chunk.
const REMEMBERED: Duration = Duration::from_secs(60);
/// Enough to keep one stream full.
const OWED_BY_ONE: u32 = 192 << 10;
/// An image's piece is mostly shorter. Its cell's chunks are not known until it has come, so it goes first.
const SMALL: u32 = 16 << 10;
/// Taken for a host whose uplink is not known yet.
const USUAL_KBIT: u32 = 10_000;

pub(crate) struct Fetching {
    fetches: Vec<Fetch>,
    window: u32,
    cut_at: Option<Time>,
    came_at: Time,
    /// Hosts that were busy, and until when.
    resting: Vec<(PeerId, Time)>,
    pub wake: Time,
}

struct Fetch {
    client: ClientId,
    tag: Tag,
    cell: CellId,
    chunk: ChunkRef,
    asked: Option<(PeerId, Time)>,
    /// Each host that has lacked it or has been late, once for each time.
    failed: Vec<PeerId>,
    began: Time,
    has_had_its_turn: bool,
}

impl Default for Fetching {
    fn default() -> Self {
        Self {
            fetches: Vec::new(),
            window: FIRST_WINDOW,
            cut_at: None,
            came_at: Time(0),
            resting: Vec::new(),
            wake: Time::NEVER,
        }
    }
}

impl Fetching {
    pub fn begin(&mut self, net: &mut Net, client: ClientId, tag: Tag, cell: CellId, chunk: ChunkRef) {
        if self.fetches.len() >= 4 * MAX_FETCHES || !net.world.contains(cell) {
            return fail(net, client, tag, "too many chunks are being fetched, or there is no such cell".into());
        }
        if net.now > self.came_at + REMEMBERED {
            (self.window, self.cut_at) = (FIRST_WINDOW, None);
        }
        let fetch = Fetch {
            client,
            tag,
            cell,
            chunk,
            asked: None,
            failed: Vec::new(),
            began: net.now,
            has_had_its_turn: false,
        };
        self.fetches.insert(if chunk.len <= SMALL { 0 } else { self.fetches.len() }, fetch);
        self.wake = net.now;
    }

    pub fn forget(&mut self, client: ClientId) {
        self.fetches.retain(|it| it.client != client);
    }

    pub fn wants(&self, hash: Hash) -> bool {
        self.fetches.iter().any(|it| it.chunk.hash == hash)
    }

    /// The contents have been checked against the name.
    pub fn on_chunk(&mut self, net: &mut Net, name: ChunkRef, data: &Data) {
        let is_limited = self.on_their_way() + name.len >= self.window / 2;
        for Fetch { client, tag, .. } in self.fetches.extract_if(.., |it| it.chunk == name) {
            net.reply(client, Reply::Read { tag, data: data.clone() });
            self.wake = net.now;
        }
        self.came_at = net.now;
        let queued_at = net.links.downlink_queued_at().filter(|&at| net.now - at < ON_ITS_WAY);
        let window = match (queued_at, self.cut_at) {
            (Some(queued), Some(cut)) if queued - cut < ON_ITS_WAY => self.window,
            (Some(_), _) => {
                self.cut_at = Some(net.now);
                self.window - self.window / 8
            }
            _ if !is_limited => self.window,
            (None, None) => self.window + name.len / 2,
            (None, Some(_)) => self.window + name.len / 16,
        };
        self.window = window.clamp(*WINDOW.start(), *WINDOW.end());
    }

    /// A host has said that it is busy, or else that it lacks the chunk.
    pub fn on_refusal(&mut self, now: Time, from: PeerId, hash: Hash, is_busy: bool) {
        let was_asked = |it: &&mut Fetch| it.chunk.hash == hash && it.asked.is_some_and(|(host, _)| host == from);
        for fetch in self.fetches.iter_mut().filter(was_asked) {
            (fetch.asked, self.wake) = (None, now);
            self.resting.push((from, now + REST));
            if !is_busy {
                fetch.failed.push(from);
            }
        }
    }

    fn on_their_way(&self) -> u32 {
        self.fetches.iter().filter(|it| it.asked.is_some()).map(|it| it.chunk.len).fold(0, u32::saturating_add)
    }

    pub fn tend(&mut self, env: &mut Env) {
        let now = env.net.now;
        self.resting.retain(|&(_, until)| now < until);
        let is_over =
            |it: &mut Fetch| now + REST >= it.began + if it.has_had_its_turn { DEADLINE } else { TURN_WITHIN };
        for Fetch { client, tag, cell, has_had_its_turn, .. } in self.fetches.extract_if(.., is_over) {
            let why =
                if has_had_its_turn { format!("no host of cell {cell} has given that chunk") } else { PUT_OFF.into() };
            fail(&mut env.net, client, tag, why);
        }
        let mut owed = wire::Map::<PeerId, u32>::default();
        for fetch in &mut self.fetches {
            let is_over = |&mut (host, at): &mut (PeerId, Time)| {
                // A thin downlink may take longer than that over one chunk, while its window is at the least.
                let patience = if self.window > FIRST_WINDOW { PATIENCE } else { 2 * PATIENCE };
                now >= at + patience + env.net.slowness() || env.net.standing(host) == Standing::Down
            };
            fetch.failed.extend(fetch.asked.take_if(is_over).map(|(host, _)| host));
            if let Some((host, _)) = fetch.asked {
                *owed.entry(host).or_default() += fetch.chunk.len.min(ChunkRef::MAX_LEN);
            }
        }
        let mut on_their_way = self.on_their_way();
        for fetch in self.fetches.iter_mut().filter(|it| it.asked.is_none()) {
            if on_their_way >= self.window {
                break;
            }
            let hosts = hosts_for(env, fetch);
            let is_free = |host: &&Contact| {
                owed.get(&host.id).is_none_or(|&bytes| bytes < OWED_BY_ONE)
                    && self.resting.iter().all(|(it, _)| *it != host.id)
            };
            let coordinator = env.routes.coordinator(fetch.cell).map(|it| it.id);
            let cost = |host: &&Contact| {
                let bytes = owed.get(&host.id).copied().unwrap_or(0) + fetch.chunk.len.min(ChunkRef::MAX_LEN);
                wait_ms(&env.net, host, bytes)
                    + if Some(host.id) == coordinator && fetch.chunk.len > SMALL { 200 } else { 0 }
            };
            let best = hosts.iter().filter(is_free).min_by_key(cost).copied();
            // While its hosts are only sending us others, it has not had its turn.
            fetch.has_had_its_turn |= best.is_some() || hosts.is_empty();
            if let Some(host) = best {
                fetch.asked = Some((host.id, now));
                on_their_way = on_their_way.saturating_add(fetch.chunk.len);
                *owed.entry(host.id).or_default() += fetch.chunk.len.min(ChunkRef::MAX_LEN);
                env.net.send(&host, Message::Chunk(fetch.chunk.hash, ChunkTalk::Want { ahead: FOR_A_BACKUP }));
            }
            if hosts.is_empty() || best.is_some() && fetch.failed.len() >= hosts.len().min(3) {
                env.routes.search(&mut env.net, fetch.cell);
            }
        }
        self.wake = if self.fetches.is_empty() { Time::NEVER } else { now + REST };
    }
}

/// Those that have failed least often to give it.
fn hosts_for(env: &Env, fetch: &Fetch) -> Vec<Contact> {
    if env.chunks.has(fetch.chunk.hash) {
        return vec![env.net.me];
    }
    let mut hosts = env.routes.hint(fetch.cell).map(|hint| hint.voters.clone()).unwrap_or_default();
    hosts.retain(|host| env.net.standing(host.id) != Standing::Down);
    let failures = |host: &Contact| fetch.failed.iter().filter(|it| **it == host.id).count();
    let fewest = hosts.iter().map(failures).min();
    hosts.retain(|host| Some(failures(host)) == fewest);
    hosts
}

/// About how long until this host has sent so many bytes.
fn wait_ms(net: &Net, host: &Contact, bytes: u32) -> u32 {
    let vitals = net.vitals(host.id);
    let kbit = if vitals.uplink_kbit > 0 { vitals.uplink_kbit } else { USUAL_KBIT };
    let handshake = if net.links.heard(host.id) { 0 } else { 100 };
    // A forwarder would pay as much as the host.
    let trouble = if vitals.is_strained() || !net.links.seems_direct(host) { 1000 } else { 0 };
    bytes * 8 / kbit + handshake + trouble
}
