//! A voter's part in a thaw: noticing that its cell is frozen, finding the custodian, and giving and keeping a promise.
//!
//! Only a replica without a coordinator is looked at here. It *inquires* of the cell's custodians, in their fixed order,
//! and joins the first thaw that it finds. If there is none it asks the first custodian that answers to begin one. So the
//! children of a frozen parent are thawed by the next in line, and nobody promises while no custodian is in reach.
//!
//! All that is policy, and a wrong guess costs time. What is law is short: the promise is on disk before it is sent, the
//! replica is suspended from then on, and only its own custodian's [`Report`] frees it. Where that is silent and half of an even
//! group is free, it may [renounce](Group::renounce) instead.

use std::collections::BTreeMap;
use std::time::Duration;

use group::{Act, Group};
use link::Condition;
use wire::{Blob, Bytes, CellId, ChunkRef, Time, encode};

use super::policy::{Part, part};
use crate::cell::{Bond, Contents, Manifest, Progress, Promise, Reading, Report, quorum, tree};
use crate::env::Env;
use crate::friends::is_online;
use crate::host::Host;
use crate::host::storage::new_chunks::{made_by, remake};
use crate::message::{CellRequest, ThawTalk, Wants};
use crate::net::{Net, Quest};
use crate::sizes::SHED_FLOOR;
use crate::{Edit, Key, Rare};

/// A promise makes a group depend on its custodian, so elections and restarts are given this long first. It leaves a voter
/// that stays for only a minute the time to give one.
const PATIENCE: Duration = Duration::from_secs(15);
/// How long a custodian has to answer before a thaw is begun without knowing whether it has one.
const SILENCE: Duration = Duration::from_secs(6);
/// Between questions while something is under way, and while there is only waiting.
const SOON: Duration = Duration::from_secs(1);
const LATER: Duration = Duration::from_secs(12);
/// An inquiry that has got nowhere for this long goes on at the slower pace.
const EAGER: Duration = Duration::from_secs(30);
/// A report that awaits somebody who is online is soon out of date, if its custodian runs. It is asked for so often, and lasts so long.
const WHILE_AWAITED: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(8));
/// Inquiries that speak in one round of chores. It keeps a voter within its allowance at a custodian.
const AT_ONCE: usize = 128;

pub(in crate::host) const BOND: u64 = group::records::SPARE.start + 2;

pub(crate) fn bond_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: BOND }
}

#[derive(Default)]
pub(in crate::host) struct Promises(BTreeMap<CellId, Inquiry>);

#[derive(Default)]
struct Inquiry {
    /// When the questions begin, or began afresh.
    since: Time,
    next: Time,
    /// The last from each custodian, and when it came.
    reports: Vec<(CellId, Report, Time)>,
    asked: Time,
    bound: Option<Bound>,
    has_looked: bool,
    wanted_release: bool,
    is_renouncing: bool,
    /// A client wants to know, whether or not this peer hosts the cell.
    watched_until: Time,
    /// Only in the lab: the cell counts as frozen, whoever is online.
    is_given_up: bool,
}

struct Bound {
    bond: Bond,
    /// The batch that has the bond.
    written: u64,
    /// Its chunks are pinned.
    manifest: Manifest,
    is_held: bool,
    wants_log: bool,
}

impl Bound {
    fn new(env: &mut Env, group: &mut Group, bond: Bond) -> Self {
        group.suspend(env.net.now);
        let snapshot = group.snapshot();
        let encoded = encode(&snapshot);
        let parts = encoded.chunks(ChunkRef::MAX_LEN as usize).map(|part| Blob::Bytes(encoded.slice_ref(part)));
        let parts: Vec<_> = parts.map(|part| (part.name(), part)).collect();
        let (mut chunks, mut made) = (snapshot.checkpoint.chunks.to_vec(), made_by(env, &snapshot));
        chunks.iter().for_each(|listed| _ = made.remove(listed));
        chunks.extend(made.into_keys());
        let contents = Contents { snapshot: parts.iter().map(|it| it.0).collect(), chunks, gaps: Vec::new() };
        env.chunks.pin(&contents.all());
        parts.into_iter().for_each(|(name, part)| env.chunks.store(&mut env.net, name, part));
        let voters = snapshot.config.voters().map(|voter| (voter.id, voter.contact.id)).collect();
        let (renounced, clock) = (group.renounced(), Bytes::new());
        let manifest = Manifest { rank: snapshot.rank(), voters, renounced, contents, clock };
        Self { bond, written: 0, manifest, is_held: false, wants_log: false }
    }
}

