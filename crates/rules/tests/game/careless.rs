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
