//! A scenario for each seed.
//!
//! The faults stay within what is promised. At most one disk in a run goes back in time, be it from an old backup or by
//! a torn log. In most runs events take no more than a minority of a whole group away for good, so that recovery can
//! nearly always be demanded: not if the five who are left reboot, or if the group had shrunk. The other runs may freeze
//! a cell for ever, as may churn, and that must break no promise either.
//!
//! Home routers, shared lines and large crowds are laid over a finished draw, with dice of their own, so a seed has the
//! same faults with them as without.
//!
//! Seeds from [`SMALL_WORLDS`] on have the same faults among a few friends, whose votes follow their comings and goings.
//!
//! Those from [`THAWS`] on have them in a larger world, beside outages that are long enough for its cells to be thawed.
//!
//! In each of the three ranges, the seeds from [`HABITS`] on also draw what people do that is no fault, and those from [`PATCHES`] on
//! patches of the catalog too. From [`LIARS`] on, one peer also runs altered code.
//!
//! Each [`Twist`] has all those ranges again, with something more laid over the same faults.
//!
//! Changing a draw here changes what seeds mean, so the failures that the tests keep are scenarios.

mod twists;

use std::ops::RangeInclusive;
use std::time::Duration;

use peer::genesis::{GROUP_SIZE, LARGE_CROWD};
use stage::scenario::{
    Amount, CellChoice, Degradation, Direction, DiskFate, Event, Invites, Kind, Mix, Nat, Offset, Pool, Session, Span,
    Start, Week, Who,
};
use stage::{PeerNo, Population, Scenario, dice};
pub use twists::Twist;
use wire::Rng;

pub const SMALL_WORLDS: u64 = 1_000_000_000;
pub const THAWS: u64 = 2_000_000_000;
/// Counted from the start of a range.
pub const HABITS: u64 = 1_000;
pub const PATCHES: u64 = 50_000_000;
pub const LIARS: u64 = 700_000_000;
/// A goodbye may take twenty seconds, while a group needs its vote.
const LONGEST_GOODBYE: Duration = Duration::from_secs(22);
const MAX_LOST: u32 = GROUP_SIZE as u32 / 2;
/// One seed in so many may lose any number of peers for good.
const UNSPARING_ONE_IN: u64 = 4;
/// One seed in so many gathers a crowd past every size at which a cell behaves differently.
const LARGE_CROWD_ONE_IN: u64 = 50;
/// The faults wait this long for such a crowd.
const GATHERING: Duration = Duration::from_secs(20);
const FAULTS: RangeInclusive<usize> = 3..=7;

#[derive(Clone, Copy)]
enum Sort {
    Crash,
    Reboot,
    Wipe,
    Rollback,
    Pause,
    Partition,
    Flaky,
    Degrade,
    DiskFull,
    Clock,
    Logoff,
    Login,
    Crowd,
}

/// Those that most often find something come twice.
const SORTS: [Sort; 17] = {
    use Sort::*;
    [
        Crash, Crash, Reboot, Reboot, Wipe, Rollback, Rollback, Pause, Partition, Partition, Flaky, Degrade, DiskFull,
        Clock, Logoff, Login, Crowd,
    ]
};

