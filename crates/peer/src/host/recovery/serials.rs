//! The replicas' part in the folder's [serial](crate::serials): which of them raise it, and whom they tell.

use group::Act;
use wire::{CellId, Contact, Index};

use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::sizes::{CROWD, FEWEST_VOTERS};

impl Replica {
    fn is_indispensable(&self) -> bool {
        self.group.config().depends_on(self.group.me())
    }

    /// It has just written something.
    pub(in crate::host) fn raise_serial(&mut self, env: &mut Env) {
        if self.is_indispensable() {
            let end = self.group.last_index();
            let has_logged = self.group.may(Act::Vote) && std::mem::replace(&mut self.numbered_end, end) != end;
            env.serial.on_writing(&env.net, &mut env.disk, has_logged && !self.group.needs_poll());
        }
    }
}

impl Host {
    /// The cell's replica has finished a write. The serial goes ahead of the events that this lets out.
    pub(in crate::host) fn tell_serial(&self, env: &mut Env, cell: CellId) {
        let Some(replica) = self.teller(env, cell) else { return };
        for member in replica.members() {
            env.serial.tell(&mut env.net, member);
        }
        if let Some(coordinator) = replica.coordinator()
            && (coordinator.crowd() < CROWD || env.serial.takes_a_crowds_turn(env.net.now))
        {
            for watcher in coordinator.watchers() {
                env.serial.tell(&mut env.net, watcher);
            }
        }
    }

    pub fn tell_serial_to(&self, env: &mut Env, cell: CellId, onlooker: Contact) {
        if self.teller(env, cell).is_some() {
            env.serial.tell(&mut env.net, onlooker);
        }
    }

    /// One that has just got a third voter, or lost its vote, may not have told its last serial yet.
    fn teller(&self, env: &Env, cell: CellId) -> Option<&Replica> {
        if !env.serial.has_any_to_tell() {
            return None;
        }
        let replica = self.replicas.get(&cell)?;
        let has_just_grown =
            replica.numbered_end > Index(0) && replica.group.config().voters().count() <= FEWEST_VOTERS;
        (replica.is_indispensable() || has_just_grown).then_some(replica)
    }
}
