//! A client's requests about invites. Each is put to the maker's home cell, which answers with all of that maker's
//! invites. It is repeated until that list shows it done.
//!
//! Only a withdrawal and a limited invite need the cell. If it does not answer, an unlimited invite carries its own permit,
//! and lists and expulsions make do with the lineages that this peer has been shown. Only the cell knows whether a guest
//! was the only one of an open invite, so it is asked afterwards about each who seemed so when this peer expelled it. And it is
//! told of the fellow guests who went ahead on a long invite, or it would turn them away now that the invite is closed.

mod found;

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::{Reply, Tag};
use serde::{Deserialize, Serialize};
use wire::{Branch, Bytes, CodeId, Invite, Lineage, MAX_DEPTH, PeerId, Permit, Screening, Terms, Time, decode, encode};

use self::found::{Found, describe, find};
use crate::admission::Walk;
use crate::cell::{Listing, MAX_LABEL, MAX_USES, State, tree};
use crate::disk::{Record, Waiter};
use crate::env::Env;
use crate::lineages::Scope;
use crate::message::{CellRequest, Expulsion, InviteRequest};
use crate::net::Net;
use crate::{ClientId, Peer};

const ASK_AGAIN: Duration = Duration::from_secs(1);
/// How long the cell is waited for: by a request that can do without it, and by one that cannot.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(12));
/// Nobody waits for a review, and its cell may be away for days.
const REVIEW_AGAIN: Duration = Duration::from_secs(10);
/// The cell may lack the invite until one of its guests returns, which may be never.
const SPARE_AGAIN: Duration = Duration::from_secs(60);
const MAX_OPEN: usize = 64;
/// As many as a cell records for one maker. Any more can be withdrawn by their text.
const MAX_UNRECORDED: usize = 600;
/// A forecast is answered with what has been found by then, for a client waits only 13 s.
const WALK_FOR: Duration = Duration::from_secs(10);
/// Of the guests who go with their invite. It is as many as a public link lists, and a world keeps 1,024 expulsions.
const MAX_NAMED: usize = 40;
const VISITS_AT_ONCE: usize = 16;

const UNRECORDED: &str = "nothing was withdrawn: that is a long invite which its cell has yet to hear of. Withdraw it by its \
                          whole text, or once its maker has been online";

const UNCONFIRMED_GUEST: &str = "no invite was made: you came by a long invite, and your inviter's home cell has yet to \
                                 confirm that. Try again once that cell answers";

const NO_ROOM: &str = "this expulsion was not made: the world keeps no more, and it would undo one of your own. Ask the \
                       founder or a moderator for a ban, or have somebody else above that guest expel it";

#[derive(Default)]
pub(crate) struct Requests {
    open: Vec<Request>,
    serial: u32,
    wake: Option<Time>,
    /// The expulsions whose review has ended in this run.
    reviewed: BTreeSet<(Branch, PeerId)>,
    spared: Vec<Spared>,
    /// A long invite's permit is brought to its cell, so that it can be listed and withdrawn before it is used.
    unrecorded: Vec<Permit>,
}

/// A fellow of a guest whom this peer has expelled, and whom the maker's home cell is not known to have recorded.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spared {
    maker: PeerId,
    invite: Branch,
    guest: PeerId,
}

struct Request {
    /// `None` once it has been answered.
    asker: Option<(ClientId, Tag)>,
    serial: u32,
    maker: PeerId,
    task: Task,
    tries: u32,
    began: Time,
    next: Time,
}

pub(crate) enum Task {
    /// It waits for this peer to be admitted.
    Make {
        terms: Terms,
        screening: Screening,
        long: bool,
    },
    /// With the permit.
    Record(Box<Invite>),
    /// Has the permits of long invites recorded.
    RecordLate,
    List,
    /// Has a long invite's permit recorded, and then withdraws it.
    Revoke(Box<Permit>, Branch),
    /// With the id of its code, once that is known.
    Withdraw(Branch, Option<CodeId>),
    Expel(Branch, Option<PeerId>),
    /// Expels the whole invite, unless the cell has recorded another guest than this expelled one.
    Review(Branch, PeerId),
    /// Has those recorded who were [`Spared`]. With the id of the invite's code, once that is known.
    Spare(Branch, Option<CodeId>),
    /// It asks no cell itself, but opens a visit to each maker.
    Forecast(Box<Walk>),
    /// Lists a maker's invites for the forecast with this serial.
    Visit(u32),
}

