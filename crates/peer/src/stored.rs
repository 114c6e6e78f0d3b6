//! Reading a peer's records from outside, without taking the peer's word for anything.

use game::Game;
use group::records::{CONFIGURATION, Stored, read_config};
use group::{Configuration, Doubt, Payload};
use wire::{Bytes, CellId, ChunkRef, Epoch, Index, MemberId, PeerId, Planted, PlayerId, World};

use crate::backup::Snapshot;
use crate::cell::{Applied, Bond, State, Whereabouts};
use crate::disk::{Record, Stamp};
use crate::host::{bond_key, superseded_log};
use crate::io::PEER_SHELF;
use crate::{Counter, Key, Mark};

/// A cell's group, as one replica last saw it committed. The one with the highest index is the truth.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub cell: CellId,
    pub index: Index,
    pub voters: Vec<(MemberId, PeerId)>,
    pub learners: Vec<(MemberId, PeerId)>,
}

/// A copy of each cell that a folder has a replica of, or else a sleeping log.
pub fn copies(records: &[(Key, Bytes)]) -> impl Iterator<Item = Snapshot> {
    let asleep = |shelf| Snapshot::all_in(&superseded_log(shelf)?).next();
    let shelves = records.chunk_by(|(a, _), (b, _)| a.shelf == b.shelf);
    shelves.filter_map(move |shelf| Snapshot::all_in(shelf).next().or_else(|| asleep(shelf)))
}

/// How many of a folder's cells would wait for it once their other voters have rebooted: each of those must then be confirmed
/// by a majority that it is no part of. None counts in a world that it has shared with nobody.
pub fn cells_that_depend_on(records: &[(Key, Bytes)]) -> usize {
    let is_needed = |(me, config): &(MemberId, Configuration)| {
        config.get(*me).is_some_and(|it| it.voter) && config.voters().count() - 1 <= config.majority()
    };
    let seats = records.iter().filter_map(|(key, value)| config(*key, value));
    if is_only_copy(records) { 0 } else { seats.filter(is_needed).count() }
}

/// How many cells of the backup that a folder's world was founded on have yet to be born. `None` if the log has no such record.
pub fn dormant_cells(records: &[(Key, Bytes)]) -> Option<usize> {
    let listed = Record::Dormant.each_in(records).map(crate::host::read_dormant_record).next()?;
    let hosted = std::collections::BTreeSet::from_iter(groups(records).map(|(_, it)| it.cell));
    Some(listed.iter().filter(|it| !hosted.contains(it)).count())
}

/// Whether each of that backup's cells has had a whole group.
pub fn is_done_with_its_backup(records: &[(Key, Bytes)]) -> bool {
    Record::Dormant.each_in(records).any(|it| crate::host::read_dormant_record(it).is_empty())
}

/// Whether a folder has a world that it has shared with nobody.
pub fn is_only_copy(records: &[(Key, Bytes)]) -> bool {
    let friends = records.iter().find(|(key, _)| *key == friends_key());
    let friends = friends.and_then(|(_, known)| crate::friends::read_record(known));
    let members = groups(records).map(|(_, it)| it.voters.len() + it.learners.len()).max();
    members == Some(1) && friends.is_none_or(|(with_itself, _)| with_itself.len() <= 1)
}

/// Whether a folder has no replica, and its player has never been in play.
pub fn is_unused(records: &[(Key, Bytes)]) -> bool {
    groups(records).next().is_none() && records.iter().all(|(key, _)| *key != whereabouts_key())
}

fn groups(records: &[(Key, Bytes)]) -> impl Iterator<Item = (MemberId, Group)> {
    records.iter().filter_map(|(key, value)| group(*key, value))
}

/// The record that is put whenever a replica learns of a change to its group, and erased with the replica.
pub fn group_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: CONFIGURATION }
}

/// The record that is put once the peer's player has had a session reply.
pub fn whereabouts_key() -> Key {
    Record::Whereabouts.key()
}

/// Reads the record under [`whereabouts_key`]: the cell in which the peer will first look for its avatar.
pub fn whereabouts(value: &[u8]) -> Option<CellId> {
    wire::decode::<(Whereabouts, u32, group::Era)>(value).ok().map(|(whereabouts, ..)| whereabouts.cell)
}

/// The record that is put once the peer has been admitted. It is a [`wire::Chain`].
pub fn lineage_key() -> Key {
    Record::Lineage.key()
}

/// The record of the peers that it calls at a start.
pub fn contacts_key() -> Key {
    Record::Contacts.key()
}

