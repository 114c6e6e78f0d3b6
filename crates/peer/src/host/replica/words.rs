//! A follower gives its word on what its log has come to, since no player believes the coordinator alone (`feed/agreement.rs`).

use group::{Payload, Receipt};
use protocol::Outcome;
use wire::{Contact, Epoch, Index, PlayerId};

use super::Replica;
use crate::cell::{Events, RequestKey, State, may_bring_players};
use crate::env::Env;
use crate::message::{FeedTalk, KeyTag, Message, WordTalk};
use crate::net::Net;
use crate::sizes::CROWD;

/// The latest travellers, who have yet to be shown their own departures.
const MAX_DEPARTED: usize = 8;
const MAX_UNANSWERED: usize = 2 * CROWD;

#[derive(Default)]
pub(super) struct Words {
    /// What our last acknowledgment was of.
    logged: (Epoch, Index),
    /// What we last said, and of which entry we first did.
    said: Option<(Events, Index)>,
    /// The next acknowledgment may be of the entry that decides them.
    unanswered: Vec<(PlayerId, RequestKey)>,
}

impl Replica {
    /// An acknowledgment with this receipt is leaving for `coordinator`. Returns the word that goes beside it.
    pub(super) fn word_with(&mut self, env: &mut Env, coordinator: &Contact, receipt: Receipt) -> Option<WordTalk> {
        if receipt.epoch != self.group.epoch() || receipt.index < self.group.applied() {
            return None;
        }
        let is_watched = self.is_watched(env);
        if !is_watched && self.words.is_none() {
            return None;
        }
        let words = self.words.get_or_insert_default();
        words.said.take_if(|_| words.logged.0 != receipt.epoch);
        words.logged = words.logged.max((receipt.epoch, receipt.index));
        for (player, key) in std::mem::take(&mut words.unanswered) {
            self.tell_outcome(env, coordinator, player, key);
        }
        if !is_watched {
            self.words.as_mut()?.said = None;
            return None;
        }
        let (events, applied) = (self.logged_state(env)?.events(), self.group.applied());
        let words = self.words.as_mut()?;
        let earlier = words.said.filter(|&(said, _)| said == events);
        words.said = earlier.or(Some((events, receipt.index)));
        // Until the entry is committed, its first acknowledgment may have been lost.
        earlier.is_none_or(|(_, since)| since > applied).then(|| self.word_on_events(env, None))?
    }

    /// What our last acknowledgment came to, if the cell's watchers wait for such words.
    pub(super) fn events_logged(&self) -> Option<Events> {
        Some(self.words.as_ref()?.said?.0)
    }

    /// Whether it has players, or may be about to, and they are no crowd. No other cell is worth loading a state for.
    fn is_watched(&self, env: &Env) -> bool {
        let brings_players =
            |entry: &group::Entry| matches!(&entry.payload, Payload::Data(_)) && may_bring_players(env.game, entry);
        match self.crowd() {
            0 => self.group.entries_after(self.group.applied()).any(|(_, entry)| brings_players(entry)),
            players => players < CROWD,
        }
    }

    /// As of the last entry that is known to be on our disk.
    fn logged_state(&mut self, env: &Env) -> Option<&State> {
        let logged = self.words.as_ref().map(|it| it.logged).filter(|&(epoch, _)| epoch == self.group.epoch());
        let index = logged.map_or(Index(0), |(_, index)| index).max(self.group.applied());
        Some(self.ahead.at((env.game, &env.net.world, env.planted), &self.group, index)?.0)
    }

    fn word_on_events(&mut self, env: &mut Env, asker: Option<PlayerId>) -> Option<WordTalk> {
        let (cell, coordinator) = (self.cell, self.group.coordinator().map(|it| it.id));
        let state = self.logged_state(env)?;
        let departed = state.border.outbound.values().rev().take(MAX_DEPARTED).map(|(_, it)| it.player);
        let mut players = Vec::from_iter(asker.into_iter().chain(departed).chain(state.game.present().take(CROWD)));
        players.retain(|&player| Some(player) != coordinator);
        players.sort_unstable();
        players.dedup();
        let events = state.events();
        let code_for = |player| {
            Some((
                KeyTag::of(player),
                env.net.code_for(player, state.last_session(player).map(|it| it.login), cell, &events)?,
            ))
        };
        Some(WordTalk::Events(events, players.into_iter().filter_map(code_for).collect()))
    }

    /// Returns whether our log has the action as saved.
    fn tell_outcome(&mut self, env: &mut Env, coordinator: &Contact, player: PlayerId, key: RequestKey) -> bool {
        let Some(state) = self.logged_state(env) else { return false };
        let (outcome, login) = (state.outcome_of(player, key), state.last_session(player).map(|it| it.login));
        let saved = outcome.filter(|it| matches!(it, Outcome::Saved { .. }));
        let Some(code) = saved.and_then(|saved| env.net.code_for(player, login, self.cell, &(key, saved))) else {
            return false;
        };
        self.send_word(&mut env.net, coordinator, WordTalk::Outcome(player, key, code));
        true
    }

    fn send_word(&self, net: &mut Net, to: &Contact, word: WordTalk) {
        net.send(to, Message::Feed(self.cell, FeedTalk::Word(word)));
    }

    pub fn on_word(&mut self, env: &mut Env, from: Contact, talk: WordTalk) {
        match talk {
            WordTalk::WantedOutcome(key) if self.is_coordinating_awake() => {
                self.coordinate(env, |coordinator, desk| {
                    if let Some(outcome) = desk.state.outcome_of(from.id, key) {
                        coordinator.have_borne_out(desk, from.id, key, outcome);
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
            WordTalk::AskEvents(watcher) => {
                if let Some(word) = self.word_on_events(env, watcher) {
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
            WordTalk::Outcome(..) | WordTalk::WantedOutcome(_) => {}
            WordTalk::Passed(..) | WordTalk::Wanted | WordTalk::PassedOutcome(..) => {}
        }
    }
}
