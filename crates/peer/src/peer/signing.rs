//! Giving an order so that it undoes no other.
//!
//! An order replaces all before it. So the signer reads the root cell's order, signs the next on top of that, and offers it
//! to the root, which commits it only if no other has come between (`coordinator/switch.rs`). If one has, the signer begins
//! again. Until an order is committed nobody takes it, not even its signer.
//!
//! Two cases cannot wait for the root's commit:
//!
//! - A takeover must work in a frozen world. It changes no terms, and is settled through the root later (`takeover.rs`).
//! - The root may be unable to run a release until its voters have heard of it, and have been replaced. So the root first
//!   commits a lock, which keeps the deputies from signing, and the release follows that.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::{Refusal, Reply, STILL_FETCHING, Tag};
use wire::{Bytes, Contact, Order, Rank, RulesId, Time};

use super::filing::Handover;
use super::orders::Patch;
use super::seen_tables::SeenTables;
use super::staff::StaffChange;
use crate::admission::{Asker, Completeness};
use crate::cell::Filing;
use crate::cell::tree::ROOT;
use crate::disk::Waiter;
use crate::message::{BanPage, CellRequest, KeyPrefix, Ruling};
use crate::{ClientId, Peer};

const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Within a client's own patience, with time left for the disk.
const DEADLINE: Duration = Duration::from_secs(11);
/// A takeover goes on without the root after this long.
const WITHOUT_ROOT: Duration = Duration::from_secs(5);
/// And one from a thief without the rulings that it lacks, since a thief can sign more for ever.
const WITHOUT_RULINGS: Duration = Duration::from_secs(8);
/// A pending takeover's heir tries this often to settle it. The root may be frozen for days.
const SETTLE_EVERY: Duration = Duration::from_secs(20);
const LOOK_AT_DISK: Duration = Duration::from_millis(20);
const MAX_WAITING: usize = 64;

const NO_ROOT: &str = "nothing was ordered: cell 0, which puts orders in sequence, did not answer, or has yet to take up the \
                       last order. See `driftmoor status`, and try again";
const ALONE: &str = "nothing was ordered: no other peer has said which bans and approvals it holds, and those that this one \
                     lacks would be lost. Try again when another is online";
const UNKNOWN: &str = "the outcome is unknown: cell 0 did not confirm the order, which may still take effect. See \
                       `driftmoor tables` or `driftmoor bans`, or give it again";

pub(super) enum Change {
    Patch(Patch),
    Staff(StaffChange),
    /// It was signed elsewhere.
    Published(Box<Order>),
    /// Of this peer's pending takeover.
    Settlement,
}

/// An order that nobody has taken yet.
pub(super) struct Draft {
    pub order: Order,
    /// In words, for the client.
    pub changes: Vec<String>,
    /// What this peer must have signed, and stored, before the order ends another's office.
    pub rulings: Vec<(KeyPrefix, Ruling)>,
}

pub(super) struct Signer {
    /// Only the first is under way.
    requests: VecDeque<Request>,
    pub seen_tables: SeenTables,
    /// The serial of a question to the root that belongs to no request.
    pub catching_up: Option<Tag>,
    settle_at: Time,
}

struct Request {
    /// `None` if this peer has begun it by itself.
    client: Option<(ClientId, Tag)>,
    change: Change,
    began: Time,
    /// When the root was last known to have this peer's latest order.
    heard_root: Time,
    step: Step,
    /// Of this step's question, once it has been asked.
    serial: Option<Tag>,
    ask_at: Time,
}

enum Step {
    Reading,
    /// It waits for the disk, and then spreads without the root.
    TakingOver(Box<Signed>),
    Offered(Box<Signed>),
}

struct Signed {
    order: Order,
    last: Rank,
    changes: Vec<String>,
    pages: Vec<BanPage>,
    /// Then the pages and the handover must be on the disk before it is offered.
    ends_an_office: bool,
    at: Time,
}

/// What the root's coordinator has said.
#[derive(Clone, Copy)]
struct Root {
    coordinator: Contact,
    rank: Rank,
    /// Those of its order, if that is not the one that it was asked about.
    rules: Option<RulesId>,
}

/// The changes that were made, or `None` if the request goes on.
type Progress = Result<Option<Vec<String>>, String>;