/// How many peers that record names.
pub fn contacts(records: &[(Key, Bytes)]) -> usize {
    Record::Contacts
        .each_in(records)
        .find_map(|it| wire::decode::<Vec<wire::Contact>>(it).ok())
        .map_or(0, |it| it.len())
}

/// The record of other peers' names.
pub fn friends_key() -> Key {
    Record::Friends.key()
}

/// A record that the peer leaves to its shell, to tie the log to the files around it.
pub fn anchor_key() -> Key {
    Record::Anchor.key()
}

/// Whether a record is kept when the log around it is damaged: it lets the peer find its friends and be let in, and no
/// promise depends on its being the latest.
pub fn outlives_the_log(key: Key) -> bool {
    use Record::{AddressBook, Contacts, Expulsions, Friends, HostNames, Lineage, Order, Providers};
    [Contacts, AddressBook, Friends, HostNames, Providers, Lineage, Expulsions, Order].iter().any(|it| it.key() == key)
        || crate::lineages::Bans::is_record(key)
}

/// The mark that goes with these records, if `kept` proves them. A crash may have come between a write and its mark.
pub fn mark(records: &[(Key, Bytes)], kept: Mark) -> Option<Mark> {
    stamp(records).filter(|stamp| stamp.reaches(kept)).map(Stamp::mark)
}

/// Whether the records are from before the batch that had this mark.
pub fn falls_short_of(records: &[(Key, Bytes)], mark: Mark) -> bool {
    stamp(records).is_some_and(|stamp| stamp.precedes(mark))
}

/// Those of the last batch in the records.
pub fn last_batch(records: &[(Key, Bytes)]) -> Option<(Mark, Counter)> {
    stamp(records).map(|stamp| (stamp.mark(), stamp.counter))
}

/// Whether each of the folder's groups has one voter. That calls nothing saved until a second write has followed.
pub fn has_only_lone_voters(records: &[(Key, Bytes)]) -> bool {
    groups(records).all(|(_, group)| group.voters.len() == 1)
}

fn stamp(records: &[(Key, Bytes)]) -> Option<Stamp> {
    wire::decode(&records.iter().rfind(|(key, _)| *key == Record::Stamp.key())?.1).ok()
}

/// Reads a record, if it is a [`group_key`]'s: whose replica this is, and its group.
pub fn group(key: Key, value: &[u8]) -> Option<(MemberId, Group)> {
    let (me, config) = config(key, value)?;
    Some((me, Group::of(CellId(key.shelf), &config)))
}

impl Group {
    fn of(cell: CellId, config: &Configuration) -> Self {
        let members =
            |voter| config.members.iter().filter(|m| m.voter == voter).map(|m| (m.id, m.contact.id)).collect();
        Self { cell, index: config.index, voters: members(true), learners: members(false) }
    }
}

pub(crate) fn config(key: Key, value: &[u8]) -> Option<(MemberId, Configuration)> {
    (key.slot == CONFIGURATION && key.shelf != PEER_SHELF).then(|| read_config(value))?
}

/// The seats of the logs that sleep on this shelf, the oldest first.
pub fn sleeping(shelf: &[(Key, Bytes)]) -> Vec<MemberId> {
    crate::host::sleeping_seats(shelf)
}

/// The group as it will be if all that is in a replica's log is committed.
pub fn logged_group(shelf: &[(Key, Bytes)]) -> Option<Group> {
    let snapshot = read(shelf)?.snapshot;
    let pending =
        (snapshot.checkpoint.index.0 + 1..).map(Index).zip(&snapshot.entries).skip(snapshot.history().count());
    let config = pending.fold(snapshot.config.clone(), |config, (index, entry)| match &entry.payload {
        Payload::Change(change) => config.after(index, **change).unwrap_or(config),
        _ => config,
    });
    Some(Group::of(CellId(shelf.first()?.0.shelf), &config))
}

/// The custodian that holds a replica's promise, if it has given one.
pub fn custodian(shelf: &[(Key, Bytes)]) -> Option<CellId> {
    let (_, bond) = shelf.iter().find(|(key, _)| *key == bond_key(CellId(key.shelf)))?;
    wire::decode::<Bond>(bond).ok().map(|bond| bond.custodian)
}

/// Whether a replica knows of two voters who have committed an entry by themselves.
pub fn is_settled_pair(shelf: &[(Key, Bytes)]) -> bool {
    read(shelf).is_some_and(|stored| stored.snapshot.config.voters().count() == 2 && !stored.snapshot.config.unsettled)
}