pub fn draw(seed: u64) -> Scenario {
    if let Some((twist, plain)) = Twist::of(seed) {
        let mut scenario = Scenario { about: format!("Drawn by the swarm from seed {seed}"), ..draw(plain) };
        Dice(dice::rng(seed, "swarm moderation", &[])).twist(twist, &mut scenario);
        return scenario;
    }
    let mut dice = Dice(dice::rng(seed, "swarm", &[]));
    let mut scenario = dice.world(seed);
    let sorts: Vec<_> = (0..dice.0.usize(2..=5)).map(|_| dice.one_of(&SORTS)).collect();
    let (faults, mut rolled_back) = (dice.0.usize(FAULTS), false);
    let sparing = !seed.is_multiple_of(UNSPARING_ONE_IN);
    // Faults that begin close together meet in ways that faults far apart never do.
    let climax_ms = dice.0.u64(5_000..40_000);
    while scenario.events.iter().filter(|event| event.kind.who().is_some()).count() < faults {
        let sort = match dice.one_of(&sorts) {
            Sort::Rollback if std::mem::replace(&mut rolled_back, true) => Sort::Partition,
            Sort::Login | Sort::Crowd if scenario.events.iter().any(|event| event.kind.who().is_none()) => Sort::Crash,
            sort => sort,
        };
        let at_ms = if dice.0.bool() { climax_ms + dice.0.u64(..4_000) } else { dice.0.u64(..50_000) };
        let mut event = dice.event(sort, at_ms, scenario.cells());
        // Undoing a login would take as many peers away for good.
        event.lasts = event.lasts.filter(|_| !(sparing && matches!(sort, Sort::Login)));
        let too_many = sparing && scenario.events.iter().chain([&event]).map(lost_for_good).sum::<u32>() > MAX_LOST;
        scenario.events.push(if too_many { dice.event(Sort::Reboot, at_ms, scenario.cells()) } else { event });
    }
    Dice(dice::rng(seed, "swarm lines", &[])).share_lines(&mut scenario);
    if seed >= THAWS {
        scenario.world.thaws = true;
        Dice(dice::rng(seed, "swarm thaws", &[])).add_long_outages(&mut scenario);
    } else if seed >= SMALL_WORLDS {
        Dice(dice::rng(seed, "swarm friends", &[])).shrink_to_friends(&mut scenario);
    } else if seed.is_multiple_of(LARGE_CROWD_ONE_IN) {
        Dice(dice::rng(seed, "swarm crowd", &[])).gather_large_crowd(&mut scenario);
    } else if seed >= HABITS && seed % LARGE_CROWD_ONE_IN == LARGE_CROWD_ONE_IN / 2 {
        Dice(dice::rng(seed, "swarm overload", &[])).overload_a_cell(&mut scenario);
    }
    if seed % SMALL_WORLDS >= HABITS {
        Dice(dice::rng(seed, "swarm habits", &[])).add_habits(&mut scenario);
        Dice(dice::rng(seed, "swarm releases", &[])).add_release(&mut scenario);
    }
    if seed % SMALL_WORLDS >= PATCHES {
        Dice(dice::rng(seed, "swarm patches", &[])).add_patches(&mut scenario);
    }
    if seed % SMALL_WORLDS >= LIARS {
        Dice(dice::rng(seed, "swarm liars", &[])).add_liar(&mut scenario);
    }
    Dice(dice::rng(seed, "swarm routers", &[])).install_routers(&mut scenario);
    scenario.events.sort_by_key(|event| event.at);
    scenario
}

/// How many peers' replicas an event may destroy.
fn lost_for_good(event: &Event) -> u32 {
    match &event.kind {
        Kind::Crash { disk: DiskFate::Kept | DiskFate::UnsyncedLost, .. } => 0,
        Kind::Crash { who: Who { amount: Amount::Count(count), .. }, .. }
        | Kind::Logoff { who: Who { amount: Amount::Count(count), .. }, .. } => *count,
        _ => 0,
    }
}

struct Dice(Rng);

