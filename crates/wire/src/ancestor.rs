//! How a successor names the world that it was made from.

use serde::{Deserialize, Serialize};

use crate::{Admission, Hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub id: Hash,
    /// The [root](crate::Lineage::root) of that world's lineages, if they hold in the successor too.
    pub root: Option<Hash>,
}

/// A [`World`](crate::World) as it is encoded. Its id, its lineages and its handshake all hash these bytes, so those of a
/// world without an ancestor can never change.
#[derive(Serialize, Deserialize)]
pub(crate) struct World {
    secret: [u8; 32],
    founder: [u8; 16],
    seed: u64,
    width: u32,
    cells: u32,
    admission: Admission,
    generation: u16,
    sandbox: bool,
    thaws: bool,
    rest: WorldRest,
}

/// The first two have the bytes of an `Option<Hash>`.
#[derive(Serialize, Deserialize)]
enum WorldRest {
    Nothing,
    Providers(Hash),
    Successor(Option<Hash>, Ancestor),
}

impl From<crate::World> for World {
    fn from(world: crate::World) -> Self {
        let crate::World { secret, founder, seed, width, cells, admission, generation, sandbox, thaws, .. } = world;
        let rest = match world.ancestor {
            Some(ancestor) => WorldRest::Successor(world.providers, ancestor),
            None => world.providers.map_or(WorldRest::Nothing, WorldRest::Providers),
        };
        Self { secret, founder, seed, width, cells, admission, generation, sandbox, thaws, rest }
    }
}

impl From<World> for crate::World {
    fn from(World { secret, founder, seed, width, cells, admission, generation, sandbox, thaws, rest }: World) -> Self {
        let (providers, ancestor) = match rest {
            WorldRest::Nothing => (None, None),
            WorldRest::Providers(table) => (Some(table), None),
            WorldRest::Successor(table, ancestor) => (table, Some(ancestor)),
        };
        Self { secret, founder, seed, width, cells, admission, generation, sandbox, thaws, providers, ancestor }
    }
}
