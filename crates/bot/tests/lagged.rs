//! Bots play half an hour, open loop, seeing the world late. `--nocapture` prints the figures in the journal.

use std::collections::{BTreeMap, VecDeque};

use driftmoor_bot::{Deed, choose};
use rules::{Action, Avatar, Breach, Cell, Direction, Effects, Event, Satchel, View};
use wire::{CellId, PeerId, PlayerId, Rng, Tick, World, encode};

const TICKS: u64 = 30 * 60 * Tick::PER_SECOND;
/// The scenarios' default mix, in hundredths. `None` is a crossing.
const MIX: [(Option<Deed>, usize); 7] = [
    (Some(Deed::Walk), 55),
    (Some(Deed::Gather), 20),
    (Some(Deed::Craft), 6),
    (Some(Deed::Build), 4),
    (Some(Deed::Trade), 5),
    (Some(Deed::Say), 7),
    (None, 3),
];

struct Setting {
    players: usize,
    /// With one cell, crossings are skipped.
    cells: u32,
    actions_per_s: f64,
    /// Ticks between choosing an action and the cell doing it. All that time, the bot does not see what others chose.
    lag: u64,
    mix: &'static [(Option<Deed>, usize)],
}

const CROWD: Setting = Setting { players: 900, cells: 1, actions_per_s: 2.0, lag: 2, mix: &MIX };

#[derive(Default)]
struct Figures {
    sent: usize,
    as_wanted: usize,
    deeds: BTreeMap<Option<Deed>, usize>,
    breaches: BTreeMap<Breach, usize>,
    /// For each sort of event: how many, and their bytes less the chat and inscriptions in them.
    events: BTreeMap<&'static str, (usize, usize)>,
    carried: usize,
}

impl Figures {
    fn breach_share(&self) -> f64 {
        self.breaches.values().sum::<usize>() as f64 / self.sent as f64
    }

    fn wanted_share(&self) -> f64 {
        self.as_wanted as f64 / self.sent as f64
    }

    fn count(&self, event: &str) -> usize {
        self.events.get(event).map_or(0, |(count, _)| *count)
    }

    fn bytes_per_event(&self) -> f64 {
        let (count, bytes) = self.events.values().fold((0, 0), |sum, each| (sum.0 + each.0, sum.1 + each.1));
        bytes as f64 / count as f64
    }

    fn record(&mut self, event: &Event) {
        let (name, payload) = match event {
            Event::Walked { .. } => ("walked", 0),
            Event::Gathered { .. } => ("gathered", 0),
            Event::CraftBegun { .. } => ("craft_begun", 0),
            Event::Crafted { .. } => ("crafted", 0),
            Event::Built { inscription, .. } => ("built", inscription.0.len()),
            Event::Dropped { .. } | Event::PickedUp { .. } => ("ground", 0),
            Event::Put { .. } => ("put", 0),
            Event::Took { .. } => ("took", 0),
            Event::Offered { .. } => ("offered", 0),
            Event::Traded { .. } => ("traded", 0),
            Event::Said { text, .. } => ("said", text.len()),
            Event::Arrived { .. } | Event::Departed { .. } => ("crossing", 0),
            _ => ("other", 0),
        };
        let (count, bytes) = self.events.entry(name).or_default();
        *count += 1;
        *bytes += encode(event).len() - payload;
    }

    fn print(&self, view: &View) {
        let percent = |count: usize| 100.0 * count as f64 / self.sent as f64;
        println!("  {} actions, {:.2}% against the rules {:?}", self.sent, 100.0 * self.breach_share(), self.breaches);
        let mix: Vec<_> = self.deeds.iter().map(|(deed, count)| format!("{deed:?} {:.1}", percent(*count))).collect();
        println!("  {:.1}% as wanted: {}", 100.0 * self.wanted_share(), mix.join(", "));
        let sizes: Vec<_> = self.events.iter().map(|(name, (n, bytes))| format!("{name} {n}x{}", bytes / n)).collect();
        println!("  {:.1} bytes an event: {}", self.bytes_per_event(), sizes.join(", "));
        println!("  {} items carried; last view {} bytes", self.carried / self.sent, encode(view).len());
    }
}

struct Player {
    key: PlayerId,
    cell: usize,
    pending: Vec<Action>,
}

