//! What the player last saw, kept on disk in a small world, to be shown as stale when nobody else is there to ask.

use protocol::Scene;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, Time, decode, encode};

use super::shown::Answer;
use super::{Place, Player};
use crate::SMALL_WORLD;
use crate::disk::Record;
use crate::env::Env;
use crate::net::Net;

/// Without its attachment.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastSeen {
    pub(super) crossings: u64,
    pub scene: Scene,
}

impl Player {
    /// Takes in the records of an earlier run.
    pub fn recall(&mut self, game: &dyn game::Game, last_seen: Option<&Bytes>, shown: Option<&Bytes>) {
        self.last_seen = last_seen.and_then(|record| {
            let LastSeen { crossings, scene } = decode(record).ok()?;
            let (view, private) = game.recall(scene.view, scene.private).ok()?;
            Some(Box::new(LastSeen { crossings, scene: Scene { view, private, ..scene } }))
        });
        self.viewers.shown.recall(shown.and_then(|record| decode(record).ok()).unwrap_or_default());
    }

    pub fn recall_position(&mut self, record: Option<&Bytes>) {
        self.seen = super::Seen::recall(record);
    }

    pub fn remember_position(&mut self, env: &mut Env) {
        self.seen.write(&mut env.disk);
    }

    /// A change to what the player owns is noted at once. Any other only if `thorough`, since a view is kilobytes long.
    pub fn remember(&mut self, env: &mut Env, thorough: bool) {
        // The replicated view moves as packets come in, and the visit only once the turn is over.
        if let Place::In(visit) = &self.place
            && env.feeds.replicated_view(visit.cell).is_some_and(|replicated| replicated.version != visit.version)
        {
            self.follow_events(env);
            self.wake = env.net.now;
        }
        if thorough {
            self.viewers.shown.write(&mut env.disk);
        }
        let Some(lead) = self.lead else { return };
        let scene = match &self.place {
            Place::In(visit) if let Some(replicated) = env.feeds.replicated_view(visit.cell) => {
                visit.scene(&env.feeds, env.routes.hint(visit.cell), replicated, self.actions.ids.last)
            }
            Place::Seeking { stale_read: Some(it), .. }
                if self.seen(it.cell).is_some_and(|(_, seen)| seen == it.version) =>
            {
                (**it).clone()
            }
            _ => return,
        };
        let is_news = |LastSeen { crossings, scene: last }: &LastSeen| {
            (*crossings, &last.private, &last.voters) != (lead.crossings, &scene.private, &scene.voters)
                || thorough && last.version != scene.version
        };
        if self.last_seen.as_deref().is_none_or(is_news) {
            let last_seen =
                LastSeen { crossings: lead.crossings, scene: Scene { attachment: Default::default(), ..scene } };
            env.disk.put_casually(Record::LastSeen, encode(&last_seen));
            self.last_seen = Some(Box::new(last_seen));
        }
    }

    /// Writes down what is about to be shown to a client that only looks, and then shows it. Returns when to be called again.
    pub(super) fn release_looks(&mut self, env: &mut Env) -> Time {
        if self.viewers.shown.must_write() {
            if env.net.overlay.len() < SMALL_WORLD {
                self.remember(env, true);
            }
            self.viewers.shown.write(&mut env.disk);
            self.remember_position(env);
        }
        self.viewers.shown.release(&mut env.net, &mut env.disk)
    }

    /// Passes a host's answer on, unless it is older than what has been shown.
    pub fn show_answer(&mut self, net: &mut Net, answer: Answer) -> bool {
        self.wake = net.now;
        self.viewers.answer(net, answer)
    }

    /// Those that were `read` in the answers which have been sent since the last call.
    pub fn take_letters_read(&mut self) -> Vec<Hash> {
        std::mem::take(&mut self.viewers.shown.letters_read)
    }

    /// The avatar's private part, if it is in play or still on its way from where it was.
    pub fn private(&self) -> Option<&Bytes> {
        match &self.place {
            Place::In(visit) if visit.stale.is_none() => Some(&visit.private),
            Place::Seeking { .. } => self.cargo.as_ref(),
            _ => None,
        }
    }

    /// What others see the avatar as, while it is in sight.
    pub fn name(&self, env: &Env) -> Option<String> {
        env.feeds.replicated_view(self.cell()?)?.view.name(env.net.player())
    }
}
