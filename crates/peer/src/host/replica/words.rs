//! A follower gives its word on what its log has come to, since no player believes the coordinator alone (`feed/agreement.rs`).

use group::{Payload, Receipt};
use protocol::Outcome;
use wire::{Contact, Epoch, Index, PlayerId};

use super::Replica;
use crate::cell::{Events, RequestKey, State, may_bring_players};
use crate::env::Env;
use crate::message::{FeedTalk, KeyTag, Listener, Message, Said, WordTalk};
use crate::net::Net;
use crate::sizes::CROWD;

/// The latest travellers, who have yet to be shown their own departures.
const MAX_DEPARTED: usize = 8;
/// An acknowledgment may be of several entries, and the coordinator may commit any of them by itself.
const MAX_WORDS_AT_ONCE: usize = 4;
const MAX_UNANSWERED: usize = 2 * CROWD;

#[derive(Default)]
pub(super) struct Words {
    /// What our last acknowledgment was of.
    logged: (Epoch, Index),
    /// What we last said, and of which entry we first did.
    said: Option<(Events, Index)>,
    /// For the receipts that go with that acknowledgment.
    with_last: Said,
    /// The next acknowledgment may be of the entry that decides them.
    unanswered: Vec<(PlayerId, RequestKey)>,
}

impl Replica {
    /// An acknowledgment with this receipt is leaving for `coordinator`. Returns the words that go beside it.
    pub(super) fn words_with(&mut self, env: &mut Env, coordinator: &Contact, receipt: Receipt) -> Vec<WordTalk> {
        let Some(said) = self.say_with(env, coordinator, receipt) else { return Vec::new() };
        let mut words = Vec::from_iter(said.events.into_iter().filter_map(|it| self.word_on(env, Some(it), None)));
        if !said.answers.is_empty() {
            words.push(WordTalk::Answers(said.answers));
        }
        words
    }

    fn say_with(&mut self, env: &mut Env, coordinator: &Contact, receipt: Receipt) -> Option<Said> {
        let applied = self.group.applied();
        if let Some(words) = &mut self.words {
            words.with_last = Said::default();
        }
        if receipt.epoch != self.group.epoch() || receipt.index < applied {
            return None;
        }
        let is_watched = self.is_watched(env);
        if !is_watched && self.words.is_none() {
            return None;
        }
        let words = self.words.get_or_insert_default();
        words.said.take_if(|_| words.logged.0 != receipt.epoch);
        let before = if words.logged.0 == receipt.epoch { words.logged.1 } else { Index(0) };
        words.logged = words.logged.max((receipt.epoch, receipt.index));
        for (player, key) in std::mem::take(&mut words.unanswered) {
            self.tell_outcome(env, coordinator, player, key);
        }
        if !is_watched {
            self.words.as_mut()?.said = None;
            return None;
        }
        let latest = self.logged_state(env)?.events();
        let words = self.words.as_mut()?;
        let last_said = words.said.map(|(said, _)| said);
        let new_steps = self.ahead.steps().filter(|it| it.index > before.max(applied) && Some(it.events) != last_said);
        let mut events = Vec::from_iter(new_steps.map(|it| it.events).chain([latest]));
        events.dedup();
        events.drain(..events.len().saturating_sub(MAX_WORDS_AT_ONCE));
        // Until an entry is committed, its first acknowledgment may have been lost.
        let open_steps = self.ahead.steps().filter(|it| it.index > before.min(applied));
        let mut said = Said { events, answers: open_steps.filter_map(|it| it.answers).collect() };
        words.with_last = said.clone();
        match words.said {
            Some((earlier, since)) if earlier == latest && since <= applied => said.events.clear(),
            Some((earlier, _)) if earlier == latest => {}
            _ => words.said = Some((latest, receipt.index)),
        }
        Some(said)
    }

    /// Whether the cell's watchers wait for our words.
    pub(super) fn gives_words(&self) -> bool {
        self.words.as_ref().is_some_and(|it| it.said.is_some())
    }

    /// What our last acknowledgment came to.
    pub(super) fn last_said(&self) -> Said {
        self.words.as_ref().map(|it| it.with_last.clone()).unwrap_or_default()
    }

    /// Whether it has players, or may be about to. No other cell is worth loading a state for.
    fn is_watched(&self, env: &Env) -> bool {
        let brings_players =
            |entry: &group::Entry| matches!(&entry.payload, Payload::Data(_)) && may_bring_players(env.game, entry);
        self.crowd() > 0 || self.group.entries_after(self.group.applied()).any(|(_, entry)| brings_players(entry))
    }

