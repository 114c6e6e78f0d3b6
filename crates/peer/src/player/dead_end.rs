//! After a loss, the trail may end in a cell that does not have the avatar. Its home is then asked to search for it.

use group::Era;
use wire::{CellId, Contact};

use super::{Place, Player};
use crate::cell::{AfterLoss, DeadEnd, Whereabouts};
use crate::env::Env;
use crate::message::Answer;

impl Player {
    /// If a loss has been accepted since the avatar was last found, the crossings that we know of may never have happened.
    pub(super) fn mind_era(&mut self, env: &mut Env, from: Contact, cell: CellId, answer: &Answer) {
        let era = env.routes.hint(cell).map_or(Era::default(), |hint| Era::of(hint.epoch));
        let known = self.lead.map_or(0, |lead| lead.crossings);
        match answer {
            _ if era <= self.era => {}
            // The home may not have heard yet that the avatar has been played since.
            _ if !self.logged_in && self.lead.is_some_and(|lead| lead.cell != cell && lead.era() >= era) => {
                self.era = era
            }
            Answer::Welcome(_) | Answer::Elsewhere(_) if !self.logged_in => (self.lead, self.era) = (None, era),
            Answer::Welcome(welcome) if welcome.crossings >= known => self.era = era,
            Answer::Welcome(_) => self.stop_at_fork(env, cell, from),
            // It has neither the avatar that it had, nor a trail.
            Answer::Elsewhere(lead)
                if matches!(&self.place, Place::In(visit) if visit.cell == cell)
                    && lead.as_ref().is_none_or(|(lead, _)| lead.crossings < known) =>
            {
                self.stop_at_fork(env, cell, from)
            }
            _ => {}
        }
        let crossings = match answer {
            Answer::Welcome(welcome) if welcome.crossings < known => None,
            Answer::Elsewhere(lead) => lead.as_ref().map(|(lead, _)| lead.crossings),
            _ => return,
        };
        if self.cell() == Some(cell) && crossings <= Some(known) && era.max(self.era) > Era::default() {
            self.dead_end = self.lead;
        }
    }

    /// What goes with a knock at `cell`. Nothing does, unless there is word of a loss.
    pub(super) fn after_loss(&self, env: &Env, cell: CellId) -> Option<Box<AfterLoss>> {
        let (era, dead_end) = (self.latest_loss(env), self.dead_end().filter(|_| cell == self.home(env)));
        let heard =
            [Some(self.era), self.lead.map(Whereabouts::era), env.routes.hint(cell).map(|it| Era::of(it.epoch))];
        if dead_end.is_none() && heard.into_iter().flatten().fold(era, Era::max) == Era::default() {
            return None;
        }
        // What an earlier run knew of its cell may have been given up.
        let is_remembered = |lead: &Whereabouts| !self.logged_in && lead.cell == cell && self.remembered == Some(cell);
        let crossings = self.lead.filter(|lead| !is_remembered(lead)).map_or(0, |lead| lead.crossings);
        Some(Box::new(AfterLoss { era, crossings, dead_end }))
    }

    /// A knock dates the avatar, so one follows the news of a loss.
    pub(super) fn tend_date(&mut self, env: &Env) {
        let era = self.era.max(self.latest_loss(env));
        if era > self.dated && matches!(self.place, Place::In(_)) && self.lead.is_some_and(|lead| lead.era() < era) {
            self.dated = era;
            self.ask(env.net.now);
        }
    }

    /// Among the cells that this peer hosts, and the avatar's home, which may name an old copy. Hearsay does not count.
    fn latest_loss(&self, env: &Env) -> Era {
        let at_home = env.routes.vouched(env.net.now, self.home(env)).map(|hint| Era::of(hint.epoch));
        env.routes.eras.latest_hosted().max(at_home.unwrap_or_default())
    }

    fn dead_end(&self) -> Option<DeadEnd> {
        let is_seeking = matches!(self.place, Place::Seeking { .. }) && self.welcome.is_none();
        let lead = self.dead_end.filter(|_| is_seeking && self.dead_end == self.lead)?;
        Some(DeadEnd { lead, remembered: self.remembered, start: self.start.0.clone() })
    }

    /// Clients that have been shown the avatar are not led back to an earlier copy of it.
    pub(super) fn on_found(&mut self, env: &mut Env, home: Contact, dead_end: Whereabouts, now: Whereabouts) {
        if self.dead_end().is_none_or(|it| it.lead != dead_end) || !env.net.world.contains(now.cell) {
            return;
        }
        self.dead_end = None;
        // The dead end may be the word of a home that is ahead, and nothing that was shown.
        let follows_on = self.welcomed.is_some_and(|last| now == last || now.crossings > last.crossings);
        if !self.logged_in || now.crossings > dead_end.crossings || follows_on {
            self.follow_lead(env, now, env.net.now);
        } else if now != dead_end {
            self.stop_at_fork(env, dead_end.cell, home);
        }
    }
}