impl Promises {
    /// Before the replica is first driven.
    pub fn load(&mut self, env: &mut Env, cell: CellId, group: &mut Group, bond: Bond) {
        self.0.insert(
            cell,
            Inquiry { since: env.net.now, bound: Some(Bound::new(env, group, bond)), ..Inquiry::default() },
        );
    }

    pub fn bond(&self, cell: CellId) -> Option<Bond> {
        Some(self.0.get(&cell)?.bound.as_ref()?.bond)
    }

    /// The replica has had no coordinator since then.
    pub fn notice(&mut self, cell: CellId, since: Time) {
        self.0.entry(cell).or_insert_with(|| Inquiry { since: since + PATIENCE, ..Inquiry::default() });
    }

    /// The replica is gone, and its bond with it.
    pub fn forget(&mut self, env: &mut Env, cell: CellId) {
        let bound = self.0.remove(&cell).and_then(|inquiry| inquiry.bound);
        bound.inspect(|bound| env.chunks.unpin(env.net.now, &bound.manifest.contents.all()));
    }
}

impl Host {
    /// Keeps [`progress`](Self::progress) known for a while.
    pub fn watch_thaw(&mut self, now: Time, cell: CellId) {
        self.promises.notice(cell, now);
        self.promises.0.entry(cell).and_modify(|inquiry| inquiry.watched_until = now + EAGER);
    }

    /// For the fuzzer, whose world is too small to have a thaw otherwise.
    pub fn give_up_on(&mut self, env: &mut Env, cell: CellId) {
        let Some((hint, &custodian)) = self.hint(&env.net, cell).zip(tree::custodians(&env.net.world, cell).first())
        else {
            return;
        };
        self.watch_thaw(env.net.now, cell);
        self.promises.0.entry(cell).and_modify(|inquiry| inquiry.is_given_up = true);
        for talk in [ThawTalk::Begin(hint), ThawTalk::Ask] {
            env.request(custodian, CellRequest::Thaw(cell, talk));
        }
    }

    /// The thaw of this cell, if one is under way and some voter has promised, and its custodian.
    pub fn progress(&self, net: &Net, cell: CellId) -> Option<(CellId, &Progress)> {
        let lasts = |report| if awaits_somebody_online(net, report) { WHILE_AWAITED.1 } else { EAGER };
        let reports = self.promises.0.get(&cell)?.reports.iter().filter(|(_, it, at)| net.now - *at < lasts(it));
        reports
            .filter_map(|(custodian, report, _)| Some((*custodian, report.thaw.as_ref()?)))
            .max_by_key(|(_, it)| it.promised.len())
            .filter(|(_, thaw)| !thaw.promised.is_empty())
    }

    /// Takes back the promises that the custodian has been asked to release in vain, where the other voters allow that.
    fn renounce_promises(&mut self, env: &mut Env) {
        let now = env.net.now;
        let bound = self.promises.0.iter().filter(|(_, it)| it.bound.is_some());
        let due = bound.map(|(&cell, it)| (cell, it.wanted_release && now >= it.since + SILENCE, it.is_renouncing));
        for (cell, is_due, _) in Vec::from_iter(due.filter(|&(_, is_due, is_renouncing)| is_due || is_renouncing)) {
            self.touch(cell);
            let replica = self.replicas.get_mut(&cell);
            let Some((inquiry, replica)) = self.promises.0.get_mut(&cell).zip(replica) else { continue };
            inquiry.is_renouncing = is_due;
            if replica.group.has_renounced() {
                tracing::info!(cell = cell.0, "took a promise back without the custodian");
                inquiry.release(env, cell, &mut replica.group);
            } else if is_due {
                replica.group.renounce();
            } else if replica.group.stand_by_promise()
                && let Some(bound) = &mut inquiry.bound
            {
                env.disk.edit(Edit::Put(bond_key(cell), encode(&bound.bond)));
                (bound.manifest.renounced, bound.written, bound.is_held) =
                    (replica.group.renounced(), env.disk.next(), false);
            }
        }
    }

