//! The `moderate` events: the staff and the inviters use their powers among the faults, and what was confirmed must hold.

use api::{Admission, InviteOptions, Moderation, Outcome, Reply, Request, Tag};
use rules::{Action, Erasure, Spot};
use sim::Sim;
use stage::scenario::{Kind, Nat};
use stage::{FOUNDER, PeerNo, Scenario};
use wire::{Identity, KeyText, Lineage, Rng, Screening};

use crate::agenda::Agenda;
use crate::trial::welcome;

/// Far from the tags of a player, and of a script.
const FIRST_TAG: Tag = 1 << 30;
const MODERATOR: PeerNo = PeerNo(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Power {
    Expel,
    Ban,
    BanBriefly,
    Unban,
    InviteOnProbation,
    Approve,
    Erase,
    Appoint,
    Dismiss,
    Undo,
    NameRecoveryKey,
    TakeOver,
}

const POWERS: [Power; 16] = {
    use Power::*;
    [
        Expel,
        Expel,
        Ban,
        Ban,
        BanBriefly,
        Unban,
        InviteOnProbation,
        Approve,
        Erase,
        Erase,
        Appoint,
        Appoint,
        Dismiss,
        Undo,
        NameRecoveryKey,
        TakeOver,
    ]
};

/// A request, whose tag follows from its place among the others.
struct Deed {
    power: Power,
    by: PeerNo,
    on: Lineage,
}

pub(crate) struct Moderators {
    agenda: Agenda,
    deeds: Vec<Deed>,
    /// Each with the deed that invited it.
    probationers: Vec<(usize, PeerNo)>,
}

impl Moderators {
    pub fn of(scenario: &Scenario) -> Self {
        Self { agenda: Agenda::of(scenario, Kind::Moderate), deeds: Vec::new(), probationers: Vec::new() }
    }

    pub fn act(&mut self, sim: &mut Sim) {
        while let Some(mut dice) = self.agenda.due(sim.now()) {
            self.begin(sim, &mut dice);
        }
        for deed in 0..self.deeds.len() {
            if let Some(Reply::Invite { invite, .. }) = self.confirmation(sim, deed)
                && self.probationers.iter().all(|(it, _)| *it != deed)
            {
                let invite = invite.parse().expect("a peer's invite can be read");
                self.probationers.push((deed, sim.join_with(invite)));
            }
        }
    }

    /// Nothing comes of it if its peer is down, or there is nobody to do it to.
    fn begin(&mut self, sim: &mut Sim, dice: &mut Rng) -> Option<()> {
        let (power, tag) = (dice.choice(POWERS)?, FIRST_TAG + self.deeds.len() as Tag);
        let on = match power {
            Power::Unban => self.deeds.iter().rfind(|it| it.power == Power::Ban)?.on.clone(),
            Power::Approve => sim.lineage(dice.choice(&self.probationers)?.1)?,
            _ => dice.choice(dispensable(sim))?,
        };
        let by = match power {
            Power::Expel => sim.number(dice.choice([on.inviter()?, on.founder()])?.peer()),
            Power::Appoint | Power::Dismiss | Power::Undo | Power::NameRecoveryKey => FOUNDER,
            Power::TakeOver => MODERATOR,
            _ => dice.choice([FOUNDER, MODERATOR])?,
        };
        let (player, key) = (on.peer(), KeyText::of(&Identity::from_secret([1; 32])));
        let moderate = |change| Request::Moderate { tag, change: Some(change), nonce: None };
        let request = match power {
            Power::Expel => {
                Request::Expel { tag, maker: on.inviter()?.peer(), invite: on.branch()?, guest: Some(player) }
            }
            Power::Ban => moderate(Moderation::Ban { players: vec![player], seconds: None }),
            Power::BanBriefly => moderate(Moderation::Ban { players: vec![player], seconds: Some(dice.u32(1..20)) }),
            Power::Unban => moderate(Moderation::Unban { key: player.to_string() }),
            Power::InviteOnProbation => Request::Invite {
                tag,
                options: InviteOptions { screening: Some(Screening::Probation), ..Default::default() },
            },
            Power::Approve => moderate(Moderation::Approve { players: vec![player] }),
            Power::Erase => {
                let what = dice.choice([Erasure::Name { player }, Erasure::Chat { player }])?;
                let cell = sim.cell_of(sim.number(player))?;
                (matches!(what, Erasure::Chat { .. }) && sim.is_running(by)).then(|| sim.note_erasure(cell, player));
                let action = Action::Erase { what, old: Default::default() };
                Request::Intervene { tag, cell, action, nonce: None }
            }
            Power::Appoint => moderate(Moderation::Appoint { player: sim.id(MODERATOR) }),
            Power::Dismiss | Power::Undo => {
                moderate(Moderation::Dismiss { player: sim.id(MODERATOR), undo: power == Power::Undo })
            }
            Power::NameRecoveryKey => moderate(Moderation::NameRecoveryKey { key }),
            Power::TakeOver => moderate(Moderation::TakeOver { key, stolen: false }),
        };
        sim.is_running(by).then(|| {
            sim.listen_to(by);
            sim.request(by, request);
            self.deeds.push(Deed { power, by, on });
        })
    }

    fn confirmation<'a>(&self, sim: &'a Sim, deed: usize) -> Option<&'a Reply> {
        let confirms = |reply: &&Reply| match reply {
            Reply::Invite { tag, .. } | Reply::Invitations { tag, .. } | Reply::Bans { tag, .. } => {
                *tag == FIRST_TAG + deed as Tag
            }
            _ => false,
        };
        sim.transcript(self.deeds[deed].by).replies.iter().map(|(_, reply)| reply).find(confirms)
    }

    /// Once the world has recovered. A signer who has lost a disk may have taken its word with it.
    pub fn check(&self, sim: &mut Sim, has_lost_disk: impl Fn(PeerNo) -> bool) -> Result<(), String> {
        let mut out = sim.peers().filter(|it| is_put_out(sim, *it) && !sim.population().is_turned_away(*it));
        if let Some(peer) = out.find(|it| !self.may_have_put_out(sim, *it)) {
            return Err(format!("{peer} is out, and nobody has put it out for good"));
        }
        let playing = Vec::from_iter(welcome(sim).filter(|it| sim.is_in_play(*it)));
        for (deed, Deed { power, by, on }) in self.deeds.iter().enumerate() {
            let victim = sim.number(on.peer());
            let mut views = playing.iter().filter_map(|&it| Some((it, sim.peer(it)?.standing_of(on))));
            let Some((first, view @ (standing, _))) = views.next() else { break };
            if let Some((other, theirs)) = views.find(|(_, it)| *it != view) {
                return Err(format!("{victim} is {view:?} at {first}, and {theirs:?} at {other}"));
            }
            let holds = match power {
                Power::Expel => matches!(standing, Admission::Expelled { .. }),
                Power::Ban => standing != Admission::Admitted || self.may_have_ended(*by, on),
                Power::Approve => view.1 == Screening::None || self.may_have_ended(*by, on),
                _ => true,
            };
            if !holds && self.confirmation(sim, deed).is_some() && playing.contains(by) && !has_lost_disk(*by) {
                return Err(format!("{by}'s {power:?} of {victim} was confirmed, and that is {standing:?}"));
            }
        }
        self.probationers.iter().filter(|(_, it)| playing.contains(it)).try_for_each(|(_, it)| self.is_quiet(sim, *it))
    }

    fn may_have_put_out(&self, sim: &Sim, peer: PeerNo) -> bool {
        let lineage = sim.lineage(peer);
        let is_at_or_below = |key| {
            key == sim.id(peer) || std::iter::successors(lineage.as_ref(), |it| it.inviter()).any(|it| it.peer() == key)
        };
        self.deeds.iter().any(|Deed { power, on, .. }| match power {
            Power::Expel => is_at_or_below(on.peer()) || has_closed_invite(sim, peer),
            Power::Ban => is_at_or_below(on.peer()),
            _ => false,
        })
    }

    fn may_have_ended(&self, signer: PeerNo, banned: &Lineage) -> bool {
        self.deeds.iter().any(|it| match it.power {
            Power::Unban => it.on.peer() == banned.peer(),
            Power::Undo => signer == MODERATOR,
            _ => false,
        })
    }

    fn is_quiet(&self, sim: &mut Sim, probationer: PeerNo) -> Result<(), String> {
        let is_approved = self.deeds.iter().any(|it| it.power == Power::Approve && it.on.peer() == sim.id(probationer));
        // One who was marooned has been given another invite.
        if is_approved || sim.lineage(probationer).is_none_or(|it| it.screening() != Screening::Probation) {
            return Ok(());
        }
        sim.listen_to(probationer);
        match sim.say(probationer, "buy gold") {
            Outcome::Saved { .. } => Err(format!("{probationer} talks, though nobody has approved of it")),
            _ => Ok(()),
        }
    }
}