impl Signer {
    pub fn new(seen_tables: Option<&Bytes>) -> Self {
        let seen_tables = SeenTables::load(seen_tables);
        Self { requests: VecDeque::new(), seen_tables, catching_up: None, settle_at: Time(0) }
    }

    pub fn wake(&self) -> Time {
        self.requests.front().map_or(Time::NEVER, |it| it.ask_at.min(it.began + DEADLINE))
    }

    fn awaits(&self, serial: Tag) -> bool {
        self.requests.front().is_some_and(|it| it.serial == Some(serial))
    }
}

impl Request {
    fn new(client: Option<(ClientId, Tag)>, change: Change, began: Time) -> Self {
        let step = Step::Reading;
        Self { client, change, began, heard_root: began, step, serial: None, ask_at: began }
    }

    fn is_takeover(&self) -> bool {
        matches!(self.change, Change::Staff(StaffChange::TakeOver { .. }))
    }

    /// It goes on as the settlement of the takeover that it has made.
    fn settle(&mut self, now: Time) {
        self.change = Change::Settlement;
        self.enter(now, Step::Reading);
    }

    fn enter(&mut self, now: Time, step: Step) {
        (self.step, self.serial, self.ask_at) = (step, None, now);
    }
}

impl Peer {
    pub(super) fn begin_order(&mut self, client: ClientId, tag: Tag, change: Change) {
        let is_too_old = matches!(change, Change::Patch(_)) && self.env.game.opens(self.terms().charter.rules).is_err();
        if is_too_old || self.signer.requests.len() >= MAX_WAITING {
            let why = if is_too_old { Refusal::TooOld.to_string() } else { "too many are waiting. Try again".into() };
            let message = format!("nothing was ordered: {why}");
            return self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
        }
        // Any order of the heir settles its takeover.
        self.signer.requests.retain(|it| it.client.is_some());
        self.signer.requests.push_back(Request::new(Some((client, tag)), change, self.env.net.now));
    }

    /// A round of chores.
    pub(super) fn settle_takeover(&mut self) {
        let now = self.env.net.now;
        if now >= self.signer.settle_at && self.signer.requests.is_empty() && self.has_takeover_to_settle() {
            self.signer.settle_at = now + SETTLE_EVERY;
            self.signer.requests.push_back(Request::new(None, Change::Settlement, now));
        }
    }

    pub(super) fn tend_signing(&mut self) {
        self.advance(|peer, request| {
            let waited = peer.env.net.now - request.began;
            if waited >= DEADLINE {
                return peer.give_up(request);
            }
            if let Step::TakingOver(signed) | Step::Offered(signed) = &request.step
                && signed.ends_an_office
                && peer.env.disk.durable_before(peer.env.net.now) <= signed.at
            {
                request.ask_at = peer.env.net.now + LOOK_AT_DISK;
                return Ok(None);
            }
            if let Step::TakingOver(_) = request.step {
                return peer.spread_takeover(request);
            }
            peer.ask_root(request);
            let is_overdue = peer.env.net.now - request.heard_root >= WITHOUT_ROOT || waited + ASK_AGAIN >= DEADLINE;
            let goes_on = is_overdue && request.is_takeover() && matches!(request.step, Step::Reading);
            if goes_on { peer.sign_next(request, None) } else { Ok(None) }
        });
    }

    pub(super) fn on_roots_order(&mut self, coordinator: Contact, serial: Tag, (rank, order): (Rank, Option<Order>)) {
        let (is_awaited, rules) = (self.signer.awaits(serial), order.as_ref().map(Order::rules));
        if is_awaited || self.signer.catching_up.take_if(|it| *it == serial).is_some() {
            order.map(|order| self.env.take_order(order));
        }
        if is_awaited {
            self.advance(|peer, request| peer.on_root(request, Root { coordinator, rank, rules }));
        }
    }

