//! The player's actions, from a client's request until each has its one outcome.
//!
//! An action is sent again and again, to whoever coordinates wherever the avatar is: the avatar's session record sees
//! to it that it applies once. It is *refused* only if every copy that left was turned away unproposed. Otherwise, when
//! time runs out, it is *unknown*.
//!
//! Each copy names the open action before it, which the cell decides first (`cell::sequence`). Those behind a crossing stay here
//! until that has ended, since they are for the cell where it leaves the avatar. So do those behind one that has been put off.

use std::collections::BTreeMap;
use std::time::Duration;

use game::{Game, Grid, Way};
use protocol::{ID_LIMIT, Outcome, Refusal, Reply};
use wire::{ActionId, Bytes, CellId, Hash, Time, World};

use super::complaints::{COMPLAIN_AFTER, Complainant};
use super::crossing::Surroundings;
use super::ids::Ids;
use super::islands::Islands;
use super::ordinals::Ordinals;
use super::pace::Pace;
use super::recent::Recent;
use super::standby::Standby;
use crate::ClientId;
use crate::cell::{Complaint, Consent, RECORDED_ACTIONS, RequestKey, Sequence};
use crate::disk::Record;
use crate::env::Env;
use crate::message::{CellRequest, Hint, Message};
use crate::net::Net;
use crate::sizes::OVERDUE as LONG;

/// Long enough to sit out a failover and a slow crossing.
const DEADLINE: Duration = Duration::from_secs(10);
/// One that has been kept waiting this long is refused, since the answer to another copy might come after the deadline.
const LAST_CHANCE: Duration = Duration::from_millis(7500);
/// Past the slowest ordinary answer, the coordinator is doubted. Where there is a standby, its answers are timed instead.
const OVERDUE: Duration = Duration::from_millis(350);
/// A longer action is late because it is long, and a copy would make it later.
const MAX_HEDGED_BYTES: usize = 512;
/// A coordinator that has not answered is more often slow than deaf, so this grows with each copy that it is sent.
const SEND_AGAIN: Duration = Duration::from_secs(1);
/// Nothing but this repeats a heavy cell's first copy if it is lost. Such a cell answers well within it, unless it is full.
const SEND_LOST_AGAIN: Duration = Duration::from_millis(600);
/// Whoever travels far from a crowd looks for the way first, for at most this long. A lookup is some fifteen handshakes, and when
/// a crowd goes home its coordinator would have dozens to make each second.
const SEEK_WAY: Duration = Duration::from_secs(1);
/// Fewer than a session record holds, so that none is forgotten while it is open.
const MAX_OPEN: usize = RECORDED_ACTIONS * 3 / 4;
const MAX_ASKERS: usize = 4;

/// A client's [`protocol::Request::Act`].
pub(crate) struct Asked {
    pub id: ActionId,
    pub action: Bytes,
    pub retry: bool,
    pub nonce: Option<u64>,
    pub cell: Option<CellId>,
}

pub(super) struct Actions {
    open: BTreeMap<RequestKey, Open>,
    pub ids: Ids,
    pub islands: Islands,
    pub recent: Recent,
    pub surroundings: Surroundings,
    pub standby: Option<Standby>,
    pub complainant: Complainant,
    /// Since when there has been a way to send them.
    way_since: Option<Time>,
    pace: Pace,
    pub ordinals: Ordinals,
    /// From when to when every one has come to nothing all the same.
    failing: Option<(Time, Time)>,
    /// Where the last crossing led, if that could not be reached.
    pub unreached: Option<CellId>,
    /// Requests whose ids cannot be judged yet. Their refusals wait, or a client that tried again would use up its ids.
    early: Vec<(ClientId, ActionId, Outcome, Time)>,
}

struct Open {
    action: Bytes,
    /// If it is a crossing.
    way: Option<Way>,
    /// While it waited its turn, another from this cell to its destination has found that silent.
    futile_from: Option<CellId>,
    is_local: bool,
    /// The only cell in which it may be applied.
    meant_for: Option<CellId>,
    askers: Vec<ClientId>,
    /// As its last copy had it.
    sequence: Sequence,
    taken: Time,
    /// When it was last sent, unless that is known to have come to nothing.
    sent: Option<Time>,
    patience: Duration,
    /// The last two cells that it was sent to, the latest first. Only they can answer it.
    put_to: [Option<CellId>; 2],
    doubted: bool,
    /// The coordinator has had no room for a copy.
    was_put_off: bool,
    /// It has had to wait here for an earlier action.
    was_held_back: bool,
    /// Its last copy may have reached the coordinator before the avatar did.
    has_outrun: bool,
    /// When to turn to the voters.
    complain_at: Time,
    /// The standby has had a copy since it was last sent.
    is_hedged: bool,
    /// Its only copy went by itself, and the transport would not notice its loss.
    is_unacknowledged: bool,
    /// Copies that this request sent, and that may have been proposed.
    at_large: u32,
    /// An earlier request may have sent copies too. Nobody knows how many, nor which copy a refusal is for.
    has_a_past: bool,
}

