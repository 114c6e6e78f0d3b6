//! A peer without a lineage applies to the cell that has its invite's permit, for the other half of the invite's key.
//!
//! A long invite has both halves, and no limits to count. It is made when its cell does not answer, so it must work without
//! that cell. Its holder then goes ahead, for this run only, and goes on asking.

use std::time::Duration;

use protocol::{Queued, Rejection};
use wire::{CellId, Chain, Code, Invite, Lineage, PeerId, Stub, Time};

use crate::cell::{MAX_LABEL, tree};
use crate::env::Env;
use crate::lineages::Entrant;
use crate::message::{Application, CellRequest, Ticket, Turn};
use crate::net::Net;

/// Longer than a handshake and a commit take.
const ASK_AGAIN: Duration = Duration::from_millis(800);
/// A rejection may not last: the coordinator's clock can be wrong, and a deposed one may not have the permit.
const ASK_AFTER_REJECTION: Duration = Duration::from_secs(10);
/// Longer than it takes to find a cell that has to elect a coordinator.
const PATIENCE: Duration = Duration::from_secs(5);
/// In a queue it asks again when half its wait should be over, since the queue speeds up as the world grows. A short wait
/// is sat out at once.
const STAY_AWAY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

pub(crate) struct Applicant {
    pub cell: CellId,
    code: Code,
    application: Application,
    pub rejection: Option<Rejection>,
    is_unanswered: bool,
    /// Since when it has asked in vain.
    asking_since: Time,
    pub has_gone_ahead: bool,
    pub wake: Time,
}

impl Applicant {
    pub fn new(net: &Net, invite: &Invite, name: &str) -> Option<Self> {
        let (maker, code, name) = (invite.maker()?, invite.code, name.chars().take(MAX_LABEL).collect());
        let (proof, permit) = (code.prove(net.player()), invite.permit.clone());
        let came_by = net.lineages.own.as_ref().and_then(Lineage::branch);
        let application = Application {
            maker,
            code: code.id(),
            proof,
            name,
            permit,
            pardoned: invite.expelled,
            ticket: None,
            came_by,
        };
        Some(Self {
            cell: tree::home_of(&net.world, maker),
            code,
            application,
            rejection: None,
            is_unanswered: false,
            asking_since: net.now,
            has_gone_ahead: false,
            wake: net.now,
        })
    }

    pub fn tend(&mut self, env: &mut Env) {
        env.request(self.cell, CellRequest::Apply(Box::new(self.application.clone())));
        if std::mem::replace(&mut self.is_unanswered, true) {
            env.doubt(self.cell);
        }
        self.wake = env.net.now + ASK_AGAIN;
    }

    pub fn on_routed(&mut self, now: Time, cell: CellId) {
        if cell == self.cell {
            (self.is_unanswered, self.wake) = (false, now);
        }
    }

    pub fn on_rejected(&mut self, now: Time, why: Rejection) {
        (self.rejection, self.is_unanswered, self.wake) = (Some(why), false, now + ASK_AFTER_REJECTION);
    }

    pub fn on_queued(&mut self, now: Time, ticket: Ticket) {
        let (_, wait) = outlook(ticket.turn);
        (self.application.ticket, self.rejection, self.is_unanswered) = (Some(ticket), None, false);
        self.wake = now + (wait / 2).clamp(STAY_AWAY.0, STAY_AWAY.1).min(wait);
        self.asking_since = self.wake;
    }

    pub fn queued(&self) -> Option<Queued> {
        let (ahead, wait) = outlook(self.application.ticket?.turn);
        Some(Queued { ahead, seconds: wait.as_secs_f32().ceil() as u32 })
    }

    /// Who has expelled this key since the invite was made, if that bars it from the invite.
    pub fn expeller(&self, net: &Net) -> Option<PeerId> {
        let Application { permit, pardoned, came_by, .. } = &self.application;
        let barring = |entrant| net.lineages.expulsions.unpardoned(entrant).map(|it| it.by);
        let me = Entrant {
            key: net.player(),
            came_by: came_by.as_slice(),
            filter: 0,
            last_expulsion: None,
            follows_undated: false,
            maker: None,
        };
        let any = barring(me)?;
        // Only the cell knows who is above the maker of a short invite.
        let Some(permit) = permit else { return (self.rejection == Some(Rejection::Outdated)).then_some(any) };
        let (maker, last_expulsion) = (permit.maker.verify(&net.world)?, permit.stub.last_expulsion());
        let follows_undated = permit.stub.follows_undated_expulsions();
        barring(Entrant { filter: *pardoned, last_expulsion, follows_undated, maker: Some(&maker), ..me })
    }

    /// Puts the halves together.
    pub fn sign(&self, net: &Net, maker: &Chain, stub: &Stub) -> Option<Lineage> {
        stub.admit(&net.world, &maker.verify(&net.world)?, self.code, net.player())
    }

    /// A lineage from a long invite, once it is plain that the cell does not answer.
    pub fn go_ahead(&mut self, net: &Net) -> Option<Lineage> {
        let is_due = net.now >= self.asking_since + PATIENCE && self.rejection.is_none() && !self.has_gone_ahead;
        let permit = self.application.permit.as_ref().filter(|_| is_due && self.expeller(net).is_none())?;
        self.sign(net, &permit.maker, &permit.stub).inspect(|_| self.has_gone_ahead = true)
    }
}

/// How many are ahead, and how long they should take.
fn outlook(Turn { number, called, rate, .. }: Turn) -> (u32, Duration) {
    let ahead = number.saturating_sub(called);
    (ahead, Duration::from_secs(u64::from(ahead) + 1) / rate.max(1))
}