impl Requests {
    pub fn load(spared: Option<&Bytes>, permits: Option<&Bytes>) -> Self {
        let unrecorded = permits.and_then(|it| decode(it).ok()).unwrap_or_default();
        Self { spared: spared.and_then(|it| decode(it).ok()).unwrap_or_default(), unrecorded, ..Self::default() }
    }

    fn write_permits(&self, env: &mut Env) {
        env.disk.put_casually(Record::Permits, encode(&self.unrecorded));
        env.disk.hurry();
    }

    fn write_spared(&self, env: &mut Env) {
        env.disk.put_casually(Record::Spared, encode(&self.spared));
        env.disk.hurry();
    }

    pub fn begin(&mut self, net: &mut Net, asker: (ClientId, Tag), maker: PeerId, task: Task) {
        if matches!(&task, Task::Make { terms, .. } if terms.uses > Some(MAX_USES)) {
            let why =
                format!("an invite counts at most {MAX_USES} uses. Make one without a limit, and withdraw it later");
            return fail(net, Some(asker), &why);
        }
        if self.open.len() >= MAX_OPEN {
            match self.open.iter().position(|request| request.asker.is_none()) {
                Some(answered) => _ = self.open.remove(answered),
                None => return fail(net, Some(asker), "too many requests are waiting; try again"),
            }
        }
        self.open(net, Some(asker), maker, task);
    }

    /// It leaves room for clients. The rest follow as these end.
    pub(super) fn begin_reviews(&mut self, net: &mut Net) {
        let is_admitted = net.lineages.is_admitted(net.me.id);
        let own = net.lineages.expulsions.to_review(net.me.id);
        for (maker, branch, guest) in
            Vec::from_iter(own.map(|(it, key, guest, _)| (it.peer(), it.branch_of(key), guest)))
        {
            let is_open = |it: &Request| matches!(it.task, Task::Review(of, whom) if (of, whom) == (branch, guest));
            let is_due = !self.reviewed.contains(&(branch, guest)) && !self.open.iter().any(is_open);
            if is_admitted && is_due && self.open.len() < MAX_OPEN / 2 {
                self.open(net, None, maker, Task::Review(branch, guest));
            }
        }
        if is_admitted && !self.unrecorded.is_empty() && !self.open.iter().any(|it| matches!(it.task, Task::RecordLate))
        {
            self.open(net, None, net.me.id, Task::RecordLate);
        }
        for Spared { maker, invite, .. } in self.spared.clone() {
            let is_open = self.open.iter().any(|it| matches!(it.task, Task::Spare(of, _) if of == invite));
            if is_admitted && !is_open && self.open.len() < MAX_OPEN / 2 {
                self.open(net, None, maker, Task::Spare(invite, None));
            }
        }
    }

    fn open(&mut self, net: &mut Net, asker: Option<(ClientId, Tag)>, maker: PeerId, task: Task) {
        self.serial = self.serial.wrapping_add(1).max(net.rng.u32(..1 << 31));
        let (serial, now) = (self.serial, net.now);
        self.open.push(Request { asker, serial, maker, task, tries: 0, began: now, next: now });
        self.wake = Some(now);
    }

    /// This peer has been admitted, or has found the way to a cell.
    pub fn hurry(&mut self, net: &Net, cell: Option<wire::CellId>) {
        for request in &mut self.open {
            if cell.is_none_or(|cell| cell == tree::home_of(&net.world, request.maker)) {
                (request.next, self.wake) = (net.now, Some(net.now));
            }
        }
    }

    /// That peer has just shown its lineage.
    pub(super) fn on_lineage(&mut self, now: Time, peer: PeerId) {
        for request in &mut self.open {
            if let Task::Forecast(walk) = &mut request.task
                && walk.note_shown(peer)
            {
                (request.next, self.wake) = (now, Some(now));
            }
        }
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }
}