impl Open {
    fn can_be_refused(&self) -> bool {
        self.at_large == 0 && !self.has_a_past
    }

    fn deadline(&self) -> Time {
        self.taken + DEADLINE
    }

    /// When it gets an outcome at the latest.
    fn ends_at(&self) -> Time {
        let has_waited = self.way.is_none() && (self.was_put_off || self.was_held_back);
        if !has_waited || !self.can_be_refused() {
            self.deadline()
        } else if self.action.len() > MAX_HEDGED_BYTES && !self.was_put_off {
            // A long one takes seconds on a thin line.
            self.taken + DEADLINE / 2
        } else {
            self.taken + LAST_CHANCE
        }
    }

    fn request(
        &self,
        net: &Net,
        (cell, login): (CellId, u32),
        key: RequestKey,
        deadline: Time,
        way: Option<Box<Hint>>,
    ) -> CellRequest {
        let waited_ms = (DEADLINE - (deadline - net.now)).as_millis() as u16;
        let (action, is_astray) = (self.action.clone(), self.meant_for.is_some_and(|it| it != cell));
        let hash = if is_astray { Consent::ASTRAY } else { Hash::of(&action) };
        let signature = Consent::Action(cell, login, key, self.sequence, hash).sign(&net.world, &net.identity);
        let is_repeat = !self.can_be_refused();
        CellRequest::Act {
            login,
            key,
            sequence: self.sequence,
            action,
            is_astray,
            is_repeat,
            signature,
            waited_ms,
            way,
        }
    }

    /// Where it leads, if the player is to find the way there.
    fn far_cell(&self, env: &Env) -> Option<CellId> {
        match self.way {
            Some(Way::To(cell)) if env.routes.is_in_a_crowd() && env.net.world.contains(cell) => Some(cell),
            _ => None,
        }
    }
}

impl Actions {
    pub fn new(seed: [u8; 8]) -> Self {
        Self {
            open: BTreeMap::new(),
            ids: Ids::new(seed),
            islands: Islands::default(),
            recent: Recent::default(),
            surroundings: Surroundings::default(),
            standby: None,
            complainant: Complainant::default(),
            way_since: None,
            pace: Pace::default(),
            ordinals: Ordinals::default(),
            failing: None,
            unreached: None,
            early: Vec::new(),
        }
    }

    /// Whether a cell that seems to be well has long taken none of them.
    pub fn have_long_failed(&self, now: Time) -> bool {
        self.failing.is_some_and(|(first, last)| last - first >= LONG && now - last < DEADLINE)
    }

