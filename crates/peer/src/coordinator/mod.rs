//! What the coordinator of a cell that is awake does: it turns petitions into commands, proposes them, and passes on
//! what they come to once they are committed.
//!
//! Nothing here needs to survive. A new coordinator rebuilds its errands from the cell's state, and everybody who was
//! waiting for the old one asks again. Nothing is ever said on the strength of a proposal, only of an applied entry, so
//! a coordinator that has been deposed without knowing it can be slow but not wrong.

mod audience;
mod births;
mod budget;
mod custodian;
mod errands;
mod invites;
mod transfers;
mod tree;

use std::collections::VecDeque;
use std::time::Duration;

use game::{Direction, Grid};
use group::Group;
use link::Vitals;
use protocol::{Outcome, Refusal, Tag};
use wire::{
    Bug, Bytes, CellId, Contact, Epoch, Index, Map, PeerId, PlayerId, Set, Signature, Tick, Time, Version, encode,
};

use self::audience::Audience;
use self::births::Birth;
use self::budget::{ARRIVAL_BYTES, Budget, KNOCK_BYTES};
use self::custodian::Custodian;
pub(crate) use self::custodian::VISIT_EVERY;
use self::errands::{Errand, Errands};
use self::transfers::Crossing;
use crate::Rare;
use crate::backup::Snapshot;
use crate::cell::{
    Applied, Badge, Clock, Command, Fact, Login, Proposal, RECORDED_ACTIONS, Recall, RequestKey, State, TransferNumber,
    tree as family,
};
use crate::env::{Batch, Env};
use crate::message::{Answer, Entrance, Hint, Petition, ThawTalk, Welcome, Word};

/// A watched cell commits at least this often, which shows its watchers that it is alive and what tick it is.
const QUIET: Duration = Duration::from_secs(1);
/// And with relays this often, so that their children can soon tell a dead relay from a quiet cell.
const QUIET_RELAYED: Duration = Duration::from_millis(150);
const MAX_ENTRY_BYTES: usize = 8 << 10;
/// Proposed and not yet committed.
const MAX_BACKLOG: u64 = 24;
/// Commands waiting to be proposed. Past the first figure a player may have two actions in, and past the second none.
const CROWDED_QUEUE: usize = 512;
const FULL_QUEUE: usize = 4096;
/// About how big a view is: in itself, and for each avatar in it.
const VIEW_BYTES: (usize, usize) = (4_000, 75);
const MAX_AUDITS: usize = 16;
/// Routes to the neighbours are checked this often, which is also often enough to keep their connections open.
const WARM_NEIGHBOURS: Duration = Duration::from_secs(12);

/// What a coordinator works with.
pub(crate) struct Desk<'a> {
    pub env: &'a mut Env,
    pub group: &'a mut Group,
    pub state: &'a State,
    pub clock: &'a Clock,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Repeatable {
    Knock(PlayerId, u32),
    Reservation(PlayerId),
    Arrival(CellId, TransferNumber),
}

/// A question that changes nothing, and so needs no command. But its answer must be current, so it waits until an entry
/// that was proposed after it has been applied.
enum Question {
    Audit(Tag),
    Snapshot(Tag),
    Knock { login: Login, asked: u32, roster: Index },
    Invites { serial: u32, maker: PeerId },
    Admission(PeerId, wire::CodeId),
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
    queue: VecDeque<Command>,
    /// When the queue must be proposed, even if it is empty. Commands that nobody waits for do not bring this forward.
    propose_by: Time,
    budget: Budget,
    /// The tick of the last proposal.
    stamped: Tick,
    /// Knocks, reservations and arrivals that are queued or proposed, so that their repeats are not.
    under_way: Set<Repeatable>,
    /// The same for actions.
    undecided: Map<Badge, Vec<RequestKey>>,
    crossings: Map<PlayerId, Crossing>,
    errands: Errands,
    births: Map<CellId, Birth>,
    pub custodian: Custodian,
    questions: Vec<(Contact, Question, Awaited)>,
    warm_at: Time,
    /// A much stronger peer is on its way into the group.
    pub awaits_relief: bool,
}

