//! Opening a session with the avatar's cell, and asking again until it replies.

use std::time::Duration;

use protocol::{Admission, Scene};
use wire::{CellId, Index, Time, encode};

use super::rest::Stage;
use super::visit::{Visit, has_attachment};
use super::{LastSeen, Place, Player, REQUEST_AGAIN, REQUESTS_A_HOME, SessionRequest, TRIMMINGS};
use crate::cell::{Consent, Whereabouts};
use crate::disk::Record;
use crate::env::Env;
use crate::message::{CellRequest, Entrance, Message, RouteTalk, SessionReply};

const SLOWEST_REQUEST: Duration = Duration::from_secs(2);
const REQUESTS_A_COMPLAINT: u32 = 2;

impl Player {
    /// Returns the session request whose reply will be later than anything saved so far. Only the last one's reply ends
    /// a lapse, so one that is under way is answered first, or a client that kept asking would keep the view stale.
    pub(super) fn ask_for_a_client(&mut self, now: Time) -> u32 {
        self.wake = self.wake.min(now);
        self.awaited_request = if self.is_request_under_way() { self.asked + 1 } else { self.ask(now) };
        self.awaited_request
    }

    pub(super) fn is_request_under_way(&self) -> bool {
        let lacks_reply = matches!(&self.place, Place::In(visit) if visit.fresh < self.asked);
        self.session_request
            .as_ref()
            .is_some_and(|request| self.session_reply.is_some() || lacks_reply && request.unanswered > 0)
    }

    /// Sends a new session request, so that the reply is later than anything saved so far.
    pub(super) fn ask(&mut self, now: Time) -> u32 {
        if !self.is_wanted {
            (self.able_at, self.rest.needed_at) = (now, now);
        }
        (self.is_wanted, self.asked, self.asked_at) = (true, self.asked + 1, now);
        // The count leads to the avatar's home, so an impatient client must not keep it from rising.
        let is_lost = matches!(self.place, Place::Seeking { .. });
        let unanswered = self.session_request.as_ref().filter(|_| is_lost).map_or(0, |request| request.unanswered);
        (self.session_request, self.wake) = (Some(SessionRequest { at: now, unanswered }), self.wake.min(now));
        self.asked
    }

    pub(super) fn request_session_at(&mut self, time: Time) {
        self.session_request = Some(SessionRequest { at: time, unanswered: 0 });
        self.wake = self.wake.min(time);
    }

    /// Makes use of a session reply once the replicated view has caught up with it. Returns when to stop waiting for
    /// trimmings.
    pub(super) fn take_session_reply(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        let Some((cell, reply, since)) = &self.session_reply else { return Time::NEVER };
        let (cell, impatient) = (*cell, *since + TRIMMINGS);
        let lead = Whereabouts { cell, crossings: reply.crossings };
        if self.lead != Some(lead) {
            if matches!(self.place, Place::In(_)) && now < impatient {
                return impatient;
            }
            self.follow_lead(env, lead, now + REQUEST_AGAIN);
        }

        let Some((_, reply, _)) = &self.session_reply else { return Time::NEVER };
        match &mut self.place {
            Place::In(visit) if visit.version >= reply.version => {
                visit.fresh = visit.fresh.max(reply.asked);
                visit.doubt.take_if(|since| *since <= reply.version);
                if visit.fresh >= self.asked {
                    (visit.stale, visit.heard, self.session_request) = (None, now, None);
                    visit.moved = visit.moved.max(self.asked_at);
                }
            }
            Place::In(_) => return Time::NEVER,
            // It was asked for before the view was lost.
            Place::Seeking { .. } if reply.private.is_none() => {}
            Place::Seeking { landed, .. } => {
                let had_landed = std::mem::replace(landed, true);
                if !had_landed {
                    self.actions.islands.on_landed(cell, reply.version);
                    self.actions.send_afresh();
                    env.disk.put_casually(Record::Whereabouts, encode(&(lead, self.login.number, self.era)));
                }
                let Some(replicated) =
                    env.feeds.replicated_view(cell).filter(|replicated| replicated.version >= reply.version)
                else {
                    return Time::NEVER;
                };
                if !has_attachment(&env.feeds, replicated) && now < impatient {
                    return impatient;
                }
                if let Some((_, reply, _)) = self.session_reply.take() {
                    env.feeds.confirm_view(cell);
                    // The events that would have answered them may lie before this view.
                    if had_landed && reply.asked > 0 {
                        self.actions.send_afresh();
                    }
                    // A session reply that came unasked is current for those who were already subscribed.
                    let fresh = if reply.asked == 0 { self.confirmed() } else { reply.asked };
                    (self.place, self.session_request) =
                        (Place::In(Visit::begin(now, cell, SessionReply { asked: fresh, ..*reply })), None);
                    self.follow_events(env);
                }
            }
            Place::Out(..) => {}
        }
        self.session_reply = None;
        Time::NEVER
    }