    fn note_outcome(&mut self, now: Time, open: &Open, outcome: Outcome) {
        let is_lost = outcome == Outcome::Unknown && now >= open.deadline();
        if matches!(outcome, Outcome::Saved { .. } | Outcome::AgainstRules { .. }) {
            self.failing = None;
        } else if (is_lost || outcome == Outcome::Refused { why: Refusal::Overloaded }) && open.way.is_none() {
            let earlier = self.failing.filter(|&(_, last)| now - last < DEADLINE).map(|(first, _)| first);
            self.failing = self.way_since.map(|since| (earlier.unwrap_or(open.taken).max(since), now));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_crossing(&self) -> bool {
        self.open.values().any(|open| open.way.is_some())
    }

    /// Whether an open action leads from the one cell to the other.
    pub fn is_bound_for(&self, world: &World, from: CellId, to: CellId) -> bool {
        self.open.values().filter_map(|open| open.way).any(|way| way.end(Grid::of(world), from) == Some(to))
    }

    pub fn was_put_to(&self, key: RequestKey, cell: CellId) -> bool {
        self.open.get(&key).is_some_and(|open| open.put_to.contains(&Some(cell)))
    }

    /// The voters are asked about an action that is saved without an event, as it is decided.
    pub fn is_borne_out_unasked(&self, key: RequestKey) -> bool {
        self.open.get(&key).is_some_and(|open| open.way.is_none() && open.at_large <= 1 && !open.has_a_past)
    }

    /// The open requests that have this id.
    pub fn keys_of(&self, id: ActionId) -> impl Iterator<Item = RequestKey> {
        self.open.keys().copied().filter(move |key| key.id == id)
    }

    pub fn take(&mut self, env: &mut Env, client: ClientId, asked: Asked) {
        let (net, id) = (&mut env.net, asked.id);
        let Ok(intent) = env.game.inspect(&asked.action) else {
            return net.reply(client, Reply::Error { tag: None, message: format!("action {id} is not of this game") });
        };
        if id.0 >= ID_LIMIT {
            let message = format!("action {id} was not taken: an id must be below 2^53");
            return net.reply(client, Reply::Error { tag: None, message });
        }
        let length = env.game.check_length(&asked.action, false);
        if length.is_ok() && asked.action.len() > game::MAX_ACTION {
            return net.reply(client, Reply::Outcome { id, outcome: Outcome::Refused { why: Refusal::TooLong } });
        }
        if let Err(why) = length {
            return net.reply(client, Reply::Outcome { id, outcome: Outcome::AgainstRules { why } });
        }
        let key = self.ids.key_of(client, &asked);
        let has_a_past = asked.retry || self.ids.has_a_past(key);
        let is_local = env.game.is_local(&asked.action);
        // Even if it is refused here, since its client may not hear that, and retry.
        let meant_for = asked.cell.or_else(|| is_local.then(|| self.islands.bind(key, has_a_past))?);
        self.ids.is_in_reach(id).then(|| self.islands.on_request(id));
        let refusal = |why| if has_a_past { Outcome::Unknown } else { Outcome::Refused { why } };
        let ordinal = self.ordinals.give(key, has_a_past || self.ids.has_a_rival(key));
        let is_full = self.open.len() >= MAX_OPEN;
        let outcome = match self.open.get_mut(&key) {
            _ if self.ids.is_ambiguous(key) => Outcome::Unknown,
            Some(open) if open.askers.len() < MAX_ASKERS => return open.askers.push(client),
            Some(_) => Outcome::Unknown,
            None if !self.ids.is_in_reach(id) && self.early.len() >= MAX_OPEN => refusal(Refusal::Overloaded),
            None if !self.ids.is_in_reach(id) && !self.ids.knows_the_avatars => {
                return self.early.push((client, id, refusal(Refusal::NotInPlay), net.now + DEADLINE));
            }
            None if !self.ids.is_in_reach(id) => refusal(Refusal::IdTaken),
            None if !has_a_past && self.ids.has_a_rival(key) => {
                self.ids.note(key, client, false);
                refusal(Refusal::IdTaken)
            }
            None if is_full => refusal(Refusal::Overloaded),
            // A player can always leave a full cell, and a retry cannot be refused.
            None if intent.way.is_none() && !has_a_past && !self.pace.admits(net.now) => refusal(Refusal::Overloaded),
            None => {
                // If this retries a request that is still open, neither can now be sure that nothing was sent.
                let twin = self.open.get_mut(&RequestKey { is_any_sender: !key.is_any_sender, ..key });
                twin.into_iter().for_each(|twin| twin.has_a_past = true);
                let open = Open {
                    is_local,
                    action: asked.action,
                    way: intent.way,
                    futile_from: None,
                    meant_for,
                    askers: vec![client],
                    sequence: Sequence::new(ordinal, None),
                    taken: net.now,
                    sent: None,
                    patience: SEND_AGAIN,
                    put_to: [None; 2],
                    doubted: false,
                    was_put_off: false,
                    was_held_back: false,
                    has_outrun: false,
                    complain_at: Time::NEVER,
                    is_hedged: false,
                    is_unacknowledged: false,
                    at_large: 0,
                    has_a_past,
                };
                self.open.insert(key, open);
                return self.ids.note(key, client, true);
            }
        };
        self.recent.note(net.now, outcome, Duration::ZERO, false);
        net.reply(client, Reply::Outcome { id, outcome });
    }

    fn conclude(&mut self, net: &mut Net, key: RequestKey, outcome: Outcome) {
        let Some(open) = self.open.remove(&key) else { return };
        self.note_outcome(net.now, &open, outcome);
        self.release_successors(net, &open, outcome);
        self.recent.note(net.now, outcome, net.now - open.taken, open.way.is_some());
        if let (Some(standby), Some(sent), None) = (&mut self.standby, open.sent, open.way) {
            standby.time_answer(net.now - sent);
        }
        if let Some((way, from)) = open.way.zip(open.put_to[0]) {
            let is_unreached = outcome == Outcome::Refused { why: Refusal::DestinationUnavailable };
            self.unreached = way.end(Grid::of(&net.world), from).filter(|_| is_unreached);
        }
        if open.can_be_refused() {
            self.ids.came_to_nothing(key);
        }
        if let (Some(way), Outcome::Saved { cell, version }) = (open.way, outcome)
            && let Some(to) = way.end(Grid::of(&net.world), cell)
        {
            self.islands.on_crossed(cell, version, to);
        }
        open.askers.into_iter().for_each(|asker| net.reply(asker, Reply::Outcome { id: key.id, outcome }));
        if let Some((from, to)) = open.way.and(open.put_to[0].zip(self.unreached)) {
            self.refuse_next_crossing(net, from, to);
        }
    }

    /// A copy that names `concluded` waits for ever, unless that was decided under this very number.
    fn release_successors(&mut self, net: &Net, concluded: &Open, outcome: Outcome) {
        let is_decided =
            matches!(outcome, Outcome::Saved { .. } | Outcome::AgainstRules { .. }) && !concluded.has_a_past;
        for open in self.open.values_mut().filter(|it| it.sequence.predecessor() == Some(concluded.sequence.ordinal)) {
            open.complain_at = net.now + COMPLAIN_AFTER + 2 * net.slowness();
            open.sent = open.sent.filter(|_| is_decided && open.at_large > 0);
            open.patience = open.patience.min(open.sent.map_or(Duration::ZERO, |sent| net.now - sent) + SEND_AGAIN);
        }
        // No later action can have been decided while this one was open, unless it was forged.
        if outcome == (Outcome::Refused { why: Refusal::Overtaken }) && !concluded.has_a_past {
            self.ordinals.leap();
        }
    }

    /// If it leads the way of one that was refused meanwhile, it would only wait for the same silence, and most likely beyond its deadline.
    fn refuse_next_crossing(&mut self, net: &mut Net, from: CellId, to: CellId) {
        let leads_there = |open: &&mut Open| open.way.and_then(|way| way.end(Grid::of(&net.world), from)) == Some(to);
        self.open.values_mut().filter(leads_there).for_each(|open| open.futile_from = Some(from));
        if let Some((&key, open)) =
            self.open.iter_mut().filter(|(_, open)| open.way.is_some()).min_by_key(|(_, open)| open.sequence.ordinal)
            && open.can_be_refused()
            && open.futile_from == Some(from)
        {
            open.put_to[0] = Some(from);
            self.conclude(net, key, Outcome::Refused { why: Refusal::DestinationUnavailable });
        }
    }

    pub fn on_outcome(&mut self, net: &mut Net, key: RequestKey, outcome: Outcome) {
        match outcome {
            // The id is older than any that the avatar remembers. Only an earlier copy can have been applied.
            Outcome::Unknown if self.open.get(&key).is_some_and(|open| !open.has_a_past) => {
                self.on_turned_away(net, key, Refusal::IdTaken)
            }
            _ => self.conclude(net, key, outcome),
        }
    }

    /// An event of the avatar says that an action with this id was saved. Unless it `is_of_this_login`, it may be another run's.
    pub fn witness(
        &mut self,
        game: &dyn Game,
        net: &mut Net,
        cell: CellId,
        id: ActionId,
        committed: &protocol::Committed,
        is_of_this_login: bool,
    ) {
        self.ids.last = self.ids.last.max(id);
        for key in self.keys_of(id).collect::<Vec<_>>() {
            if is_of_this_login && self.ids.is_sole(key) && game.answers(&committed.event, &self.open[&key].action) {
                self.conclude(net, key, Outcome::Saved { cell, version: committed.version });
            } else {
                // The session record knows whose it was.
                self.open.entry(key).and_modify(|open| open.sent = None);
            }
        }
    }

    /// One copy has come to nothing.
    pub fn on_turned_away(&mut self, net: &mut Net, key: RequestKey, why: Refusal) {
        let Some(open) = self.open.get_mut(&key) else { return };
        open.at_large = open.at_large.saturating_sub(1);
        open.was_put_off |= why == Refusal::Overloaded;
        if open.can_be_refused() {
            self.conclude(net, key, Outcome::Refused { why });
        }
    }

    /// One copy has come to nothing, but the next may have its turn.
    pub fn on_put_off(&mut self, key: RequestKey) {
        let Some(open) = self.open.get_mut(&key) else { return };
        (open.at_large, open.was_put_off, open.doubted) = (open.at_large.saturating_sub(1), true, true);
    }

    /// The coordinator holds this action, and needs no other copy. It lacks the one before, which is sent again if the transport
    /// would not notice its loss.
    pub fn on_early(&mut self, key: RequestKey) {
        let Some(missing) = self.open.get(&key).and_then(|open| open.sequence.predecessor()) else { return };
        for open in self.open.values_mut().filter(|it| it.is_unacknowledged && it.sequence.ordinal == missing) {
            open.sent = None;
        }
        if self.open.values().any(|it| it.sequence.ordinal == missing) {
            self.open.entry(key).and_modify(|open| (open.patience, open.doubted) = (DEADLINE, true));
        }
    }

    /// The coordinator of `cell` does not have the avatar yet. Its voters' receipts can bring a traveller there sooner.
    pub fn on_outrun(&mut self, cell: CellId) {
        for open in self.open.values_mut().filter(|it| it.sent.is_some() && it.put_to[0] == Some(cell)) {
            open.has_outrun = true;
        }
    }

    /// Now it has.
    pub fn on_caught_up(&mut self) {
        for open in self.open.values_mut().filter(|it| it.has_outrun) {
            open.sent = None;
        }
    }

    /// There is a new coordinator, or a new cell, that has seen none of them.
    pub fn send_afresh(&mut self) {
        self.open.values_mut().for_each(|open| open.sent = None);
    }

    /// Sends what is due to `way`, or, if that says why none can be sent, only keeps the deadlines. Returns when to
    /// be called again, and whether anything was sent.
    pub fn tend(&mut self, env: &mut Env, way: Result<(CellId, u32), Refusal>) -> (Time, bool) {
        let now = env.net.now;
        self.way_since = way.ok().map(|_| self.way_since.unwrap_or(now));
        self.failing = self.failing.filter(|_| way.is_ok());
        let hopeless = matches!(way, Err(Refusal::PlayingElsewhere | Refusal::TooOld));
        while let Some((&key, open)) = self.open.iter().find(|(_, open)| now >= open.ends_at() || hopeless) {
            let otherwise =
                if open.was_put_off || open.was_held_back { Refusal::Overloaded } else { Refusal::NoMajority };
            let refused = Outcome::Refused { why: way.err().unwrap_or(otherwise) };
            self.conclude(&mut env.net, key, if open.can_be_refused() { refused } else { Outcome::Unknown });
        }

        let is_known = self.ids.knows_the_avatars;
        for (client, id, outcome, _) in self.early.extract_if(.., |&mut (.., deadline)| is_known || now >= deadline) {
            env.net.reply(client, Reply::Outcome { id, outcome });
        }

        let deadlines = self.open.values().map(Open::ends_at).chain(self.early.iter().map(|&(.., deadline)| deadline));
        let (mut wake, mut spoke) = (deadlines.min().unwrap_or(Time::NEVER), false);
        let Ok((cell, login)) = way else { return (wake, spoke) };
        self.standby.take_if(|standby| !standby.is_current(env, cell));
        self.standby.iter_mut().for_each(|standby| standby.keep_session_open(env));
        self.pace.follow(&env.feeds, cell);
        // A crossing holds up those behind it, whose five seconds may have begun before its own: it may be a retry.
        let deadlines = self.open.values().filter(|open| open.way.is_some()).map(|open| open.deadline());
        let most_pressing = deadlines.min();
        let lateness = env.routes.lateness(&env.net, cell);
        let mut line = Vec::from_iter(&mut self.open);
        line.sort_by_key(|(_, open)| open.sequence.ordinal);
        let (mut last, mut is_blocked): (Option<Sequence>, _) = (None, false);
        for (&key, open) in line {
            if open.is_local && open.meant_for.is_none() {
                open.meant_for = self.islands.bind(key, false);
            }
            let crossing = open.way.is_some();
            if is_blocked {
                open.was_held_back |= !crossing;
                continue;
            }
            // More bulk behind it would wait in the same stream, where it can no longer be refused.
            let is_stuck = open.action.len() > MAX_HEDGED_BYTES && now >= open.taken + SEND_AGAIN;
            is_blocked = crossing || open.was_put_off || is_stuck;
            let sequence = open.sequence.behind(last);
            last = Some(sequence);
            let deadline = most_pressing.filter(|_| crossing).unwrap_or(open.deadline());
            if open.sent.is_none_or(|sent| now >= sent + open.patience + lateness) {
                let far = open.far_cell(env);
                let seek_until = open.taken + SEEK_WAY;
                if let Some(far) = far.filter(|&far| now < seek_until && env.routes.coordinator(far).is_none()) {
                    // In a world without unborn cells, a crowd that goes home would only bury the parents.
                    if env.routes.has_missed_any {
                        env.routes.seek_destination(&mut env.net, far);
                    }
                    env.doubt(far);
                    wake = wake.min(seek_until);
                    continue;
                }
                // A coordinator who has only just taken over may not know the way yet.
                let again = open
                    .way
                    .filter(|_| open.put_to[0] == Some(cell))
                    .and_then(|it| it.end(Grid::of(&env.net.world), cell));
                let way = far.or(again).and_then(|far| env.routes.hint(far)).cloned().map(Box::new);
                open.sequence = sequence;
                let act = open.request(&env.net, (cell, login), key, deadline, way);
                let is_once = self.pace.is_heavy && !crossing && open.put_to[0].is_none();
                let left =
                    if is_once { env.routes.request_once(&mut env.net, cell, act) } else { env.request(cell, act) };
                (open.is_hedged, open.has_outrun) = (false, false);
                if open.sent.is_none() || !left {
                    open.complain_at = now + COMPLAIN_AFTER + 2 * env.net.slowness();
                }
                if let Some(to) = open.way.and_then(|way| way.end(Grid::of(&env.net.world), cell))
                    && open.sent.is_none()
                    && left
                    && open.meant_for.is_none_or(|it| it == cell)
                {
                    self.surroundings.approach(env, cell, to, key.id);
                    env.disk.put_casually(Record::Bearing, wire::encode(&to));
                    env.disk.hurry();
                }
                open.patience = if left && open.sent.is_some() && !crossing { open.patience * 2 } else { SEND_AGAIN };
                if is_once && !self.pace.is_limited() {
                    open.patience = SEND_LOST_AGAIN + env.net.slowness();
                }
                (open.sent, open.doubted, open.at_large) = (Some(now), crossing, open.at_large + u32::from(left));
                // Probes for all that are merely slow would make a busy cell slower.
                (open.is_unacknowledged, open.doubted) = (is_once, open.doubted || is_once);
                if open.put_to[0] != Some(cell) {
                    open.put_to = [Some(cell), open.put_to[0]];
                }
                spoke |= left;
            }
            let sent = open.sent.unwrap_or(now);
            let overdue = self.standby.as_ref().and_then(Standby::overdue).unwrap_or(OVERDUE + env.net.slowness());
            let is_late = !open.doubted && now >= sent + overdue;
            if is_late {
                open.doubted = true;
                env.routes.probe(&mut env.net, cell);
            }
            if let Some(standby) = self.standby.as_ref().filter(|it| !open.is_hedged && (is_late || it.is_needed(env)))
                && open.action.len() <= MAX_HEDGED_BYTES
            {
                let act = open.request(&env.net, (cell, login), key, deadline, None);
                env.net.send(&standby.contact, Message::Request(cell, act));
                (open.is_hedged, open.at_large) = (true, open.at_large + 1);
            }
            if now < open.complain_at {
                wake = wake.min(open.complain_at);
            } else if sequence.predecessor().is_none()
                && self.complainant.may_complain(env, cell)
                && Complaint::can_be_about(env.game, &open.action)
                && let CellRequest::Act { action, signature, is_astray: false, .. } =
                    open.request(&env.net, (cell, login), key, deadline, None)
            {
                self.complainant.complain(
                    env,
                    cell,
                    Some(Complaint { key, sequence: open.sequence, action, signature }),
                );
                open.at_large += 1;
            }
            let patience = open.patience + lateness;
            wake = wake.min(sent + if open.doubted { patience } else { overdue.min(patience) });
        }
        (wake, spoke)
    }
}