impl Peer {
    pub(super) fn withdraw_long(&mut self, asker: (ClientId, Tag), text: &str) {
        let permit = text.parse::<Invite>().ok().and_then(|it| it.permit);
        let Some((maker, permit)) = permit.and_then(|it| Some((it.verify(&self.env.net.world)?, it))) else {
            return fail(&mut self.env.net, Some(asker), "that is no long invite of this world");
        };
        if maker.peer() != self.env.net.me.id && self.is_replaced_first_key() {
            return self.refuse_replaced(asker.0, asker.1);
        }
        let branch = maker.branch_of(permit.stub.grant.key);
        self.requests.begin(&mut self.env.net, asker, maker.peer(), Task::Revoke(permit, branch));
    }

    pub(super) fn tend_requests(&mut self) {
        let now = self.env.net.now;
        // The others stay in the list meanwhile, or an expulsion would begin their reviews a second time.
        while let Some(due) = self.requests.open.iter().position(|request| request.next <= now) {
            let mut request = self.requests.open.remove(due);
            if self.pursue(&mut request) {
                self.requests.open.push(request);
            }
        }
        self.requests.wake = self.requests.open.iter().map(|request| request.next).min();
    }

    /// Returns whether it is still open.
    fn pursue(&mut self, request: &mut Request) -> bool {
        let (now, me, maker) = (self.env.net.now, self.env.net.me.id, request.maker);
        let (waited, is_admitted) = (now - request.began, self.env.net.lineages.is_admitted(me));
        request.next = now + ASK_AGAIN;
        if !is_admitted {
            let is_hopeless = waited >= PATIENCE.1 || self.applicant.as_ref().is_none_or(|it| it.rejection.is_some());
            let why = self.admission().to_string();
            fail(&mut self.env.net, request.asker.filter(|_| is_hopeless), &why);
            return !is_hopeless;
        }
        if let Task::Forecast(_) = request.task {
            return self.walk_on(request);
        }
        // Its own invite may have been withdrawn, and its guests' cells would never ask about that.
        if matches!(request.task, Task::Make { .. }) && self.applicant.as_ref().is_some_and(|it| it.has_gone_ahead) {
            fail(&mut self.env.net, request.asker.filter(|_| waited >= PATIENCE.1), UNCONFIRMED_GUEST);
            return waited < PATIENCE.1;
        }
        let mut is_long = waited >= PATIENCE.0;
        if let Task::Make { terms, screening, long } = &request.task {
            let Some(invite) = self.screened_invite(terms.clone(), *screening) else {
                let why = format!("you are {MAX_DEPTH} invites from the founder, which is the most. Ask your inviter");
                fail(&mut self.env.net, request.asker, &why);
                return false;
            };
            (is_long, request.task) = (is_long || *long, Task::Record(Box::new(invite)));
        }
        let ask = match &request.task {
            Task::Record(invite) if let Some(permit) = &invite.permit => {
                // Its holder could sign for itself, so limits would bind only unaltered code.
                let Terms { uses, expires, .. } = permit.stub.terms;
                if is_long && uses.is_none() && expires.is_none() {
                    reply(&mut self.env.net, request.asker.take(), |tag| Reply::Invite {
                        tag,
                        invite: invite.to_string(),
                        link: invite.link(),
                    });
                    self.requests.unrecorded.insert(0, Permit::clone(permit));
                    self.requests.unrecorded.truncate(MAX_UNRECORDED);
                    self.requests.write_permits(&mut self.env);
                    self.requests.begin_reviews(&mut self.env.net);
                    return false;
                }
                InviteRequest::Record(permit.clone())
            }
            Task::RecordLate => match self.requests.unrecorded.last() {
                Some(permit) => InviteRequest::Record(Box::new(permit.clone())),
                None => return false,
            },
            Task::Revoke(permit, _) => InviteRequest::Record(permit.clone()),
            Task::List | Task::Expel(..) | Task::Visit(_) if waited >= PATIENCE.0 => {
                return self.conclude(request, None);
            }
            Task::Withdraw(_, Some(code)) => InviteRequest::Withdraw(maker, *code),
            Task::Spare(branch, Some(code))
                if let Some(spared) = self.requests.spared.iter().find(|it| it.invite == *branch) =>
            {
                InviteRequest::Spare(maker, *code, spared.guest)
            }
            _ => InviteRequest::List(maker),
        };
        let cell = tree::home_of(&self.env.net.world, maker);
        if let Task::Review(..) | Task::RecordLate = request.task {
            request.next = now + waited.clamp(ASK_AGAIN, REVIEW_AGAIN);
        } else if let Task::Spare(..) = request.task {
            request.next = now + (waited / 4).clamp(ASK_AGAIN, SPARE_AGAIN);
        } else if waited >= PATIENCE.1 {
            let why = format!("the hosts of cell {cell}, which keeps these invites, did not answer; try again later");
            fail(&mut self.env.net, request.asker, &why);
            return false;
        }
        self.env.request(cell, CellRequest::Invites(request.serial, ask));
        if request.tries > 0 {
            self.env.doubt(cell);
        }
        request.tries += 1;
        true
    }

