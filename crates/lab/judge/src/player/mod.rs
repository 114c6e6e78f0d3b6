//! All that can be judged from one player's side.
//!
//! A player's facts come in the order in which its client met them. [`stream`] follows what it was shown, [`actions`]
//! what it was answered, [`avatar`] what it owns, and [`waits`] how long all that took. Whatever must be compared with
//! other players' accounts is posted to the cell that it is about.

mod actions;
mod avatar;
mod excuses;
mod releases;
mod stream;
mod visits;
mod waits;

use std::ops::Range;

use actions::{Actions, Occasion, Sighted, Witness};
use api::{Outcome, Position};
use avatar::Avatar;
pub(crate) use avatar::{Change, Luggage, Trace};
pub(crate) use excuses::{BYSTANDER_SPAN, Excuse, Excuses, STALL, Scope};
pub(crate) use releases::Ordered;
use rules::ItemId;
use stream::Stream;
use visits::Arrival;
use waits::Waits;
use wire::{ActionId, CellId, Map, PlayerId};

use crate::at::{At, Who};
use crate::fact::{ClientFact, Life, Tape, Way};
use crate::hosts::{Ack, Hosts};
use crate::post::{CellNews, Post, Saved, ToCell, ToPlayer, shard_of};
use crate::tally::{Count, Tally};

/// What a player's shard may read and write while it judges.
pub(crate) struct Desk<'a> {
    pub hosts: &'a Hosts,
    pub tally: &'a mut Tally,
    pub post: &'a mut Post<ToCell>,
    pub suspects: &'a mut Vec<Ack>,
}

pub(crate) struct Player {
    pub key: PlayerId,
    pub who: Who,
    pub excuses: Excuses,
    pub way: Way,
    stream: Stream,
    actions: Actions,
    avatar: Avatar,
    waits: Waits,
    arrival: Option<Arrival>,
    has_next_release: bool,
}

impl Player {
    fn new(key: PlayerId) -> Self {
        let (excuses, stream, actions, avatar, waits) = Default::default();
        Self {
            key,
            who: key.into(),
            excuses,
            way: Way::Native,
            stream,
            actions,
            avatar,
            waits,
            arrival: None,
            has_next_release: false,
        }
    }

    pub fn seed(&mut self, cell: CellId, items: Vec<ItemId>) {
        self.avatar.seed(cell, items);
    }

    fn record(&mut self, at: At, fact: ClientFact, desk: &mut Desk) {
        let who = self.who;
        match fact {
            ClientFact::Life(life) => self.live(at, life, desk),
            ClientFact::AtHomeIn(band) => self.excuses.set_band(band),
            ClientFact::Acted { id, due, action, timed } => {
                desk.tally.digest((at, who, id));
                if action.is_crossing() {
                    self.stream.expect_crossing(at);
                }
                self.actions.send(at, id, self.stream.occasion(due, action.is_crossing()), action, timed);
                self.avatar.forget_changes_before(self.actions.last_sent);
            }
            ClientFact::Unsent { crossing } => self.time_unanswered(self.stream.occasion(at, crossing), at, desk.tally),
            ClientFact::Answered { id, outcome } => self.answered(at, id, outcome, desk),
            ClientFact::Subscribed => self.stream.subscribe(at),
            ClientFact::Looked { tag } => self.stream.look(at, tag),
            ClientFact::Shown { tag, scene } => self.shown(at, tag, scene, desk),
            ClientFact::Viewed(scene) => self.viewed(at, scene, desk),
            ClientFact::Resumed(position) => self.resumed(at, position, desk),
            ClientFact::Events { cell, tick, events } => self.streamed(at, cell, tick, events, desk),
            ClientFact::Marked { cell, stale } if Some(cell) == self.stream.cell() => self.mark(at, stale, desk),
            ClientFact::Marked { .. } => {}
            ClientFact::Waiting => self.mark(at, true, desk),
            ClientFact::Comes(way) => self.way = way,
            ClientFact::HasADoor(false) => _ = self.waits.doorless.get_or_insert(at),
            ClientFact::HasADoor(true) => self.time_door_switch(at, desk.tally),
            ClientFact::Lying(true) => self.excuses.begin(at, Excuse::Lying),
            ClientFact::Lying(false) => self.excuses.end(at, Excuse::Lying),
            ClientFact::ToldTooOld => {
                self.told_too_old(at, desk.tally);
                self.mark(at, true, desk);
                self.end_visit(at, CellNews::Stops, desk);
            }
        }
    }

    fn live(&mut self, at: At, life: Life, desk: &mut Desk) {
        desk.tally.digest((at, self.who, life));
        self.check_marked(at, desk);
        self.stream.live(at, life);
        match life {
            Life::Started => {
                self.excuses.end(at, Excuse::Away);
                self.excuses.end(at, Excuse::Paused);
                self.excuses.begin(at, Excuse::Joining);
                self.waits.joining = Some(at);
                self.arrival = Some(Arrival { at, cell: self.stream.cell() });
            }
            Life::Paused => self.excuses.begin(at, Excuse::Paused),
            Life::Resumed => self.excuses.end(at, Excuse::Paused),
            Life::Leaving => self.excuses.begin(at, Excuse::Away),
            Life::Stopped => {
                self.excuses.begin(at, Excuse::Away);
                self.time_join(At::NEVER, desk.tally);
                self.give_up_door_switch(at, desk.tally);
                self.count_visit(at, false, desk);
                self.actions.abandon();
                self.end_visit(at, CellNews::Stops, desk);
            }
        }
    }

