//! A fellow member whose key may be running on two machines.
//!
//! The machine that lacks a replica takes the seat for lost, and would have it removed or take it back. Two disks in one seat
//! put each other in doubt until neither can be confirmed. So that word is not heard while the other machine may still run.

use wire::{CellId, PeerId};

use crate::env::Env;
use crate::host::Host;
use crate::net::Net;

impl Host {
    pub(in crate::host) fn ignores_a_twin(
        &mut self,
        net: &Net,
        from: PeerId,
        cell: CellId,
        message: &group::Message,
    ) -> bool {
        let is_ignored = self.replicas.get(&cell).is_some_and(|replica| replica.group.would_unseat_a_twin(message))
            && net.links.may_have_a_twin(net.now, from);
        self.ignored_twins.extend(is_ignored.then_some(from));
        is_ignored
    }

    /// An idle group would not find out by itself which machine is left.
    pub(in crate::host) fn greet_former_twins(&mut self, net: &Net) {
        let single = self.ignored_twins.extract_if(.., |&peer| !net.links.may_have_a_twin(net.now, peer));
        Vec::from_iter(single).into_iter().for_each(|peer| self.on_peer(peer, true));
    }

    /// No peer can send to its own key. So if the coordinator's key asks us the way, another voter must take the lead.
    pub(in crate::host) fn make_way_for_a_twin(&mut self, env: &mut Env, asker: PeerId, cell: CellId) {
        let coordinator = self.replicas.get(&cell).and_then(|replica| replica.group.coordinator());
        if coordinator.is_some_and(|it| it.id == asker) && env.net.links.may_have_a_twin(env.net.now, asker) {
            self.touch(cell).into_iter().for_each(|replica| replica.on_twin_shut_out(env, asker));
        }
    }
}