    /// Returns whether the forecast is still open.
    fn walk_on(&mut self, request: &mut Request) -> bool {
        let (net, requests) = (&mut self.env.net, &mut self.requests);
        let Task::Forecast(walk) = &mut request.task else { return false };
        let is_visit = |it: &Request| matches!(it.task, Task::Visit(of) if of == request.serial);
        let visits = requests.open.iter().filter(|it| is_visit(it)).count();
        // It leaves room for clients.
        let room = VISITS_AT_ONCE.saturating_sub(visits).min((MAX_OPEN - 8).saturating_sub(requests.open.len()));
        let makers = Vec::from_iter(std::iter::from_fn(|| walk.next_maker()).take(room));
        let is_done = visits == 0 && room > 0 && makers.is_empty() && !walk.question(net);
        if is_done || net.now - request.began >= WALK_FOR {
            requests.open.retain(|it| !is_visit(it));
            let forecast = walk.forecast(&net.lineages);
            reply(net, request.asker, |tag| Reply::Forecast { tag, forecast });
            return false;
        }
        makers.into_iter().for_each(|maker| requests.open(net, None, maker, Task::Visit(request.serial)));
        true
    }

    /// `listing` is what the cell has answered, if it has.
    fn end_visit(&mut self, forecast: u32, maker: PeerId, listing: Option<&Listing>) {
        let (env, requests) = (&self.env, &mut self.requests);
        let Some(request) = requests.open.iter_mut().find(|it| it.serial == forecast) else { return };
        let Task::Forecast(walk) = &mut request.task else { return };
        for (branch, invite) in find(&env.net, maker, listing) {
            walk.note_invite(invite.maker.clone(), describe(env, &self.friends, branch, invite));
        }
        if listing.is_some() {
            walk.note_answer(maker);
        }
        (request.next, requests.wake) = (env.net.now, Some(env.net.now));
        // One host answers only so many a second, so the rest are not given up while answers come.
        let is_behind = |it: &&mut Request| listing.is_some() && matches!(it.task, Task::Visit(of) if of == forecast);
        requests.open.iter_mut().filter(is_behind).for_each(|visit| visit.began = env.net.now);
    }