impl Dice {
    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())].clone()
    }

    fn maybe(&mut self, choices: &[f64]) -> Option<f64> {
        self.0.bool().then(|| self.one_of(choices))
    }

    /// A length of time, as likely to be in one octave of the range as in another.
    fn span(&mut self, ms: RangeInclusive<u64>) -> Span {
        let (least, most) = (*ms.start() as f64, *ms.end() as f64);
        Span(Duration::from_millis((least * (most / least).powf(self.0.f64())) as u64))
    }

    fn world(&mut self, seed: u64) -> Scenario {
        let mut scenario =
            Scenario { about: format!("Drawn by the swarm from seed {seed}"), seed, ..Scenario::default() };
        let Scenario { warmup, duration, settle, world, peers, network, churn, players, .. } = &mut scenario;
        (*warmup, *duration, *settle) = (Span::secs(2), Span::secs(60), Span::secs(20));
        let most_peers = self.one_of(&[14, 20, 30]);
        peers.online = self.0.u32(12..=most_peers);
        peers.fsync_ms = vec![(0.7, self.one_of(&[1.0, 3.0])), (0.3, self.one_of(&[3.0, 25.0, 80.0]))];
        world.cells_per_peer = self.one_of(&[0.17, 0.25, 0.5, 1.0]);
        (world.cell_kb, world.view_kb) = (self.one_of(&[10.0, 100.0, 400.0]), self.one_of(&[0.0, 2.0, 16.0]));
        (network.loss, network.jitter_ms) = (self.one_of(&[0.0, 0.001, 0.01]), self.one_of(&[0.5, 2.0, 10.0]));
        network.regions[0].radius_ms = self.one_of(&[5.0, 20.0, 50.0]);
        (players.actions_per_s, players.zipf) = (self.one_of(&[0.2, 1.0, 2.0]), self.one_of(&[0.0, 0.7, 1.5]));
        let cross = self.one_of(&[0.1, 0.2, 0.5]);
        players.mix = Mix { walk: 0.1, gather: 0.25, craft: 0.1, build: 0.05, trade: 0.2, say: 0.1, cross };
        churn.median_session = Session::Endless;
        match self.0.u8(..6) {
            0 => (world.start, *warmup) = (Start::Founded, self.span(6_000..=30_000)),
            1 | 2 => {
                churn.median_session = Session::Median(self.span(120_000..=600_000).0);
                (churn.returning, churn.min_offline) = (self.one_of(&[0.0, 0.9]), Span::secs(5));
            }
            _ => {}
        }
        scenario
    }

    /// Adds an upload to one world in four, and stalls to one in four. Each begins just before one of the faults.
    fn share_lines(&mut self, scenario: &mut Scenario) {
        let (cells, faults) = (scenario.cells(), Vec::from_iter(scenario.events.iter().map(|event| event.at.0)));
        for stalls in [false, true] {
            if self.0.u8(..4) > 0 {
                continue;
            }
            let (who, at) = (self.many(cells), Span(self.one_of(&faults).saturating_sub(self.span(10..=5_000).0)));
            let (kind, lasts) = match stalls {
                false => (Kind::Upload { who }, self.span(2_000..=60_000)),
                true => (Kind::Stall { who }, self.span(50..=5_000)),
            };
            let every = stalls.then(|| Span(lasts.0 + self.span(500..=15_000).0));
            scenario.events.push(Event { at, lasts: Some(lasts), every, until: None, kind });
        }
    }

    /// Leaves two to eight peers, of which some may be always on. The others may come and go, at any distance in time.
    fn shrink_to_friends(&mut self, scenario: &mut Scenario) {
        let (cells, online) = (scenario.cells(), self.0.u32(2..=8));
        (scenario.peers.online, scenario.peers.always_on) = (online, self.one_of(&[0, 1, 1, 2]).min(online - 1));
        scenario.world.cells_per_peer = f64::from(cells) / f64::from(online);
        scenario.churn.median_session = Session::Endless;
        let (evenings, apart) = (self.0.u32(1..=4), self.span(10..=2_500));
        let week = Week { evenings, plays: 0.8, visit: (0.3, 0.9), apart, moved: 0.0, ..Week::default() };
        scenario.week = (self.0.u8(..4) > 0).then_some(week);
    }

    /// Grows the world, so that its groups differ, and takes the majorities of many away for a minute or two. The other
    /// faults are put off until the voters that are left have begun to promise.
    fn add_long_outages(&mut self, scenario: &mut Scenario) {
        (scenario.peers.online, scenario.duration) = (self.0.u32(24..=40), Span::secs(130));
        (scenario.world.start, scenario.world.cells_per_peer) = (Start::Seeded, self.one_of(&[0.17, 0.25, 0.5]));
        scenario.players.actions_per_s = scenario.players.actions_per_s.min(1.0);
        let delay = self.span(10_000..=70_000);
        scenario.events.iter_mut().for_each(|event| event.at.0 += delay.0);
        for at_ms in [self.0.u64(..10_000), self.0.u64(..60_000)].into_iter().take(self.0.usize(1..=2)) {
            let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.35, 0.45, 0.55])) };
            let has_scattered = scenario.events.iter().any(|event| matches!(event.kind, Kind::Scatter { .. }));
            let (kind, lasts) = match self.0.u8(..6) {
                0..3 if !has_scattered => (Kind::Scatter { who, over: Span::secs(100) }, self.span(20_000..=40_000)),
                3 => (Kind::Crash { who, disk: DiskFate::Kept }, self.span(20_000..=60_000)),
                _ => {
                    let direction = self.one_of(&[Direction::Both, Direction::Both, Direction::In]);
                    (Kind::Partition { who, direction, links: 1.0 }, self.span(25_000..=70_000))
                }
            };
            let at = Span(Duration::from_millis(at_ms));
            scenario.events.push(Event { at, lasts: Some(lasts), every: None, until: None, kind });
        }
    }

    /// Grows the world, and calls most of it into one cell before the faults begin. Those that were aimed at the most
    /// popular cell now hit the crowd's.
    fn gather_large_crowd(&mut self, scenario: &mut Scenario) {
        let players = LARGE_CROWD as u32 + self.0.u32(20..=40);
        self.gather(scenario, players, None);
    }

    /// The same with a small crowd, so busy that its followers pass entries on and its players are held to a rate.
    fn overload_a_cell(&mut self, scenario: &mut Scenario) {
        let (players, actions_per_s) = (self.0.u32(36..=44), self.one_of(&[8.0, 15.0, 25.0]));
        scenario.peers.uplink_mbit = vec![(1.0, 2.0)];
        self.gather(scenario, players, Some(actions_per_s));
    }

    fn gather(&mut self, scenario: &mut Scenario, players: u32, actions_per_s: Option<f64>) {
        let cells = scenario.cells();
        scenario.peers.online = players + self.0.u32(..=20);
        scenario.world.cells_per_peer = f64::from(cells) / f64::from(scenario.peers.online);
        scenario.players.actions_per_s = scenario.players.actions_per_s.min(1.0);
        scenario.duration.0 += GATHERING;
        for event in &mut scenario.events {
            event.at.0 += GATHERING;
            let aim = event.kind.who_mut().and_then(|who| who.cell.as_mut());
            aim.filter(|aim| **aim == CellChoice::Popular(1)).into_iter().for_each(|aim| *aim = CellChoice::Crowd);
        }
        let (over, lasts) = (self.span(2_000..=15_000), self.span(45_000..=90_000));
        let kind = Kind::Crowd { players, over, actions_per_s, host_uplink_mbit: None, home_within: None };
        scenario.events.push(Event { at: Span::secs(0), lasts: Some(lasts), every: None, until: None, kind });
    }

    /// Invites that are shared, passed along or void, friends who lose their disks while they are away, and many who quit at once.
    fn add_habits(&mut self, scenario: &mut Scenario) {
        scenario.peers.invites = self.one_of(&[Invites::Spread, Invites::Spread, Invites::Shared, Invites::Chained]);
        scenario.peers.turned_away = self.one_of(&[0, 0, 0, 0, 1, 3]);
        let goes_back =
            |event: &Event| matches!(event.kind, Kind::Crash { disk: DiskFate::Old | DiskFate::Corrupt, .. });
        let (emptied, restored) = (self.one_of(&[0.0, 0.2, 0.5]), self.one_of(&[0.0, 0.5]));
        if let Some(week) = &mut scenario.week {
            (week.emptied, week.restored) =
                (emptied, if scenario.events.iter().any(goes_back) { 0.0 } else { restored });
        }
        if self.0.u8(..3) == 0 {
            self.quit_together(scenario);
        }
    }

    /// In one world in three, the next release comes among the faults, and is mostly ordered, even when too few have it.
    fn add_release(&mut self, scenario: &mut Scenario) {
        if self.0.u8(..3) > 0 {
            return;
        }
        let faults = Vec::from_iter(scenario.events.iter().map(|event| event.at.0));
        let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.3, 0.6, 0.8, 0.9, 1.0])) };
        let kind = Kind::Upgrade { who, over: self.span(1_000..=40_000) };
        let (at, lasts) = (self.span(100..=20_000), Some(self.span(100..=5_000)));
        scenario.events.push(Event { at, lasts, every: None, until: None, kind });
        if self.0.u8(..5) > 0 {
            let at = Span(self.one_of(&faults).saturating_sub(self.span(10..=3_000).0));
            scenario.events.push(Event { at, lasts: None, every: None, until: None, kind: Kind::Order });
        }
    }

    /// In one world in three, up to three patches come just before other events. One that follows a release's order is out of date.
    fn add_patches(&mut self, scenario: &mut Scenario) {
        let others = Vec::from_iter(scenario.events.iter().map(|event| event.at.0));
        for _ in 0..if self.0.u8(..3) == 0 { self.0.u8(1..=3) } else { 0 } {
            let at = Span(self.one_of(&others).saturating_sub(self.span(10..=3_000).0));
            scenario.events.push(Event { at, lasts: None, every: None, until: None, kind: Kind::Patch });
        }
    }

    /// One peer begins to lie shortly before another event. In a world this small, two would leave no cell to judge.
    fn add_liar(&mut self, scenario: &mut Scenario) {
        let others = Vec::from_iter(scenario.events.iter().map(|event| event.at.0));
        let at = Span(self.one_of(&others).saturating_sub(self.span(10..=20_000).0));
        let of = self.one_of(&[Pool::Coordinators, Pool::Coordinators, Pool::Followers]);
        let who = Who { of, cell: self.0.bool().then_some(CellChoice::Popular(1)), amount: Amount::Count(1) };
        let (lasts, kind) = (Some(self.span(5_000..=90_000)), Kind::Lie { who, only: None });
        scenario.events.push(Event { at, lasts, every: None, until: None, kind });
    }

    /// Up to two thirds say goodbye within a second or two. Half of the time the faults wait until they have gone, since a
    /// goodbye that meets a fault is excused for failing.
    fn quit_together(&mut self, scenario: &mut Scenario) {
        scenario.churn.grace = Span(LONGEST_GOODBYE);
        let mut at = Span(Duration::from_millis(self.0.u64(..50_000)));
        if self.0.bool() {
            let calm = 2 * crate::blows::CALM + LONGEST_GOODBYE;
            scenario.events.iter_mut().for_each(|event| event.at.0 += calm);
            (scenario.duration.0, at) = (scenario.duration.0 + calm, Span(2 * crate::blows::CALM));
        }
        let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.35, 0.5, 0.65])) };
        let kind = Kind::Logoff { who, over: self.span(1..=2_000), silent: Some(0.0) };
        // As many come in their place, or the faults would have too few left to strike.
        scenario.events.push(Event { at, lasts: Some(self.span(1_000..=30_000)), every: None, until: None, kind });
    }

    /// Puts most peers behind a NAT, in every other world. A world needs an open peer to call the others through, so
    /// more are left open than a sparing run may take away, and so is a founder.
    fn install_routers(&mut self, scenario: &mut Scenario) {
        if self.0.bool() {
            return;
        }
        let symmetric = self.one_of(&[0.0, 0.2, 0.5]);
        for open in (self.one_of(&[5, 10])..=20).map(|twentieths| f64::from(twentieths) / 20.0) {
            let share = |of_hidden: f64| ((1.0 - open) * of_hidden * 1e3).round() / 1e3;
            scenario.peers.nat =
                vec![(open, Nat::Open), (share(1.0 - symmetric), Nat::Cone), (share(symmetric), Nat::Symmetric)];
            let population = Population::new(scenario);
            let is_open = |peer: &PeerNo| population.traits(*peer).nat == Nat::Open;
            let has_host = scenario.world.start == Start::Seeded || is_open(&PeerNo(0));
            if has_host && population.first().filter(is_open).count() > MAX_LOST as usize {
                return;
            }
        }
    }

    /// Any number of peers, up to all of them.
    fn many(&mut self, cells: u32) -> Who {
        let cell = Some(CellChoice::Popular(self.0.u32(1..=cells.min(2))));
        let (of, cell, amount) = match self.0.u8(..8) {
            0 => (Pool::Coordinators, cell, Amount::Count(1)),
            1 => (Pool::Coordinators, None, Amount::Share(self.one_of(&[0.5, 1.0]))),
            2 => (Pool::Hosts, cell, Amount::Minority),
            3 => (Pool::Hosts, cell, Amount::Majority),
            4 => (Pool::Followers, cell, self.one_of(&[Amount::Minority, Amount::Majority, Amount::Share(1.0)])),
            5 => (Pool::Peers, None, Amount::Count(self.0.u32(1..=3))),
            _ => (Pool::Peers, None, Amount::Share(self.one_of(&[0.2, 0.35, 0.5, 0.7, 1.0]))),
        };
        Who { of, cell, amount }
    }

    fn few(&mut self, most: u32) -> Who {
        let of = self.one_of(&[Pool::Peers, Pool::Coordinators, Pool::Oldest]);
        Who { of, cell: None, amount: Amount::Count(self.0.u32(1..=most)) }
    }

    fn event(&mut self, sort: Sort, at_ms: u64, cells: u32) -> Event {
        let who = self.many(cells);
        let kind = match sort {
            Sort::Crash => Kind::Crash { who, disk: DiskFate::Kept },
            Sort::Reboot => Kind::Crash { who, disk: DiskFate::UnsyncedLost },
            Sort::Wipe => Kind::Crash { who: self.few(2), disk: DiskFate::Empty },
            Sort::Rollback => Kind::Crash { who: self.few(1), disk: self.one_of(&[DiskFate::Old, DiskFate::Corrupt]) },
            Sort::Pause => Kind::Pause { who },
            Sort::Partition => Kind::Partition {
                who,
                direction: self.one_of(&[Direction::Both, Direction::Both, Direction::In, Direction::Out]),
                links: self.one_of(&[1.0, 1.0, 0.9, 0.5]),
            },
            Sort::Flaky => Kind::Flaky { who, links: self.one_of(&[0.2, 0.5, 0.9]) },
            Sort::Degrade => Kind::Degrade { who, to: self.degradation() },
            Sort::DiskFull => Kind::DiskFull { who },
            Sort::Clock => Kind::Clock {
                who,
                offset: Offset { micros: self.0.i64(-3600..3600) * 1_000_000 },
                rate: self.one_of(&[0.1, 0.5, 0.9, 1.1, 2.0, 5.0]),
            },
            Sort::Logoff => Kind::Logoff { who: self.few(3), over: self.span(10..=10_000), silent: Some(0.5) },
            Sort::Login => Kind::Login { share: self.one_of(&[0.1, 0.5]), over: self.span(10..=10_000) },
            Sort::Crowd => Kind::Crowd {
                home_within: None,
                players: self.0.u32(6..=30),
                over: self.span(10..=10_000),
                actions_per_s: None,
                host_uplink_mbit: self.maybe(&[1.0, 2.0]),
            },
        };
        let lasts = self.span(100..=30_000);
        let once = matches!(sort, Sort::Wipe | Sort::Rollback | Sort::Logoff | Sort::Login | Sort::Crowd);
        let every = (!once && self.0.u8(..3) == 0).then(|| Span(lasts.0 + self.span(1_000..=15_000).0));
        Event { at: Span(Duration::from_millis(at_ms)), lasts: Some(lasts), every, until: None, kind }
    }

    fn degradation(&mut self) -> Degradation {
        Degradation {
            cores: None,
            uplink_mbit: self.maybe(&[0.1, 0.5, 2.0]),
            delay_ms: self.maybe(&[50.0, 300.0, 1500.0]),
            fsync_ms: self.maybe(&[100.0, 700.0, 5000.0]),
            loss: self.maybe(&[0.05, 0.2, 0.5]),
            duplicate: Some(0.1),
            reorder: self.maybe(&[0.1, 0.5]),
        }
    }
}

