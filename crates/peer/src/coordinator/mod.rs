//! What the coordinator of a cell that is awake does: it turns requests into commands, proposes them, and passes on
//! what they come to once they are committed.
//!
//! Nothing here needs to survive. A new coordinator rebuilds its outbox from the cell's state, and everybody who was
//! waiting for the old one asks again. Nothing is ever said on the strength of a proposal, only of an applied entry, so
//! a coordinator that has been deposed without knowing it can be slow but not wrong. Even its [`drafts`] count only on a majority's word.

mod actions;
mod answers;
mod applied;
mod arrivals;
mod audience;
mod births;
mod cascade;
mod cuts;
mod drafts;
mod early;
mod exports;
mod homes;
mod imports;
mod invites;
mod load;
mod mail;
mod moderation;
mod neighbours;
mod outbox;
mod pacing;
mod proposals;
mod queue;
mod receipt_senders;
mod reservations;
mod sessions;
mod snapshots;
mod standby;
mod switch;
mod thaw;
mod throttle;
mod transfers;
mod tree;
mod trials;
mod turns;

use std::collections::VecDeque;
use std::time::Duration;

use group::Group;
use link::Vitals;
use protocol::Tag;
use wire::{CellId, Contact, Epoch, Index, Map, PeerId, PlayerId, Set, Tick, Time, Version};

use self::actions::Asking;
use self::arrivals::Arrivals;
use self::audience::Audience;
use self::births::Birth;
use self::cascade::Cascade;
use self::drafts::Drafts;
use self::early::EarlyActions;
use self::exports::Exports;
use self::imports::Imports;
use self::neighbours::Neighbours;
use self::outbox::CellOutbox;
use self::pacing::Pacing;
use self::queue::Queue;
pub(crate) use self::reservations::say_fit;
use self::standby::Announcement;
use self::thaw::Custodian;
pub(crate) use self::thaw::VISIT_EVERY;
use self::transfers::Crossing;
use crate::cell::{Clock, Command, FencingToken, Login, Ordinal, RequestKey, State, TransferNumber};
use crate::env::Env;
use crate::feed::EventBatch;
use crate::message::{CellMessage, CellRequest, Hint, ThawTalk};
use crate::sizes::CROWD;

/// Commands waiting to be proposed. Past this no action is taken.
const FULL_QUEUE: usize = 4096;
/// More than one hiccup of a healthy machine loses.
const SUSPECT_LATENESS: Duration = Duration::from_millis(150);
const MAX_AUDITS: usize = 16;
/// Nobody knows where a rush will end, and an arrival costs as much as a hundred actions. So it is taken for a large crowd.
pub(crate) const RUSH_FORECAST: usize = 1500;

/// What a coordinator works with.
pub(crate) struct Desk<'a> {
    pub env: &'a mut Env,
    pub group: &'a mut Group,
    pub state: &'a State,
    pub clock: &'a Clock,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Repeatable {
    SessionRequest(PeerId, u32),
    Reservation(PlayerId),
    Arrival(CellId, TransferNumber),
    Takeover(PlayerId),
    /// From, and to.
    Mail(PlayerId, PlayerId),
}

/// A question that changes nothing, and so needs no command. But its answer must be current, so it waits until an entry
/// that was proposed after it has been applied.
enum Question {
    Audit(Tag),
    Snapshot(Tag),
    Cut(Tag, crate::cell::Cut),
    SessionRequest {
        login: Login,
        asked: u32,
        config: Index,
        fresh_at: Option<Version>,
        needs_view: bool,
    },
    Invites {
        serial: u32,
        maker: PeerId,
    },
    Admission(PeerId, wire::CodeId),
    Inbox(Tag),
    /// Of this signer.
    LastPages(Tag, wire::PeerId),
    Order(Box<switch::OrderQuestion>),
    EndOfTurn(Repeatable),
    Mail(Tag, Box<crate::cell::Posting>),
    Login {
        login: Login,
        asked: u32,
        signature: Box<wire::Signature>,
    },
}

/// What a question waits for.
#[derive(Clone, Copy)]
enum Awaited {
    /// The entry that takes the last of so many commands at the head of the queue.
    Commands(usize),
    Entry(Index),
}