impl Coordinator {
    /// `recent` are the last batches that this member applied, oldest first, which some watchers may have missed.
    pub fn new(desk: &mut Desk, recent: VecDeque<Batch>) -> Self {
        let (now, cell, epoch) = (desk.env.net.now, desk.state.id(), desk.group.epoch());
        let coordinator = Self {
            cell,
            epoch,
            audience: Audience::inherit(&mut desk.env.net, desk.state, epoch),
            queue: VecDeque::new(),
            propose_by: Time::NEVER,
            budget: Budget::new(now),
            stamped: desk.state.game.tick(),
            under_way: Set::default(),
            undecided: Map::default(),
            crossings: Map::default(),
            errands: Errands::left_in(now, desk.state),
            births: Map::default(),
            custodian: Custodian::left_in(desk),
            questions: Vec::new(),
            warm_at: now,
            awaits_relief: false,
        };
        if !recent.is_empty() {
            coordinator.root_feed(desk);
            desk.env.feeds.recall(&desk.env.net, cell, epoch, recent);
        }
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
        self.audience.forecast()
    }

    pub fn stream_kbit(&self) -> u32 {
        self.audience.stream_kbit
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
            && self.queue.is_empty()
            && self.errands.is_empty()
            && self.births.is_empty()
            && self.custodian.is_idle()
            && self.questions.is_empty()
    }

    pub fn on_petition(&mut self, desk: &mut Desk, from: Contact, petition: Petition) {
        let now = desk.env.net.now;
        match petition {
            // Only a peer with altered code sends these.
            Petition::Act { action, .. } if desk.env.game.check_length(&action, false).is_err() => {}
            Petition::Mail(_, mail) if desk.env.game.check_length(&mail.action, true).is_err() => {}
            Petition::Act { login, key, action, is_astray, signature, waited_ms, way } => {
                let fresh = !self.crossings.contains_key(&from.id);
                if let Some(way) = way.filter(|_| fresh && desk.state.passport(from.id).is_some())
                    && let Some(Ok(to)) = desk.state.game.destination(from.id, &action)
                    && desk.env.routes.vouched(now, to).is_none()
                {
                    desk.env.routes.learn(&mut desk.env.net, to, from, way.into_hearsay());
                }
                self.on_act(desk, from, login, key, (!is_astray).then_some(action), signature);
                if let Some(crossing) = self.crossings.get_mut(&from.id).filter(|_| fresh) {
                    crossing.count_in(now, Duration::from_millis(waited_ms.into()));
                }
            }
            Petition::Goodbye => {
                self.audience.on_goodbye(&mut desk.env.net, from.id);
                self.log_out(desk, from.id);
            }
            Petition::Stay if desk.state.passport(from.id).is_none() => self.redirect(desk, from),
            Petition::Stay => self.audience.hear(&mut desk.env.net, from),
            Petition::Enter(_) | Petition::Starved(_) if desk.env.net.is_backed_up() => {
                if desk.state.game.is_present(from.id) {
                    self.audience.touch(now, from);
                }
            }
            Petition::Starved(relay) => self.audience.on_starved(&mut desk.env.net, from.id, relay),
            Petition::Gauged(vitals) => self.audience.on_gauged(from.id, vitals),
            // All the rest are repeated by those who need them.
            _ if self.queue.len() + self.questions.len() >= 2 * FULL_QUEUE => {}
            Petition::Enter(entrance) => self.on_enter(desk, from, *entrance),
            Petition::Audit(_) | Petition::Snapshot(_)
                if self
                    .questions
                    .iter()
                    .filter(|(_, it, _)| matches!(it, Question::Audit(_) | Question::Snapshot(_)))
                    .count()
                    >= MAX_AUDITS => {}
            Petition::Audit(tag) => self.ask(now, from, Question::Audit(tag)),
            Petition::Snapshot(tag) => self.ask(now, from, Question::Snapshot(tag)),
            Petition::Mail(serial, mail) => {
                let members = desk.group.roster().members.len() - 1;
                if desk.state.lead_to(mail.to).is_some()
                    && (self.audience.len() <= 1
                        || self.budget.admits(&desk.env.net, from.id, mail.action.len(), members))
                {
                    self.submit(now, Command::Mail(from, serial, mail));
                }
            }
            Petition::Thaw(ward, ThawTalk::Ask) if ward == self.cell => {
                if desk.group.roster().on_peer(from.id).is_some() {
                    self.propose_by = now;
                }
            }
            Petition::Thaw(ward, talk) => self.custodian.on_talk(desk, from, ward, talk),
            Petition::Apply(application) => self.on_application(desk, from, *application),
            Petition::Invites(serial, request) => self.on_invite_request(desk, from, serial, request),
            Petition::IsBorn(child) => births::tell_if_born(desk, from, self.cell, child),
            Petition::Beget(child) => self.on_beget(desk, from, child),
            Petition::Word { from: cell, hint, word } if desk.env.net.world.contains(cell) => {
                desk.env.routes.learn(&mut desk.env.net, cell, from, hint);
                self.on_word(desk, cell, word);
            }
            Petition::Word { .. } => {}
        }
    }

