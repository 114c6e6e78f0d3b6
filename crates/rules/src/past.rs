//! What an avatar remembers of its claims and names, so that two copies of it can become one.
//!
//! A loss that is accepted in only some cells can leave a player with two avatars, and each may go on to claim, abandon
//! and rename. Cells share no clock, so neither can say which did so later. But each can tell what it has *left behind*:
//! a claim or a name of the one gives way only if the other has had that very one, and has given it up.
//!
//! Who owns an island is for the island to say. The claims here only follow it, whenever the avatar is there.

use serde::{Deserialize, Serialize};
use wire::{CellId, Hash, Tick, encode};

/// Claims that an avatar keeps track of. Any more stay the player's, since their islands know them.
pub const MAX_CLAIMS: usize = 4;
/// Ended claims that it remembers, and former names. They are few, since a cell full of avatars must fit a message.
pub const MAX_REMEMBERED: usize = 8;

type Digest = [u8; 4];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Past {
    /// The first is the avatar's home. There are more only if two copies have each made one.
    claims: Vec<Claim>,
    /// The ids of claims that have ended. Here and below, the latest is first.
    ended: Vec<Digest>,
    renames: u32,
    former_names: Vec<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    cell: CellId,
    /// The island's, when the claim was made.
    era: u64,
    id: Digest,
}

impl Past {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn homes(&self) -> impl Iterator<Item = CellId> + '_ {
        self.claims.iter().map(|claim| claim.cell)
    }

    /// Takes the word of the island that the avatar is on. A claim that has outlasted a loss there counts as a new one,
    /// since another copy may have abandoned the old in the history that was given up.
    pub fn follow(&mut self, cell: CellId, is_owner: bool, era: u64, tick: Tick) {
        let at = self.homes().position(|home| home == cell);
        if let Some(at) = at {
            if is_owner && self.claims[at].era == era {
                return;
            }
            remember(&mut self.ended, self.claims.remove(at).id);
        }
        if is_owner {
            let claim = Claim { cell, era, id: digest(&(cell, era, tick, &self.ended)) };
            self.claims.insert(at.unwrap_or(self.claims.len()), claim);
            self.claims.truncate(MAX_CLAIMS);
        }
    }

    /// Makes one of its claims the avatar's home.
    pub fn prefer(&mut self, cell: CellId) {
        self.claims.sort_by_key(|claim| claim.cell != cell);
    }

    pub fn rename(&mut self, former: &str) {
        self.renames = self.renames.saturating_add(1);
        remember(&mut self.former_names, digest(&former));
    }

    /// Takes in the past of another copy, and says whether that one's name is to replace `name`.
    pub fn merge(&mut self, name: &str, other: Self) -> bool {
        let mut ended = Vec::from_iter(self.ended.iter().copied().filter(|id| !other.ended.contains(id)));
        ended.extend(&other.ended);
        for claim in std::mem::take(&mut self.claims).into_iter().chain(other.claims) {
            if !ended.contains(&claim.id) && self.homes().all(|home| home != claim.cell) {
                self.claims.push(claim);
            }
        }
        self.claims.truncate(MAX_CLAIMS);
        ended.truncate(MAX_REMEMBERED);
        self.ended = ended;

        // If it went by another name at that count, both have renamed, and the one that is being played is believed.
        let is_outdated = other.renames > self.renames
            && other
                .former_names
                .get((other.renames - self.renames - 1) as usize)
                .is_none_or(|it| *it == digest(&name));
        if is_outdated {
            (self.renames, self.former_names) = (other.renames, other.former_names);
        }
        is_outdated
    }
}

fn remember(list: &mut Vec<Digest>, new: Digest) {
    list.insert(0, new);
    list.truncate(MAX_REMEMBERED);
}

fn digest(value: &impl Serialize) -> Digest {
    let hash = Hash::of(&encode(value));
    std::array::from_fn(|at| hash.0[at])
}
