//! Actions at random, with values at the game's limits and beyond.

use std::collections::BTreeMap;

use rules::{
    Action, Brush, BuildingId, Design, Direction, Item, ItemId, Kind, Letter, NodeId, OfferId, PatchId, Private,
    Satchel, Slot, Spot, Surface, Tile, View,
};
use wire::{Bytes, CellId, ChunkRef, Data, PlayerId, Rng};

pub fn pick<T>(it: impl IntoIterator<Item = T>, rng: &mut Rng) -> Option<T> {
    let mut all: Vec<_> = it.into_iter().collect();
    (!all.is_empty()).then(|| all.swap_remove(rng.usize(..all.len())))
}

/// A number at or near some limit.
pub fn wild(rng: &mut Rng) -> u64 {
    let limit = [0u64, 1 << 8, 1 << 12, 1 << 16, 1 << 32, 1 << 63][rng.usize(..6)];
    [limit, limit.wrapping_sub(1), limit.wrapping_sub(2), limit + 1, rng.u64(..), rng.u64(..64)][rng.usize(..6)]
}

pub fn text(rng: &mut Rng) -> String {
    let alphabet = ['a', ' ', '\u{3000}', 'é', '𝔘', '\n', '\u{202e}', '\0', '\u{200b}', 'b', '\u{a0}'];
    let (len, letters) = ([0, 1, 5, 5, 5, 19, 20, 21, 60, 240, 241][rng.usize(..11)], [1, 1, 2, 5, 11][rng.usize(..5)]);
    (0..len).map(|_| alphabet[rng.usize(..letters)]).collect()
}

fn data(rng: &mut Rng) -> Data {
    let len = [0, 0, 1, 10, 255, 256, 257, 12288, 16383, 16384, 16385, rng.usize(..17000)][rng.usize(..12)];
    Data(vec![rng.u8(..2); len].into())
}

fn spot(rng: &mut Rng) -> Spot {
    if rng.bool() {
        return Spot::CENTRE.near(60, rng.u32(..));
    }
    let mut coordinate = || [0, 255, 128, rng.u8(..), rng.u8(..)][rng.usize(..5)];
    Spot { x: coordinate(), y: coordinate() }
}

