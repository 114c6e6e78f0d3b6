//! What the player last saw, kept on disk in a small world, to be shown as stale when nobody else is there to ask.

use protocol::Scene;
use serde::{Deserialize, Serialize};
use wire::encode;

use super::{Place, Player};
use crate::env::{Env, Record};

/// Without its attachment.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastSeen {
    pub(super) crossings: u64,
    pub(super) scene: Scene,
}

impl Player {
    pub fn recall(&mut self, last_seen: Option<LastSeen>) {
        self.last_seen = last_seen.map(Box::new);
    }

    /// A change to what the player owns is noted at once. Any other only if `thorough`, since a view is kilobytes long.
    pub fn remember(&mut self, env: &mut Env, thorough: bool) {
        let (Place::In(visit), Some(lead)) = (&self.place, self.lead) else { return };
        let Some(mirror) = env.feeds.mirror(visit.cell) else { return };
        let scene = visit.scene(&env.feeds, env.routes.hint(visit.cell), mirror, self.actions.ids.last);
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

    /// What others see the avatar as, while it is in sight.
    pub fn name(&self, env: &Env) -> Option<String> {
        env.feeds.mirror(self.cell()?)?.view.name(env.net.me.id)
    }
}