    fn on_enter(&mut self, desk: &mut Desk, player: Contact, entrance: Entrance) {
        let (now, Entrance { login, asked, vitals, perch, roster, start, seen }) = (desk.env.net.now, entrance);
        if seen.is_some_and(|seen| desk.group.lacks(&seen)) {
            desk.env.raise(self.cell, protocol::Trouble::Forked, Some(player.id));
            return desk.env.net.answer(&player, self.cell, Answer::Forked);
        }
        if let Some(passport) = desk.state.sought_passport(player.id, login) {
            if passport.login.fences(login) {
                return desk.env.net.answer(&player, self.cell, Answer::Fenced(passport.login));
            }
            if !self.under_way.insert(Repeatable::Knock(player.id, asked)) {
                self.audience.touch(now, player);
                return;
            }
            self.enrol(desk, player, vitals, perch);
            if desk.env.planted.has(Bug::ServeLaggingView) && passport.login == login {
                return self.welcome(desk, player, login, asked, roster);
            }
            let is_in = passport.login == login
                && desk.state.contact(player.id) == Some(player)
                && desk.state.game.is_present(player.id);
            return match is_in {
                true => self.ask(now, player, Question::Knock { login, asked, roster }),
                false => self.submit(now, Command::Login { player, login, asked }),
            };
        }
        let unborn =
            family::home_of(&desk.env.net.world, player.id) == self.cell && desk.state.lead_to(player.id).is_none();
        match start.filter(|start| unborn && desk.env.net.world.contains(start.0.cell)).map(|start| *start) {
            Some((start, hint)) => {
                desk.env.routes.learn(&mut desk.env.net, start.cell, player, hint.into_hearsay());
                desk.env.routes.warm(&mut desk.env.net, start.cell);
                self.submit(now, Command::Register { player, login, start });
            }
            None => self.redirect(desk, player),
        }
    }

    /// There is no `action` if it was meant for another cell.
    fn on_act(
        &mut self,
        desk: &mut Desk,
        player: Contact,
        login: u32,
        key: RequestKey,
        action: Option<Bytes>,
        signature: Option<Signature>,
    ) {
        let (net, cell) = (&mut desk.env.net, self.cell);
        let Some((badge, passport)) =
            desk.state.passport(player.id).filter(|(_, passport)| passport.login.number == login)
        else {
            return match desk.state.passport(player.id) {
                Some((_, passport)) => net.answer(&player, cell, Answer::Fenced(passport.login)),
                None => self.redirect(desk, player),
            };
        };
        self.audience.hear(net, player);
        match passport.recall(key) {
            Recall::Known(_) if net.is_backed_up() => return,
            Recall::Known(outcome) => {
                net.rare(cell, Rare::RetryAnsweredFromRecord);
                return net.answer(&player, cell, Answer::Outcome(key, outcome));
            }
            Recall::New if action.as_ref().is_some_and(|action| desk.env.game.inspect(action).is_err()) => return,
            Recall::New => {}
        }

        // After a failover every player sends what has piled up, and that is no overload.
        let crowded = CROWDED_QUEUE + 2 * self.audience.len();
        let allowance = [RECORDED_ACTIONS, 2, 0]
            [usize::from(self.queue.len() >= crowded.min(FULL_QUEUE)) + usize::from(self.queue.len() >= FULL_QUEUE)];
        let undecided = self.undecided.get(&badge).map_or(&[][..], Vec::as_slice);
        if undecided.contains(&key) {
            return;
        }
        if undecided.len() >= allowance {
            return net.answer(&player, cell, Answer::Overloaded(key));
        }
        let Some(action) = action else {
            // Another copy may be on its way, so only the log can say that none will be saved.
            self.undecided.entry(badge).or_default().push(key);
            return self.submit(net.now, Command::Abort { badge, key, why: Refusal::LeftTheCell });
        };
        if let Some(Ok(to)) = desk.state.game.destination(player.id, &action) {
            return self.begin_crossing(desk, player, badge, key, action, to);
        }
        let members = desk.group.roster().members.len() - 1;
        if self.audience.len() > 1 && !self.budget.admits(net, player.id, action.len(), members) {
            return net.answer(&player, cell, Answer::NotYet(key));
        }
        self.undecided.entry(badge).or_default().push(key);
        self.submit(net.now, Command::Act { badge, key, action, signature });
    }