fn play(setting: &Setting) -> Figures {
    // The far corner of a full-size world, where cell ids, and so item ids, are as long as they get.
    let world = World { sandbox: true, ..World::new([0; 32], 7, 200_000) };
    let side = setting.cells.isqrt();
    let id = |index| CellId((400 + index / side) * world.width + 400 + index % side);
    let mut cells: Vec<_> = (0..setting.cells).map(|index| Cell::new(&world, id(index))).collect();
    let (mut rng, mut out, mut figures) = (Rng::with_seed(1), Effects::default(), Figures::default());
    let mut players = Vec::new();
    for index in 0..setting.players {
        let (key, cell) = (PeerId(std::array::from_fn(|_| rng.u8(..))), index % cells.len());
        cells[cell].arrive(Avatar::new(key, ""), CellId(0), None, true, &mut Effects::default());
        players.push(Player { key, cell, pending: Vec::new() });
    }
    let mix: Vec<_> = setting.mix.iter().flat_map(|(deed, share)| std::iter::repeat_n(*deed, *share)).collect();
    let mut in_flight = VecDeque::new();

    for tick in (0..TICKS).map(Tick) {
        cells.iter_mut().for_each(|cell| cell.advance(tick, &mut out));
        let per_tick = setting.actions_per_s * setting.players as f64 / Tick::PER_SECOND as f64;
        // Many small chances make a Poisson process, in which one player may well act twice in a tick.
        let chances = 20 * per_tick.ceil() as usize;
        for _ in 0..chances {
            if rng.f64() >= per_tick / chances as f64 {
                continue;
            }
            let (index, want) = (rng.usize(..players.len()), mix[rng.usize(..mix.len())]);
            let Player { key, cell, pending } = &mut players[index];
            let (here, satchel): (_, &Satchel) = (&cells[*cell], cells[*cell].as_satchel(*key).unwrap());
            let action = match want {
                _ if pending.iter().any(Action::is_crossing) => continue,
                Some(want) => choose(want, *key, here.as_view(), satchel, tick, pending, &mut rng),
                None => Action::Cross { direction: Direction::ALL[rng.usize(..4)] },
            };
            if here.destination(*key, &action).is_some_and(|to| !cells.iter().any(|cell| Ok(cell.id()) == to)) {
                continue;
            }
            figures.sent += 1;
            figures.as_wanted += usize::from(Deed::of(&action) == want);
            figures.carried += satchel.all().count();
            *figures.deeds.entry(Deed::of(&action)).or_default() += 1;
            pending.push(action);
            in_flight.push_back((tick.0 + setting.lag, index));
        }
        while let Some((_, index)) = in_flight.pop_front_if(|(due, _)| *due <= tick.0) {
            if let Err(breach) = land(&mut players[index], &mut cells, &mut out) {
                *figures.breaches.entry(breach).or_default() += 1;
            }
        }
        std::mem::take(&mut out).events.iter().for_each(|(_, event)| figures.record(event));
    }
    let Setting { players, cells: count, actions_per_s, lag, .. } = setting;
    println!("{players} players in {count} cells, {actions_per_s} actions a second, {lag}00 ms of lag");
    figures.print(cells[0].as_view());
    figures
}

/// A player's oldest pending action reaches its cell.
fn land(player: &mut Player, cells: &mut [Cell], out: &mut Effects) -> Result<(), Breach> {
    let (action, here) = (player.pending.remove(0), &mut cells[player.cell]);
    let Some(to) = here.destination(player.key, &action).transpose()? else {
        return here.act(player.key, &action, out);
    };
    let (from, avatar) = (here.id(), here.depart(player.key, to, out).unwrap());
    player.cell = cells.iter().position(|cell| cell.id() == to).unwrap();
    cells[player.cell].arrive(avatar, from, None, true, out);
    Ok(())
}

fn plays_well(setting: &Setting) -> Figures {
    let figures = play(setting);
    assert!(figures.breach_share() < 0.02);
    assert!(figures.wanted_share() > 0.97);
    assert!(figures.carried / figures.sent <= 25);
    assert!(figures.bytes_per_event() < 20.0);
    figures
}

#[test]
fn a_lone_player_can_do_what_it_wants_and_trades_with_the_ground() {
    let figures = plays_well(&Setting { players: 1, ..CROWD });
    assert!(figures.count("ground") > figures.sent / 25);
}

#[test]
fn thirty_players_really_trade_and_use_chests() {
    let figures = plays_well(&Setting { players: 30, ..CROWD });
    assert!(figures.count("traded") > figures.count("offered") / 4);
    assert!(figures.count("put") > 0 && figures.count("took") > 0);
}

#[test]
fn nine_hundred_players_neither_strip_nor_jam_one_island() {
    let figures = plays_well(&CROWD);
    assert!(figures.count("traded") > figures.count("offered") / 4);
}

#[test]
fn wanderers_keep_light_satchels() {
    plays_well(&Setting { players: 60, cells: 64, actions_per_s: 1.0, ..CROWD });
}

#[test]
fn two_seconds_of_lag_still_make_few_breaches() {
    assert!(play(&Setting { players: 30, lag: 20, ..CROWD }).breach_share() < 0.02);
}

#[test]
fn a_mix_of_one_deed_falls_back_on_what_enables_it() {
    const GATHER: &[(Option<Deed>, usize)] = &[(Some(Deed::Gather), 1)];
    const CRAFT: &[(Option<Deed>, usize)] = &[(Some(Deed::Craft), 1)];
    const BUILD: &[(Option<Deed>, usize)] = &[(Some(Deed::Build), 1)];
    const TRADE: &[(Option<Deed>, usize)] = &[(Some(Deed::Trade), 1)];
    for mix in [GATHER, CRAFT, BUILD, TRADE] {
        for players in [1, 2, 30] {
            let figures = play(&Setting { players, mix, ..CROWD });
            assert!(figures.breach_share() < 0.05 && figures.wanted_share() > 0.1, "{mix:?} with {players}");
        }
    }
}
