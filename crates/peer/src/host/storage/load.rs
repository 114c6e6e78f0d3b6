//! Resuming the replicas that a folder holds.

use group::records::Stored;
use group::{Doubt, Group};
use protocol::Trouble;
use wire::{Bytes, CellId, Epoch, MemberId, decode, encode};

use crate::cell::Clock;
use crate::disk::Record;
use crate::env::Env;
use crate::host::membership::seats::prepared_key;
use crate::host::{FormerCells, Host, bond_key};
use crate::io::diverged_key;
use crate::{Key, Unreadable};

impl Host {
    /// There is no `doubt` if the disk is known to be the one that was last written.
    pub fn load(
        env: &mut Env,
        records: &[(Key, Bytes)],
        former: FormerCells,
        doubt: Option<Doubt>,
    ) -> Result<Self, Unreadable> {
        let proven = doubt.is_none();
        let mut host = Self { suspect_disk: !proven, former, ..Self::default() };
        for shelf in records.chunk_by(|(a, _), (b, _)| a.shelf == b.shelf) {
            let (first, cell) = (shelf[0].0, CellId(shelf[0].0.shelf));
            let record = |wanted| shelf.iter().find(|(key, _)| *key == wanted).map(|(_, value)| value);
            if let Some(prepared) = record(prepared_key(cell)) {
                host.seats.load(env, cell, decode(prepared).map_err(|_| Unreadable(prepared_key(cell)))?, doubt);
            }
            host.load_sleeping(env, shelf, doubt)?;
            if !group::records::is_the_owners(first.slot) && env.net.world.contains(cell) {
                let stored =
                    Stored::read(shelf.iter().map(|(key, value)| (key.slot, value))).ok_or(Unreadable(first))?;
                let mut group =
                    Group::resume(env.net.now, stored, proven, env.net.signer(cell), env.net.rng.fork(), env.planted);
                if let Some(bond) = record(bond_key(cell)) {
                    host.promises.load(env, cell, &mut group, decode(bond).map_err(|_| Unreadable(bond_key(cell)))?);
                }
                group.await_poll();
                env.serial.is_held |= group.needs_poll();
                host.insert(env, cell, group, Clock::new(env.net.now));
                if record(diverged_key(cell)).is_some() {
                    host.touch(cell).into_iter().for_each(|replica| replica.halt(env, Trouble::Diverged));
                }
            }
        }
        doubt.into_iter().for_each(|doubt| host.doubt_disk(doubt));
        env.chunks.spare_the_rest(env.net.now);
        Ok(host)
    }

    /// For a folder that an earlier release has run. With no `record`, that was its last run.
    pub fn load_update_epochs(&mut self, env: &mut Env, record: Option<&Bytes>) {
        let epochs: Vec<(CellId, MemberId, Epoch)> = match record {
            Some(record) => decode(record).unwrap_or_default(),
            None => {
                let needed = self.replicas.values().filter(|it| it.group.config().depends_on(it.group.me()));
                let epochs = needed.map(|it| (it.cell, it.group.me(), it.group.epoch())).collect();
                env.disk.put_casually(Record::UpdateEpochs, encode(&epochs));
                epochs
            }
        };
        for (cell, member, epoch) in epochs {
            if let Some(replica) = self.replicas.get_mut(&cell).filter(|it| it.group.me() == member) {
                replica.group.note_update(epoch);
            }
        }
    }
}