    /// Works on the first request, and answers its client if that ends it.
    fn advance(&mut self, work: impl FnOnce(&mut Self, &mut Request) -> Progress) {
        let Some(mut request) = self.signer.requests.pop_front() else { return };
        match (work(self, &mut request), request.client) {
            (Ok(None), _) => return self.signer.requests.push_front(request),
            (_, None) => {}
            (Ok(Some(changes)), Some((client, tag))) => {
                let reply = match &request.change {
                    Change::Patch(patch) => self.confirm_patch(tag, patch, changes),
                    Change::Staff(_) | Change::Settlement => Reply::Bans { tag, list: self.ban_list() },
                    Change::Published(order) => Reply::Ordered { tag, order: order.terms.number, changes },
                };
                self.on_rulings_changed();
                if matches!(request.change, Change::Patch(_)) {
                    self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
                } else {
                    let deadline = (request.began + DEADLINE).min(request.heard_root + WITHOUT_ROOT);
                    self.filer.confirm_order(self.env.net.now, client, reply, deadline);
                }
            }
            (Err(message), Some((client, tag))) => self.env.net.reply(client, Reply::Error { tag: Some(tag), message }),
        }
        self.ban_sync.end_poll(Asker::Signer);
    }

    fn ask_root(&mut self, request: &mut Request) {
        let (now, env) = (self.env.net.now, &mut self.env);
        let (last, next) = match &request.step {
            Step::Offered(it) => (it.last, Some(Box::new(it.order.clone()))),
            Step::Reading | Step::TakingOver(_) => (env.net.orders.rank(), None),
        };
        let is_repeat = request.serial.is_some();
        let serial = *request.serial.get_or_insert_with(|| env.net.rng.u32(..));
        env.request(ROOT, CellRequest::Order { serial, last, next });
        if is_repeat {
            env.doubt(ROOT);
        }
        if let (Change::Staff(change), Step::Reading) = (&request.change, &request.step)
            && change.adopts_rulings()
        {
            self.ban_sync.poll(&mut env.net, Asker::Signer, env.routes.coordinator(ROOT));
        }
        request.ask_at = now + ASK_AGAIN;
    }

    fn on_root(&mut self, request: &mut Request, root: Root) -> Progress {
        let net = &mut self.env.net;
        request.serial = None;
        if root.rank < net.orders.rank() {
            net.on_rank(&root.coordinator, root.rank);
        }
        match std::mem::replace(&mut request.step, Step::Reading) {
            Step::Reading | Step::TakingOver(_) => {}
            Step::Offered(it) if root.rank == it.order.rank() && !it.order.is_lock() => {
                self.spread_pages(it.pages);
                return Ok(Some(it.changes));
            }
            Step::Offered(it) if root.rank == it.last => {
                request.step = Step::Offered(it);
                return Ok(None);
            }
            // Another was taken in its place, so it can never be.
            Step::Offered(it) if net.orders.latest().is_some_and(|latest| !latest.may_follow(&it.order)) => {}
            Step::Offered(it) if it.order.is_lock() => {}
            Step::Offered(_) if matches!(request.change, Change::Settlement) => {}
            // A later order has followed either this one or its rival.
            Step::Offered(_) => return Err(UNKNOWN.into()),
        }
        if root.rank != self.env.net.orders.rank() && !request.is_takeover() {
            return self.on_root_behind(request, root);
        }
        request.heard_root = self.env.net.now;
        self.sign_next(request, Some(root))
    }

    /// The root has yet to take up this peer's latest order, and never will if a thief has made its rules up.
    fn on_root_behind(&mut self, request: &Request, root: Root) -> Progress {
        if let Change::Settlement = request.change
            && let Some(order) = self.settlement_without_thiefs_rules(root.rules.unwrap_or(self.env.game.base()))?
        {
            self.env.take_order(order);
        }
        Ok(None)
    }