    fn enrol(&mut self, desk: &mut Desk, player: Contact, vitals: Vitals, perch: Option<PeerId>) {
        self.root_feed(desk);
        let attachment = desk.env.feeds.mirror(self.cell).and_then(|mirror| mirror.view.attachment());
        let welcome_bytes =
            VIEW_BYTES.0 + VIEW_BYTES.1 * desk.state.game.present_count() + attachment.map_or(0, |it| it.len as usize);
        let newcomer = !desk.state.game.is_present(player.id);
        self.audience.enrol(&mut desk.env.net, player, vitals, if newcomer { welcome_bytes } else { 0 }, perch);
        if newcomer && self.audience.len() > 1 {
            self.budget.charge(&desk.env.net, ARRIVAL_BYTES);
        } else {
            self.budget.charge(&desk.env.net, KNOCK_BYTES);
        }
    }

    fn root_feed(&self, desk: &mut Desk) {
        let (Env { net, chunks, feeds, .. }, state) = (&mut *desk.env, desk.state);
        feeds.host(net, chunks, self.cell, (state.version, state.game.tick()), self.epoch, || state.game.cell().view());
    }

    fn redirect(&self, desk: &mut Desk, player: Contact) {
        let lead = desk
            .state
            .lead_to(player.id)
            .map(|lead| (lead, desk.env.routes.hint(lead.cell).cloned().unwrap_or_default()));
        desk.env.net.answer(&player, self.cell, Answer::Elsewhere(lead));
    }

    /// The player knows the voters of `roster`.
    fn welcome(&mut self, desk: &mut Desk, player: Contact, login: Login, asked: u32, roster: Index) {
        self.under_way.remove(&Repeatable::Knock(player.id, asked));
        let state = desk.state;
        let Some((_, passport)) = state.passport(player.id) else {
            return self.redirect(desk, player);
        };
        if passport.login != login {
            return desk.env.net.answer(&player, self.cell, Answer::Fenced(passport.login));
        }
        if !self.audience.touch(desk.env.net.now, player) {
            self.enrol(desk, player, Vitals::default(), None);
        }
        let welcome = Welcome {
            login,
            asked,
            crossings: passport.crossings,
            position: desk.group.position(),
            version: state.version,
            tick: state.game.tick(),
            present: state.game.is_present(player.id),
            private: state.game.cell().private(player.id),
            last_action: passport.last_action(),
            hint: desk.env.net.hint_of(desk.group).beyond(roster),
        };
        desk.env.net.answer(&player, self.cell, Answer::Welcome(Box::new(welcome)));
    }

    fn log_out(&mut self, desk: &mut Desk, player: PlayerId) {
        if let Some((badge, _)) = desk.state.passport(player).filter(|_| desk.state.game.is_present(player)) {
            self.submit_casually(desk.env.net.now, Command::Logout(badge));
        }
    }

    fn submit(&mut self, now: Time, command: Command) {
        self.queue.push_back(command);
        self.propose_by = now;
    }

    fn ask(&mut self, now: Time, asker: Contact, question: Question) {
        let ahead = match question {
            // The answer tells what came of commands that were submitted for it, or for an earlier copy of it.
            Question::Invites { .. } | Question::Admission(..) => self.queue.len(),
            Question::Audit(_) | Question::Snapshot(_) | Question::Knock { .. } => 0,
        };
        self.questions.push((asker, question, Awaited::Commands(ahead)));
        self.propose_by = now;
    }

    fn submit_once(&mut self, now: Time, token: Repeatable, command: Command) {
        if self.under_way.insert(token) {
            self.submit(now, command);
        }
    }

