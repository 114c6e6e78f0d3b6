//! Long honest histories full of holes: lost events, lost answers, and peers that die at the worst moment.

use std::collections::BTreeMap;
use std::path::Path;

use api::Outcome;
use driftmoor_judge::{Life, Report, Setup, check};
use rules::{Action, Design, Kind};
use wire::{CellId, Rng};

use crate::lab::*;

fn any_action(lab: &mut Lab, peer: u8, cell: CellId, rng: &mut Rng) -> Action {
    let game = &lab.cell(cell).game;
    let (view, satchel) = (game.as_view(), game.satchel(key(peer)).unwrap());
    let item = rng.choice(&satchel.items).map(|item| item.id);
    let offer = view.figures().find_map(|(from, figure)| Some((from, figure.offer.as_ref()?.id)));
    let action = match rng.u8(..10) {
        0 => item.map(|item| Action::Drop { item }),
        1 => rng.choice(&view.ground).map(|litter| Action::PickUp { item: litter.item.id }),
        2 => item.map(|item| Action::Offer {
            to: None,
            give: vec![item],
            want: Kind::all().take(rng.usize(..2)).collect(),
        }),
        3 => offer.map(|(from, offer)| Action::Accept { from, offer }),
        4 => Kind::all().find(|kind| kind.recipe().is_some()).map(|kind| Action::Craft { kind }),
        5 => Design::all().next().map(|design| Action::Build { design, at: None, inscription: Default::default() }),
        6 => Some(Action::Sail { cell: CellId((cell.0 + rng.u32(1..CELLS)) % CELLS) }),
        _ => None,
    };
    action.unwrap_or(GATHER)
}

pub fn play(setup: Setup, seed: u64, record: Option<&Path>) -> Report {
    let (mut lab, mut rng) = (Lab::with(setup, record), Rng::with_seed(seed));
    let mut places: BTreeMap<u8, CellId> = (20..26).map(|peer| (peer, HERE)).collect();
    let mut running = Vec::new();
    for _ in 0..1500 {
        let peer = rng.u8(20..26);
        let cell = places[&peer];
        lab.wait(rng.u64(1..200));
        if !running.contains(&peer) {
            running.push(peer);
            lab.join(peer, cell);
        }
        let action = any_action(&mut lab, peer, cell, &mut rng);
        let id = lab.send(peer, &action);
        match rng.u8(..12) {
            0 => {
                lab.life([peer], Life::Stopped);
                running.retain(|other| *other != peer);
            }
            1 | 2 => _ = lab.watching.remove(&peer),
            3 | 4 => lab.view(peer, cell),
            _ => {}
        }
        lab.wait(rng.u64(1..50));
        let (mut verdict, mut traveller) = (Ok(()), None);
        let events = lab.change(cell, Some(id), |game, out| match action {
            Action::Sail { cell: to } => traveller = game.depart(key(peer), to, out).map(|avatar| (avatar, to)),
            _ => verdict = game.act(key(peer), &action, out),
        });
        lab.broadcast(cell, &events);
        match verdict {
            _ if !running.contains(&peer) => {}
            _ if rng.u8(..10) == 0 => lab.answer(peer, id, Outcome::Unknown),
            Ok(()) => lab.acknowledge(peer, id, cell),
            Err(why) => lab.answer(peer, id, Outcome::AgainstRules { why }),
        }
        if let Some((avatar, to)) = traveller {
            lab.watching.remove(&peer);
            lab.arrive(&avatar, cell, to);
            places.insert(peer, to);
            if running.contains(&peer) {
                lab.view(peer, to);
            }
        }
        if !running.contains(&peer) {
            let left = lab.change(places[&peer], None, |game, out| game.set_present(key(peer), false, out));
            lab.broadcast(places[&peer], &left);
        }
    }
    lab.finish()
}

#[test]
fn an_honest_world_raises_no_alarm_however_much_goes_unseen() {
    for seed in 0..20 {
        let report = play(Lab::setup(), seed, None);
        assert!(report.violations().is_empty(), "seed {seed}\n{}", report.summary());
        assert!(report.figure("actions.saved") > Some(500.0));
    }
}

#[test]
fn the_report_is_the_same_on_any_number_of_threads_and_from_the_recording() {
    let on = |threads, seed, record| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| play(Lab::setup(), seed, record)).json().clone()
    };
    let dir = tempfile::tempdir().unwrap();
    let report = on(1, 1, Some(dir.path()));
    assert_eq!(report, on(5, 1, None));
    assert_eq!(&report, check(dir.path()).unwrap().json());
    assert_ne!(report["run"]["digest"], on(1, 2, None)["run"]["digest"]);
}

#[test]
fn a_recording_that_was_cut_short_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    play(Lab::setup(), 1, Some(dir.path()));
    let file = std::fs::File::options().write(true).open(dir.path().join("facts.zst")).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    assert!(check(dir.path()).is_err());
}