    /// Signs on top of this peer's latest order, which is also the root's if there is one.
    fn sign_next(&mut self, request: &mut Request, root: Option<Root>) -> Progress {
        let draft = match &request.change {
            Change::Patch(patch) => self.draft_patch(patch).map_err(|why| format!("nothing was ordered: {why}"))?,
            Change::Staff(change) => self.draft_staff_change(change)?,
            Change::Published(order) => self.draft_published(order)?,
            Change::Settlement => self.draft_settlement()?,
        };
        if draft.is_none() && request.is_takeover() {
            request.settle(self.env.net.now);
            return Ok(None);
        }
        let Some(Draft { order, changes, rulings }) = draft else { return Ok(Some(Vec::new())) };
        if matches!(&request.change, Change::Patch(patch) if patch.dry_run) {
            return Ok(Some(changes));
        }
        if !self.has_rulings_for(request, root)? {
            return Ok(None);
        }
        let is_release = order.rules().version > self.rules_in_force().version;
        let lock = if is_release && matches!(request.change, Change::Patch(_)) { self.draft_lock()? } else { None };
        let (now, last) = (self.env.net.now, self.env.net.orders.rank());
        let pages = self.rule_as_founder(order.staff().first_key, rulings)?;
        let ends_an_office = self.note_end_of_office(&request.change, &order) || !pages.is_empty();
        let signed = Box::new(Signed { order: lock.unwrap_or(order), last, changes, pages, ends_an_office, at: now });
        if is_release && !signed.order.is_lock() {
            return self.publish(*signed);
        }
        let step = if signed.order.has_pending_takeover() { Step::TakingOver } else { Step::Offered };
        request.enter(now, step(signed));
        Ok(None)
    }

    /// The client waits for the settlement only if the root has lately answered.
    fn spread_takeover(&mut self, request: &mut Request) -> Progress {
        if let Step::TakingOver(signed) = std::mem::replace(&mut request.step, Step::Reading) {
            self.env.take_order(signed.order);
            self.spread_pages(signed.pages);
        }
        let now = self.env.net.now;
        request.settle(now);
        self.draft_settlement()?;
        Ok((now - request.heard_root >= WITHOUT_ROOT || now - request.began >= DEADLINE).then(Vec::new))
    }

    /// Returns whether the order ends one.
    fn note_end_of_office(&mut self, change: &Change, order: &Order) -> bool {
        let replaced = self.founder().filter(|it| *it != order.staff().founder);
        let (signer, is_kept, is_stolen) = match (change, replaced) {
            (&Change::Staff(StaffChange::Dismiss { player, undo }), _) => (player, !undo, false),
            (&Change::Staff(StaffChange::TakeOver { is_stolen, .. }), Some(founder)) => (founder, true, is_stolen),
            (_, Some(founder)) => (founder, true, order.staff().is_first_key_stolen),
            (_, None) => return false,
        };
        self.note_handover(signer, is_kept.then_some(Handover { signer, is_stolen }));
        true
    }

    /// Those that go with an order.
    fn spread_pages(&mut self, pages: Vec<BanPage>) {
        self.filer.file(self.env.net.now, pages.iter().cloned().map(Filing::Page));
        self.ban_sync.spread(pages);
    }

    /// Whether this peer holds all the rulings that it is to make its own.
    fn has_rulings_for(&self, request: &Request, root: Option<Root>) -> Result<bool, String> {
        let net = &self.env.net;
        match (&request.change, self.ban_sync.completeness(net, Asker::Signer)) {
            (Change::Patch(_) | Change::Published(_) | Change::Settlement, _) => Ok(true),
            (_, Completeness::Whole) => Ok(true),
            (Change::Staff(change), _) if !change.adopts_rulings() => Ok(true),
            (_, Completeness::Alone) if root.is_some_and(|it| it.coordinator.id == net.me.id) => Ok(true),
            (Change::Staff(StaffChange::TakeOver { is_stolen: true, .. }), _) => {
                Ok(net.now - request.began >= WITHOUT_RULINGS)
            }
            (_, Completeness::Alone) => Err(ALONE.into()),
            (_, Completeness::Unknown | Completeness::Lacking) => Ok(false),
        }
    }

    fn publish(&mut self, Signed { order, changes, pages, .. }: Signed) -> Progress {
        let is_latest = self.env.net.orders.rank() == order.rank() || self.env.take_order(order);
        self.spread_pages(pages);
        if is_latest { Ok(Some(changes)) } else { Err(UNKNOWN.into()) }
    }

    fn give_up(&mut self, request: &mut Request) -> Progress {
        let is_fetching = self.ban_sync.completeness(&self.env.net, Asker::Signer) == Completeness::Lacking;
        match request.step {
            Step::TakingOver(_) => self.spread_takeover(request),
            // The takeover holds all the same.
            _ if matches!(request.change, Change::Settlement) => self.draft_settlement().map(|_| Some(Vec::new())),
            Step::Reading => Err(if is_fetching { STILL_FETCHING } else { NO_ROOT }.into()),
            Step::Offered(_) => Err(UNKNOWN.into()),
        }
    }
}