pub(crate) struct Coordinator {
    cell: CellId,
    epoch: Epoch,
    audience: Audience,
    arrivals: Arrivals,
    announcement: Announcement,
    pub answers: answers::Answers,
    queue: VecDeque<Command>,
    queued_bytes: usize,
    /// When the queue must be proposed, even if it is empty. Commands that nobody waits for do not bring this forward.
    propose_by: Time,
    pacing: Pacing,
    throttle: throttle::Throttle,
    traffic: load::Traffic,
    pub cascade: Cascade,
    drafts: Drafts,
    panics: trials::Panics,
    /// The tick of the last proposal.
    stamped: Tick,
    proposed_order: wire::Rank,
    /// The number of the last that the cell holds, and that has been passed to this peer.
    last_ruling: u64,
    /// Session requests, reservations and arrivals that are queued or proposed, so that their repeats are not.
    under_way: Set<Repeatable>,
    /// The same for actions.
    undecided: Map<FencingToken, Vec<(RequestKey, Ordinal)>>,
    early: EarlyActions,
    crossings: Map<PlayerId, Crossing>,
    outbox: CellOutbox,
    exports: Exports,
    imports: Imports,
    cutting: cuts::Cutting,
    births: Map<CellId, Birth>,
    pub custodian: Custodian,
    questions: Vec<(Contact, Question, Awaited)>,
    /// The latest, to know a repeat by.
    snapshot_requests: Vec<(PeerId, Tag)>,
    neighbours: Neighbours,
    sought_homes: homes::SoughtHomes,
    committed_at: Option<Time>,
    /// Whether the last batch had any.
    had_events: bool,
    /// When an entry last made a chunk.
    pub sealed_at: Option<Time>,
    applicants: Queue,
    /// A much stronger peer is on its way into the group.
    pub awaits_relief: bool,
    /// That peer, if travellers wait for it.
    pub relief: Option<Contact>,
}

