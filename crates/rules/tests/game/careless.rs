//! Players who do whatever comes to mind, and the histories that they make.

use driftmoor_rules::*;
use wire::{PeerId, PlayerId, Rng};

use crate::island::*;

/// Draws in 32 bits, so that a seed gives the same history on every machine.
fn one_of<T>(choices: impl IntoIterator<Item = T>, rng: &mut Rng) -> Option<T> {
    let choices: Vec<_> = choices.into_iter().collect();
    let index = rng.u32(..choices.len().max(1) as u32);
    choices.into_iter().nth(index as usize)
}

/// An action made of things that exist, with no thought for whether it is legal.
pub fn careless(island: &Island, player: PlayerId, rng: &mut Rng) -> Option<Action> {
    let view = &island.view;
    let own = one_of(island.satchel(player).all(), rng).map(|item| item.id);
    let item = one_of(island.cell.ledger().items, rng).map(|(item, _)| item.id);
    let offer = one_of(view.figures().filter_map(|(slot, figure)| Some((slot, figure.offer.as_ref()?.id))), rng);
    let chest = one_of(view.chests(), rng);
    let spot = Spot { x: rng.u8(..), y: rng.u8(..) };
    Some(match rng.u8(..25) {
        0 => Action::Walk { to: spot },
        1..=6 => Action::Gather { node: rng.bool().then(|| NodeId(rng.u8(..9))) },
        7..=9 => Action::Craft { kind: if rng.bool() { kind("plank") } else { one_of(Kind::all(), rng)? } },
        10..=12 => {
            let (design, inscription) = (one_of(Design::all().take(6), rng)?, data(rng.u16(..300).into(), 1));
            Action::Build { design, at: rng.bool().then_some(spot), inscription }
        }
        13 => Action::Drop { item: own? },
        14 => Action::PickUp { item: item? },
        15 => Action::Put { chest: chest?.id, item: own? },
        16 => Action::Take { chest: chest?.id, item: one_of(&chest?.items, rng)?.id },
        17 | 18 => {
            let to = one_of(view.figures(), rng).filter(|_| rng.bool()).map(|(_, figure)| figure.player);
            let give = own.into_iter().chain(item.filter(|_| rng.bool())).collect();
            Action::Offer { to, give, want: Kind::all().take(rng.u8(..3).into()).collect() }
        }
        19 | 20 => Action::Accept { from: offer?.0, offer: offer?.1 },
        21 => Action::Cancel { offer: offer?.1 },
        22 => Action::Say { text: char::from(rng.u8(..)).into() },
        23 => Action::Rename { name: char::from(rng.u8(..)).into() },
        _ if rng.bool() => Action::Write { data: data(rng.u16(..34_000).into(), rng.u8(..)) },
        _ => Action::Paint { data: data(rng.u8(..).into(), rng.u8(..)) },
    })
}

/// The same for a homestead, where few of those would get anywhere.
fn homely(island: &Island, player: PlayerId, rng: &mut Rng) -> Option<Action> {
    let (view, spot) = (&island.view, Spot { x: rng.u8(..), y: rng.u8(..) });
    let own = one_of(island.satchel(player).items, rng).map(|item| item.id);
    let other = one_of(view.figures(), rng).map(|(_, figure)| figure.player);
    let (building, chest) = (one_of(&view.buildings, rng).map(|it| it.id), one_of(view.chests(), rng));
    let price = Some(kind(if rng.bool() { "driftwood" } else { "floatstone" }));
    Some(match rng.u8(..20) {
        0 => Action::Claim { title: char::from(rng.u8(..)).into() },
        1 => Action::Share { player: other? },
        2 => Action::Unshare { player: other? },
        3 => Action::Move { building: building?, to: spot },
        4 => Action::Remove { building: building.filter(|_| rng.u8(..4) == 0)? },
        5 => {
            Action::Pave { surface: one_of(Surface::all(), rng).filter(|_| rng.bool()), tiles: vec![Tile::under(spot)] }
        }
        6 => build(one_of(["garden", "stall", "windmill"], rng)?),
        7..=11 => Action::Plant { garden: building?, item: own? },
        12..=15 => Action::Harvest { building: building? },
        16 => Action::Price { stall: chest?.id, price: price.filter(|_| rng.u8(..4) > 0) },
        17 => Action::Put { chest: chest?.id, item: own? },
        _ => Action::Buy { stall: chest?.id, item: one_of(&chest?.items, rng)?.id, price: price? },
    })
}

