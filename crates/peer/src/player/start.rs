//! A first login: choosing where the new avatar starts, and preparing its way there while it is still being made.
//!
//! A friend starts beside the inviter. A stranger from a public link starts beside somebody near who has little company, or
//! else on its own home island, where later ones will join it. Nobody keeps a list of islands.

use std::time::Duration;

use protocol::Admission;
use wire::{CellId, Contact, Invite, PeerId, Time};

use crate::cell::{Consent, Login, Start, tree};
use crate::env::Env;
use crate::lineages::INTRODUCED;
use crate::message::{CellRequest, Greeting, Hint, Message, RouteTalk};

/// How long a newcomer waits to hear where others are now.
const PATIENCE: Duration = Duration::from_secs(1);
/// An inviter that has not answered by then may be offline, and the cell that the invite names is looked up meanwhile.
const OVERDUE: Duration = Duration::from_millis(350);
/// The round trip within which a stranger is taken to be on the same continent.
const NEAR: Duration = Duration::from_millis(110);
/// So many of the nearest are asked. The more, the fewer start alone.
const ASKED: usize = 10;
/// Strangers join an island that has fewer players than this: company, and far from a crowd even if several come at once.
const COMPANY: u32 = 6;

pub(super) struct Beginning {
    pub start: Start,
    home: CellId,
    stage: Stage,
    admission: Admission,
    /// It has come with an invite, and remembers no avatar.
    is_new: bool,
    /// Its inviter has met unborn cells, or admission is over and its home has still not been found.
    may_home_be_unborn: bool,
    /// The coordinator of the first cell that has been told to expect the player, and whether of the home's voters too.
    announced: Option<(PeerId, bool)>,
}

enum Stage {
    AskingTheInviter(PeerId, Time),
    /// With how long each is waited for.
    AskingStrangers(Vec<(PeerId, Time)>, Time),
    /// A stranger's word is not enough: an avatar that set out for a frozen cell would wait for it.
    Checking(CellId, PeerId, Time),
    Chosen,
}

impl Beginning {
    pub fn new(env: &mut Env, name: String, invite: Option<&Invite>, is_new: bool) -> Self {
        let net = &mut env.net;
        let cell = invite.map_or(tree::middle(&net.world), |invite| invite.cell);
        let inviter = invite.and_then(|invite| invite.contacts.first());
        let stage = inviter.filter(|_| is_new).map_or(Stage::Chosen, |inviter| {
            let sought = invite.and_then(Invite::maker).map(|maker| tree::home_of(&net.world, maker));
            net.send(inviter, Message::Route(cell, RouteTalk::WhereAreYou { sought }));
            Stage::AskingTheInviter(inviter.id, net.now + PATIENCE)
        });
        Self {
            start: Start { name, cell, beside: inviter.map(|it| it.id) },
            home: tree::home_of(&net.world, net.player()),
            stage,
            admission: Admission::Admitted,
            is_new: is_new && inviter.is_some(),
            may_home_be_unborn: false,
            announced: None,
        }
    }

    pub fn on_admission(&mut self, env: &mut Env, admission: Admission) {
        let was_queued = std::mem::replace(&mut self.admission, admission).is_queued();
        if admission.is_queued() && !was_queued {
            // Those who wait must cost the world nothing.
            for cell in std::iter::successors(Some(self.home), |&cell| tree::parent(cell)).chain([self.start.cell]) {
                env.routes.stop_seeking(&mut env.net, cell);
            }
        } else if was_queued {
            self.seek_birth(env);
        }
    }

    fn seek_birth(&self, env: &mut Env) {
        if self.may_home_be_unborn && !self.admission.is_queued() {
            env.routes.seek_destination(&mut env.net, self.home);
        }
    }

    /// It has come by a public link, whose maker is nothing to it. The peers that its lookups have met are a sample of all.
    pub fn among_strangers(&mut self, env: &mut Env, introduced: &[Contact]) {
        let net = &mut env.net;
        let timed = net.lineages.known().filter_map(|it| Some((net.links.rough_rtt(it.peer())?, it.peer())));
        let mut near = Vec::from_iter(timed.filter(|&(rtt, peer)| rtt <= NEAR && net.lineages.is_admitted(peer)));
        near.sort_unstable();
        let met =
            near.into_iter().filter_map(|(_, peer)| net.links.contact(peer).or(net.contact_at_hand(peer))).take(ASKED);
        let unmet = introduced.iter().take(INTRODUCED).filter(|it| net.links.rough_rtt(it.id).is_none());
        // One who is near needs no longer for a handshake and an answer.
        let unmet = unmet.map(|&it| (it, 2 * NEAR));
        let asked = Vec::from_iter(met.map(|it| (it, PATIENCE)).chain(unmet));
        for (peer, _) in &asked {
            net.send(peer, Message::Route(self.home, RouteTalk::WhereAreYou { sought: None }));
        }
        (self.start.cell, self.start.beside) = (self.home, None);
        let awaited = asked.into_iter().map(|(peer, patience)| (peer.id, net.now + patience));
        self.stage = Stage::AskingStrangers(awaited.collect(), net.now + PATIENCE);
    }