impl Coordinator {
    /// `recent` are the last batches that this member applied, oldest first, which some watchers may have missed.
    pub fn new(desk: &mut Desk, recent: VecDeque<EventBatch>) -> Self {
        let (now, cell, epoch) = (desk.env.net.now, desk.state.id(), desk.group.epoch());
        let (net, players) = (&mut desk.env.net, desk.state.game.present_count());
        // The crowd may have buried our predecessor, and we may have no more processor time than it had.
        let is_late = |it: &group::Member| {
            net.links.lateness(now, it.contact.id) >= SUSPECT_LATENESS
                || net.site(it.contact.id).computing_ms(players) > 0
        };
        if players >= CROWD && !net.processor.is_proven(now) && desk.group.config().voters().any(is_late) {
            net.doubt_processor(players as u32 * pacing::CALL_DATAGRAMS);
        }
        let mut coordinator = Self {
            cell,
            epoch,
            audience: Audience::inherit(&mut desk.env.net, desk.state, epoch),
            arrivals: Arrivals::default(),
            announcement: Announcement::default(),
            answers: Default::default(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            propose_by: Time::NEVER,
            pacing: Pacing::new(now),
            throttle: Default::default(),
            traffic: Default::default(),
            cascade: Cascade::default(),
            drafts: Drafts::default(),
            panics: Default::default(),
            stamped: desk.state.game.tick(),
            proposed_order: Default::default(),
            last_ruling: 0,
            under_way: Set::default(),
            undecided: Map::default(),
            early: EarlyActions::default(),
            crossings: Map::default(),
            outbox: CellOutbox::left_in(now, desk.state),
            exports: Exports::default(),
            imports: Imports::default(),
            cutting: Default::default(),
            births: Map::default(),
            custodian: Custodian::left_in(desk),
            questions: Vec::new(),
            snapshot_requests: Vec::new(),
            neighbours: Neighbours::new(now),
            sought_homes: Default::default(),
            committed_at: None,
            had_events: false,
            sealed_at: None,
            applicants: Queue::new(now),
            awaits_relief: false,
            relief: None,
        };
        if !recent.is_empty() {
            coordinator.root_feed(desk);
            desk.env.feeds.recall(&desk.env.net, cell, epoch, recent);
        }
        coordinator.feed_inherited(desk);
        coordinator
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn crowd(&self) -> usize {
        self.audience.len()
    }

    pub fn feeds_directly(&self, peer: PeerId) -> Option<bool> {
        self.audience.is_direct(peer)
    }

    pub fn forecast(&self) -> usize {
        self.audience.forecast().max(RUSH_FORECAST * usize::from(self.arrivals.is_rush))
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.throttle.is_full(now)
    }

    pub fn stream_kbit(&self) -> u32 {
        self.audience.stream_kbit
    }

    pub fn watchers(&self) -> impl Iterator<Item = Contact> {
        self.audience.watchers()
    }

    /// The watchers, any of whom might make a better coordinator.
    pub fn candidates(&self) -> impl Iterator<Item = (Contact, Vitals)> {
        self.audience.candidates()
    }

    /// The commands that have yet to be proposed.
    pub fn queued(&self) -> impl Iterator<Item = &Command> {
        self.queue.iter()
    }

    pub fn is_idle(&self) -> bool {
        self.audience.is_empty()
            && self.arrivals.is_idle()
            && self.queue.is_empty()
            && self.outbox.is_empty()
            && self.births.is_empty()
            && self.custodian.is_idle()
            && self.questions.is_empty()
            && self.applicants.is_idle()
    }

    pub fn on_request(&mut self, desk: &mut Desk, from: Contact, request: CellRequest) {
        let (now, player) = (desk.env.net.now, desk.env.net.player_at(from.id));
        match request {
            // Only a peer with altered code sends these.
            CellRequest::Act { action, .. } if desk.env.game.check_length(&action, false).is_err() => {}
            CellRequest::Mail(_, it) if desk.env.game.check_length(&it.mail.action, true).is_err() => {}
            CellRequest::Act { login, key, sequence, action, is_astray, is_repeat, signature, waited_ms, way } => {
                let fresh = !self.crossings.contains_key(&player);
                if let Some(way) = way.filter(|_| desk.state.session(player).is_some())
                    && let Some(Ok(to)) = desk.state.game.destination(player, &action)
                    && desk.env.routes.vouched(now, to).is_none()
                    // The copy that a standby has held brought no way.
                    && (fresh || desk.env.routes.coordinator(to).is_none())
                {
                    desk.env.routes.learn(&mut desk.env.net, to, from, way.into_hearsay());
                }
                let waited = Duration::from_millis(waited_ms.into());
                let action = (!is_astray).then_some(action);
                self.on_act(
                    desk,
                    Asking { player, peer: from, login, key, sequence, action, is_repeat, signature, waited },
                );
            }
            CellRequest::Goodbye(login) => self.on_goodbye(desk, from, login),
            CellRequest::Stay if desk.state.session(player).is_none() => self.redirect(desk, from),
            CellRequest::Stay => self.audience.hear(&mut desk.env.net, from),
            CellRequest::Enter(entrance) if self.costs_nothing(desk, from, &entrance) => {
                self.on_enter(desk, from, *entrance)
            }
            CellRequest::Enter(_) | CellRequest::Starved(_) if desk.env.net.is_backed_up() => {
                if desk.state.game.is_present(player) {
                    self.audience.touch(now, from);
                }
            }
            CellRequest::Starved(relay) => self.audience.on_starved(&mut desk.env.net, from.id, relay),
            CellRequest::Gauged(vitals) => self.audience.on_gauged(&mut desk.env.net, from.id, vitals),
            // All the rest are repeated by those who need them.
            _ if self.queue.len() + self.questions.len() >= 2 * FULL_QUEUE => {}
            CellRequest::Expect { from: home, hint, vitals } => self.on_expect(desk, from, vitals, (home, hint)),
            CellRequest::Invited(home) => self.on_invited(desk, from, home),
            CellRequest::Enter(entrance) => self.on_enter(desk, from, *entrance),
            CellRequest::Audit(_) | CellRequest::Snapshot(_) | CellRequest::Cut(..)
                if self
                    .questions
                    .iter()
                    .filter(|(_, it, _)| matches!(it, Question::Audit(_) | Question::Snapshot(_) | Question::Cut(..)))
                    .count()
                    >= MAX_AUDITS => {}
            CellRequest::Audit(tag) => self.ask(now, from, Question::Audit(tag)),
            CellRequest::Snapshot(tag) => self.on_snapshot_request(&desk.env.net, from, tag),
            CellRequest::Cut(tag, cut) => self.on_cut_request(desk, from, tag, cut),
            CellRequest::Mail(serial, mail) => self.on_mail(desk, from, serial, mail),
            CellRequest::Thaw(ward, ThawTalk::Ask) if ward == self.cell => {
                if desk.group.config().on_peer(from.id).is_some() {
                    self.propose_by = now;
                }
            }
            CellRequest::Thaw(ward, talk) => self.custodian.on_talk(desk, from, ward, talk),
            CellRequest::Moderation(serial, request) => self.on_moderation(desk, from, serial, request),
            CellRequest::Order { serial, last, next } => self.on_order(desk, from, serial, last, next),
            CellRequest::AskApproval(name) => self.on_newcomer(desk, from, &name),
            CellRequest::Apply(application) => self.on_application(desk, from, *application),
            CellRequest::Invites(serial, request) => self.on_invite_request(desk, from, serial, request),
            CellRequest::Approach { from: source, id, .. } => self.on_approach(desk, from, source, id),
            CellRequest::Relayed { from: source, hint, traveller, id } => {
                self.on_relayed(desk, from, (source, hint), traveller, id)
            }
            CellRequest::Unanswered(complaint) => self.on_complaint(desk, player, complaint),
            CellRequest::IsBorn(child) => births::tell_if_born(desk, from, self.cell, child),
            CellRequest::CreateChild(child, leads) => self.on_create_child(desk, from, child, &leads),
            CellRequest::FromCell { from: cell, hint, body } if desk.env.net.world.contains(cell) => {
                let epoch = hint.epoch;
                desk.env.routes.learn(&mut desk.env.net, cell, from, hint);
                self.on_cell_message(desk, cell, (from, epoch), body);
            }
            CellRequest::FromCell { .. } => {}
        }
    }

    fn send_to_cell(&self, desk: &mut Desk, to: CellId, body: CellMessage) -> bool {
        let mut is_sent = true;
        desk.env.alter(|lie, env| is_sent &= lie.tells_cell(env, self.cell, &body));
        let net = &desk.env.net;
        let hint = match &body {
            CellMessage::Offer { .. } | CellMessage::Moved(..) | CellMessage::Hello => net.hint_of(desk.group),
            // A source that a signpost has sent has put off hearing witnesses.
            CellMessage::Reserved { is_crowded: true, .. } if net.is_large_world() => net.hint_of(desk.group),
            // A new avatar comes without an offer.
            CellMessage::Deliver(delivery, _) if delivery.traveller.session.crossings == 0 => net.hint_of(desk.group),
            _ => Hint::of_coordinator(self.epoch, net.me),
        };
        is_sent && desk.env.request(to, CellRequest::FromCell { from: self.cell, hint, body })
    }

    /// Does what is due, and returns when more will be.
    pub fn tend(&mut self, desk: &mut Desk) -> Time {
        self.send_drafts(desk);
        self.review_load(desk);
        if let Some(lapsed) = self.audience.review(&mut desk.env.net, desk.group.config()) {
            lapsed.into_iter().for_each(|peer| self.log_out(desk, peer));
            let crew = self.audience.crew();
            if crew != desk.state.crew && self.queue.len() < FULL_QUEUE / 8 {
                self.submit_casually(desk.env.net.now, Command::Crew(crew));
            }
        }
        self.announce_standby(desk);
        let roll = self.audience.call_roll(&mut desk.env.net, &mut self.pacing);
        let crossings = self.tend_crossings(desk).min(self.tend_arrivals(desk));
        let early = self.early.expire(&mut desk.env.net, self.cell);
        self.tend_exports(desk);
        let outbox = self.send_outbox(desk);
        let births = self.tend_births(desk);
        let thaws = self.custodian.tend(desk);
        let applicants = self.applicants.tend(&desk.env.net);
        std::mem::take(&mut self.custodian.commands).into_iter().for_each(|it| self.submit(desk.env.net.now, it));
        self.tend_neighbours(desk);
        self.propose(desk)
            .min(self.audience.tend(&mut desk.env.net))
            .min(roll)
            .min(crossings)
            .min(early)
            .min(outbox)
            .min(births)
            .min(thaws)
            .min(applicants)
    }
}