    pub(super) fn on_invites(&mut self, cell: wire::CellId, serial: u32, listing: &Listing) {
        let (net, open) = (&mut self.env.net, &mut self.requests.open);
        let is_it = |it: &mut Request| it.serial == serial && tree::home_of(&net.world, it.maker) == cell;
        let Some(mut request) = open.extract_if(.., is_it).next() else { return };
        let lists = |code| listing.makers.iter().flat_map(|it| &it.invites).any(|it| it.stub.code == code);
        // The cell takes no permit of a maker who has been expelled.
        let can_be_recorded = |net: &Net, permit: &Permit| {
            let is_in =
                permit.maker.verify(&net.world).is_some_and(|it| net.lineages.expulsions.expeller(&it).is_none());
            is_in && !listing.is_full && !lists(permit.stub.code)
        };
        let is_open = match &request.task {
            Task::RecordLate => {
                if self.requests.unrecorded.extract_if(.., |it| !can_be_recorded(net, it)).count() > 0 {
                    (request.began, request.next, request.tries) = (net.now, net.now, 0);
                    self.requests.write_permits(&mut self.env);
                }
                true
            }
            Task::Revoke(permit, _) if can_be_recorded(net, permit) => true,
            &Task::Revoke(_, branch) => {
                request.task = Task::Withdraw(branch, None);
                self.conclude(&mut request, Some(listing))
            }
            Task::Record(invite) => {
                let (is_recorded, is_full) = (lists(invite.code.id()), listing.is_full);
                if is_recorded {
                    let invite = Invite { permit: None, ..Invite::clone(invite) };
                    reply(net, request.asker, |tag| Reply::Invite {
                        tag,
                        invite: invite.to_string(),
                        link: invite.link(),
                    });
                } else if is_full {
                    fail(net, request.asker, "your home cell has no room for more invites. Ask a friend to make one");
                }
                !is_recorded && !is_full
            }
            &Task::Review(branch, guest) => return self.review(request.maker, branch, guest, listing),
            Task::Spare(..) => self.spare(&mut request, listing),
            _ => self.conclude(&mut request, Some(listing)),
        };
        if is_open {
            self.requests.wake = Some(self.requests.wake().min(request.next));
            self.requests.open.push(request);
        }
    }

    /// Keys that the cell has not recorded are no reason to spare the invite: the guest may have signed them.
    fn review(&mut self, maker: PeerId, branch: Branch, guest: PeerId, listing: &Listing) {
        self.requests.reviewed.insert((branch, guest));
        let net = &self.env.net;
        let recorded = find(net, maker, Some(listing)).remove(&branch).and_then(|it| it.recorded);
        let has_no_other = recorded.is_none_or(|it| it.guests.iter().all(|(it, _)| *it == guest));
        let verdict = if has_no_other { Scope::WithInvite } else { Scope::Named };
        let is_it = |&(it, key, named, _): &(&Lineage, _, _, _)| (it.branch_of(key), named) == (branch, guest);
        let own = net.lineages.expulsions.to_review(net.me.id).find(is_it);
        if let Some((maker, key, ..)) = own.filter(|&(.., scope)| has_no_other || scope == Scope::Suspending) {
            self.publish_expulsions(vec![Expulsion::sign_with(verdict, &net.identity, maker, key, Some(guest))]);
        }
        self.requests.begin_reviews(&mut self.env.net);
    }

    /// Returns whether any of the invite's spared guests can still be recorded, and has yet to be.
    fn spare(&mut self, request: &mut Request, listing: &Listing) -> bool {
        let (net, spared) = (&self.env.net, &mut self.requests.spared);
        let Task::Spare(branch, code) = &mut request.task else { return false };
        let Some(Found { recorded: Some(invite), is_full, .. }) =
            find(net, request.maker, Some(listing)).remove(branch)
        else {
            return true;
        };
        let is_hopeless = is_full || invite.is_public() || invite.rejection(net.date().as_secs()).is_some();
        let before = spared.len();
        spared.retain(|it| it.invite != *branch || !is_hopeless && !invite.has_guest(it.guest));
        let (has_progressed, is_open) = (spared.len() < before, spared.iter().any(|it| it.invite == *branch));
        if code.replace(invite.stub.code).is_none() || has_progressed {
            (request.began, request.next) = (net.now, net.now);
        }
        if has_progressed {
            self.requests.write_spared(&mut self.env);
        }
        is_open
    }

    /// An only guest goes with its whole invite, and so with any key that it has yet to bring. One with a known fellow
    /// goes alone, whatever is learned later. While the maker's home is silent, our own replica of it has to tell.
    fn scope(&self, invite: &Found, guest: PeerId, has_cell_answered: bool) -> Scope {
        if invite.guests.len() > 1 {
            return Scope::Named;
        } else if has_cell_answered {
            return Scope::WithInvite;
        }
        let (maker, chain) = (invite.maker.peer(), invite.maker.chain());
        let home = tree::home_of(&self.env.net.world, maker);
        let judge = |state: &State| {
            let mut invites = state.invites.of(maker).filter(|it| it.lineage == chain).flat_map(|it| &it.invites);
            let recorded = invites.find(|it| it.stub.grant.key == invite.key);
            match recorded.filter(|it| it.guests.iter().all(|(it, _)| *it == guest)) {
                // However old the replica is, the cell can have recorded no other.
                Some(it) if it.is_withdrawn || it.stub.terms.uses == Some(1) => Scope::WithInvite,
                // A fellow would have had to come since we lost touch, so any other key is likelier the guest's own.
                Some(_) if self.host.has_followed(home) => Scope::Suspending,
                _ => Scope::ToReview,
            }
        };
        self.host.read(&self.env, home, judge).unwrap_or(Scope::ToReview)
    }

