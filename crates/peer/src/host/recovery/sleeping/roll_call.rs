//! How a sleeping log finds that its group never went on.
//!
//! No configuration is changed without a majority of its voters. So if a majority still have their seats, and none of them can
//! prove a configuration without this log, it was put to sleep by a lie. It then wakes, even in the place of a replica that works.

use std::time::Duration;

use group::{Act, Group, Position, Proof, Standpoint};
use wire::{CellId, Contact, Index, MemberId, PeerId, Time};

use super::{Reason, SleepingLog};
use crate::env::Env;
use crate::friends::is_online;
use crate::host::Host;
use crate::message::{Comparison, Message};
use crate::net::Net;
use crate::sizes::ORPHANED;

/// Between two calls while a majority is online. It doubles up to the limit, and starts again when a fellow comes or calls.
const PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(super) struct RollCall {
    called: Option<Time>,
    pause: Duration,
    present: Vec<MemberId>,
}

impl SleepingLog {
    pub(super) fn note_present(&mut self, fellow: MemberId) {
        if !self.roll_call.present.contains(&fellow) {
            self.roll_call.present.push(fellow);
        }
    }

    pub(super) fn is_majority_present(&self, counts_itself: bool) -> bool {
        self.has_majority(counts_itself, |voter| self.roll_call.present.contains(&voter.id))
    }

    fn has_majority(&self, counts_itself: bool, counts: impl Fn(&group::Member) -> bool) -> bool {
        let config = self.group.certified();
        let counted = config.voters().filter(|it| if it.id == self.group.me() { counts_itself } else { counts(it) });
        counted.count() >= config.majority()
    }
}

impl Host {
    /// `peer` is back, or has called a seat in which no replica runs.
    pub(in crate::host) fn stir_sleeping(&mut self, cell: Option<CellId>, peer: PeerId) {
        let cells = cell.map_or(CellId(0)..=CellId(u32::MAX), |cell| cell..=cell);
        let logs = self.sleeping.range_mut(cells).flat_map(|(_, logs)| logs);
        logs.filter(|log| log.group.certified().on_peer(peer).is_some()).for_each(|log| log.roll_call.pause = PAUSE);
    }

    pub(super) fn call_rolls(&mut self, net: &mut Net) {
        for (&cell, log) in
            self.sleeping.iter_mut().flat_map(|(cell, logs)| logs.iter_mut().map(move |log| (cell, log)))
        {
            let RollCall { called, pause, .. } = log.roll_call;
            if called.is_some_and(|called| net.now - called < pause)
                || !log.is_fit()
                || !log.has_majority(true, |it| is_online(net, it.contact.id))
            {
                continue;
            }
            log.roll_call =
                RollCall { called: Some(net.now), pause: (2 * pause).clamp(PAUSE, LONGEST_PAUSE), present: Vec::new() };
            for voter in log.group.certified().voters().filter(|voter| voter.id != log.group.me()) {
                let call = Comparison::RollCall {
                    seat: voter.id,
                    position: log.group.position(),
                    from: log.group.standpoint(),
                };
                is_online(net, voter.contact.id).then(|| net.send(&voter.contact, Message::Compare(cell, call)));
            }
        }
    }

    /// A sleeping log answers as a replica does.
    pub(in crate::host) fn on_roll_call(
        &self,
        net: &mut Net,
        caller: Contact,
        cell: CellId,
        seat: MemberId,
        theirs: Position,
        from: Standpoint,
    ) {
        let can_vote = |it: &&Group| !it.is_halted() && !it.is_suspended() && it.may(Act::Witness);
        let awake = self.replicas.get(&cell).map(|it| &it.group).filter(can_vote);
        let asleep = self.sleeping_in(cell).iter().filter(|it| it.is_fit()).map(|it| &it.group);
        if let Some(group) = awake.into_iter().chain(asleep).find(|it| it.me() == seat && !it.contradicts(&theirs)) {
            let (config, proof) = (group.certified().index, group.proof_for(&from).unwrap_or_default());
            net.send(&caller, Message::Compare(cell, Comparison::Present { seat, asker: from.member, config, proof }));
        }
    }

    pub(in crate::host) fn on_present(
        &mut self,
        env: &mut Env,
        cell: CellId,
        (seat, peer): (MemberId, PeerId),
        asker: MemberId,
        config: Index,
        proof: &Proof,
    ) {
        let Some(logs) = self.sleeping.get_mut(&cell) else { return };
        let Some(place) = logs.iter().position(|it| it.group.me() == asker && it.is_fit()) else { return };
        let log = &mut logs[place];
        log.group.take_proof(proof);
        let certified = log.group.certified();
        let is_fellow = certified.get(seat).is_some_and(|it| it.contact.id == peer) && config <= certified.index;
        if is_fellow {
            log.note_present(seat);
        }
        // Two logs that each have a majority would take turns for ever. The older has its way for as long as it works.
        let is_orphaned = |group: &Group| group.adrift_since().is_some_and(|since| env.net.now - since >= ORPHANED);
        let has_its_way =
            log.about.reason == Reason::Superseded || self.replicas.get(&cell).is_none_or(|it| is_orphaned(&it.group));
        if has_its_way && log.is_fit() && log.is_majority_present(true) {
            let later = logs[place + 1..].iter_mut().filter(|it| it.about.reason == Reason::Superseded);
            for log in later {
                log.about.reason = Reason::Displaced;
                log.write(env);
            }
            self.wake_log(env, cell, place);
        }
    }
}
