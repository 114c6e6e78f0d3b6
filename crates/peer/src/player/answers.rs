//! What the player makes of a cell's answers.

use protocol::{Outcome, Refusal, Scene, Staleness, Trouble, Wait};
use wire::{Bug, CellId, Contact, Time};

use super::standby::Standby;
use super::{Clearance, Place, Player, REQUEST_AGAIN, REQUESTS_A_HOME, SessionRequest, TRIMMINGS};
use crate::cell::Whereabouts;
use crate::env::Env;
use crate::message::{Answer, Assertion, SessionReply};

impl Player {
    pub fn on_answer(&mut self, env: &mut Env, from: Contact, cell: CellId, answer: Answer) {
        let now = env.net.now;
        self.wake = now;
        // The sender is a voter of `cell`. That gives it no say over an avatar that the cell has nothing to do with.
        let concerned = self.cell() == Some(cell) || cell == self.home(env);
        if concerned && !self.mind_era(env, from, cell, &answer) {
            return;
        }
        if let (Answer::Elsewhere(other), Some(lead)) = (&answer, self.lead)
            && lead.cell == cell
            && other.as_ref().is_none_or(|(other, _)| other.crossings < lead.crossings)
        {
            self.actions.on_outrun(cell);
        }
        match answer {
            Answer::Beside(greeting) => self.beginning.on_greeting(env, from, cell, greeting),
            Answer::Outcome(key, saved @ Outcome::Saved { .. }) if self.actions.was_put_to(key, cell) => {
                self.hold_saved(env, from, cell, key, saved)
            }
            Answer::Outcome(key, outcome) if self.actions.was_put_to(key, cell) => {
                self.actions.on_outcome(&mut env.net, key, outcome)
            }
            Answer::Overloaded(key) if self.actions.was_put_to(key, cell) => {
                self.actions.on_turned_away(&mut env.net, key, Refusal::Overloaded)
            }
            Answer::NotYet(key) if self.actions.was_put_to(key, cell) => self.actions.on_put_off(key),
            Answer::Early(key) if self.actions.was_put_to(key, cell) => self.actions.on_early(key),
            Answer::Ahead(to, hint)
                if self.cell() == Some(cell) && self.actions.is_bound_for(&env.net.world, cell, to) =>
            {
                // The source hears first of a handover there.
                if env.routes.hint(to).is_none_or(|known| known.epoch < hint.epoch || env.routes.is_crowded(now, to))
                    && env.routes.tellers.may_add(&env.net, from.id, hint.coordinator.iter())
                {
                    env.net.name_go_betweens(&hint);
                    super::crossing::call_ahead(env, hint.coordinator);
                }
                if env.routes.vouched(now, to).is_none() {
                    env.routes.vouch(&mut env.net, to, from.id, hint);
                }
                env.routes.vouched(now, to).inspect(|hint| env.feeds.look_ahead(&mut env.net, to, hint));
            }
            Answer::Neighbours(coordinators) if self.cell() == Some(cell) => {
                self.actions.surroundings.learn(env, from.id, coordinators)
            }
            Answer::Lead(epoch) if self.cell() == Some(cell) => {
                env.routes.learn_coordinator(&mut env.net, cell, epoch, from);
                env.feeds.recognise(&mut env.net, cell, epoch, from.id);
                if self
                    .session_request
                    .as_ref()
                    .is_none_or(|request| request.at > now + REQUEST_AGAIN / 2 || request.unanswered > 0)
                {
                    self.request_session_at(now);
                }
            }
            Answer::Standby { standby, takes_over }
                if self.cell() == Some(cell) || self.session_reply.as_ref().is_some_and(|(of, ..)| *of == cell) =>
            {
                self.actions.standby = Some(Standby::new(cell, from.id, standby, takes_over));
            }
            Answer::Forked if let Some(seen) = self.seen.position(cell) => {
                self.check(env, cell, from, Assertion::Lacks(seen, self.seen.reached(cell)))
            }
            Answer::SessionReply(reply)
                if reply.login == self.login
                    && self.seen.rules_out(cell, &reply)
                    && !env.planted.has(Bug::MergeHistories) =>
            {
                self.check(env, cell, from, Assertion::Has(reply.position, reply.version))
            }
            Answer::SessionReply(reply) if reply.login == self.login && self.is_overtaken(&reply) => {
                self.question_lead(now, cell)
            }
            Answer::SessionReply(mut reply) if reply.login == self.login => {
                if !std::mem::replace(&mut self.logged_in, true) | std::mem::take(&mut self.is_resuming) {
                    reply.asked = reply.asked.max(self.first_sent.unwrap_or(0));
                }
                self.seen.on_session_reply(cell, &reply);
                self.cleared = self.cleared.max(Clearance(reply.asked));
                if reply.asked == self.asked {
                    let seen = match &self.place {
                        Place::In(visit) if visit.cell == cell => visit.counted(),
                        _ => reply.tick,
                    };
                    self.proof.on_session_reply(self.asked_at, reply.tick, seen);
                    self.proof.compare_clocks(now, self.asked_at, (cell, reply.hint.epoch), reply.tick);
                }
                self.actions.ids.last = self.actions.ids.last.max(reply.last_action);
                self.actions.ids.knows_the_avatars = true;
                self.actions.on_caught_up();
                env.routes.learn(&mut env.net, cell, from, reply.hint.clone());
                let same = |(_, waiting, _): &&(_, Box<SessionReply>, _)| waiting.crossings == reply.crossings;
                let earlier =
                    self.session_reply.as_ref().filter(same).map(|(_, waiting, since)| (waiting.asked, *since));
                if earlier.is_none_or(|(asked, _)| asked <= reply.asked) {
                    self.session_reply = Some((cell, reply, earlier.map_or(now, |(_, since)| since)));
                }
            }
            Answer::Elsewhere(Some((lead, hint)))
                if concerned
                    && env.net.world.contains(lead.cell)
                    && self.lead.is_none_or(|known| lead.crossings > known.crossings) =>
            {
                env.routes.learn(&mut env.net, lead.cell, from, hint.into_hearsay());
                // In a cell that still sends events, the departure is among those to come.
                if !matches!(&self.place, Place::In(visit) if now - visit.heard < TRIMMINGS) {
                    // An avatar that has just been made is still on its way, and its session reply comes unasked.
                    let is_new = lead == Whereabouts { cell: self.beginning.start.cell, crossings: 0 };
                    self.follow_lead(env, lead, if is_new { now + REQUEST_AGAIN } else { now });
                }
            }
            Answer::Elsewhere(Some((lead, _)))
                if concerned && env.net.world.contains(lead.cell) && self.cell() != Some(lead.cell) =>
            {
                self.question_lead(now, lead.cell)
            }
            Answer::MayHaveGone(to, hint) if self.cell() == Some(cell) && to != cell && env.net.world.contains(to) => {
                env.routes.learn(&mut env.net, to, from, hint.into_hearsay());
                self.other_lead = Some(to);
            }
            // The cell that was remembered has forgotten the avatar, which it does once the home knows better.
            Answer::Elsewhere(None) if self.cell() == Some(cell) && (!self.logged_in || self.is_resuming) => {
                if let Some(request) =
                    self.session_request.as_mut().filter(|request| request.unanswered < REQUESTS_A_HOME)
                {
                    *request = SessionRequest { at: now, unanswered: REQUESTS_A_HOME - 1 };
                }
            }
            Answer::Fenced(login) | Answer::StaleRead { login, .. }
                if concerned && login.fences(self.login) && self.logged_in =>
            {
                self.check(env, self.cell().unwrap_or(cell), from, Assertion::Fenced(self.login))
            }
            Answer::Fenced(login) if concerned && login.bars(self.login) && !self.logged_in => {
                // No login outdoes the highest number, and our own coordinator would say so again within this very turn.
                let is_futile = login.number == u32::MAX && from.id == env.net.me.id;
                self.login.number = login.number.saturating_add(1);
                self.request_session_at(if is_futile { now + REQUEST_AGAIN } else { now });
            }
            // They may be of another history, or from before the login that has fenced this one.
            Answer::StaleRead { .. } if self.checks.are_open() => {}
            // It may come before the order does.
            Answer::StaleRead { scene, .. }
                if env.game.load_view(&scene.view).is_ok_and(|view| view.rules() > env.game.id().version) => {}
            Answer::StaleRead { crossings, scene, .. } if scene.cell == cell => self.on_stale_read(crossings, *scene),
            _ => {}
        }
    }

