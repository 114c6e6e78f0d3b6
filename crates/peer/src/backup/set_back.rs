//! Going back a little, where that makes the copies fit. A folder has its own replicas as they were when it stopped, and
//! all cells as they were some seconds before. Better to lose those seconds than to empty the cells that are behind.
//! What was written in them is kept all the same, since no other cell can have it.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use game::Game;
use group::Payload;
use wire::{CellId, Tick, World};

use super::survey::{Newest, latest};
use super::{Snapshot, Survey, UnreadableCell};
use crate::cell::{Proposal, State, tree};

/// The most play that a cell loses. The time for which it slept counts too, unless somebody would then lose things.
const MAX_SET_BACK: Duration = Duration::from_secs(300);
/// A cell in which somebody plays has an entry at least this often, or else goes to sleep.
const LONGEST_GAP: u64 = 5 * Tick::PER_SECOND;

impl Survey {
    /// As [`of`](Self::of), but without some of the newest copies, if the rest then lose nothing that they have.
    pub fn of_fitting<'a>(
        rules: &'static dyn Game,
        world: World,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Result<Self, UnreadableCell> {
        let (used, left_out) = choose(rules, world, snapshots.into_iter().collect())?;
        let mut survey = Self::of(rules, world, used.iter().copied())?;
        let has_forked = |newer: &&&Snapshot| used.iter().any(|it| it.cell == newer.cell && it.has_forked_from(newer));
        survey.forked.extend(left_out.iter().filter(has_forked).map(|it| it.cell));
        survey.advance_along_all(&left_out);
        for snapshot in left_out {
            let (state, _) = survey.replay(snapshot, snapshot.committed).ok_or(UnreadableCell(snapshot.cell))?;
            if survey.cells.get(&snapshot.cell).is_some_and(|kept| kept.log.tip() >= snapshot.tip()) {
                continue;
            }
            survey.set_back_by = survey.set_back_by.max(survey.play_until(snapshot, &state, LONGEST_GAP));
            survey.older.push(state);
            survey.set_back.insert(snapshot.cell);
        }
        Ok(survey)
    }

    fn advance_along_all(&mut self, left_out: &[&Snapshot]) {
        // One cell's step may let another take its next.
        while left_out.iter().filter(|newer| self.advance_along(newer)).count() > 0 {}
    }

    /// Takes committed entries of a `newer` copy for as long as they fit the other cells. Returns whether any did.
    fn advance_along(&mut self, newer: &Snapshot) -> bool {
        let up_to = |count| Snapshot { entries: newer.entries[..count].to_vec(), committed: count, ..newer.clone() };
        let Some(kept) = self.cells.get(&newer.cell) else { return false };
        let shared = kept.log.end().0.checked_sub(newer.checkpoint.index.0).map(|it| it as usize);
        // Other cells may rely on the entries that `kept` is unsure of.
        let has_its_tail = shared.is_some_and(|it| it <= newer.committed && up_to(it).tip() == kept.log.tip());
        if kept.tail.is_some() && !has_its_tail || kept.log.era() != newer.era() {
            return false;
        }
        let (first, behind) = (shared.map_or(0, |it| it + 1), self.behind());
        let mut untried = first..newer.committed + 1;
        while !untried.is_empty() {
            let count = untried.start.midpoint(untried.end);
            untried =
                if self.take_if_it_fits(up_to(count), &behind) { count + 1..untried.end } else { untried.start..count };
        }
        untried.start > first
    }

    /// It fits if no more cells are behind it than were `behind` already.
    fn take_if_it_fits(&mut self, log: Snapshot, behind: &BTreeSet<CellId>) -> bool {
        let Some((committed, _)) = self.replay(&log, log.committed) else { return false };
        let cell = log.cell;
        let before = self.cells.insert(cell, Newest { committed, tail: None, log }).expect("it has an older copy");
        let bodies = self.bodies();
        let fits = self.too_new().is_empty()
            && self.behind().is_subset(behind)
            && before.state().bodies().all(|(player, _)| bodies.contains_key(&player));
        match fits {
            true => self.older.push(before.committed),
            false => _ = self.cells.insert(cell, before),
        }
        fits
    }

    /// How much play this survey lacks, of a `newer` copy that ends in `state`. No pause in it counts for over `longest_gap` ticks.
    fn play_until(&self, newer: &Snapshot, state: &State, longest_gap: u64) -> Duration {
        let kept = self.cells.get(&newer.cell).map_or(Tick(0), |it| it.state().game.tick());
        let (shared, checkpoint) =
            (self.cells.get(&newer.cell).map_or(0, |it| it.log.end().0), newer.checkpoint.index.0);
        let logged = newer.entries.iter().skip(shared.saturating_sub(checkpoint) as usize).filter_map(|entry| {
            let Payload::Data(data) = &entry.payload else { return None };
            Some(wire::decode::<Proposal>(data).ok()?.tick)
        });
        let ticks = Vec::from_iter(logged.chain([state.game.tick()]));
        let awake =
            |from: Tick, to: Tick, entries: u64| to.0.saturating_sub(from.0).min(entries.saturating_mul(longest_gap));
        // The entries that a checkpoint has replaced can only be counted.
        let replaced = awake(kept, ticks[0], checkpoint.saturating_sub(shared));
        let all = ticks.windows(2).map(|pair| awake(pair[0], pair[1], 1)).fold(replaced, u64::saturating_add);
        Duration::from_secs(all.div_ceil(Tick::PER_SECOND))
    }