#[cfg(test)]
mod tests {
    use stage::Overrides;

    use super::*;

    #[test]
    fn only_every_fourth_seed_may_take_a_majority_away_for_good_and_some_do() {
        let lost = |seed: &u64| draw(*seed).events.iter().map(lost_for_good).sum::<u32>();
        let ruinous: Vec<_> = (0..300).filter(|seed| lost(seed) > 4).collect();
        assert!(!ruinous.is_empty() && ruinous.iter().all(|seed| seed % 4 == 0), "{ruinous:?}");
    }

    #[test]
    fn about_half_of_the_worlds_have_routers_of_each_kind_and_every_fiftieth_a_large_crowd() {
        let has = |nat| {
            let populations = (0..300).map(|seed| Population::new(&draw(seed)));
            populations.filter(|all| all.first().any(|peer| all.traits(peer).nat == nat)).count()
        };
        assert!(has(Nat::Cone) > 120 && has(Nat::Symmetric) > 70 && has(Nat::Open) == 300);
        let is_large =
            |event: &Event| matches!(event.kind, Kind::Crowd { players, .. } if players as usize > LARGE_CROWD);
        let crowded: Vec<_> = (1..=150).filter(|seed| draw(*seed).events.iter().any(is_large)).collect();
        assert_eq!(crowded, [50, 100, 150]);
    }

