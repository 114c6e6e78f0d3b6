//! How long the game is: six bots, one in each biome, each play from empty hands to a World Tree in blossom.
//!
//! `cargo test -p driftmoor-bot --test career -- --nocapture` prints the hours.

mod player;

use player::{Player, Sky, Turn, kind};
use rules::*;
use wire::Tick;

const HOUR: f64 = 3600.0 * Tick::PER_SECOND as f64;
/// What fits beside a pick and the makings of a breeze: seven for each of five partners.
const LOAD: usize = 35;

/// Each is built and grown in turn, and the pick before it is what that takes.
const TIERS: [(&str, &str); 3] = [("stone_pick", "workbench"), ("copper_pick", "forge"), ("star_pick", "world_tree")];

fn begin(turn: &mut Turn, (pick, design): (&str, &str)) -> BuildingId {
    turn.get(kind(pick), 1);
    let building = turn.build(design.parse().unwrap());
    for item in turn.satchel().items.into_iter().filter(|item| item.kind != kind(pick)) {
        turn.act(Action::Drop { item: item.id });
    }
    building
}

fn wants(turn: &mut Turn, site: BuildingId) -> Vec<(Kind, usize)> {
    turn.go(turn.me.home);
    turn.view().wants(site).collect()
}

fn fetch_and_give(turn: &mut Turn, site: BuildingId, kind: Kind, count: usize) {
    // Wind is bottled quickest at home, and with an empty satchel.
    if turn.satchel().wind < 12 {
        turn.bottle_wind(60);
    }
    turn.get(kind, count.min(LOAD));
    turn.go(turn.me.home);
    turn.act(Action::Give { building: site, kind });
}

/// Also gives the hours at which each tier was finished.
fn alone(seed: u64, biome: Biome) -> (Player, [f64; 3]) {
    let mut sky = Sky::new(seed);
    let mut me = sky.settle(biome);
    let turn = &mut Turn { sky: &mut sky, me: &mut me };
    let hours = TIERS.map(|tier| {
        let building = begin(turn, tier);
        while let Some(&(kind, count)) = wants(turn, building).first() {
            fetch_and_give(turn, building, kind, count);
        }
        turn.me.acted as f64 / HOUR
    });
    (me, hours)
}

/// Whether a kind is, or is made only of, what that biome alone has.
fn is_speciality(kind: Kind, biome: Biome) -> bool {
    let is_raw = || biome.info().vein == kind || biome.info().resources[2..].contains(&kind);
    kind.recipe().map_or_else(is_raw, |recipe| recipe.cost.kinds.iter().all(|part| is_speciality(*part, biome)))
}

/// Each makes its own biome's goods for all, and they meet at the hearth to swap them one for one. Also gives the ticks
/// that have passed for all of them, in which they wait for the slowest at every meeting.
fn together(seed: u64) -> (Vec<Player>, u64) {
    let mut sky = Sky::new(seed);
    let mut all: Vec<_> = Biome::all().map(|biome| sky.settle(biome)).collect();
    let mut sites = Vec::new();
    let (mut passed, mut met) = (0, vec![0; all.len()]);
    let mut meet = |all: &[Player]| {
        passed += all.iter().zip(&met).map(|(me, before)| me.acted - before).max().unwrap();
        met = all.iter().map(|me| me.acted).collect();
        passed
    };
    let stages =
        TIERS.map(|tier| tier.1.parse::<Design>().unwrap().info().stages.iter().enumerate().map(move |it| (tier, it)));
    for (tier, (number, stage)) in stages.into_iter().flatten() {
        if number == 0 {
            sites = all.iter_mut().map(|me| begin(&mut Turn { sky: &mut sky, me }, tier)).collect();
        }
        let goods = Biome::all().map(|biome| stage.wants.iter().find(|(kind, _)| is_speciality(*kind, biome)));
        let goods: Vec<_> = goods.flatten().map(|(kind, _)| *kind).collect();
        let mut owed = if goods.len() == all.len() { usize::from(stage.wants[0].1) } else { 0 };
        while let share @ 1.. = owed.min(LOAD / 5) {
            for (me, good) in all.iter_mut().zip(&goods) {
                let turn = &mut Turn { sky: &mut sky, me };
                if turn.satchel().wind < 12 {
                    turn.bottle_wind(60);
                }
                turn.get(*good, 5 * share);
                turn.go(hearth(&turn.sky.world));
            }
            meet(&all);
            for (a, b) in (0..all.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let (to, turn) = (Some(all[b].key), &mut Turn { sky: &mut sky, me: &mut all[a] });
                let give = turn
                    .satchel()
                    .pick(rules::Overrides::NONE, &vec![goods[a]; share], 0)
                    .unwrap()
                    .iter()
                    .map(|it| it.id)
                    .collect();
                let Event::Offered { who: from, offer, .. } =
                    turn.act(Action::Offer { to, give, want: vec![goods[b]; share] })
                else {
                    unreachable!()
                };
                Turn { sky: &mut sky, me: &mut all[b] }.act(Action::Accept { from, offer });
            }
            for ((me, site), own) in all.iter_mut().zip(&sites).zip(&goods) {
                let turn = &mut Turn { sky: &mut sky, me };
                turn.go(turn.me.home);
                goods
                    .iter()
                    .filter(|good| *good != own)
                    .for_each(|&kind| _ = turn.act(Action::Give { building: *site, kind }));
            }
            owed -= share;
        }
        for (me, site) in all.iter_mut().zip(&sites) {
            let turn = &mut Turn { sky: &mut sky, me };
            while let Some(&(kind, count)) =
                wants(turn, *site).first().filter(|_| turn.view().stage(*site) == Some(stage))
            {
                fetch_and_give(turn, *site, kind, count);
            }
        }
    }
    let passed = meet(&all);
    (all, passed)
}

#[test]
fn the_last_goal_takes_over_ten_hours_of_acting_and_a_third_less_with_trade() {
    for seed in 1..=3 {
        let (traders, passed) = together(seed);
        for (biome, trader) in Biome::all().zip(traders) {
            let (loner, tiers) = alone(seed, biome);
            let [lonely, trading, meeting] = [loner.acted, trader.acted, passed].map(|ticks| ticks as f64 / HOUR);
            println!(
                "seed {seed}, {biome:6}: tiers done at {tiers:.1?} h; {} actions alone; trading {trading:.1} h, \
                 or {meeting:.1} h with the waits at the market",
                loner.actions
            );
            assert!(trading > 10.0 && trading < lonely * 2.0 / 3.0);
        }
    }
}