    pub(in crate::host) fn tend_promises(&mut self, env: &mut Env) {
        self.renounce_promises(env);
        let adrift = |cell, inquiry: &Inquiry| {
            let group = self.replicas.get(&cell).map(|replica| &replica.group);
            group.filter(|group| group.adrift_since().is_some() || inquiry.bound.is_some())
        };
        self.promises.0.retain(|&cell, inquiry| adrift(cell, inquiry).is_some() || env.net.now < inquiry.watched_until);
        let (mut in_turn, mut spoken) = (Vec::from_iter(&mut self.promises.0), 0);
        in_turn.sort_by_key(|(_, inquiry)| inquiry.asked);
        for (&cell, inquiry) in in_turn {
            if let Some((bound, replica)) = inquiry.bound.as_mut().zip(self.replicas.get(&cell)) {
                let tick = replica.clock.tick_at(env.net.now);
                bound.manifest.clock = encode(&Reading { date: env.net.date(), tick });
            }
            inquiry.tend(env, cell, adrift(cell, inquiry), spoken < AT_ONCE);
            spoken += usize::from(inquiry.asked == env.net.now);
        }
    }

    pub fn on_thaw_report(&mut self, env: &mut Env, custodian: CellId, cell: CellId, report: Report, wants: Wants) {
        let now = env.net.now;
        if self.replicas.contains_key(&cell) && self.promises.0.contains_key(&cell) {
            self.touch(cell);
        }
        let line = tree::custodians(&env.net.world, cell);
        let Some(place) = line.iter().position(|&it| it == custodian) else { return };
        for &later in &line[place + 1..] {
            if let Some(replica) = self.touch(later).filter(|replica| replica.is_coordinating_awake()) {
                replica.coordinate(env, |it, desk| it.custodian.on_rival(desk, custodian, cell, &report, wants));
            }
        }
        let Some(inquiry) = self.promises.0.get_mut(&cell) else { return };
        inquiry.reports.retain(|(from, ..)| *from != custodian);
        inquiry.reports.push((custodian, report.clone(), now));
        let Some(group) = self.replicas.get_mut(&cell).map(|replica| &mut replica.group) else { return };

        let would_promise = wants.promises && (inquiry.is_given_up || inquiry.should_promise(env, cell, group));
        match &mut inquiry.bound {
            Some(bound) if bound.bond.custodian != custodian => {}
            Some(bound) if let Some(to) = report.moved(group.me(), bound.bond.round) => {
                tracing::info!(cell = cell.0, custodian = to.custodian.0, "a promise has been passed on");
                env.disk.edit(Edit::Put(bond_key(cell), encode(&to)));
                (bound.bond, bound.written, bound.is_held) = (to, env.disk.next(), false);
                (inquiry.since, inquiry.next) = (now, now);
            }
            Some(bound) if report.frees((group.me(), env.net.me.id), group.config().index, bound.bond.round) => {
                tracing::info!(cell = cell.0, custodian = custodian.0, "released from a promise");
                env.net.rare(cell, Rare::PromiseReleased);
                inquiry.release(env, cell, group);
            }
            // What is held of one who has ever renounced may be the promise before.
            Some(bound) => {
                bound.is_held = report.holds(group.me()) && !bound.manifest.has_renounced(group.me());
                bound.wants_log = wants.log;
            }
            None if would_promise => {
                let bond = Bond { custodian, round: report.round };
                tracing::info!(
                    cell = cell.0,
                    custodian = custodian.0,
                    "promised to take no part until the cell is thawed"
                );
                env.disk.edit(Edit::Put(bond_key(cell), encode(&bond)));
                inquiry.bound = Some(Bound { written: env.disk.next(), ..Bound::new(env, group, bond) });
                (inquiry.since, inquiry.next) = (now, now);
            }
            None => {}
        }
    }
}

