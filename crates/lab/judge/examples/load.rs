//! What judging costs: a made-up world without delays or faults, timed only while the judge works.
//!
//!     cargo run --release -p driftmoor-judge --example load -- PLAYERS SECONDS [CROWD [RECORD_DIR]]

use std::time::{Duration, Instant};

use api::{Committed, Outcome, Reply, Request, Scene};
use driftmoor_judge::{Judge, Life, Machine, Mode, Recorder, Setup};
use rayon::prelude::*;
use rules::{Action, Avatar, Effects, Spot};
use wire::{ActionId, CellId, Epoch, Hash, PeerId, Rng, Tick, Time, Version, World};

/// The default of `players.zipf`.
const ZIPF: f64 = 0.7;

struct Island {
    game: rules::Cell,
    version: Version,
    players: Vec<(PeerId, Recorder)>,
}

impl Island {
    fn new(world: &World, cell: CellId, keys: Vec<PeerId>) -> Self {
        let (mut game, version) = (rules::Cell::new(world, cell), Version(keys.len() as u64));
        keys.iter().for_each(|key| game.arrive(Avatar::new(*key, ""), cell, None, true, &mut Effects::default()));
        let join = |key| {
            let (stale, coordinator, voters, satchel, mural, last_action) = Default::default();
            let (epoch, tick, view) = (Epoch(1), Tick(0), game.view());
            let scene = Scene {
                cell,
                epoch,
                version,
                tick,
                stale,
                coordinator,
                voters,
                view,
                satchel,
                friends: Vec::new(),
                mural,
                last_action,
            };
            let mut recorder = Recorder::new(key);
            recorder.life(Time(0), Life::Started);
            recorder.got(Time(0), &Reply::View { scene: Box::new(scene) });
            (key, recorder)
        };
        Self { players: keys.into_iter().map(join).collect(), game, version }
    }

    /// Each player walks once, and each watcher is sent each event by itself: the worst case.
    fn play(&mut self, second: u64) {
        let (cell, id, tick) = (self.game.id(), ActionId(second + 1), Tick(0));
        for actor in 0..self.players.len() {
            let now = Time(second * 1_000_000 + (actor * 1_000_000 / self.players.len()) as u64);
            let (action, mut out) = (Action::Walk { to: Spot::CENTRE }, Effects::default());
            self.game.act(self.players[actor].0, &action, &mut out).expect("walking is allowed");
            self.version = self.version.next();
            let committed = Committed { version: self.version, tick, action: Some(id), event: out.events.remove(0).1 };
            self.players[actor].1.sent(now, now, &Request::act(id, action, false));
            let events = Reply::Events { cell, epoch: Epoch(1), tick, events: [committed].into() };
            self.players.iter_mut().for_each(|(_, recorder)| recorder.got(now, &events));
            let outcome = Outcome::Saved { cell, version: self.version };
            self.players[actor].1.got(now, &Reply::Outcome { id, outcome });
        }
    }
}

fn main() -> Result<(), driftmoor_judge::Error> {
    let number = |n: usize, default: u32| std::env::args().nth(n).and_then(|text| text.parse().ok()).unwrap_or(default);
    let (peers, seconds, crowd) = (number(1, 40_000), u64::from(number(2, 60)), number(3, 0));
    let (world, mut rng) = (World { sandbox: true, ..World::new([0; 32], 1, peers * 5) }, Rng::with_seed(1));
    let mut homes = std::collections::BTreeMap::<_, Vec<_>>::new();
    for player in 0..peers {
        let rank = 1.0 + rng.f64() * (f64::from(world.cells).powf(1.0 - ZIPF) - 1.0);
        let cell = if player < crowd { 0 } else { rank.powf(1.0 / (1.0 - ZIPF)) as u32 };
        homes.entry(CellId(cell)).or_default().push(PeerId(Hash::of(&player.to_le_bytes()).0));
    }
    let sightings: usize = homes.values().map(|keys| keys.len().pow(2)).sum();
    let mut islands: Vec<_> = homes.into_iter().map(|(cell, keys)| Island::new(&world, cell, keys)).collect();
    let (scenario, about, commit, replay, expect) = Default::default();
    let (mode, cells, timed) = (Mode::Sim, world.cells, Duration::ZERO..Duration::from_secs(seconds));
    let setup =
        Setup { scenario, about, mode, seed: 1, peers, cells, cell_kb: 0, commit, replay, timed, expect, share: None };
    let mut judge = Judge::new(setup, std::env::args().nth(4).as_deref().map(std::path::Path::new))?;
    let mut spent = Duration::ZERO;
    for second in 0..seconds {
        islands.par_iter_mut().for_each(|island| island.play(second));
        let tapes = islands.iter_mut().flat_map(|island| &mut island.players).filter_map(|(_, tape)| tape.take());
        let (tapes, began) = (tapes.collect(), Instant::now());
        judge.feed(Time((second + 1) * 1_000_000), tapes, &|_, _| true)?;
        spent += began.elapsed();
    }
    print!("{}", judge.finish(Time(seconds * 1_000_000), Machine::default())?.summary());
    println!("{sightings} sightings a second, judged in {:?} a second", spent / seconds as u32);
    Ok(())
}