    /// Whether it may be of an earlier stay than the lead. One that was asked for after the lead had come cannot be, so
    /// if that has fewer crossings, the lead was false.
    fn is_overtaken(&self, reply: &SessionReply) -> bool {
        self.lead.is_some_and(|lead| reply.crossings < lead.crossings) && reply.asked <= self.asked_before_lead
    }

    /// The avatar is said to be in `cell`, with no more crossings than the lead has. If the lead gets nowhere, it may be
    /// false, so that cell is asked too.
    fn question_lead(&mut self, now: Time, cell: CellId) {
        if self.session_request.as_ref().is_some_and(|request| request.unanswered >= REQUESTS_A_HOME) {
            if self.asked == self.asked_before_lead {
                (self.asked, self.asked_at) = (self.asked + 1, now);
            }
            self.other_lead = self.other_lead.or((self.cell() != Some(cell)).then_some(cell));
        }
    }

    pub(super) fn on_stale_read(&mut self, crossings: u64, scene: Scene) {
        // A member that lags may still have the avatar as it was on an earlier stay.
        if self.lead.is_some_and(|lead| lead.cell == scene.cell && crossings >= lead.crossings)
            && !self.is_turned_away()
            && let Place::Seeking { stale_read, .. } = &mut self.place
            && stale_read.as_ref().is_none_or(|best| best.version < scene.version)
        {
            *stale_read = Some(Box::new(Scene { stale: scene.stale.or(Some(Staleness::OutOfTouch)), ..scene }));
        }
    }

    /// Playing on would show the clients one history as if it followed from the other.
    pub(super) fn stop_at_fork(&mut self, env: &mut Env, cell: CellId, other: Contact) {
        env.raise(cell, Trouble::Forked, Some(other.id));
        self.seen.forget(&mut env.disk);
        (self.place, self.session_request, self.session_reply) =
            (Place::Out(Refusal::NotInPlay, Wait::TwoHistories), None, None);
        self.interrupt(env.net.now, true);
    }

    pub(super) fn follow_lead(&mut self, env: &mut Env, lead: Whereabouts, request_at: Time) {
        if matches!(self.place, Place::Out(..)) {
            return;
        }
        self.actions.islands.on_moved(lead.cell);
        (self.other_lead, self.asked_before_lead) = (None, self.first_sent.map_or(0, |_| self.asked));
        self.cargo = if let Place::In(visit) = &self.place { Some(visit.private.clone()) } else { None };
        self.interrupt(env.net.now, self.cell().is_some_and(|cell| cell != lead.cell));
        (self.lead, self.place) = (Some(lead), Place::Seeking { landed: false, stale_read: None });
        self.session_reply.take_if(|(_, reply, _)| reply.crossings < lead.crossings);
        env.feeds.follow(&mut env.net, Some(lead.cell));
        self.request_session_at(request_at);
    }
}