    /// For a command that nobody waits for. It rides on the next entry.
    fn submit_casually(&mut self, now: Time, command: Command) {
        self.queue.push_back(command);
        self.propose_by = self.propose_by.min(now + QUIET);
    }

    fn send_word(&self, desk: &mut Desk, to: CellId, word: Word) -> bool {
        let net = &desk.env.net;
        let hint = match &word {
            Word::Offer { .. } | Word::Moved(..) => net.hint_of(desk.group),
            // A new avatar comes without an offer.
            Word::Deliver(delivery) if delivery.traveller.passport.crossings == 0 => net.hint_of(desk.group),
            _ => Hint::of_coordinator(self.epoch, net.me),
        };
        desk.env.petition(to, Petition::Word { from: self.cell, hint, word })
    }

    /// Passes on what has just been applied. The cell's version was `before` until then.
    pub fn on_applied(&mut self, desk: &mut Desk, before: Version, Applied { events, facts, .. }: Applied) {
        if !self.audience.is_empty() {
            let batch = Batch::new(self.epoch, before, desk.state.game.tick(), events);
            let Env { net, chunks, feeds, .. } = &mut *desk.env;
            let view = self.audience.needs_signatures().then(|| desk.state.game.cell().view());
            // If the root's mirror is not at `before`, it starts afresh from the state after the batch.
            let bytes = feeds.publish(net, chunks, self.cell, batch, view.as_deref());
            let bytes = self.audience.count_published(net.now, bytes);
            self.budget.charge(net, bytes * self.audience.direct());
            self.root_feed(desk);
        }
        for fact in facts {
            self.on_fact(desk, fact);
        }
        let applied = desk.group.applied();
        let ripe = self.questions.extract_if(.., |(.., it)| matches!(*it, Awaited::Entry(index) if index <= applied));
        for (asker, question, _) in ripe.collect::<Vec<_>>() {
            match question {
                Question::Audit(tag) => desk.env.net.answer(
                    &asker,
                    self.cell,
                    Answer::Audit(tag, desk.group.epoch(), Box::new(desk.state.audit())),
                ),
                Question::Snapshot(tag) => {
                    if let Some(snapshot) = Snapshot::of(self.cell, desk.group) {
                        desk.env.net.answer(&asker, self.cell, Answer::Snapshot(tag, Box::new(snapshot)))
                    }
                }
                Question::Knock { login, asked, roster } => self.welcome(desk, asker, login, asked, roster),
                Question::Invites { serial, maker } => self.list_invites(desk, asker, serial, maker),
                Question::Admission(maker, code) => self.answer_application(desk, asker, maker, code),
            }
        }
    }

    /// Entries are about to be applied, whose events must follow on from the root's mirror.
    pub fn before_applying(&self, desk: &mut Desk) {
        if !self.audience.is_empty() {
            self.root_feed(desk);
        }
    }

    fn on_fact(&mut self, desk: &mut Desk, fact: Fact) {
        let now = desk.env.net.now;
        match fact {
            Fact::Posted(from, serial, breach) => desk.env.net.answer(&from, self.cell, Answer::Posted(serial, breach)),
            Fact::Acted { badge, player, key, outcome, evident } => {
                if let Some(undecided) = self.undecided.get_mut(&badge) {
                    undecided.retain(|&other| other != key);
                    if undecided.is_empty() {
                        self.undecided.remove(&badge);
                    }
                }
                let Some((player, outcome)) = player.zip(outcome) else { return };
                let departed = matches!(outcome, Outcome::Saved { .. }) && desk.state.passport(player.id).is_none();
                if !departed {
                    self.audience.hear(&mut desk.env.net, player);
                }
                if !evident {
                    desk.env.net.answer(&player, self.cell, Answer::Outcome(key, outcome));
                }
            }
            Fact::Knocked { player, login, asked } => self.welcome(desk, player, login, asked, Index(0)),
            Fact::Arrived(player) => {
                if let Some((contact, (_, passport))) = desk.state.contact(player).zip(desk.state.passport(player)) {
                    self.welcome(desk, contact, passport.login, 0, Index(0));
                }
            }
            Fact::Reserved { player, from, id, room } => {
                self.under_way.remove(&Repeatable::Reservation(player));
                self.send_word(desk, from, Word::Reserved { player, id, room });
            }
            Fact::Dated(player) => self.errands.add(now, Errand::TellHome(player)),
            Fact::Aborted => desk.env.net.rare(self.cell, Rare::TransferAborted),
            Fact::Departed { player, number } => {
                self.audience.release(player);
                self.errands.add(now, Errand::Deliver(number));
            }
            Fact::Delivered { from, departure, receipt } => {
                self.under_way.remove(&Repeatable::Arrival(from, departure.number));
                self.answer_delivery(desk, from, departure, receipt);
            }
            Fact::Undeliverable { from, number } => {
                self.under_way.remove(&Repeatable::Arrival(from, number));
                tracing::warn!(
                    cell = self.cell.0,
                    from = from.0,
                    "an arriving avatar cannot be read, and stays on its way"
                );
            }
            Fact::Noted { player, crossings, teller } => {
                self.send_word(desk, teller, Word::Noted(player, crossings));
            }
            Fact::Begot(child) => self.on_begot(desk, child),
            Fact::Thaw(ward) => self.custodian.on_applied(desk, ward),
        }
    }