    /// As of the last entry that is known to be on our disk.
    fn logged_state(&mut self, env: &Env) -> Option<&State> {
        let logged = self.words.as_ref().map(|it| it.logged).filter(|&(epoch, _)| epoch == self.group.epoch());
        let index = logged.map_or(Index(0), |(_, index)| index).max(self.group.applied());
        Some(self.ahead.at((env.game, &env.net.world, env.planted), &self.group, index)?.0)
    }

    /// On these `events`, or else on the latest. A crowd's players get no codes, since only its root waits for words.
    fn word_on(&mut self, env: &mut Env, events: Option<Events>, asker: Option<Listener>) -> Option<WordTalk> {
        let (cell, coordinator) = (self.cell, self.group.coordinator().map(|it| it.id));
        let is_crowd = self.crowd() >= CROWD;
        let state = self.logged_state(env)?;
        let mut listeners = Vec::from_iter(asker);
        if !is_crowd {
            let departed = state.border.outbound.values().rev().take(MAX_DEPARTED).map(|(_, it)| it.player);
            listeners.extend(departed.chain(state.game.present().take(CROWD)).map(|it| listener_of(state, it)));
        }
        listeners.retain(|it| Some(it.machine()) != coordinator);
        listeners.sort_unstable();
        listeners.dedup();
        let events = events.unwrap_or(state.events());
        let code_for = |it: Listener| Some((KeyTag::of(it.machine()), env.net.code_for(it, cell, &events)?));
        Some(WordTalk::Events(events, listeners.into_iter().filter_map(code_for).collect()))
    }

    /// Returns whether our log has the action as saved.
    fn tell_outcome(&mut self, env: &mut Env, coordinator: &Contact, player: PlayerId, key: RequestKey) -> bool {
        let Some(state) = self.logged_state(env) else { return false };
        let (outcome, listener) = (state.outcome_of(player, key), listener_of(state, player));
        let saved = outcome.filter(|it| matches!(it, Outcome::Saved { .. }));
        let Some(code) = saved.and_then(|saved| env.net.code_for(listener, self.cell, &(key, saved))) else {
            return false;
        };
        self.send_word(&mut env.net, coordinator, WordTalk::Outcome(listener.machine(), key, code));
        true
    }

    fn send_word(&self, net: &mut Net, to: &Contact, word: WordTalk) {
        net.send(to, Message::Feed(self.cell, FeedTalk::Word(word)));
    }

    pub fn on_word(&mut self, env: &mut Env, from: Contact, talk: WordTalk) {
        match talk {
            WordTalk::WantedOutcome(key) if self.is_coordinating_awake() => {
                self.coordinate(env, |coordinator, desk| {
                    let player = desk.env.net.player_at(from.id);
                    if let Some(outcome) = desk.state.outcome_of(player, key) {
                        coordinator.have_borne_out(desk, player, key, outcome);
                    }
                });
            }
            _ if self.group.config().on_peer(from.id).is_none() || self.group.is_halted() => {}
            WordTalk::Events(events, codes) => {
                env.feeds.on_word(&mut env.net, self.cell, from.id, events, codes);
                if self.is_coordinating_awake() {
                    env.feeds.mind_attachment(&mut env.net, &mut env.chunks, self.cell);
                }
            }
            WordTalk::Answers(digests) if self.is_coordinating_awake() => {
                self.coordinate(env, |coordinator, desk| coordinator.on_answers(desk, from.id, digests));
            }
            WordTalk::AskEvents(watcher) => {
                if let Some(word) = self.word_on(env, None, watcher) {
                    self.send_word(&mut env.net, &from, word);
                }
            }
            WordTalk::AskOutcome(player, key) => {
                if !self.tell_outcome(env, &from, player, key) {
                    let unanswered = &mut self.words.get_or_insert_default().unanswered;
                    unanswered.extend((unanswered.len() < MAX_UNANSWERED).then_some((player, key)));
                }
            }
            // It has just been answered, so there is a session.
            WordTalk::Outcome(player, key, code) if self.is_coordinating_awake() => {
                let player = if player == env.net.me.id { Some(env.net.me) } else { env.net.links.contact(player) };
                if let Some(player) = player {
                    self.send_word(&mut env.net, &player, WordTalk::PassedOutcome(from.id, key, code));
                }
            }
            WordTalk::Outcome(..) | WordTalk::WantedOutcome(_) | WordTalk::Answers(_) => {}
            WordTalk::Passed(..) | WordTalk::Joint(..) | WordTalk::Wanted | WordTalk::PassedOutcome(..) => {}
        }
    }
}

fn listener_of(state: &State, player: PlayerId) -> Listener {
    Listener { player, lent_key: state.last_session(player).and_then(|it| it.login.lent) }
}
