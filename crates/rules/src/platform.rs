//! Driftmoor as the platform sees it: the same rules, over bytes.

use std::collections::BTreeSet;

use game::{Arrival, Concern, Game, Intent, Saved};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Malformed, PlayerId, RulesId, Tick, World, decode, encode};

use crate::catalog::revision;
use crate::decide::require;
use crate::limits::{MAX_DATA, MAX_NAME};
use crate::{
    Action, Avatar, Breach, Cell, Effects, Event, LedgerEntry, Overrides, PATCH_BYTES, PenFriend, Satchel, Slot, View,
    stored,
};

/// The most that an inscription takes in a page beside its data: a name, a key, and five numbers.
const INSCRIPTION_OVERHEAD: usize = MAX_NAME + 65;
/// Twice the longest action that carries no writing, mural or patch.
const MAX_SHORT_ACTION: usize = 1 << 10;

/// The game, for [`game`] to run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Driftmoor;

/// What only one player sees of a cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Private {
    /// First, so that an event about somebody else is passed over without decoding the satchel.
    pub slot: Option<Slot>,
    pub satchel: Satchel,
    /// Empty, but in a glimpse of the cell that takes the player's post.
    pub friends: Vec<PenFriend>,
    /// What keeps the satchel current without the view.
    pub catalog: Overrides,
}

impl Game for Driftmoor {
    fn id(&self) -> RulesId {
        crate::id()
    }

    fn earlier(&self) -> &[RulesId] {
        &crate::legacy::RELEASED
    }

    fn base(&self) -> RulesId {
        crate::base()
    }

    fn first_base(&self) -> RulesId {
        crate::legacy::FIRST_BASE
    }

    fn read_tables(&self, in_force: &[u8], text: &str) -> Result<game::Tables, String> {
        revision::read(in_force, text)
    }

    fn write_tables(&self, tables: &[u8]) -> String {
        revision::write(tables)
    }

    fn erased_name(&self, intervention: &[u8]) -> Option<PlayerId> {
        match decode(intervention) {
            Ok(Action::Erase { what: crate::Erasure::Name { player }, .. }) => Some(player),
            _ => None,
        }
    }