    /// Does what is due, and returns when more will be.
    pub fn tend(&mut self, desk: &mut Desk) -> Time {
        if let Some(lapsed) = self.audience.review(&mut desk.env.net, desk.group.roster()) {
            lapsed.into_iter().for_each(|player| self.log_out(desk, player));
            let crew = self.audience.crew();
            if crew != desk.state.crew && self.queue.len() < CROWDED_QUEUE {
                self.submit_casually(desk.env.net.now, Command::Crew(crew));
            }
        }
        let roll = self.audience.call_roll(&mut desk.env.net, &mut self.budget);
        let crossings = self.tend_crossings(desk);
        let errands = self.run_errands(desk);
        let births = self.tend_births(desk);
        let thaws = self.custodian.tend(desk);
        std::mem::take(&mut self.custodian.commands).into_iter().for_each(|it| self.submit(desk.env.net.now, it));
        if !self.audience.is_empty() && desk.env.net.now >= self.warm_at {
            self.warm_at = desk.env.net.now + WARM_NEIGHBOURS;
            let grid = Grid::of(&desk.env.net.world);
            for neighbour in Direction::ALL.into_iter().filter_map(|side| grid.neighbour(self.cell, side)) {
                desk.env.routes.warm(&mut desk.env.net, neighbour);
            }
        }
        self.propose(desk).min(self.audience.wake()).min(roll).min(crossings).min(errands).min(births).min(thaws)
    }

    fn next_proposal(&self, desk: &Desk) -> Time {
        let (last, stamped) = (self.budget.last_proposal(), self.stamped);
        let due = desk
            .state
            .game
            .cell()
            .next_due()
            .filter(|&due| due > stamped)
            .map_or(Time::NEVER, |due| desk.clock.time_of(due));
        let quiet = if self.audience.has_relays() { QUIET_RELAYED } else { QUIET };
        let ticking = if self.audience.is_empty() { Time::NEVER } else { due.min(last + quiet) };
        self.propose_by.min(ticking).max(self.budget.opens_at(&desk.env.net))
    }

    fn propose(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        // Whatever opens the group again, or shortens its backlog, brings us back here.
        if !desk.group.is_open() || desk.group.backlog() >= MAX_BACKLOG {
            return Time::NEVER;
        }
        if now < self.next_proposal(desk) {
            return self.next_proposal(desk);
        }

        let mut bytes = 0;
        let fits = |command: &&Command| {
            let fits = bytes < MAX_ENTRY_BYTES;
            bytes += wire::encoded_len(command);
            fits
        };
        let count = self.queue.iter().take_while(fits).count();
        let proposal = Proposal { tick: desk.clock.tick_at(now), commands: self.queue.drain(..count).collect() };
        let data = encode(&proposal);

        let members = desk.group.roster().members.len() - 1;
        self.budget.charge_entry(&desk.env.net, data.len(), members, self.audience.direct(), self.audience.len());
        self.stamped = proposal.tick;
        self.propose_by = if self.queue.is_empty() { Time::NEVER } else { now };

        let index = desk.group.propose(data);
        for (.., awaited) in &mut self.questions {
            if let Awaited::Commands(ahead) = *awaited {
                let left = ahead.saturating_sub(count);
                *awaited = index.filter(|_| left == 0).map_or(Awaited::Commands(left), Awaited::Entry);
            }
        }
        self.next_proposal(desk)
    }
}