fn awaits_somebody_online(net: &Net, report: &Report) -> bool {
    report.thaw.as_ref().is_some_and(|it| it.needed > 0 && it.awaited.iter().any(|&peer| is_online(net, peer)))
}

fn can_resume(net: &Net, group: &Group) -> bool {
    group.can_resume(net.now, |peer| is_online(net, peer))
}

/// A custodian whose voters are all the ward's would freeze with it, and leave it bound. That is so among friends.
fn is_independent(env: &Env, custodian: CellId, ward: &Group) -> bool {
    env.routes.vouched(env.net.now, custodian).is_some_and(|hint| {
        hint.voters.len() >= SHED_FLOOR && hint.voters.iter().any(|it| ward.config().on_peer(it.id).is_none())
    })
}

impl Inquiry {
    fn release(&mut self, env: &mut Env, cell: CellId, group: &mut Group) {
        let (slot, now) = (bond_key(cell).slot, env.net.now);
        env.disk.edit(Edit::Erase { shelf: cell.0, slots: slot..slot + 1 });
        self.bound.take().inspect(|bound| env.chunks.unpin(now, &bound.manifest.contents.all()));
        group.reinstate();
        (self.since, self.next) = (now, now);
    }

    fn report(&self, now: Time, custodian: CellId) -> Option<&Report> {
        self.reports.iter().find(|(from, _, at)| *from == custodian && now - *at < EAGER).map(|(_, report, _)| report)
    }

    fn is_superseded(&self, env: &Env, cell: CellId, group: &Group) -> bool {
        let (ours, route) = (group.config().index, env.routes.vouched(env.net.now, cell));
        self.reports.iter().any(|(_, report, _)| report.successor > ours)
            || route.is_some_and(|hint| hint.config > ours && !hint.names(env.net.me.id))
    }

    fn should_promise(&self, env: &Env, cell: CellId, group: &Group) -> bool {
        let (net, voters) = (&env.net, group.config().voters().count());
        let is_sound = !group.is_halted() && group.may(Act::Promise) && net.condition() == Condition::Well;
        let is_frozen = group.adrift_since().is_some_and(|since| net.now >= self.since.max(since + PATIENCE))
            && !can_resume(net, group);
        let can_thaw = quorum(voters, env.planted) <= voters && part(net) >= Part::Joins;
        is_sound && is_frozen && can_thaw && !self.is_superseded(env, cell, group)
    }

    fn tend(&mut self, env: &mut Env, cell: CellId, group: Option<&Group>, may_speak: bool) {
        let now = env.net.now;
        if part(&env.net) < Part::Joins && self.bound.is_none() {
            return;
        }
        // Most often the group has only gone on without this member, and a lookup shows that.
        let is_stranded = self.is_given_up || group.is_some_and(|group| !can_resume(&env.net, group));
        if is_stranded && now + PATIENCE / 2 >= self.since && !std::mem::replace(&mut self.has_looked, true) {
            env.net.look_up(Quest::Kin(cell));
        }
        let wants_release = self.bound.is_some() && !is_stranded;
        if !std::mem::replace(&mut self.wanted_release, wants_release) && wants_release {
            (self.since, self.next) = (now, now);
        }
        if self
            .reports
            .iter()
            .any(|(_, it, at)| now - *at < WHILE_AWAITED.1 + LATER && awaits_somebody_online(&env.net, it))
        {
            self.next = self.next.min(self.asked + WHILE_AWAITED.0);
        }
        let is_due = match group {
            _ if now < self.next || !may_speak => false,
            Some(group) if self.bound.is_some() => !self.is_superseded(env, cell, group) || wants_release,
            Some(group) if self.should_promise(env, cell, group) => true,
            _ => now >= self.since && now < self.watched_until,
        };
        if !is_due {
            return;
        }
        let line = tree::custodians(&env.net.world, cell);
        let thawing = self.ask(env, cell, &line);
        let is_busy = match (&self.bound, group) {
            (Some(_), Some(group)) => self.keep_promise(env, cell, group, &line, thawing),
            (None, Some(group)) if self.should_promise(env, cell, group) => {
                if part(&env.net) == Part::Begins {
                    self.seek_thaw(env, cell, group, &line, thawing);
                }
                true
            }
            _ => thawing.is_none() && now - self.since < SILENCE,
        };
        self.next = now + if is_busy && now - self.since < EAGER { SOON } else { LATER };
    }