    fn create(&self, world: &World, cell: CellId) -> Box<dyn game::Cell> {
        Box::new(Cell::new(world, cell).under(crate::legacy::FIRST))
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn game::Cell>, Malformed> {
        Ok(Box::new(load(saved)?))
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn game::View>, Malformed> {
        Ok(Box::new(decode::<View>(view)?))
    }

    fn recall(&self, view: Bytes, private: Bytes) -> Result<(Bytes, Bytes), Malformed> {
        crate::legacy::rules_17::scene(&view, &private).or_else(|_| decode::<View>(&view).map(|_| (view, private)))
    }

    fn avatar(&self, player: PlayerId, name: &str) -> Bytes {
        Avatar::new(player, name).pack()
    }

    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed> {
        let action: Action = decode(action)?;
        let bulk = match &action {
            Action::Write { data } | Action::Build { inscription: data, .. } if !data.0.is_empty() => {
                data.0.len() + INSCRIPTION_OVERHEAD
            }
            _ => 0,
        };
        let stores = match &action {
            Action::Paint { data } => Some(data.0.len()),
            Action::Settle { .. } => Some(PATCH_BYTES),
            _ => None,
        };
        Ok(Intent {
            trivial: action.is_trivial(),
            signed: action.is_signed(),
            way: action.way(),
            bulk,
            stores,
            since: 0,
        })
    }

    fn check_length(&self, action: &[u8], is_posted: bool) -> Result<(), game::Breach> {
        let fits = action.len() <= MAX_SHORT_ACTION
            || !is_posted
                && match decode(action) {
                    Ok(Action::Write { data } | Action::Paint { data }) => data.0.len() <= MAX_DATA,
                    Ok(Action::Settle { old, .. }) => old.0.len() <= PATCH_BYTES,
                    _ => false,
                };
        Ok(require(fits, Breach::TooLong)?)
    }

    fn follow(&self, me: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern {
        let (Ok(event), Ok(slot)) = (decode::<Event>(event), postcard::from_bytes::<Option<Slot>>(private)) else {
            return Concern::None;
        };
        let (concern, next_slot) = match event {
            Event::Left { player, .. } if player == me => (Concern::Present(false), None),
            Event::Returned { player, slot, .. } if player == me => (Concern::Present(true), Some(slot)),
            Event::Departed { player, to, .. } if player == me => (Concern::Departed(to), None),
            Event::Patched { .. } => (Concern::None, slot),
            _ if slot.is_none() => return Concern::None,
            _ if event.actor() == slot => (Concern::Acted, slot),
            Event::Traded { with, .. } if Some(with) == slot => (Concern::None, slot),
            _ if event.subject() == slot => (Concern::None, slot),
            _ => return Concern::None,
        };
        if let Ok(Private { mut satchel, catalog, .. }) = decode(private) {
            let catalog = if let Event::Patched { catalog } = &event { catalog.for_satchels() } else { catalog };
            slot.inspect(|&slot| satchel.apply(&catalog, slot, tick, &event));
            *private = encode(&Private { slot: next_slot, satchel, friends: Vec::new(), catalog });
        }
        concern
    }

    fn answers(&self, event: &[u8], action: &[u8]) -> bool {
        decode::<Event>(event).is_ok_and(|event| decode(action).is_ok_and(|action| event.answers(&action)))
    }

    fn is_harmless(&self, action: &[u8]) -> bool {
        decode::<Action>(action).is_ok_and(|action| action.is_harmless())
    }

    fn is_local(&self, action: &[u8]) -> bool {
        decode::<Action>(action).is_ok_and(|action| action.is_local())
    }

    fn seal(&self, action: Bytes, seal: &wire::Seal) -> Result<Bytes, game::Breach> {
        let Ok(mut posted) = decode::<Action>(&action) else { return Ok(action) };
        if let Action::Letter { letter, nonce, .. } | Action::KeepCopy { letter, nonce, .. } = &mut posted {
            letter.seal(*nonce, seal)?;
        }
        Ok(encode(&posted))
    }

    fn unseal(&self, private: Bytes, reader: PlayerId, seal_with: &dyn Fn(PlayerId) -> Option<wire::Seal>) -> Bytes {
        let Ok(mut opened) = decode::<Private>(&private) else { return private };
        let own = seal_with(reader);
        for friend in &mut opened.friends {
            crate::sealing::open(&mut friend.received, &mut friend.ids, seal_with(friend.player).as_ref());
            crate::sealing::open(&mut friend.sent, &mut Vec::new(), own.as_ref());
        }
        encode(&opened)
    }

    fn letters(&self, private: &[u8]) -> Vec<game::Letter> {
        decode::<Private>(private).unwrap_or_default().friends.iter().flat_map(PenFriend::letters).collect()
    }

    fn used_up(&self, event: &[u8]) -> Vec<Bytes> {
        let name = |entry| if let LedgerEntry::UsedUp { item, .. } = entry { Some(encode(&item)) } else { None };
        decode::<Event>(event).iter().flat_map(Event::ledger).filter_map(name).collect()
    }

    fn homestead(&self, private: &[u8]) -> Option<CellId> {
        decode::<Private>(private).ok()?.satchel.home
    }
}

fn load(saved: &Saved) -> Result<Cell, Malformed> {
    let mut cell = stored::load(&saved.state)?;
    let (mural, rest) = (cell.as_view().mural, Vec::from_iter(cell.chunks()));
    let pages = saved.chunks.strip_suffix(rest.as_slice()).ok_or(Malformed)?;
    cell.furnish(pages.to_vec(), mural);
    Ok(cell)
}

impl game::Cell for Cell {
    fn next_rules(&self) -> Option<RulesId> {
        crate::id::after(self.as_view().rules)
    }

    fn platform(&self) -> game::Platform {
        match self.as_view().rules {
            crate::legacy::THIRD_PLATFORM.. => game::Platform::Third,
            crate::legacy::SECOND_PLATFORM.. => game::Platform::Second,
            _ => game::Platform::First,
        }
    }

    fn upgrade(&mut self, _: Tick, out: &mut game::Effects) {
        step(out, |out| self.upgrade(out));
    }

    fn set_tables(&mut self, tables: &[u8], out: &mut game::Effects) {
        step(out, |out| self.set_catalog(revision::decode_tables(tables), out));
    }

    fn advance(&mut self, to: Tick, out: &mut game::Effects) {
        step(out, |out| self.advance(to, out));
    }

    fn next_due(&self) -> Option<Tick> {
        self.next_due()
    }

    fn set_era(&mut self, era: u64) {
        self.set_era(era);
    }

    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut game::Effects) -> Result<(), game::Breach> {
        let action = decode(action).map_err(|_| Breach::Malformed)?;
        Ok(step(out, |out| self.act(player, &action, out))?)
    }

    fn destination(&self, player: PlayerId, action: &[u8]) -> Result<CellId, game::Breach> {
        let destination = decode(action).ok().and_then(|action| self.destination(player, &action));
        Ok(destination.ok_or(Breach::Malformed)??)
    }

    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut game::Effects) -> Bytes {
        step(out, |out| self.depart(player, to, out)).map(|avatar| avatar.pack()).unwrap_or_default()
    }

    fn arrive(&mut self, arrival: Arrival, out: &mut game::Effects) -> Result<(), Malformed> {
        let avatar = Avatar::unpack(arrival.player, arrival.avatar)?;
        step(out, |out| self.arrive(avatar, arrival.from, arrival.beside, true, out));
        Ok(())
    }

    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut game::Effects) {
        step(out, |out| self.set_present(player, present, out));
    }

