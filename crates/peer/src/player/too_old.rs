//! A player whose program lacks the world's rules stops, and is told why. The avatar stays where it is.

use protocol::{Refusal, Wait};

use super::{Place, Player};
use crate::env::Env;

impl Player {
    /// The cell's events may come before the order does. None of those under the later rules is shown.
    pub(super) fn stop_if_too_old(&mut self, env: &mut Env) {
        let view = self.cell().and_then(|cell| env.feeds.replicated_view(cell));
        let ordered = env.net.orders.latest().map(|order| order.rules().version);
        let is_behind = ordered.max(view.map(|it| it.view.rules())) > Some(env.game.id().version);
        if is_behind && !matches!(self.place, Place::Out(..)) {
            self.say_goodbye(env);
            (self.place, self.session_reply) = (Place::Out(Refusal::TooOld, Wait::TooOld), None);
            self.interrupt(env.net.now, true);
        }
    }
}