/// Those whom the world can do without: they have invited nobody, and are not the way in for peers behind routers.
fn dispensable(sim: &Sim) -> Vec<Lineage> {
    let is_open = |peer: PeerNo| sim.population().traits(peer).nat == Nat::Open;
    let (all, are_all_open) = (Vec::from_iter(sim.peers().filter_map(|it| sim.lineage(it))), sim.peers().all(is_open));
    let spare = sim.peers().filter(|it| *it > MODERATOR && (are_all_open || !is_open(*it)));
    spare.filter_map(|it| sim.lineage(it)).filter(|it| all.iter().all(|other| other.inviter() != Some(it))).collect()
}

/// By its own word.
pub(crate) fn is_put_out(sim: &Sim, peer: PeerNo) -> bool {
    let admission = sim.peer(peer).map(|it| it.admission());
    matches!(admission, Some(Admission::Expelled { .. } | Admission::Banned { .. })) || has_closed_invite(sim, peer)
}

/// It may be a member that lost its disk, and was given an expelled peer's invite. The others then still let it host.
pub(crate) fn has_closed_invite(sim: &Sim, peer: PeerNo) -> bool {
    sim.peer(peer).is_some_and(|it| it.admission() == Admission::Rejected { why: api::Rejection::Expelled })
}

/// One that must be saved in a world that has recovered.
pub(crate) fn last_action(sim: &Sim, player: PeerNo) -> Action {
    match sim.peer(player).and_then(|it| Some(it.standing_of(it.lineage()?))) {
        Some((_, Screening::Probation)) => Action::Walk { to: Spot::CENTRE },
        _ => Action::Say { text: "all is well".into() },
    }
}

/// By the word of any peer that runs.
pub(crate) fn is_out_anywhere(sim: &Sim, peer: PeerNo) -> bool {
    let Some(lineage) = sim.lineage(peer) else { return false };
    let mut views = sim.peers().filter_map(|it| sim.peer(it)).map(|it| it.standing_of(&lineage).0);
    views.any(|it| it != Admission::Admitted)
}
