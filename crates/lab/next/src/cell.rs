//! A cell of this release, inside one of the next.

use std::collections::{BTreeMap, BTreeSet};

use game::{Arrival, Breach, Effects, Game, Loss, Saved};
use rules::{Driftmoor, Event, View};
use wire::{Bytes, CellId, Malformed, PlayerId, RulesId, Tick, World, decode, encode};

use crate::{NEW, RULES, said_by};

pub struct Cell {
    pub inner: Box<dyn game::Cell>,
    /// `None` until the cell has been upgraded.
    pub shouts: Option<BTreeMap<PlayerId, u32>>,
}

/// The new field of a cell or an avatar that has it, and the earlier form.
pub fn split<Field: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<(Option<Field>, Bytes), Malformed> {
    let Some(rest) = bytes.strip_prefix(&NEW) else { return Ok((None, Bytes::copy_from_slice(bytes))) };
    decode(rest).map(|(field, earlier)| (Some(field), earlier))
}

impl Cell {
    pub fn load(saved: &Saved) -> Result<Self, Malformed> {
        let (shouts, state) = split(&saved.state)?;
        Ok(Self { inner: Driftmoor.load(&Saved { state, chunks: saved.chunks.clone() })?, shouts })
    }

    fn under_own_rules(&self, view: Bytes) -> Bytes {
        let upgraded = self.shouts.as_ref().and_then(|_| decode::<View>(&view).ok());
        upgraded.map_or(view, |view| encode(&View { rules: RULES.version, ..view }))
    }
}

impl game::Cell for Cell {
    fn next_rules(&self) -> Option<RulesId> {
        self.inner.next_rules().or(self.shouts.is_none().then_some(RULES))
    }

    fn platform(&self) -> game::Platform {
        self.inner.platform()
    }

    fn upgrade(&mut self, now: Tick, out: &mut Effects) {
        if self.inner.next_rules().is_some() {
            return self.inner.upgrade(now, out);
        }
        self.shouts = Some(BTreeMap::new());
        out.events.push((now, encode(&Event::Upgraded { rules: RULES.version })));
    }

    fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), Breach> {
        let Some((said, shouts)) = said_by(action).zip(self.shouts.as_mut()) else {
            return self.inner.act(player, action, out);
        };
        self.inner.act(player, &said, out).map(|()| *shouts.entry(player).or_default() += 1)
    }

    fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes {
        let avatar = self.inner.depart(player, to, out);
        let Some(shouts) = &mut self.shouts else { return avatar };
        encode(&(NEW, shouts.remove(&player).unwrap_or(0), avatar))
    }

    fn arrive(&mut self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed> {
        let (count, avatar) = split::<u32>(arrival.avatar)?;
        assert!(count.is_none() || self.shouts.is_some(), "an avatar has landed under earlier rules than its own");
        self.inner.arrive(Arrival { avatar: &avatar, ..arrival }, out)?;
        self.shouts.iter_mut().for_each(|shouts| shouts.extend(count.map(|count| (arrival.player, count))));
        Ok(())
    }

    fn save(&mut self) -> Saved {
        let saved = self.inner.save();
        let Some(shouts) = &self.shouts else { return saved };
        Saved { state: encode(&(NEW, shouts, saved.state)), ..saved }
    }

    fn view(&self) -> Bytes {
        self.under_own_rules(self.inner.view())
    }

    fn glimpse(&self, player: PlayerId) -> Option<(Bytes, Bytes)> {
        self.inner.glimpse(player).map(|(view, private)| (self.under_own_rules(view), private))
    }

    fn set_tables(&mut self, tables: &[u8], out: &mut Effects) {
        self.inner.set_tables(tables, out);
    }

    fn advance(&mut self, to: Tick, out: &mut Effects) {
        self.inner.advance(to, out);
    }

    fn next_due(&self) -> Option<Tick> {
        self.inner.next_due()
    }

    fn set_era(&mut self, era: u64) {
        self.inner.set_era(era);
    }

    fn destination(&self, player: PlayerId, action: &[u8]) -> Result<CellId, Breach> {
        self.inner.destination(player, action)
    }

    fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        self.inner.set_present(player, present, out);
    }

    fn private(&self, player: PlayerId) -> Bytes {
        self.inner.private(player)
    }

    fn receive(&mut self, from: PlayerId, to: PlayerId, action: &[u8]) -> Result<(), Breach> {
        self.inner.receive(from, to, action)
    }

    fn letters_to(&self, reader: PlayerId) -> Vec<game::Letter> {
        self.inner.letters_to(reader)
    }

    fn mark_shown(&mut self, reader: PlayerId, letter: wire::Hash) {
        self.inner.mark_shown(reader, letter);
    }

    fn has_outsize_avatars(&self) -> bool {
        self.inner.has_outsize_avatars()
    }

    fn intervene(&mut self, action: &[u8], out: &mut Effects) -> Result<(), Breach> {
        self.inner.intervene(action, out)
    }

    fn audit(&self) -> Bytes {
        self.inner.audit()
    }

    fn salvage(&mut self, world: &World, loss: Loss) {
        self.inner.salvage(world, loss);
    }

    fn keep_writings(&mut self, later: &Saved) -> Result<(), Malformed> {
        self.inner.keep_writings(&Self::load(later)?.inner.save())
    }

    fn drop_doubles(&mut self, carried: bool, seen: &mut BTreeSet<Bytes>) -> usize {
        self.inner.drop_doubles(carried, seen)
    }

    fn room(&self) -> usize {
        self.inner.room()
    }
}