    #[test]
    fn about_a_quarter_of_the_worlds_have_an_upload_and_a_quarter_stalls() {
        for name in ["upload", "stall"] {
            let worlds = (0..300).filter(|seed| draw(*seed).events.iter().any(|event| event.kind.name() == name));
            assert!((55..95).contains(&worlds.count()), "{name}");
        }
    }

    #[test]
    fn only_later_seeds_have_habits_and_each_habit_is_common() {
        let habits: [fn(&Scenario) -> bool; 6] = [
            |it| it.peers.invites == Invites::Shared,
            |it| it.peers.invites == Invites::Chained,
            |it| it.peers.turned_away > 0,
            |it| it.week.as_ref().is_some_and(|week| week.emptied > 0.0),
            |it| it.week.as_ref().is_some_and(|week| week.restored > 0.0),
            |it| it.events.iter().any(|event| matches!(event.kind, Kind::Logoff { silent: Some(0.0), .. })),
        ];
        for habit in habits {
            let count = |first| (first..first + 200).map(draw).filter(habit).count();
            assert!(count(SMALL_WORLDS) == 0 && count(SMALL_WORLDS + HABITS) > 30);
        }
    }

    #[test]
    fn a_large_crowd_has_gathered_by_the_time_that_the_faults_begin() {
        let scenario = draw(LARGE_CROWD_ONE_IN);
        let setup = stage::judging::setup(&scenario, "swarm", judge::Mode::Sim, String::new());
        let mut sim = sim::Sim::new(&scenario, setup, sim::Options::default()).unwrap();
        sim.run_to(scenario.timed_from() + GATHERING);
        let cell = sim.population().popularity().ranked().last().copied();
        assert!(sim.peers().filter(|peer| sim.cell_of(*peer) == cell).count() > LARGE_CROWD);
    }

    #[test]
    fn every_draw_is_a_sound_file_with_12_peers_a_minute_three_faults_and_borders_to_cross() {
        for scenario in (0..2000).map(draw) {
            assert_eq!(Scenario::parse(&scenario.to_toml(), Overrides::default()).as_ref(), Ok(&scenario));
            let count = |test: fn(&Kind) -> bool| scenario.events.iter().filter(|event| test(&event.kind)).count();
            assert!(scenario.peers.online >= 12 && scenario.duration >= Span::secs(60));
            assert!(count(|kind| kind.who().is_some()) >= 3 && scenario.cells() >= 2);
            assert!(count(|kind| matches!(kind, Kind::Crash { disk: DiskFate::Old | DiskFate::Corrupt, .. })) <= 1);
        }
    }
}
