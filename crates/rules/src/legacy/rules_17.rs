//! A cell and a view as rules 17 stored them.

use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Malformed, Tick, decode, encode};

use super::FIRST;
use crate::{
    Biome, Building, Cell, Festival, Figure, Homestead, Line, Litter, Node, Patch, Remains, Shape, View, Work,
};

pub(crate) fn save(cell: &Cell) -> Bytes {
    encode(&cell.clone().map_view::<_, ()>(View17::from))
}

pub(crate) fn load(bytes: &[u8]) -> Result<Cell, Malformed> {
    Ok(decode::<Cell<View17, ()>>(bytes)?.map_view(View::from))
}

/// Converts a view and a private part that the release of rules 17 has kept.
pub(crate) fn scene(view: &[u8], private: &[u8]) -> Result<(Bytes, Bytes), Malformed> {
    let (slot, satchel, friends) = decode(private)?;
    let private = crate::Private { slot, satchel, friends, catalog: Default::default() };
    Ok((encode(&View::from(decode::<View17>(view)?)), encode(&private)))
}

#[derive(Serialize, Deserialize)]
struct View17 {
    cell: CellId,
    biome: Biome,
    shape: Shape,
    sandbox: bool,
    nodes: Vec<Node>,
    avatars: Vec<Option<Figure>>,
    present: u32,
    ground: Vec<Litter>,
    buildings: Vec<Building>,
    chat: Vec<(String, String)>,
    pages: Vec<ChunkRef>,
    mural: Option<ChunkRef>,
    serial: u64,
    homestead: Option<Box<Homestead>>,
    remains: Option<Box<Remains>>,
    terrain: Vec<Patch>,
    works: Vec<Work>,
    festival: Option<(String, Tick)>,
}

/// The other kind of view, with the fields that both have and those that are given.
macro_rules! convert {
    ($view:ident, $($own:tt)*) => {
        Self {
            cell: $view.cell,
            biome: $view.biome,
            shape: $view.shape,
            sandbox: $view.sandbox,
            nodes: $view.nodes,
            avatars: $view.avatars,
            present: $view.present,
            ground: $view.ground,
            buildings: $view.buildings,
            pages: $view.pages,
            mural: $view.mural,
            serial: $view.serial,
            homestead: $view.homestead,
            remains: $view.remains,
            terrain: $view.terrain,
            works: $view.works,
            $($own)*
        }
    };
}

impl From<View> for View17 {
    fn from(view: View) -> Self {
        let chat = view.chat.into_iter().map(|line| (line.name, line.text)).collect();
        convert!(view, chat, festival: view.festival.map(|festival| (festival.host, festival.ends)))
    }
}

impl From<View17> for View {
    fn from(view: View17) -> Self {
        let chat = view.chat.into_iter().map(|(name, text)| Line { name, text, player: None }).collect();
        let festival = view.festival.map(|(host, ends)| Festival { host, ends, player: None });
        let (catalog, takings, finished) = Default::default();
        convert!(view, rules: FIRST, catalog, chat, painter: None, festival, takings, finished)
    }
}
