//! Folders of a world that has been cut, and has no vector clocks.

use super::*;
use crate::cell::Cut;

impl History {
    /// Every cell takes up the number at once. Returns the pieces of the images.
    fn cut(&mut self, number: u64) -> BTreeMap<wire::Hash, Bytes> {
        let mut applied = Applied::default();
        for Log { state, epoch, copies, latest } in &mut self.cells {
            let commands = vec![Command::Cut { number: Cut(number), after: latest.end() }];
            let data = encode(&Proposal { tick: Tick(self.step * 10), commands });
            let entry = Entry { epoch: *epoch, payload: group::Payload::Data(data) };
            state.apply(&self.world, Planted::default(), &entry, &mut applied).unwrap();
            latest.entries.push(entry);
            latest.committed += 1;
            copies.push(latest.clone());
        }
        applied.sealed.into_iter().map(|(name, contents)| (name.hash, contents)).collect()
    }

    fn latest(&self) -> Vec<Snapshot> {
        self.cells.iter().map(|log| log.latest.clone()).collect()
    }

    fn with_images(&self, copies: &[Snapshot], pieces: &BTreeMap<wire::Hash, Bytes>) -> Vec<Snapshot> {
        let images = copies.iter().flat_map(|it| it.images(&Driftmoor, &self.world, |hash| pieces.get(&hash).cloned()));
        images.chain(copies.iter().cloned()).collect()
    }
}

#[test]
fn folders_whose_logs_have_no_cut_have_one_in_their_images_and_a_stale_backup_costs_no_play_before_that() {
    let (mut emptied_without, mut kept_without, mut kept, mut played) = (0, 0, 0, 0);
    for seed in 0..50 {
        let mut history = History::new(seed, false).play(STEPS / 2);
        let backup = history.latest();
        history = history.play(1200);
        let (at_the_cut, pieces) = (history.refound(&history.latest()).versions, history.cut(1));
        history = history.play(20);
        let early = history.latest();
        history = history.play(300);
        let mut folders = history.latest();
        (0..CELLS as usize).step_by(2).for_each(|cell| folders[cell] = early[cell].clone());

        emptied_without += history.refound(&folders).losses.emptied_cells.len();
        let copies = history.with_images(&folders, &pieces);
        let new = history.refound(&copies);
        judge(&history, &copies, &new).and(history.audit(&new)).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert!(at_the_cut.iter().all(|(cell, version)| new.versions[cell] >= *version), "seed {seed}");

        let events = |copies: &[Snapshot]| history.refound(copies).versions.values().map(|it| it.0).sum::<u64>();
        let before = events(&backup);
        played += events(&history.latest()) - before;
        kept_without += events(&[&backup[..], &folders].concat()) - before;
        kept += events(&[backup, copies].concat()) - before;
    }
    assert!(emptied_without > 100, "only {emptied_without} cells are emptied without images");
    assert!(kept > played * 3 / 4 && kept_without < played / 4, "{kept_without} and {kept} of {played}");
}

#[test]
fn a_cell_that_is_in_no_folder_costs_no_other_its_things() {
    let mut emptied_without = 0;
    for seed in 0..50 {
        let mut history = History::new(seed, false).play(STEPS);
        let mut pieces = history.cut(1);
        history = history.play(200);
        let at_the_cut = history.refound(&history.latest());
        pieces.extend(history.cut(2));
        history = history.play(200);
        let mut folders = history.latest();
        let lost = folders.remove(1 + seed as usize % (CELLS as usize - 1)).cell;

        emptied_without += history.refound(&folders).losses.emptied_cells.len();
        let copies = history.with_images(&folders, &pieces);
        let new = history.refound(&copies);
        judge(&history, &copies, &new).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        assert_eq!(new.losses.emptied_cells, [].into(), "seed {seed}");
        assert!(
            at_the_cut.versions.iter().all(|(&cell, at)| cell == lost || new.versions[&cell] >= *at),
            "seed {seed}"
        );
    }
    assert!(emptied_without > 100, "only {emptied_without} cells are emptied without images");
}
