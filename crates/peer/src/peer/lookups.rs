//! Passes what lookups find to the parts that began them.

use crate::Peer;
use crate::message::Message;
use crate::net::Quest;

impl Peer {
    /// Returns whether some part may now have more to do.
    pub(super) fn drain_overlay(&mut self) -> bool {
        let (env, mut stirred) = (&mut self.env, false);
        while let Some(output) = env.net.overlay.poll() {
            match output {
                // Or whatever makes answers slow would double the questions, and the answers.
                overlay::Output::Send { to, message }
                    if env
                        .net
                        .overlay
                        .first_sent(&message)
                        .is_some_and(|at| env.net.links.has_session_since(to.id, at)) => {}
                overlay::Output::Send { to, message } => env.net.send(&to, Message::Overlay(message)),
                overlay::Output::Found { lookup, from, value } => match env.net.quests.get(&lookup) {
                    Some(&(Quest::Route(cell) | Quest::Way(cell)))
                        if self.host.is_of_a_given_up_birth(env, cell, &value) => {}
                    Some(&(Quest::Route(cell) | Quest::Way(cell))) => {
                        env.routes.on_found(&mut env.net, cell, from, value)
                    }
                    Some(&Quest::Kin(cell)) if !value.is_hearsay() => {
                        self.host.call_stale_host(&mut env.net, cell, from, &value);
                        env.routes.on_found(&mut env.net, cell, from, value);
                        self.host.on_kin_found(env, cell);
                    }
                    _ => {}
                },
                overlay::Output::Done { lookup, closest } => match env.net.quests.remove(&lookup) {
                    Some(Quest::Route(cell) | Quest::Way(cell)) => {
                        env.routes.on_lookup_done(&mut env.net, cell, closest)
                    }
                    Some(Quest::Kin(cell)) => {
                        env.routes.weigh_lone_witnesses(&mut env.net, cell, !closest.is_empty());
                        self.host.on_kin_found(env, cell);
                    }
                    Some(Quest::Range(_)) => self.overviews.on_found(&mut env.net, lookup, &closest),
                    Some(quest) => self.host.on_peers_found(env, lookup, quest, closest),
                    None => {}
                },
                // It says nothing of who is there.
                overlay::Output::Refused { lookup } => match env.net.quests.remove(&lookup) {
                    Some(Quest::Route(cell) | Quest::Way(cell)) => env.routes.on_lookup_refused(env.net.now, cell),
                    Some(quest) => self.host.on_lookup_refused(env, lookup, quest),
                    None => {}
                },
            }
            stirred = true;
        }
        stirred
    }
}