    fn view(&self) -> Bytes {
        encode(self.as_view())
    }

    fn private(&self, player: PlayerId) -> Bytes {
        encode(&Private {
            slot: self.slot_of(player),
            satchel: self.satchel(player).unwrap_or_default(),
            friends: Vec::new(),
            catalog: self.as_view().catalog.for_satchels(),
        })
    }

    fn glimpse(&self, player: PlayerId) -> Option<(Bytes, Bytes)> {
        let private = Private { friends: self.friends_of(player), ..Private::default() };
        Some((encode(&self.as_view().from_afar()), encode(&private)))
    }

    fn receive(&mut self, from: PlayerId, to: PlayerId, action: &[u8]) -> Result<(), game::Breach> {
        Ok(self.receive(from, to, &decode(action).map_err(|_| Breach::Malformed)?)?)
    }

    fn letters_to(&self, reader: PlayerId) -> Vec<game::Letter> {
        self.letters_of(reader)
    }

    fn mark_shown(&mut self, reader: PlayerId, letter: wire::Hash) {
        self.mail.mark_shown(reader, letter);
    }

    fn has_outsize_avatars(&self) -> bool {
        self.has_outsize_avatars()
    }

    fn lacks_room(&self, from: PlayerId, to: PlayerId, action: &[u8]) -> Option<game::Breach> {
        self.pushes_a_letter_out(from, to, &decode(action).ok()?).then(|| Breach::MailboxFull.into())
    }

    fn intervene(&mut self, action: &[u8], out: &mut game::Effects) -> Result<(), game::Breach> {
        let action = decode(action).map_err(|_| Breach::Malformed)?;
        Ok(step(out, |out| self.intervene(&action, out))?)
    }

    fn audit(&self) -> Bytes {
        encode(&self.ledger())
    }

    /// The names of the pages are most of a quiet cell, so only the list has them.
    fn save(&mut self) -> Saved {
        let (chunks, view) = (self.chunks().collect(), self.as_view());
        let (pages, mural) = (view.pages.clone(), view.mural);
        self.furnish(Vec::new(), mural);
        let state = stored::save(self);
        self.furnish(pages, mural);
        Saved { state, chunks }
    }

    fn salvage(&mut self, world: &World, loss: game::Loss) {
        self.salvage(world, loss);
    }

    fn keep_writings(&mut self, later: &Saved) -> Result<(), Malformed> {
        load(later).map(|later| self.keep_writings(later))
    }

    fn drop_doubles(&mut self, carried: bool, seen: &mut BTreeSet<Bytes>) -> usize {
        let mut dropped = 0;
        self.retain_items(|item, is_carried| {
            if is_carried != carried {
                return true;
            }
            let is_first = seen.insert(encode(&item.id));
            dropped += usize::from(!is_first);
            is_first
        });
        dropped
    }

    fn room(&self) -> usize {
        self.page_room()
    }
}

impl game::View for View {
    fn apply(&mut self, tick: Tick, event: &[u8]) {
        if let Ok(event) = decode(event) {
            self.apply(tick, &event);
        }
    }

    fn save(&self) -> Bytes {
        encode(self)
    }

    fn rules(&self) -> u16 {
        self.rules
    }

    fn population(&self) -> usize {
        self.present as usize
    }

    fn name(&self, player: PlayerId) -> Option<String> {
        Some(self.figure(self.slot_of(player)?)?.name.clone())
    }

    fn attachment(&self) -> Option<ChunkRef> {
        self.mural
    }
}

impl From<Breach> for game::Breach {
    fn from(breach: Breach) -> Self {
        Self(breach as u32)
    }
}

/// Runs one step of a cell, and encodes its effects.
fn step<T>(out: &mut game::Effects, step: impl FnOnce(&mut Effects) -> T) -> T {
    let mut effects = Effects::default();
    let result = step(&mut effects);
    out.events.extend(effects.events.iter().map(|(tick, event)| (*tick, encode(event))));
    out.chunks.append(&mut effects.sealed);
    result
}
