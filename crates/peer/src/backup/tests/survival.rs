//! Whether a successor is a state that the world could have been in, and how fresh `copies/` keeps that.

use wire::Version;

use super::*;

/// What one cell's events have made and used up, and who had what after the last of them.
#[derive(Default)]
struct Books {
    made: BTreeSet<ItemId>,
    used_up: BTreeSet<ItemId>,
    things: Vec<(ItemId, Option<PlayerId>)>,
}

impl History {
    /// By the cell's own log, and not by any copy.
    fn books(&self, cell: CellId, until: Version) -> Books {
        let (copies, mut books) = (&self.cells[cell.0 as usize].copies, Books::default());
        let (planted, mut out) = (Planted::default(), Applied::default());
        let mut state =
            State::replay(&Driftmoor, &self.world, planted, &copies[0].checkpoint, [].iter(), &mut out).unwrap();
        for entry in copies.iter().filter_map(|it| it.entries.last()) {
            if state.version < until {
                state.apply(&self.world, planted, entry, &mut out).unwrap();
            }
        }
        for entry in out.events.iter().flat_map(|it| decode::<Event>(&it.event).unwrap().ledger()) {
            match entry {
                LedgerEntry::Made { item, .. } => _ = books.made.insert(item),
                LedgerEntry::UsedUp { item, .. } => _ = books.used_up.insert(item),
                LedgerEntry::Moved { .. } => {}
            }
        }
        Books { things: things([&state].into_iter()), ..books }
    }

    /// It must have just the items that its cells' events have made and not used up, each with whoever had it then.
    pub(super) fn audit(&self, new: &NewWorld) -> Result<(), String> {
        let books = Vec::from_iter(new.versions.iter().map(|(&cell, &version)| self.books(cell, version)));
        let mut expected = BTreeSet::from_iter(books.iter().flat_map(|it| &it.made).copied());
        if let Some(item) = books.iter().flat_map(|it| &it.used_up).find(|item| !expected.remove(item)) {
            return Err(format!("{item} was used up twice, or never made"));
        }
        let items = BTreeSet::from_iter(new.cells.values().flat_map(|it| ledger(it).items).map(|(item, _)| item.id));
        if items != expected {
            return Err(format!("it lacks {:?}, and has {:?} too", &expected - &items, &items - &expected));
        }
        let now = things(new.cells.values());
        let moved = books.iter().flat_map(|it| &it.things).find(|it| !now.contains(it));
        moved.map_or(Ok(()), |it| Err(format!("{it:?} has changed hands")))
    }

    /// So many of each cell's copies since `base`, at random. If `is_a_folder`, the latest of every other cell too.
    fn copies_since(&mut self, base: &[Snapshot], count: usize, is_a_folder: bool) -> Vec<Snapshot> {
        let mut copies = base.to_vec();
        for (log, base) in self.cells.iter().zip(base) {
            let later = log.copies.iter().filter(|it| it.end() > base.end());
            copies.extend(self.rng.choose_multiple(later, count).into_iter().cloned());
            if is_a_folder && self.rng.bool() {
                copies.push(log.latest.clone());
            }
        }
        copies
    }
}

/// Each has a set that fits, and then so many steps of play.
fn histories(seeds: u64, steps: u64) -> impl Iterator<Item = (u64, History, Vec<Snapshot>)> {
    (0..seeds).map(move |seed| {
        let history = History::new(seed, seed % 2 == 0).play(STEPS / 2);
        let base = Vec::from_iter(history.cells.iter().map(|log| log.latest.clone()));
        (seed, history.play(steps), base)
    })
}

#[test]
fn a_set_that_fits_and_any_later_copies_give_a_state_that_the_world_could_have_been_in() {
    let mut set_back = 0;
    for (seed, mut history, base) in [20, 80, 300, 1200].into_iter().flat_map(|steps| histories(25, steps)) {
        let before = history.refound(&base).versions;
        for (count, is_a_folder) in [(0, true), (1, false), (3, true)] {
            let copies = history.copies_since(&base, count, is_a_folder);
            let new = history.refound(&copies);
            judge(&history, &copies, &new).and(history.audit(&new)).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
            assert!(before.iter().all(|(cell, version)| new.versions[cell] >= *version), "seed {seed}");
            set_back += usize::from(!new.losses.set_back_cells.is_empty());
        }
    }
    assert!(set_back > 100, "only {set_back} went back");
}

/// Copies each cell once a round, so many steps `apart`. Returns by how many events the cut was behind, after each round.
fn lags_of_the_cut(apart: u64) -> Vec<u64> {
    let mut lags = Vec::new();
    for (seed, mut history, mut copies) in histories(10, 0) {
        for _ in 0..20 {
            for cell in 0..CELLS as usize {
                history = history.play(apart);
                copies.push(history.cells[cell].latest.clone());
            }
            let needed = still_needed(&Driftmoor, history.world, &copies).unwrap();
            let newest = copies.split_off(copies.len() - CELLS as usize);
            copies.retain(|it| needed.contains(&(it.cell, it.age())) && !newest.contains(it));
            copies.extend(newest);
            let new = history.refound(&copies);
            let verdict = judge(&history, &copies, &new).and(history.audit(&new));
            verdict.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
            lags.push(new.losses.set_back_cells.values().sum());
        }
    }
    lags
}

#[test]
fn the_copies_that_are_still_needed_keep_a_fresh_cut_though_many_rounds_do_not_fit() {
    let lags = lags_of_the_cut(20);
    assert!(lags.iter().filter(|&&it| it > 0).count() > 40 && lags.iter().all(|&it| it < 60), "{lags:?}");
}

/// A backup that fits, and long afterwards one friend's folder, which has the latest of half of the cells.
#[test]
#[should_panic(expected = "known issue U3: a successor of stale copies keeps")]
fn a_successor_of_stale_copies_keeps_a_third_of_the_later_play_and_every_older_thing() {
    let events = |new: &NewWorld| new.versions.values().map(|it| it.0).sum::<u64>();
    let ids = |new: &NewWorld| BTreeSet::from_iter(things(new.cells.values()).into_iter().map(|(id, _)| id));
    let (mut kept, mut played) = (0, 0);
    for (seed, mut history, base) in histories(10, 1200) {
        let copies = history.copies_since(&base, 0, true);
        let latest = Vec::from_iter(history.cells.iter().map(|log| log.latest.clone()));
        let [before, new, after] = [&base, &copies, &latest].map(|it| history.refound(it));
        assert!((&ids(&before) & &ids(&after)).is_subset(&ids(&new)), "seed {seed} has lost an older thing");
        kept += events(&new) - events(&before);
        played += events(&after) - events(&before);
    }
    assert!(3 * kept >= played, "known issue U3: a successor of stale copies keeps {kept} of {played} later events");
}
