//! A host's part in the copies that friends keep of a small world: saying which cells have changed, and how.
//!
//! It also gives its replicas to whoever collects them. None of that wakes a cell or costs an entry. The answers
//! get only what the uplink can spare, and are not given at all
//! while others still wait for that, since whoever needs them asks again.

use std::time::Duration;

use group::Role;
use link::Class;
use protocol::Tag;
use wire::{Blob, Bytes, CellId, Contact, Time, encode};

use crate::backup::{Outline, Patch, Snapshot, Stretch, Tip};
use crate::host::Host;
use crate::host::replica::Replica;
use crate::io::Collector;
use crate::message::{Answer, CopyTalk, Message, Moment};
use crate::net::Net;

/// An answer that would wait longer than this is not given.
const BUSY: Duration = Duration::from_secs(1);

impl Host {
    pub fn tell_changes(&self, net: &mut Net, to: Contact, since: Option<Moment>) {
        if has_room(net) {
            let until = Moment { run: net.booted_on, uptime: net.now - net.booted };
            let since = since.filter(|since| since.run == until.run).map_or(Time(0), |since| net.booted + since.uptime);
            let changed =
                self.replicas.values().filter(|replica| replica.changed >= since && !replica.group.is_halted());
            let cells = changed.map(|replica| (replica.cell, Snapshot::tip_of(&replica.group))).collect();
            net.send_as(Class::Repair, &to, Message::Copies(CopyTalk::Tell { until, cells }), Blob::default());
        }
    }

    /// Where each log ends, committed or not.
    pub fn tips(&self) -> Vec<(CellId, Tip)> {
        let asleep = self.sleeping.keys().filter(|cell| !self.replicas.contains_key(cell));
        self.replicas.keys().chain(asleep).filter_map(|&cell| Some((cell, self.best_log(cell)?.end()))).collect()
    }

    /// Even an unconfirmed replica is a true copy of its cell, and may be the best that is left.
    pub fn serve_collector(&self, net: &mut Net, to: Contact, serial: Tag, cell: CellId) {
        if has_room(net)
            && let Some(snapshot) = self.best_log(cell).and_then(|log| Snapshot::of_whole_log(cell, log))
        {
            answer(net, to, serial, encode(&snapshot));
        }
    }

    pub fn serve_digest(&self, net: &mut Net, to: Contact, serial: Tag, cell: CellId, stretch: Stretch) {
        let digest = self.best_log(cell).and_then(|log| Snapshot::of_whole_log(cell, log)?.digest(stretch));
        net.send(&to, Message::Copies(CopyTalk::Digested { serial, digest }));
    }

    pub fn serve_part(net: &mut Net, Collector { friend, serial, .. }: Collector, data: Bytes) {
        answer(net, friend, serial, data);
    }

    pub fn serve_clocks(&self, net: &mut Net, to: Contact, serial: Tag) {
        answer(net, to, serial, encode(&self.ticks(net.now)));
    }

    pub fn serve_copy(&self, net: &mut Net, to: Contact, cell: CellId, serial: Tag, outline: &Outline) {
        if let Some(replica) = self.replicas.get(&cell).filter(|replica| may_show(replica))
            && (to.id == net.me.id || has_room(net))
            && let Some(snapshot) = Snapshot::of(cell, &replica.group)
        {
            let patch = Patch::of(&encode(&snapshot), outline);
            let answer = Message::Answer(cell, Answer::Copy(serial, Box::new(patch)));
            net.send_as(Class::Repair, &to, answer, Blob::default());
        }
    }
}

fn answer(net: &mut Net, to: Contact, serial: Tag, data: Bytes) {
    if has_room(net) {
        net.send_as(Class::Repair, &to, Message::Copies(CopyTalk::Collected { serial, data }), Blob::default());
    }
}

fn has_room(net: &Net) -> bool {
    net.links.wait(net.now, Class::Repair) <= BUSY
}

fn may_show(replica: &Replica) -> bool {
    replica.group.role() != Role::Unconfirmed && !replica.group.is_halted()
}
