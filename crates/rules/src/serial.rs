//! The numbers that a cell gives to its items, buildings and offers. None is given twice, and all fit JSON's 53 bits.
//!
//! A cell that has gone back cannot know which numbers it had given out, and the items may be anywhere. So the lower half of
//! the range is shared out among a world's generations, and the upper half among the eras that follow accepted losses.

use wire::World;

const GENERATION_BITS: u32 = 36;
const FIRST_OF_ERAS: u64 = 1 << 52;
/// An era is numbered by the second in which it began. No cell makes this many things a second, so it never catches up.
const PER_ERA: u64 = 1 << 19;
/// Later than any date, and it leaves room below 2^53.
const LAST_ERA: u64 = 8_500_000_000;

pub(crate) fn first_of_generation(world: &World) -> u64 {
    u64::from(world.generation) << GENERATION_BITS
}

pub(crate) fn first_of_era(era: u64) -> u64 {
    if era == 0 { 0 } else { FIRST_OF_ERAS + era.min(LAST_ERA) * PER_ERA }
}

/// What follows `next` in `world`, which is made from backups. The old world may have gone on in the era of `next`.
pub(crate) fn salvaged(next: u64, world: &World) -> u64 {
    if next < FIRST_OF_ERAS { next.max(first_of_generation(world)) } else { first_of_generation(world) }
}

/// The fewest things that a cell must make for its next number to go from `before` to `after`, if it can.
pub fn made_between(before: u64, after: u64) -> Option<u64> {
    let in_a_row = after.checked_sub(before)?;
    let in_last_era = after.checked_sub(FIRST_OF_ERAS + 1).map(|since| since % PER_ERA + 1);
    Some(in_last_era.map_or(in_a_row, |made| made.min(in_a_row)))
}

/// Whether `serial` can be given out when `next` is due: it is that, or the first of a later era.
pub(crate) fn may_follow(next: u64, serial: u64) -> bool {
    serial == next || made_between(next, serial.saturating_add(1)) == Some(1)
}