    /// The copies that are ahead. If none is, those that have sent away an avatar which no copy has received.
    fn too_new(&self) -> BTreeSet<CellId> {
        let mut too_new: BTreeSet<_> = self.ahead().map(State::id).collect();
        if too_new.is_empty() {
            let (now, mut gone) = (self.bodies(), latest(self.states().chain(&self.older).flat_map(State::bodies)));
            // A copy from before a loss is no stand-in for the one that has been played since.
            gone.retain(|player, at| now.get(player).is_none_or(|body| body.era() < at.era()));
            for (player, at) in gone {
                // Unless an older copy has it, only its source does, and the newest copy of `at` has passed it on.
                let holder = self.older.iter().find(|state| state.bodies().any(|body| body == (player, at)));
                too_new.insert(holder.map_or(at.cell, State::id));
            }
        }
        too_new
    }

    /// Whether some copy is from before this cell's birth. Otherwise it may have come whole from an earlier world.
    fn shows_unborn(&self, cell: CellId) -> bool {
        tree::parent(cell).is_some_and(|parent| {
            let mut copies = self.states().chain(&self.older).filter(|state| state.id() == parent);
            copies.any(|state| !state.children.contains_key(&cell)) || self.shows_unborn(parent)
        })
    }
}

/// The snapshots to use, and those to leave out.
pub(super) fn choose<'a>(
    rules: &'static dyn Game,
    world: World,
    all: Vec<&'a Snapshot>,
) -> Result<(Vec<&'a Snapshot>, Vec<&'a Snapshot>), UnreadableCell> {
    let mut all = Snapshot::not_given_up(all);
    let whole = Survey::of(rules, world, all.iter().copied())?;
    // The others' births were given up.
    all.retain(|it| whole.cells.contains_key(&it.cell));
    let (mut used, mut left_out) = (all.clone(), Vec::new());
    let (mut too_new, mut drops_a_cell) = (whole.too_new(), false);
    let newest_will_do = LazyCell::new(|| {
        Survey::of(rules, world, all.iter().copied()).is_ok_and(|it| it.refound(world, |_| true).takes_from_nobody())
    });
    while !too_new.is_empty() {
        for &cell in &too_new {
            let age = newest(&used, cell).map(Snapshot::age);
            left_out.extend(used.extract_if(.., |it| it.cell == cell && Some(it.age()) == age));
        }
        let survey = Survey::of(rules, world, used.iter().copied())?;
        for cell in too_new {
            let Some((from, now)) = newest(&all, cell).zip(whole.cells.get(&cell)) else {
                return Ok((all.clone(), Vec::new()));
            };
            // Without a copy it goes back to before its birth.
            drops_a_cell |= !survey.cells.contains_key(&cell);
            let can_go_back = survey.cells.contains_key(&cell) || whole.shows_unborn(cell);
            let by_the_clock = survey.play_until(from, now.state(), u64::MAX);
            if !can_go_back || by_the_clock > MAX_SET_BACK && *newest_will_do {
                return Ok((all.clone(), Vec::new()));
            }
        }
        too_new = survey.too_new();
    }
    if !left_out.is_empty() {
        // Play before the first entry that does not fit is kept, so it does not count.
        let mut survey = Survey::of(rules, world, used.iter().copied())?;
        survey.advance_along_all(&left_out);
        let mut set_back = left_out.iter().filter_map(|it| newest(&all, it.cell).zip(whole.cells.get(&it.cell)));
        if set_back.any(|(from, now)| survey.play_until(from, now.state(), LONGEST_GAP) > MAX_SET_BACK) {
            return Ok((all.clone(), Vec::new()));
        }
    }
    // A cell's only copy is not left out at the cost of what somebody carries, if emptying the others takes nothing.
    if drops_a_cell {
        let emptied = whole.refound(world, |_| true);
        if !emptied.has_forfeited
            && emptied.carried() != Survey::of(rules, world, used.iter().copied())?.refound(world, |_| true).carried()
        {
            return Ok((all.clone(), Vec::new()));
        }
    }
    Ok((used, left_out))
}

fn newest<'a>(among: &[&'a Snapshot], cell: CellId) -> Option<&'a Snapshot> {
    among.iter().copied().filter(|it| it.cell == cell).max_by_key(|it| it.age())
}

/// The cells of which a world made of `new` would lack something that one made of `old` has.
pub fn going_back(
    rules: &'static dyn Game,
    world: World,
    old: &[Snapshot],
    new: &[Snapshot],
) -> Result<BTreeSet<CellId>, UnreadableCell> {
    let (used, _) = choose(rules, world, new.iter().collect())?;
    let mut back = &Survey::of(rules, world, used.iter().copied())?.outdated()
        - &Survey::of_fitting(rules, world, old)?.outdated();
    let (old_used, _) = choose(rules, world, old.iter().collect())?;
    // Even what was set back is worth keeping, since it may fit a friend's copies.
    for (old, new) in [(old_used, used), (Snapshot::not_given_up(old), new.iter().collect())] {
        let is_kept = |cell| newest(&new, cell).zip(newest(&old, cell)).is_some_and(|(new, old)| new.continues(old));
        back.extend(old.iter().map(|it| it.cell).filter(|&cell| !is_kept(cell)));
    }
    Ok(back)
}