    /// The last session request that nobody is still waiting on.
    fn confirmed(&self) -> u32 {
        self.viewers.earliest_asked().map_or(self.asked, |asked| asked - 1)
    }

    pub(super) fn tend_session_request(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        if self.is_wanted
            && self.lead.is_none()
            && self.session_request.is_some()
            && let Some(until) = self.beginning.tend(env)
        {
            return until;
        }
        if !self.is_wanted || self.admission != Admission::Admitted {
            return Time::NEVER;
        }
        let lateness = self.cell().map_or(Duration::ZERO, |cell| env.routes.lateness(&env.net, cell));
        let due =
            |request: &SessionRequest| request.at + if request.unanswered > 0 { lateness } else { Duration::ZERO };
        let Some(request) = self.session_request.as_mut().filter(|request| now >= due(request)) else {
            return self.session_request.as_ref().map_or(Time::NEVER, due);
        };
        let unanswered = request.unanswered;
        *request = SessionRequest {
            at: now + (REQUEST_AGAIN + REQUEST_AGAIN * unanswered / 4).min(SLOWEST_REQUEST),
            unanswered: unanswered + 1,
        };
        let again = request.at;

        let home = self.home(env);
        let cell = self.cell().unwrap_or(home);
        self.enter(env, cell);
        if unanswered > 0 {
            env.doubt(cell);
        }
        if unanswered >= REQUESTS_A_COMPLAINT && self.actions.complainant.may_complain(env, cell) {
            self.actions.complainant.complain(env, cell, None);
        }
        // The avatar may have left unseen, so long ago that the cell has forgotten where to.
        if cell != home && unanswered % REQUESTS_A_HOME == REQUESTS_A_HOME - 1 {
            self.enter(env, home);
            env.doubt(home);
            let is_new_here = !self.logged_in || self.is_resuming;
            self.other_lead = self.other_lead.or(self.bearing.filter(|&it| is_new_here && it != cell));
        }
        if let Some(other) = self.other_lead.take() {
            self.enter(env, other);
            env.doubt(other);
        }
        if matches!(self.place, Place::Seeking { .. }) && self.lead.is_some() && self.viewers.would_settle(now) {
            ask_voters(env, cell, RouteTalk::Peek);
            let was_away = !self.logged_in || self.rest.stage == Stage::Returning;
            if let Some(LastSeen { crossings, scene }) = self.last_seen.as_deref().filter(|_| was_away) {
                self.on_stale_read(*crossings, Scene { coordinator: None, ..scene.clone() });
            }
        }
        again
    }

    pub(super) fn enter(&mut self, env: &mut Env, cell: CellId) {
        let signed = env.net.identity.attempt(|| {
            let start = (!self.logged_in && cell == self.home(env)).then(|| self.beginning.order(env, self.login));
            (start, Consent::Login(self.login).sign(&env.net.world, &env.net.identity))
        });
        let Some((start, signature)) = signed else {
            self.awaits_signature = true;
            return env.routes.warm(&mut env.net, cell);
        };
        let vitals = env.net.links.own_vitals();
        let (perch, config) =
            (env.feeds.perch(cell), env.routes.vouched(env.net.now, cell).map_or(Index(0), |hint| hint.config));
        let shown = if let Place::In(visit) = &self.place { Some(visit).filter(|it| it.cell == cell) } else { None };
        self.seen.on_session_request(cell, self.asked, shown.map(|visit| visit.version));
        let (seen, reached) = (self.seen.position(cell), self.seen.reached(cell));
        let is_fresh = |it: &&Visit| it.fresh >= self.asked && it.stale.is_none() && !it.needs_reply();
        // Only a call or an assignment tells the feed whose batches to believe.
        let is_called = env.routes.hint(cell).is_some_and(|hint| env.feeds.believes_coordinator_of(cell, hint));
        let fresh_at = shown.filter(is_fresh).filter(|_| env.routes.is_in_a_crowd() && is_called).map(|it| it.version);
        let entrance = Entrance {
            login: self.login,
            signature,
            asked: self.asked,
            vitals,
            perch,
            config,
            start,
            seen,
            fresh_at,
            reached,
            needs_view: shown.is_none(),
        };
        if env.request(cell, CellRequest::Enter(Box::new(entrance)))
            && let Some(coordinator) = env.routes.coordinator(cell)
        {
            self.first_sent.get_or_insert(self.asked);
            env.feeds.subscribe_ahead(&mut env.net, cell, coordinator);
        }
        self.spoke = env.net.now;
    }
}

pub(super) fn ask_voters(env: &mut Env, cell: CellId, question: RouteTalk) {
    let mut voters = env.routes.hint(cell).map(|hint| hint.voters.clone()).unwrap_or_default();
    // Each is a handshake, and those who wait with us are many.
    if env.routes.is_crowded(env.net.now, cell) {
        env.net.rng.shuffle(&mut voters);
        voters.truncate(1);
    }
    for voter in voters {
        env.net.send(&voter, Message::Route(cell, question.clone()));
    }
}