    fn expel(&mut self, invite: &Found, guest: Option<PeerId>, has_cell_answered: bool) -> Result<(), &'static str> {
        let (net, maker, branch) = (&self.env.net, invite.maker.peer(), invite.maker.branch_of(invite.key));
        let by = &net.identity;
        if net.lineages.bans.is_stolen(by.id()) {
            return Err(
                "nobody was expelled: your key has been declared stolen, so its expulsions are void. Use `ban`",
            );
        }
        let expulsion = match guest.map(|guest| self.scope(invite, guest, has_cell_answered)) {
            Some(scope) => Expulsion::sign_with(scope, by, &invite.maker, invite.key, guest),
            None => Expulsion::sign(by, &invite.maker, invite.key, None),
        };
        let stamp = net.lineages.expulsions.stamp(by, &invite.maker, (branch, guest), net.lineages.bans.date);
        let signed = Vec::from_iter([expulsion].into_iter().chain(stamp));
        if !net.lineages.expulsions.has_room_for(&net.world, net.me.id, &signed) {
            return Err(NO_ROOM);
        }
        let is_unrecorded = |fellow: &&PeerId| {
            guest.is_some_and(|guest| guest != **fellow)
                && invite.recorded.is_none_or(|it| !it.is_public() && !it.has_guest(**fellow))
        };
        let fellows = invite.guests.iter().filter(is_unrecorded).map(|&guest| Spared { maker, invite: branch, guest });
        let fellows = Vec::from_iter(fellows.filter(|it| !self.requests.spared.contains(it)));
        if !fellows.is_empty() {
            self.requests.spared.extend(fellows);
            self.requests.write_spared(&mut self.env);
        }
        self.publish_expulsions(signed);
        self.requests.begin_reviews(&mut self.env.net);
        Ok(())
    }

    /// Only an expulsion that names a key bars it from older invites in a folder that knows nothing of the expelled one.
    fn name_the_expelled(&mut self, invite: &Found) {
        let (net, branch) = (&self.env.net, invite.maker.branch_of(invite.key));
        let (by, mut expulsions) = (&net.identity, Vec::new());
        for &guest in invite.guests.iter().take(MAX_NAMED) {
            expulsions.push(Expulsion::sign(by, &invite.maker, invite.key, Some(guest)));
            expulsions.extend(net.lineages.expulsions.stamp(
                by,
                &invite.maker,
                (branch, Some(guest)),
                net.lineages.bans.date,
            ));
        }
        // They are out already, which is not worth letting another back in.
        if net.lineages.expulsions.has_room_for(&net.world, net.me.id, &expulsions) {
            self.publish_expulsions(expulsions);
        }
    }

    /// Does what the cell's list allows, or without one, what the lineages that we know do. Returns whether it is still open.
    fn conclude(&mut self, request: &mut Request, listing: Option<&Listing>) -> bool {
        if let Task::Visit(forecast) = request.task {
            self.end_visit(forecast, request.maker, listing);
            return false;
        }
        let net = &mut self.env.net;
        let found = find(net, request.maker, listing);
        if let Task::Withdraw(branch, _) | Task::Expel(branch, _) = request.task {
            let guest = if let Task::Expel(_, guest) = request.task { guest } else { None };
            let invite =
                found.get(&branch).filter(|it| guest.is_none_or(|guest| it.is_public() || it.guests.contains(&guest)));
            let Some(invite) = invite.filter(|it| it.maker.passes_through(net.me.id)) else {
                let why = match (invite, listing) {
                    (Some(_), _) => "only the maker of that invite can do that, or somebody above them",
                    (None, Some(_)) => "there is no such invite, or it has no such guest",
                    (None, None) => {
                        "the cell that keeps that invite did not answer, and this peer has not met its guest"
                    }
                };
                fail(net, request.asker, why);
                return false;
            };
            match (&mut request.task, invite.recorded) {
                (Task::Withdraw(_, known), Some(recorded)) if !recorded.is_withdrawn => {
                    if known.replace(recorded.stub.code).is_none() {
                        request.next = net.now;
                    }
                    return true;
                }
                (Task::Withdraw(..), Some(_)) => {}
                (Task::Withdraw(..), None) => {
                    let Some(permit) = self
                        .requests
                        .unrecorded
                        .iter()
                        .find(|it| it.stub.grant.key == invite.key && listing.is_some_and(|it| !it.is_full))
                    else {
                        fail(net, request.asker, UNRECORDED);
                        return false;
                    };
                    request.task = Task::Revoke(Box::new(permit.clone()), branch);
                    return true;
                }
                _ => {
                    if let Err(why) = self.expel(invite, guest, listing.is_some()) {
                        fail(&mut self.env.net, request.asker, why);
                        return false;
                    }
                    if guest.is_none() {
                        self.name_the_expelled(invite);
                    }
                    if let Some((Err(message), (client, tag))) = guest.map(|it| self.follow(it)).zip(request.asker) {
                        self.env.disk.wait(Waiter::Reply(client, Box::new(Reply::Error { tag: Some(tag), message })));
                        return false;
                    }
                }
            }
        }
        let invites = found.into_iter().map(|(branch, it)| describe(&self.env, &self.friends, branch, it)).collect();
        if let Some((client, tag)) = request.asker {
            let reply = Reply::Invitations { tag, invites, is_complete: listing.is_some(), is_unconfirmed: false };
            match request.task {
                Task::Expel(..) => self.filer.confirm(self.env.net.now, request.began, (client, tag), reply),
                _ => self.env.disk.wait(Waiter::Reply(client, Box::new(reply))),
            }
        }
        false
    }

    /// Expels a guest from the invite that it has moved to, if it has. [`Walk`] foretells this.
    fn follow(&mut self, guest: PeerId) -> Result<(), String> {
        let net = &self.env.net;
        let Some(shown) = net.lineages.of(guest).filter(|_| net.lineages.is_admitted(guest)) else { return Ok(()) };
        match shown.inviter().and_then(|maker| find(net, maker.peer(), None).remove(&shown.branch()?)) {
            Some(invite) if invite.maker.passes_through(net.me.id) => {
                self.expel(&invite, Some(guest), false).map_err(|why| {
                    format!(
                        "player {guest:.8} has lost one place below you, but plays on by another invite, where {why}"
                    )
                })
            }
            _ => Err(format!(
                "player {guest:.8} has lost its place below you, with all whom it invited from there. But it was last \
                 seen under an invite that is not below you, and plays on by that unless it has moved since. Ask that \
                 invite's maker, player {:.8}, or somebody above",
                shown.inviter().unwrap_or(shown).peer()
            )),
        }
    }

    /// A long invite, whose permit is in no cell yet. `None` if this peer cannot invite.
    pub fn invite(&mut self, terms: Terms) -> Option<Invite> {
        self.screened_invite(terms, Screening::None)
    }

    fn screened_invite(&mut self, mut terms: Terms, screening: Screening) -> Option<Invite> {
        let Env { net, secrets, .. } = &mut self.env;
        let own = net.lineages.own.as_ref().filter(|own| own.depth() < MAX_DEPTH)?;
        terms.label = terms.label.chars().take(MAX_LABEL).collect();
        let last_expulsion = net.lineages.expulsions.last_date();
        let (code, permit) = Permit::issue_with(&net.identity, own, terms, screening, last_expulsion, secrets);
        Some(self.invite_with(code, permit))
    }
}

fn reply(net: &mut Net, asker: Option<(ClientId, Tag)>, reply: impl FnOnce(Tag) -> Reply) {
    if let Some((client, tag)) = asker {
        net.reply(client, reply(tag));
    }
}

fn fail(net: &mut Net, asker: Option<(ClientId, Tag)>, message: &str) {
    reply(net, asker, |tag| Reply::Error { tag: Some(tag), message: message.into() });
}