/// Whose vote was taken to leave the two voters that a replica knows of, unless they have settled.
pub fn demoted(shelf: &[(Key, Bytes)]) -> Option<PeerId> {
    Some(read(shelf)?.snapshot.config.demoted()?.contact.id)
}

/// The chunks that a replica needs, given the records on its shelf.
pub fn chunks(shelf: &[(Key, Bytes)]) -> Option<Vec<ChunkRef>> {
    Some(read(shelf)?.snapshot.checkpoint.chunks.to_vec())
}

/// A replica's contents, as far as it knows its log to be committed, and how far that is.
pub fn audit(rules: &'static dyn Game, world: &World, shelf: &[(Key, Bytes)]) -> Option<(Index, protocol::Audit)> {
    replay(rules, world, shelf).map(|(committed, state)| (committed, state.audit()))
}

/// The same, as they will be if all that is in its log is committed. Of two logs, the greater end wins an election.
pub fn logged_audit(
    rules: &'static dyn Game,
    world: &World,
    shelf: &[(Key, Bytes)],
) -> Option<((Epoch, Index), protocol::Audit)> {
    let snapshot = read(shelf)?.snapshot;
    let (entries, applied) = (snapshot.entries.iter(), &mut Applied::default());
    let state = State::replay(rules, world, Planted::default(), &snapshot.checkpoint, entries, applied)?;
    Some((snapshot.end(), state.audit()))
}

/// Whether a replica is known or said to be old, or was made anew for a lost seat, and has yet to be confirmed.
pub fn is_outdated(shelf: &[(Key, Bytes)]) -> bool {
    read(shelf).is_some_and(|stored| stored.doubt().is_some_and(Doubt::suspects_later_copy))
}

/// Whether it is known or said to be at least a copy, so that it confirms nobody.
pub fn is_no_witness(shelf: &[(Key, Bytes)]) -> bool {
    read(shelf).is_some_and(|stored| stored.doubt() > Some(Doubt::Unproven))
}

/// Whether a folder has replicas, and each is known to be a copy. No word of its owner's lets such a one act.
pub fn is_known_copy(records: &[(Key, Bytes)]) -> bool {
    let mut replicas = records.chunk_by(|(a, _), (b, _)| a.shelf == b.shelf).filter_map(read).peekable();
    replicas.peek().is_some() && replicas.all(|stored| stored.doubt() >= Some(Doubt::Copied))
}

/// Where a replica would send a player who looks for their avatar, and how far it knows its log to be committed. That
/// is its own cell if the avatar is there.
pub fn leads(
    rules: &'static dyn Game,
    world: &World,
    shelf: &[(Key, Bytes)],
) -> Option<(Index, impl Fn(PlayerId) -> Option<CellId> + use<>)> {
    let (committed, state) = replay(rules, world, shelf)?;
    let lead = move |player| match state.session(player) {
        Some(_) => Some(state.id()),
        None => state.lead_to(player).map(|lead| lead.cell),
    };
    Some((committed, lead))
}

/// Whether the cell on this shelf has taken an arrival by a number that the `source`'s, on that shelf, has never given out.
pub fn has_forged_arrival(
    rules: &'static dyn Game,
    world: &World,
    shelf: &[(Key, Bytes)],
    source: &[(Key, Bytes)],
) -> bool {
    let Some(((_, state), (_, source))) = replay(rules, world, shelf).zip(replay(rules, world, source)) else {
        return false;
    };
    state.border.last_taken().any(|(from, last)| from == source.id() && last.number > source.border.last_sent())
}

/// The cells that this one is thawing and how many promises it holds for each, as far as a replica knows its log to be committed.
pub fn wards(rules: &'static dyn Game, world: &World, shelf: &[(Key, Bytes)]) -> Option<Vec<(CellId, usize)>> {
    let begun = replay(rules, world, shelf)?.1.custody.thaws.into_iter().filter(|(_, thaw)| thaw.is_begun);
    Some(begun.map(|(ward, it)| (ward, it.promised.len())).collect())
}

fn replay(rules: &'static dyn Game, world: &World, shelf: &[(Key, Bytes)]) -> Option<(Index, State)> {
    let snapshot = read(shelf)?.snapshot;
    let state = State::replay(
        rules,
        world,
        Planted::default(),
        &snapshot.checkpoint,
        snapshot.history(),
        &mut Applied::default(),
    )?;
    Some((snapshot.committed, state))
}

fn read(shelf: &[(Key, Bytes)]) -> Option<Stored> {
    Stored::read(shelf.iter().map(|(key, value)| (key.slot, value)))
}