    /// Asks as far down the line as is needed, and returns the first custodian that has a thaw.
    fn ask(&mut self, env: &mut Env, cell: CellId, line: &[CellId]) -> Option<CellId> {
        let (now, own) = (env.net.now, self.bound.as_ref().map(|bound| bound.bond.custodian));
        let thawing = line.iter().copied().find(|&it| self.report(now, it).is_some_and(|it| it.thaw.is_some()));
        let before = std::mem::replace(&mut self.asked, now);
        let last = own.or(thawing).or(line.first().copied().filter(|_| before == Time(0)));
        for &custodian in line {
            let is_silent = self.reports.iter().all(|&(from, _, at)| from != custodian || at < before);
            if env.request(custodian, CellRequest::Thaw(cell, ThawTalk::Ask)) && is_silent && before > Time(0) {
                env.doubt(custodian);
            }
            if Some(custodian) == last {
                break;
            }
        }
        thawing
    }

    fn seek_thaw(&mut self, env: &mut Env, cell: CellId, group: &Group, line: &[CellId], thawing: Option<CellId>) {
        let now = env.net.now;
        let answered = line.iter().take_while(|&&it| self.report(now, it).is_some()).count();
        // The first in line need not wait long for the others, which would cede to it.
        let silence = if answered > 0 { SILENCE / 3 } else { SILENCE };
        if thawing.is_none() && (now - self.since >= silence || answered == line.len()) {
            let is_fit =
                |&&it: &&CellId| self.report(now, it).is_some_and(|it| it.has_room) && is_independent(env, it, group);
            if let Some(&custodian) = line.iter().find(is_fit) {
                env.request(custodian, CellRequest::Thaw(cell, ThawTalk::Begin(env.net.hint_of(group))));
            }
        }
    }

    /// Returns whether an answer is awaited.
    fn keep_promise(
        &self,
        env: &mut Env,
        cell: CellId,
        group: &Group,
        line: &[CellId],
        thawing: Option<CellId>,
    ) -> bool {
        let Some(Bound { bond, written, manifest, is_held, wants_log }) = &self.bound else { return false };
        // Two thaws might each stay short of a quorum, so the later in line gives way.
        let is_rivalled = line.iter().take_while(|&&it| it != bond.custodian).any(|&it| Some(it) == thawing);
        let talk = if self.wanted_release || is_rivalled {
            ThawTalk::Release { round: bond.round, member: group.me() }
        } else if *is_held && !wants_log {
            return false;
        } else if !is_held && !group.may(Act::Promise) {
            // The bond was made before the disk fell into doubt, or on the folder that this is a copy of.
            return false;
        } else if env.disk.durable() >= *written {
            let (round, member, epoch, mut manifest) = (bond.round, group.me(), group.epoch(), manifest.clone());
            // Damage may show only when a holder asks for the chunk.
            let Contents { chunks, gaps, .. } = &mut manifest.contents;
            remake(env, || group.snapshot(), chunks);
            gaps.extend(chunks.extract_if(.., |chunk| !env.chunks.is_present(chunk.hash)));
            ThawTalk::Promise(Box::new(Promise { round, member, epoch, manifest }))
        } else {
            return true;
        };
        env.request(bond.custodian, CellRequest::Thaw(cell, talk));
        true
    }
}
