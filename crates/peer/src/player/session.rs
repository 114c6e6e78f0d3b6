//! Opening a session with the avatar's cell, and asking again until it replies.

use std::time::Duration;

use protocol::{Admission, Scene};
use wire::{CellId, Index, Time, encode};

use super::visit::{Visit, has_attachment};
use super::{KNOCK_AGAIN, KNOCKS_A_HOME, Knock, LastSeen, Place, Player, TRIMMINGS};
use crate::cell::Whereabouts;
use crate::disk::Record;
use crate::env::Env;
use crate::message::{Entrance, Message, Petition, RouteTalk, Welcome};

const SLOWEST_KNOCK: Duration = Duration::from_secs(2);

impl Player {
    /// Returns the knock whose welcome will be later than anything saved so far. Only the last knock's welcome ends a
    /// lapse, so one that is under way is answered first, or a client that kept asking would keep the view stale.
    pub(super) fn ask_for_a_client(&mut self, now: Time) -> u32 {
        self.wake = self.wake.min(now);
        self.awaited_knock = if self.is_knock_under_way() { self.asked + 1 } else { self.ask(now) };
        self.awaited_knock
    }

    pub(super) fn is_knock_under_way(&self) -> bool {
        let is_unwelcomed = matches!(&self.place, Place::In(visit) if visit.fresh < self.asked);
        self.knock.as_ref().is_some_and(|knock| self.welcome.is_some() || is_unwelcomed && knock.unanswered > 0)
    }

    /// Knocks anew, so that the welcome is later than anything saved so far.
    pub(super) fn ask(&mut self, now: Time) -> u32 {
        if !self.is_wanted {
            self.able_at = now;
        }
        (self.is_wanted, self.asked, self.asked_at) = (true, self.asked + 1, now);
        // The count leads to the avatar's home, so an impatient client must not keep it from rising.
        let is_lost = matches!(self.place, Place::Seeking { .. });
        let unanswered = self.knock.as_ref().filter(|_| is_lost).map_or(0, |knock| knock.unanswered);
        (self.knock, self.wake) = (Some(Knock { at: now, unanswered }), self.wake.min(now));
        self.asked
    }

    pub(super) fn knock_at(&mut self, time: Time) {
        self.knock = Some(Knock { at: time, unanswered: 0 });
        self.wake = self.wake.min(time);
    }

    /// Makes use of a welcome once the mirror has caught up with it. Returns when to stop waiting for trimmings.
    pub(super) fn take_welcome(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        let Some((cell, welcome, since)) = &self.welcome else { return Time::NEVER };
        let (cell, impatient) = (*cell, *since + TRIMMINGS);
        let lead = Whereabouts { cell, crossings: welcome.crossings };
        if self.lead != Some(lead) {
            if matches!(self.place, Place::In(_)) && now < impatient {
                return impatient;
            }
            self.follow_lead(env, lead, now + KNOCK_AGAIN);
        }

        let Some((_, welcome, _)) = &self.welcome else { return Time::NEVER };
        match &mut self.place {
            Place::In(visit) if visit.version >= welcome.version => {
                visit.fresh = visit.fresh.max(welcome.asked);
                if visit.fresh >= self.asked {
                    (visit.stale, visit.heard, self.knock) = (None, now, None);
                    visit.moved = visit.moved.max(self.asked_at);
                }
            }
            Place::In(_) => return Time::NEVER,
            Place::Seeking { landed, .. } => {
                if !std::mem::replace(landed, true) {
                    self.actions.send_afresh();
                    env.disk.put_casually(Record::Whereabouts, encode(&(lead, self.login.number, self.era)));
                }
                let Some(mirror) = env.feeds.mirror(cell).filter(|mirror| mirror.version >= welcome.version) else {
                    return Time::NEVER;
                };
                if !has_attachment(&env.feeds, mirror) && now < impatient {
                    return impatient;
                }
                if let Some((_, welcome, _)) = self.welcome.take() {
                    // A welcome that came unasked is current for those who were already subscribed.
                    let fresh = if welcome.asked == 0 { self.confirmed() } else { welcome.asked };
                    (self.place, self.knock) =
                        (Place::In(Visit::begin(now, cell, Welcome { asked: fresh, ..*welcome })), None);
                    self.follow_events(env);
                }
            }
            Place::Out(..) => {}
        }
        self.welcome = None;
        Time::NEVER
    }

    /// The last knock that nobody is still waiting on.
    fn confirmed(&self) -> u32 {
        self.viewers.earliest_asked().map_or(self.asked, |asked| asked - 1)
    }

    pub(super) fn tend_knock(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        if !self.is_wanted || self.admission != Admission::Admitted {
            return Time::NEVER;
        }
        if let Some((_, until)) = self.inviter.filter(|&(_, until)| now < until) {
            return until;
        }
        let Some(knock) = self.knock.as_mut().filter(|knock| now >= knock.at) else {
            return self.knock.as_ref().map_or(Time::NEVER, |knock| knock.at);
        };
        let unanswered = knock.unanswered;
        *knock = Knock {
            at: now + (KNOCK_AGAIN + KNOCK_AGAIN * unanswered / 4).min(SLOWEST_KNOCK),
            unanswered: unanswered + 1,
        };
        let again = knock.at;

        let home = self.home(env);
        let cell = self.cell().unwrap_or(home);
        self.enter(env, cell);
        if unanswered > 0 {
            env.doubt(cell);
        }
        // The avatar may have left unseen, so long ago that the cell has forgotten where to.
        if cell != home && unanswered % KNOCKS_A_HOME == KNOCKS_A_HOME - 1 {
            self.enter(env, home);
            env.doubt(home);
        }
        if matches!(self.place, Place::Seeking { .. }) && self.lead.is_some() && self.viewers.would_settle(now) {
            for voter in env.routes.hint(cell).map(|hint| hint.voters.clone()).unwrap_or_default() {
                env.net.send(&voter, Message::Route(cell, RouteTalk::Peek));
            }
            if let Some(LastSeen { crossings, scene }) = self.last_seen.as_deref().filter(|_| !self.logged_in) {
                self.on_glimpse(*crossings, Scene { coordinator: None, ..scene.clone() });
            }
        }
        again
    }

    pub(super) fn enter(&mut self, env: &mut Env, cell: CellId) {
        let start = (!self.logged_in && cell == self.home(env)).then(|| Box::new(self.start.clone()));
        let vitals = env.net.links.own_vitals();
        let (perch, roster) =
            (env.feeds.perch(cell), env.routes.vouched(env.net.now, cell).map_or(Index(0), |hint| hint.roster));
        let shown = if let Place::In(visit) = &self.place { Some(visit).filter(|it| it.cell == cell) } else { None };
        self.seen.on_knock(cell, self.asked, shown.map(|visit| visit.version));
        let seen = self.seen.position(cell);
        let entrance = Entrance { login: self.login, asked: self.asked, vitals, perch, roster, start, seen };
        if env.petition(cell, Petition::Enter(Box::new(entrance)))
            && let Some(coordinator) = env.routes.coordinator(cell)
        {
            env.feeds.tap_ahead(&mut env.net, cell, coordinator);
        }
        self.spoke = env.net.now;
    }
}
