//! What a page keeps in place of a disk.
//!
//! It comes back from a stranger's browser, and can mislead only that stranger's own player.

use std::collections::BTreeMap;

use group::Era;
use protocol::visit::Kept;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Chain, Data, PeerId, decode, decode_head, encode};

use crate::cell::Whereabouts;
use crate::disk::Record;
use crate::lineages::Bans;
use crate::message::Hint;
use crate::player::Carryover;
use crate::{Batch, Edit, Key, Peer};

/// The records that the page gets just as they are written.
const KEPT: &[Record] = &[Record::Shown, Record::SeenPosition, Record::Bearing, Record::Serials];

/// Browsers have it from earlier releases, so its encoding must not change.
#[derive(Serialize, Deserialize)]
struct Memory {
    chain: Option<Chain>,
    whereabouts: Option<(Whereabouts, u32, Era)>,
    muted: (Key, Bytes),
}

/// It follows the [`Memory`]. An earlier release wrote none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tail {
    /// The [`KEPT`], and those that show the player's approval.
    records: Vec<(Key, Bytes)>,
    pub carryover: Carryover,
    /// To the avatar's cell. It spares the next door a lookup, and is only hearsay there.
    pub route: Option<Hint>,
}

fn read(memory: &[u8]) -> Option<(Memory, Tail)> {
    let (memory, tail) = decode_head(memory).ok()?;
    Some((memory, decode(tail).unwrap_or_default()))
}

pub(super) fn tail_of(memory: &[u8]) -> Tail {
    read(memory).map(|(_, tail)| tail).unwrap_or_default()
}

fn is_kept(key: Key) -> bool {
    KEPT.iter().any(|it| it.key() == key)
}

/// For [`Boot::records`](crate::Boot::records), from what [`Peer::take_memory`] gave in an earlier run.
pub fn visitors_records(memory: &[u8]) -> Vec<(Key, Bytes)> {
    let Some((Memory { chain, whereabouts, muted }, Tail { mut records, .. })) = read(memory) else {
        return Vec::new();
    };
    records.push(muted);
    records.retain(|&(key, _)| is_kept(key) || Bans::is_record(key));
    records.extend(chain.map(|chain| (Record::Lineage.key(), encode(&chain))));
    records.extend(whereabouts.map(|it| (Record::Whereabouts.key(), encode(&it))));
    BTreeMap::from_iter(records).into_iter().collect()
}

/// For the lab: what a page remembers whose player has been admitted so.
pub fn visitors_memory(lineage: &wire::Lineage) -> Bytes {
    let muted = Bans::default().record_of_muted();
    encode(&Memory { chain: Some(lineage.chain()), whereabouts: None, muted })
}

/// What has changed since the page was last told.
#[derive(Default)]
pub(super) struct Changes {
    records: BTreeMap<Key, Bytes>,
    has_written: bool,
    has_used_invite: bool,
    /// What changes without a write: the lead, its coordinator, the login and what goes with that.
    gist: (Option<Whereabouts>, Option<PeerId>, Option<u32>, Carryover),
    told: Option<Kept>,
}

impl Changes {
    pub fn since(memory: &[u8]) -> Self {
        let records = visitors_records(memory).into_iter().filter(|&(key, _)| is_kept(key)).collect();
        Self { records, has_written: true, ..Self::default() }
    }

    pub fn note(&mut self, batch: &Batch) {
        self.has_written = true;
        for edit in &batch.edits {
            match edit {
                Edit::Put(key, value) if is_kept(*key) => _ = self.records.insert(*key, value.clone()),
                Edit::Put(key, _) => self.has_used_invite |= *key == Record::Lineage.key(),
                Edit::Erase { .. } => {}
            }
        }
    }
}

impl Peer {
    /// What the page should bring to its next door, if that has changed. It must get this ahead of the turn's replies.
    pub fn take_memory(&mut self) -> Option<Kept> {
        let (changes, net) = (&mut self.visitor.as_mut()?.changes, &self.env.net);
        let (whereabouts, login) = (self.player.whereabouts(), self.player.login().map(|it| it.number));
        let lead = whereabouts.map(|(lead, ..)| lead);
        let route = lead.and_then(|lead| self.env.routes.vouched(net.now, lead.cell));
        let carryover = self.player.carryover();
        let gist = (lead, route.and_then(|it| Some(it.coordinator?.id)), login, carryover);
        if !std::mem::take(&mut changes.has_written) && changes.gist == gist {
            return None;
        }
        // A lineage from a long invite holds for one run only.
        let chain = net.lineages.own.as_ref().filter(|_| self.applicant.is_none()).map(|it| it.chain());
        let memory = Memory { chain, whereabouts, muted: net.lineages.bans.record_of_muted() };
        let approval = net.lineages.own.as_ref().map(|own| net.lineages.bans.records_of_approval(own));
        let mut records = approval.unwrap_or_default();
        records.extend(changes.records.clone());
        let tail = Tail { records, carryover, route: route.cloned() };
        let kept = Kept { memory: Data(encode(&(memory, tail))), login, has_used_invite: changes.has_used_invite };
        changes.gist = gist;
        (changes.told.replace(kept.clone()).as_ref() != Some(&kept)).then_some(kept)
    }
}