/// Mostly one that could be legal. One in eight names things at random.
pub fn action(
    view: &View,
    me: &Private,
    all: &[PlayerId],
    chunks: &BTreeMap<ChunkRef, Bytes>,
    rng: &mut Rng,
) -> Action {
    let hostile = rng.u8(..8) == 0;
    let any = ItemId { cell: CellId(wild(rng) as u32), serial: wild(rng) };
    let own = pick(me.satchel.all(), rng).filter(|_| !hostile);
    let own_id = own.map_or(any, |it| it.id);
    let building = pick(&view.buildings, rng).filter(|_| !hostile).map_or(BuildingId(wild(rng)), |it| it.id);
    let chest = pick(view.chests(), rng).filter(|_| rng.u8(..10) > 0);
    let (chest, inside) = chest.map_or((building, any), |it| (it.id, pick(&it.items, rng).map_or(any, |it| it.id)));
    let kind = pick(Kind::all(), rng).unwrap();
    let common = pick(Kind::all().take(2), rng).unwrap();
    let player = pick(all, rng).copied().unwrap();
    let offer = pick(view.figures().filter_map(|(s, f)| Some((s, f.offer.as_ref()?.id))), rng)
        .filter(|_| !hostile)
        .unwrap_or((Slot(wild(rng) as u16), OfferId(wild(rng))));
    let many = [0, 1, 1, 2, 8, 9, 16, 17, 64, 65][rng.usize(..10)];
    match rng.u8(..60) {
        0 => Action::Walk { to: spot(rng) },
        1 => Action::Walk { to: pick(&view.nodes, rng).unwrap().at },
        2..=4 => Action::Gather { node: rng.bool().then(|| NodeId(if hostile { rng.u8(..) } else { rng.u8(..11) })) },
        5..=8 => Action::Craft { kind },
        9..=14 => Action::Build {
            design: pick(Design::all(), rng).unwrap(),
            at: rng.bool().then(|| spot(rng)),
            inscription: if rng.bool() { data(rng) } else { Data::default() },
        },
        15 | 16 => Action::Drop { item: own_id },
        17 => Action::PickUp { item: pick(&view.ground, rng).map_or(any, |it| it.item.id) },
        18..=21 => Action::Put { chest, item: own_id },
        22 | 23 => Action::Take { chest, item: inside },
        24..=26 => Action::Offer {
            to: (rng.u8(..4) == 0).then_some(player),
            give: (0..many).filter_map(|_| pick(me.satchel.all(), rng)).map(|it| it.id).collect(),
            want: (0..[0, 0, 1, 2, 8, 9][rng.usize(..6)]).map(|_| common).collect(),
        },
        27..=29 => Action::Accept { from: offer.0, offer: offer.1 },
        30 => Action::Cancel { offer: offer.1 },
        31 => Action::Say { text: text(rng) },
        32 => Action::Write { data: data(rng) },
        33 => Action::Paint {
            data: pick(chunks.values(), rng).filter(|_| rng.bool()).map_or_else(|| data(rng), |it| Data(it.clone())),
        },
        34 if rng.u8(..3) == 0 => Action::Cross { direction: Direction::ALL[rng.usize(..4)] },
        34 if rng.bool() => Action::Sail { cell: CellId(if hostile { wild(rng) as u32 } else { rng.u32(..4) }) },
        34 => Action::Rename { name: text(rng) },
        35 => Action::Claim { title: text(rng) },
        36 if rng.u16(..60) == 0 => Action::Abandon {},
        36 | 37 => Action::Share { player },
        38 if rng.bool() => Action::Unshare { player },
        38 => Action::Move { building, to: spot(rng) },
        39 => Action::Remove { building },
        40 => Action::Pave {
            surface: pick(Surface::all(), rng).filter(|_| rng.bool()),
            tiles: (0..many)
                .map(|_| if hostile { Tile(wild(rng) as u16) } else { Tile::under(Spot::CENTRE.near(45, rng.u32(..))) })
                .collect(),
        },
        41..=43 => Action::Plant {
            garden: pick(view.buildings.iter().filter(|it| it.design.info().is_garden()), rng)
                .map_or(building, |it| it.id),
            item: own_id,
        },
        44..=46 => Action::Harvest {
            building: pick(view.homestead.iter().flat_map(|it| &it.crops), rng)
                .filter(|_| !hostile)
                .map_or(building, |it| it.building),
        },
        47 | 48 => Action::Price { stall: chest, price: (rng.u8(..5) > 0).then_some(common) },
        49..=51 => Action::Buy { stall: chest, item: inside, price: common },
        52 => Action::Use { item: own_id },
        53..=55 => Action::Give { building, kind: own.map_or(kind, |it| it.kind) },
        56 | 57 if view.homestead.is_some() || view.cell.0 == 3 => Action::Sculpt {
            brush: Brush::ALL[rng.usize(..9)],
            size: if hostile { rng.u8(..) } else { rng.u8(..10) },
            spots: (0..many).map(|_| if many < 3 { spot(rng) } else { Spot::CENTRE.near(45, rng.u32(..)) }).collect(),
        },
        _ => match pick(&view.terrain, rng).filter(|_| !hostile) {
            Some(patch) if rng.u8(..4) > 0 => Action::Settle {
                patch: patch.id,
                old: Data(patch.chunk.map(|it| chunks[&it].clone()).unwrap_or_default()),
            },
            Some(patch) => Action::Settle { patch: patch.id, old: data(rng) },
            None => Action::Settle { patch: PatchId(rng.u8(..)), old: data(rng) },
        },
    }
}

/// What a mailbox is asked to do.
pub fn mail(all: &[PlayerId], rng: &mut Rng) -> Action {
    let letter = Letter { sent: wild(rng), text: text(rng), home: Some(CellId(wild(rng) as u32)), festival: None };
    let (friend, name, nonce) = (*pick(all, rng).unwrap(), text(rng), rng.bool().then(|| wild(rng)));
    match rng.u8(..8) {
        0 => Action::Forget { friend },
        1 | 2 => Action::KeepCopy { friend, name, letter, nonce },
        3 => Action::Say { text: name },
        _ => Action::Letter { name, letter, nonce },
    }
}

/// Nearly fills a satchel with what buildings and recipes take, which random play would seldom gather.
pub fn fill(satchel: &mut Satchel, mut next_id: impl FnMut() -> ItemId, rng: &mut Rng) {
    while satchel.room() > rng.usize(..4) {
        let kinds = match rng.u8(..5) {
            0 | 1 => pick(Design::all(), rng).unwrap().info().cost.kinds.clone(),
            2 => pick(rules::recipes(), rng).unwrap().cost.kinds.clone(),
            3 => Kind::all().take(4).collect(),
            _ => vec![pick(Kind::all(), rng).unwrap()],
        };
        let room = satchel.room();
        satchel.items.extend(kinds.into_iter().take(room).map(|kind| Item { id: next_id(), kind }));
    }
}
