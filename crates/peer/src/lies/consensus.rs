//! A voter tries to take the lead, to drop entries or to keep its group from working. A coordinator neglects its cell.

use group::{Change, Entry, Group, Lie, Output, Payload, Role};
use wire::{Bytes, CellId, Contact, Epoch, Identity, Index, Map, MemberId, Time};

use crate::Falsehood;
use crate::cell::{NOWHERE, State};
use crate::env::{Altered, Env};
use crate::message::{CellRequest, Message, VettingTalk};
use crate::sizes::withstands_a_liar;

const AGAIN: std::time::Duration = std::time::Duration::from_secs(1);
const TO_FELLOWS: [Falsehood; 6] = [
    Falsehood::PoseAsCoordinator,
    Falsehood::ClaimLongerLog,
    Falsehood::LeapEpoch,
    Falsehood::CommitFalsely,
    Falsehood::FeignHandover,
    Falsehood::SupersedeDisks,
];

#[derive(Default)]
pub(super) struct Consensus {
    next: Map<CellId, Time>,
    stalled: Map<CellId, Epoch>,
}

/// A liar that may do more than neglect its cells does that only in some epochs, or it would get to tell no other lie.
fn neglects(env: &mut Env, cell: CellId, epoch: Epoch, lie: Falsehood) -> bool {
    let has_choice = env.may_tell(Falsehood::Censor) && env.may_tell(Falsehood::Stall);
    let turn = (u64::from(cell.0) + epoch.0) % 4;
    (!has_choice || turn == u64::from(lie == Falsehood::Stall)) && env.tells(cell, lie)
}

fn take_over(env: &mut Env, cell: CellId, group: &mut Group) {
    if env.net.is_small_world() {
        return;
    }
    let fellow = group.config().voters().find(|it| it.id != group.me()).map(|it| it.id);
    let made_up = group.config().members.iter().find(|it| !it.voter && it.contact.addr == NOWHERE).map(|it| it.id);
    if let Some(member) = made_up.filter(|_| env.tells(cell, Falsehood::SeatOwnKeys)) {
        group.forge_change(Change::Promote(member));
    } else if let Some(member) = fellow.filter(|_| env.net.rng.bool() && env.tells(cell, Falsehood::DismissVoters)) {
        group.change(Change::Remove(member));
    } else if env.tells(cell, Falsehood::SeatOwnKeys) {
        let key = Identity::from_secret(std::array::from_fn(|_| env.net.rng.u8(..))).id();
        group.change(Change::Admit(MemberId(env.net.rng.u64(1..)), Contact::new(key, NOWHERE)));
    }
}

impl Altered for Consensus {
    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, _: Option<&State>) {
        let next = self.next.entry(cell).or_default();
        // A smaller group has no guards, and would be wrecked for good.
        if env.net.now < *next || !withstands_a_liar(group) || group.role() != Role::Follower && !group.can_change() {
            return;
        }
        // Its honest part would undo a slower takeover.
        *next = env.net.now + if group.can_change() { AGAIN / 50 } else { AGAIN };
        if group.can_change() {
            return take_over(env, cell, group);
        }
        let allowed = Vec::from_iter(TO_FELLOWS.into_iter().filter(|&it| env.may_tell(it)));
        let Some(kind) = env.net.rng.choice(allowed).filter(|&it| env.tells(cell, it)) else { return };
        let (epoch, end) = (group.epoch(), (group.epoch(), Index(1 << 30)));
        let (epoch, lie) = match kind {
            Falsehood::PoseAsCoordinator => {
                let (epoch, applied) = (Epoch(epoch.0 + 10_000 * env.net.rng.u64(..2)), group.position());
                let entries = vec![Entry { epoch, payload: Payload::Data(Bytes::new()) }; 4];
                // In an epoch that the group reaches, an entry in place of a true one would only raise an alarm.
                let after = if epoch > group.epoch() { (applied.epoch, applied.index) } else { end };
                (epoch, Lie::Append { after, entries, is_committed: true })
            }
            Falsehood::ClaimLongerLog => (epoch.next(), Lie::Stand { end, pre_vote: env.net.rng.bool() }),
            Falsehood::LeapEpoch => (Epoch(999_999), Lie::Reply),
            Falsehood::CommitFalsely => (epoch, Lie::Committed(group.end())),
            Falsehood::FeignHandover => (epoch, Lie::HandOver),
            _ => (epoch, Lie::Superseded),
        };
        for fellow in group.config().members.iter().filter(|it| it.id != group.me()) {
            env.net.send(&fellow.contact, Message::Group(cell, group.forge(fellow.id, epoch, lie.clone())));
        }
    }

    fn tends(&mut self, env: &mut Env) {
        for cell in env.feeds.cells() {
            if let Some(hint) = env.routes.hint(cell).cloned().filter(|_| env.tells(cell, Falsehood::ComplainFalsely)) {
                hint.voters
                    .iter()
                    .for_each(|it| env.net.send(it, Message::Request(cell, CellRequest::Unanswered(None))));
            }
        }
    }

    fn hears(&mut self, env: &mut Env, from: Contact, message: &mut Message) -> bool {
        match *message {
            Message::Request(cell, CellRequest::Act { .. }) | Message::Vetting(cell, VettingTalk::Unanswered(..)) => {
                from.id == env.net.me.id || !neglects(env, cell, Epoch(0), Falsehood::Censor)
            }
            _ => true,
        }
    }

    fn carries_out(&mut self, env: &mut Env, cell: CellId, group: &Group, outputs: &mut Vec<Output>) {
        let has_led = group.role() == Role::Coordinator || self.stalled.get(&cell) == Some(&group.epoch());
        if has_led && withstands_a_liar(group) && neglects(env, cell, group.epoch(), Falsehood::Stall) {
            // Its honest part resigns before long, and nobody is to hear of that either.
            self.stalled.insert(cell, group.epoch());
            outputs.retain(|it| !matches!(it, Output::Send(..)));
        }
    }
}