    fn answered(&mut self, at: At, id: ActionId, outcome: Outcome, desk: &mut Desk) {
        let who = self.who;
        desk.tally.digest((at, who, id, std::mem::discriminant(&outcome)));
        let Some(deed) = self.actions.answer(at, who, id, outcome, desk.tally) else { return };
        let timing = outcome != Outcome::Unknown && std::mem::take(&mut deed.timing);
        let (occasion @ Occasion { due, crossing, .. }, sent) = (deed.occasion, deed.sent);
        let scope = if timing { self.time_answer(occasion, at, outcome, desk.tally) } else { Scope::NONE };
        let Outcome::Saved { cell, version } = outcome else { return };
        let event = Position { cell, version };
        let ack = Ack { who, id, event, sent, at };
        if desk.hosts.doubts(&ack) {
            desk.suspects.push(ack);
        }
        if crossing {
            self.depart(at, event, desk);
        }
        let scope = if !crossing && desk.tally.timed.contains(&due) { scope } else { Scope::NONE };
        desk.post.tell(cell, who, at, CellNews::Saved(Box::new(Saved { id, version, sent, due, scope })));
    }

    /// Takes in an event about this player that its cell's history has reached.
    fn told(&mut self, letter: ToPlayer, tally: &mut Tally) {
        let ToPlayer { who, at, position, slot, action, ref event } = letter;
        self.avatar.pass(at, position, event);
        let unseen = match action {
            Some(id) => self.actions.witness(&Sighted { at, who, id, position, event }, Witness::History, tally),
            None => !self.avatar.has_followed(position),
        };
        if unseen {
            self.avatar.hear(position, slot, event);
        }
    }

    /// Where the final audit should find this avatar, unless it may not exist.
    pub fn trace(&self) -> Option<Trace> {
        let untraced: Vec<_> = self.actions.iter().filter(|deed| deed.is_untraced()).collect();
        self.avatar.last_known(&untraced)
    }

    pub fn recent_changes(&self) -> &[Change] {
        self.avatar.recent()
    }

    pub fn has_run(&self) -> bool {
        self.excuses.has_run()
    }

    pub fn last_acted(&self) -> At {
        self.actions.last_sent
    }

    pub fn audited(&mut self, at: At, position: Position, items: Vec<ItemId>) {
        self.avatar.audited(at, position, items);
    }

    pub fn finish(&mut self, now: At, tally: &mut Tally) {
        let untraced: Vec<_> = self.actions.iter().filter(|deed| deed.is_untraced()).collect();
        self.avatar.explain(self.who, &untraced, tally);
        self.time_the_rest(now, tally);
        self.arrival.take().inspect(|arrival| tally.count(arrival.at, Count::Visits, 1));
    }
}

/// Some of the players, judged on one thread.
pub(crate) struct Shard {
    pub players: Map<Who, Player>,
    pub tally: Tally,
}

impl Shard {
    pub fn play(&mut self, now: At, tapes: Vec<Tape>, hosts: &Hosts, shards: usize) -> (Post<ToCell>, Vec<Ack>) {
        let (mut post, mut suspects) = (Post::new(shards), Vec::new());
        let desk = &mut Desk { hosts, tally: &mut self.tally, post: &mut post, suspects: &mut suspects };
        for tape in tapes {
            let player = self.players.entry(tape.peer.into()).or_insert_with(|| Player::new(tape.peer));
            tape.client.into_iter().for_each(|(at, fact)| player.record(at, fact, desk));
        }
        for player in self.players.values_mut() {
            player.check_marked(now, desk);
            player.time_bystander_failures(now, desk.tally);
        }
        (post, suspects)
    }

    pub fn read(&mut self, letters: Vec<Vec<ToPlayer>>) {
        for letter in letters.into_iter().flatten() {
            // A player whose peer has not run here plays on another machine.
            if let Some(player) = self.players.get_mut(&letter.who).filter(|player| player.has_run()) {
                player.told(letter, &mut self.tally);
            }
        }
    }
}

pub(crate) struct Players(pub Vec<Shard>);

impl Players {
    pub fn new(shards: usize, timed: Range<At>) -> Self {
        Self((0..shards).map(|_| Shard { players: Map::default(), tally: Tally::new(timed.clone()) }).collect())
    }

    pub fn get(&self, who: Who) -> Option<&Player> {
        self.0[shard_of(who.0, self.0.len())].players.get(&who)
    }

    pub fn get_mut(&mut self, who: Who) -> Option<&mut Player> {
        let shard = shard_of(who.0, self.0.len());
        self.0[shard].players.get_mut(&who)
    }

    pub fn entry(&mut self, key: PlayerId) -> &mut Player {
        let who = Who::from(key);
        let shard = shard_of(who.0, self.0.len());
        self.0[shard].players.entry(who).or_insert_with(|| Player::new(key))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Player> {
        self.0.iter_mut().flat_map(|shard| shard.players.values_mut())
    }
}