    pub fn on_greeting(&mut self, env: &mut Env, from: Contact, cell: CellId, greeting: Greeting) {
        let Greeting { hint, players, has_met_the_unborn } = greeting;
        match &mut self.stage {
            Stage::AskingTheInviter(inviter, _) if *inviter == from.id => {
                (self.start.cell, self.stage) = (cell, Stage::Chosen)
            }
            Stage::AskingStrangers(asked, until) if asked.iter().any(|(it, _)| *it == from.id) => {
                asked.retain(|(it, _)| *it != from.id);
                let is_near = env.net.links.rough_rtt(from.id).is_some_and(|rtt| rtt <= NEAR);
                if is_near && (1..COMPANY).contains(&players) && hint.coordinator.is_some() {
                    self.stage = Stage::Checking(cell, from.id, *until);
                }
            }
            _ => return,
        }
        if !matches!(self.stage, Stage::AskingStrangers(..)) && hint.coordinator.is_some() {
            env.routes.follow(&mut env.net, cell, from, hint);
        }
        self.may_home_be_unborn |= has_met_the_unborn;
        self.seek_birth(env);
    }

    /// Whether a session with this cell's coordinator will be needed. The handshake can overlap the admission.
    pub fn leads_through(&self, cell: CellId) -> bool {
        let is_first_cell = match self.stage {
            Stage::Checking(checked, ..) => checked == cell,
            _ => self.start.cell == cell && self.start.beside.is_some(),
        };
        !self.admission.is_queued() && (cell == self.home || is_first_cell)
    }

    pub fn is_checking(&self) -> bool {
        matches!(self.stage, Stage::Checking(..))
    }

    /// While the avatar cannot be ordered yet, returns when to look again.
    pub fn tend(&mut self, env: &mut Env) -> Option<Time> {
        let now = env.net.now;
        if let Stage::AskingTheInviter(..) = self.stage
            && !self.admission.is_queued()
        {
            if now < env.net.booted + OVERDUE {
                return Some(env.net.booted + OVERDUE);
            } else if env.routes.hint(self.start.cell).is_none() {
                env.routes.warm(&mut env.net, self.start.cell);
            }
        }
        if self.admission != Admission::Admitted {
            return Some(Time::NEVER);
        }
        // Only the admitted may ask for a birth. A lookup takes over a second to miss a cell, and the parent knows at once.
        if !std::mem::replace(&mut self.may_home_be_unborn, true) && self.is_new {
            self.seek_birth(env);
        }
        let is_led = |hint: &Hint| hint.coordinator.is_some() && !hint.is_stranded();
        match self.stage {
            Stage::Checking(cell, beside, _) if env.routes.vouched(now, cell).is_some_and(is_led) => {
                (self.start.cell, self.start.beside) = (cell, Some(beside))
            }
            Stage::AskingStrangers(ref asked, _)
                if let Some(until) = asked.iter().map(|&(_, until)| until).max().filter(|&it| now < it) =>
            {
                return Some(until);
            }
            Stage::AskingTheInviter(_, until) | Stage::Checking(.., until) if now < until => return Some(until),
            _ => {}
        }
        self.stage = Stage::Chosen;
        // Whoever has no inviter most likely has an avatar, and all of those would call the same cell.
        if self.start.cell != self.home && (self.start.beside.is_some() || !env.net.is_large_world()) {
            self.announce(env);
        }
        None
    }

    /// Tells the first cell to expect the player, and asks for its view in the same breath.
    fn announce(&mut self, env: &mut Env) {
        let (cell, hint) = (self.start.cell, env.routes.hint(self.home).cloned().unwrap_or_default());
        let news = env.routes.coordinator(cell).map(|it| (it.id, !hint.voters.is_empty()));
        if news.is_some() && news == self.announced {
            return;
        }
        if env.request(cell, CellRequest::Expect { from: self.home, hint, vitals: env.net.links.own_vitals() }) {
            self.announced = news;
            env.routes.vouched(env.net.now, cell).inspect(|hint| env.feeds.look_ahead(&mut env.net, cell, hint));
        }
    }

    /// What the home needs to make the avatar, and to send it on.
    pub fn order(&self, env: &Env, login: Login) -> Box<(Start, Hint, wire::Signature)> {
        let signature = Consent::Start(login, &self.start).sign(&env.net.world, &env.net.identity);
        Box::new((self.start.clone(), env.routes.hint(self.start.cell).cloned().unwrap_or_default(), signature))
    }
}