/// Three players on one homestead for some weeks, until its owner gives it up.
pub fn settle(seed: u64, steps: usize) -> Island {
    let (mut rng, mut island) = (Rng::with_seed(seed), Island::with(&[ADA]));
    island.act(ADA, Action::Claim { title: "Haven".into() }).unwrap();
    let stock = ["plank", "plank", "plank", "brick", "floatstone", "skyflax", "reed", "sailcloth", "gear", "driftwood"];
    [BOB, CYD].into_iter().for_each(|guest| island.welcome(guest));
    [ADA, BOB, CYD].into_iter().for_each(|player| island.bestow(player, &stock.repeat(3)));
    for _ in 0..steps {
        let player = [ADA, BOB, CYD][usize::from(rng.u8(..3))];
        let action = match rng.u8(..40) {
            0 => {
                island.wait(rng.u64(..400_000));
                continue;
            }
            1..=8 => careless(&island, player, &mut rng),
            _ => homely(&island, player, &mut rng),
        };
        action.map(|action| island.act(player, action));
    }
    island.act(ADA, Action::Abandon {}).unwrap();
    island
}

/// Two players who work for what they get: on the island with the Skyspire, or on one that the first claims.
pub fn toil(seed: u64, steps: usize, at_home: bool) -> Island {
    let (mut rng, mut island) = (Rng::with_seed(seed), Island::earnest(if at_home { 6 } else { 12 }, &[ADA]));
    let _ = island.act(ADA, Action::Claim { title: "Haven".into() });
    island.bestow(ADA, &[["plank"; 4], ["brick"; 4], ["rope", "skyheart", "star_pick", "driftwood"]].concat());
    let _ = ["sawmill", "world_tree"].map(|design| island.act(ADA, build(design)));
    island.welcome(BOB);
    for _ in 0..steps {
        let (player, spot) = (if rng.bool() { ADA } else { BOB }, Spot::CENTRE.near(rng.u8(1..100), rng.u32(..)));
        let own = one_of(island.satchel(player).items, &mut rng);
        let Some(building) = one_of(&island.view.buildings, &mut rng).map(|it| it.id) else { continue };
        let action = match (rng.u8(..16), own) {
            (0, _) => {
                island.wait(rng.u64(..1500));
                continue;
            }
            (1, _) if island.satchel(player).room() > 20 => {
                let gift = one_of(["plank", "brick", "driftwood", "floatstone", "breeze", "fireworks"], &mut rng);
                island.bestow(player, &vec![gift.unwrap_or("plank"); rng.u8(1..20).into()]);
                continue;
            }
            (2..=4, _) => Some(Action::Gather { node: Some(NodeId(rng.u8(..11))) }),
            (5, Some(item)) => Some(Action::Use { item: item.id }),
            (6..=8, Some(item)) => Some(Action::Give { building, kind: item.kind }),
            (9, Some(item)) => Some(Action::Put { chest: building, item: item.id }),
            (10, _) => Some(Action::Harvest { building }),
            (11, _) => one_of(Brush::ALL, &mut rng).map(|brush| Action::Sculpt {
                brush,
                size: rng.u8(..10),
                spots: vec![spot],
            }),
            (12, _) => one_of(&island.view.terrain, &mut rng).map(|patch| island.settling(patch)),
            (_, own) => own.map(|item| Action::Drop { item: item.id }),
        };
        action.map(|action| island.work(player, action));
    }
    island
}

/// Five players on two islands. `wait` lets time pass on one of them.
pub fn play_with(seed: u64, steps: usize, wait: fn(&mut Island, u64)) -> [Island; 2] {
    let players = [1, 2, 3, 4, 5].map(|byte| PeerId([byte; 32]));
    let (mut rng, mut islands) = (Rng::with_seed(seed), [Island::with(&players), Island::at(7)]);
    for _ in 0..steps {
        let player = players[usize::from(rng.u8(..5))];
        let [a, b] = &mut islands;
        let (here, there) = if a.cell.holds(player) { (a, b) } else { (b, a) };
        match rng.u8(..40) {
            0 => here.send(player, there),
            1..=3 => here.set_present(player, rng.u8(..4) > 0),
            4..=7 => wait(here, rng.u64(..40)),
            _ => drop(careless(here, player, &mut rng).map(|action| here.act(player, action))),
        }
    }
    islands
}

pub fn play(seed: u64, steps: usize) -> [Island; 2] {
    play_with(seed, steps, Island::wait)
}

/// Leaves something rude wherever it can, and an entry in each of the next five ticks, of which four fill a page.
pub fn deface(island: &mut Island, player: PlayerId) {
    let rude = || String::from("Rude");
    let words = [Action::Rename { name: rude() }, Action::Claim { title: rude() }, Action::Say { text: "Boo".into() }];
    for action in words.into_iter().chain([Action::Paint { data: data(9, 1) }]) {
        island.act(player, action).unwrap();
    }
    for byte in 1..=5 {
        island.wait(1);
        island.act(player, Action::Write { data: data(limits::MAX_DATA, byte) }).unwrap();
    }
}
