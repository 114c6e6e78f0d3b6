//! What no plain seed draws.

use std::time::Duration;

use stage::scenario::{
    Amount, CellChoice, Degradation, Direction, DiskFate, Event, Kind, Mix, Pool, Session, Span, Start, Who,
};
use stage::{Overrides, Scenario};

use super::{Dice, LONGEST_GOODBYE};
use crate::calm;

/// How many seeds each twist has.
const SEEDS: u64 = 10_000_000_000;
const TALK: Mix = Mix { walk: 0.0, gather: 0.0, craft: 0.0, build: 0.0, trade: 0.0, say: 1.0, cross: 0.0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Twist {
    /// Players are expelled, banned, put on probation and so on.
    Moderation = 1,
    /// A few voters sleep while their group is replaced several times over.
    Sleepers,
    /// One voter is far off while the others save many megabytes.
    FarVoter,
    /// Hundreds of cells on thin lines.
    ManyCells,
    /// Too few players for a crowd, who ask more of one cell than a line carries.
    BusyCell,
    /// Orders, rulings and logins at the same moment, some from peers that are just back.
    Races,
    /// A world under the rules of the last release, which is mostly switched among its faults.
    EarlierRules,
    /// Successors that are founded among the faults, without some friends.
    Successors,
    /// Friends with hundreds of cells, on uneven lines, whose goodbyes overlap.
    Goodbyes,
    /// Backups among the faults, of which some are killed. The judge founds a successor of each.
    Backups,
    /// A rush among strangers, as one of the faults strikes.
    Rush,
    /// The rules panic at some peers, during one of the faults. In a world with long outages, that is while cells thaw.
    Panics,
    /// A backup while players sail, friends say goodbye, and in some worlds all reboot or the rules panic.
    BusyCuts,
}

impl Twist {
    pub const ALL: [Self; 13] = {
        use Twist::*;
        [
            Moderation,
            Sleepers,
            FarVoter,
            ManyCells,
            BusyCell,
            Races,
            EarlierRules,
            Successors,
            Goodbyes,
            Backups,
            Rush,
            Panics,
            BusyCuts,
        ]
    };

    /// The seed that lays this twist over a `plain` one.
    pub const fn on(self, plain: u64) -> u64 {
        self as u64 * SEEDS + plain
    }

    /// The reverse.
    pub(super) fn of(seed: u64) -> Option<(Self, u64)> {
        Self::ALL.into_iter().find(|twist| *twist as u64 == seed / SEEDS).zip(Some(seed % SEEDS))
    }
}

impl Dice {
    pub(super) fn twist(&mut self, twist: Twist, scenario: &mut Scenario) {
        match twist {
            Twist::Moderation => self.add_moderation(scenario),
            Twist::Sleepers => self.add_sleepers(scenario),
            Twist::FarVoter => self.add_far_voter(scenario),
            Twist::ManyCells => self.add_many_cells(scenario),
            Twist::BusyCell => self.add_busy_cell(scenario),
            Twist::Races => self.add_races(scenario),
            Twist::EarlierRules => self.add_earlier_rules(scenario),
            Twist::Successors => self.add_successors(scenario),
            Twist::Goodbyes => self.add_goodbyes(scenario),
            Twist::Backups => self.add_backups(scenario),
            Twist::Rush => self.add_rush(scenario),
            Twist::Panics => self.add_panics(scenario),
            Twist::BusyCuts => self.add_busy_cuts(scenario),
        }
        scenario.events.sort_by_key(|event| event.at);
    }

    fn moment(&mut self) -> Duration {
        Duration::from_millis(self.0.u64(..50_000))
    }

    fn add_moderation(&mut self, scenario: &mut Scenario) {
        leave_orders_to_the_founder(scenario);
        for _ in 0..self.0.u8(8..=24) {
            scenario.events.push(once(self.moment(), None, Kind::Moderate));
        }
    }

    /// Makes room for something that takes so long, among the faults or after them, and gives its start.
    fn make_room(&mut self, scenario: &mut Scenario, takes: Duration) -> Duration {
        let faults = scenario.duration;
        let repeated = scenario.events.iter_mut().filter(|event| event.every.is_some());
        repeated.for_each(|event| event.until = Some(faults.max(event.at)));
        let start = if self.0.u8(..3) == 0 { self.moment() } else { faults.0 };
        scenario.duration.0 = faults.0.max(start + takes);
        start
    }

    /// The coordinator that they knew is away for the night too, and is back before them.
    fn add_sleepers(&mut self, scenario: &mut Scenario) {
        let (every, away, morning) = (self.span(3_000..=4_000), self.span(2_100..=2_900), self.span(20_000..=90_000));
        let night = every.0 * self.0.u32(30..=45);
        let dusk = self.make_room(scenario, night + morning.0);
        (scenario.week, scenario.churn.returning, scenario.churn.min_offline) = (None, 1.0, Span::secs(0));
        (scenario.churn.grace, scenario.players.actions_per_s, scenario.players.zipf) = (Span(stage::GRACE), 0.2, 3.0);
        let laptops = "peers.lines = [{ name = 'desktop', share = 0.8 }, { name = 'laptop', share = 0.2 }]";
        *scenario = scenario.with(laptops, Overrides::default()).expect("those are a scenario's keys");
        let who = || Who { of: Pool::Line("laptop".into()), cell: None, amount: Amount::Share(1.0) };
        let sleep = match self.0.u8(..4) {
            0 => Kind::Crash { who: who(), disk: self.one_of(&[DiskFate::Kept, DiskFate::UnsyncedLost]) },
            _ => Kind::Pause { who: who() },
        };
        // No packets wait for a machine that sleeps.
        let cut = Kind::Partition { who: who(), direction: Direction::Both, links: 1.0 };
        scenario.events.extend([cut, sleep].map(|kind| once(dusk, Some(Span(night + morning.0)), kind)));
        let crash = Kind::Crash { who: of_the_busiest_cell(Pool::Coordinators, 1), disk: DiskFate::Kept };
        scenario.events.push(once(dusk + away.0, Some(Span(night)), crash));
        let goodbye = Kind::Logoff { who: of_the_busiest_cell(Pool::Hosts, 1), over: Span::secs(0), silent: Some(0.0) };
        let first = once(dusk + every.0, Some(away), goodbye);
        scenario.events.push(Event { every: Some(every), until: Some(Span(dusk + night)), ..first });
    }

    fn add_far_voter(&mut self, scenario: &mut Scenario) {
        const MURALS_PER_S: f64 = 60.0;
        let (gathering, burst) = (Duration::from_secs(1), self.span(15_000..=25_000));
        let start = self.make_room(scenario, gathering + burst.0);
        scenario.events.retain(|event| !matches!(event.kind, Kind::Crowd { .. }));
        (scenario.week, scenario.peers.uplink_mbit) = (None, vec![(1.0, 1000.0)]);
        (scenario.players.actions_per_s, scenario.players.paint_bytes) = (0.2, Some(16_000));
        scenario.players.mix.say = 10.0;
        let players = scenario.peers.online - scenario.peers.always_on;
        let actions_per_s = Some((MURALS_PER_S / f64::from(players)).ceil());
        let painters =
            Kind::Crowd { players, over: Span(gathering), actions_per_s, host_uplink_mbit: None, home_within: None };
        let who = Who { of: Pool::Followers, cell: Some(CellChoice::Crowd), amount: Amount::Count(1) };
        let to = Degradation { delay_ms: Some(self.one_of(&[50.0, 100.0, 200.0])), ..Degradation::default() };
        scenario
            .events
            .extend([once(start, Some(burst), painters), once(start + gathering, None, Kind::Degrade { who, to })]);
    }

    /// The world grows and its cells do not, so that few peers have a session with each other.
    fn add_rush(&mut self, scenario: &mut Scenario) {
        let cells = f64::from(scenario.cells());
        scenario.events.retain(|event| !matches!(event.kind, Kind::Crowd { .. }));
        (scenario.week, scenario.peers.online, scenario.players.actions_per_s) = (None, self.0.u32(130..=180), 0.2);
        scenario.world.cells_per_peer = cells.max(60.0) / f64::from(scenario.peers.online);
        for event in &mut scenario.events {
            let aim = event.kind.who_mut().and_then(|who| who.cell.as_mut());
            if let Some(aim) = aim.filter(|aim| **aim == CellChoice::Popular(1)) {
                *aim = CellChoice::Crowd;
            }
        }
        let (over, lasts) = (self.span(2_000..=5_000), self.span(8_000..=20_000));
        let fault = self.0.choice(&scenario.events).map_or(Duration::ZERO, |event| event.at.0);
        let start = fault.saturating_sub(self.span(0..=6_000).0);
        scenario.duration.0 = scenario.duration.0.max(start + lasts.0 + Duration::from_secs(5));
        let rush = Kind::Crowd {
            players: self.0.u32(50..=80),
            over,
            actions_per_s: Some(0.5),
            host_uplink_mbit: self.one_of(&[None, Some(2.0)]),
            home_within: self.one_of(&[None, Some(Span::secs(3))]),
        };
        scenario.events.push(once(start, Some(lasts), rush));
    }

    fn add_many_cells(&mut self, scenario: &mut Scenario) {
        let (cells, mbit) = (f64::from(self.0.u32(300..=700)), self.one_of(&[0.5, 0.5, 1.0]));
        (scenario.peers.online, scenario.players.actions_per_s) = (self.0.u32(6..=8), 0.2);
        (scenario.world.start, scenario.world.cell_kb, scenario.world.view_kb) = (Start::Seeded, 1.0, 0.0);
        scenario.world.cells_per_peer = cells / f64::from(scenario.peers.online);
        (scenario.week, scenario.peers.uplink_mbit) = (None, vec![(1.0, mbit)]);
        scenario.churn.grace = Span(LONGEST_GOODBYE);
        // Idle cells are mended at about five a second for each Mbit/s.
        scenario.settle.0 += Duration::from_secs((cells / 5.0 / mbit) as u64);
        let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.5, 1.0, 1.0])) };
        let reboot = Kind::Crash { who, disk: DiskFate::UnsyncedLost };
        scenario.events.push(once(self.moment(), Some(self.span(100..=10_000)), reboot));
    }

    fn add_goodbyes(&mut self, scenario: &mut Scenario) {
        let (cells, thin) = (f64::from(self.0.u32(100..=500)), self.one_of(&[0.2, 0.5, 0.9]));
        (scenario.peers.online, scenario.players.actions_per_s) = (self.0.u32(3..=8), 0.2);
        (scenario.world.start, scenario.world.cell_kb, scenario.world.view_kb) = (Start::Seeded, 1.0, 0.0);
        scenario.world.cells_per_peer = cells / f64::from(scenario.peers.online);
        (scenario.week, scenario.peers.uplink_mbit) = (None, vec![(thin, 1.0), (1.0 - thin, 10.0)]);
        scenario.churn.grace = Span(4 * LONGEST_GOODBYE);
        // Whoever stays on 1 Mbit/s gives seven others their votes back in about three cells a second.
        scenario.settle.0 += Duration::from_secs((cells / 2.0) as u64);
        let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.35, 0.5, 0.8])) };
        let goodbyes = Kind::Logoff { who, over: self.span(1..=10_000), silent: Some(0.0) };
        scenario.events.push(once(self.moment(), Some(self.span(10_000..=40_000)), goodbyes));
    }

    /// The faults wait, so that the load alone is judged first.
    fn add_busy_cell(&mut self, scenario: &mut Scenario) {
        let (players, mbit) = (self.0.u32(8..=20), self.one_of(&[1.0, 1.5, 3.0]));
        (scenario.week, scenario.churn.median_session) = (None, Session::Endless);
        (scenario.peers.online, scenario.peers.uplink_mbit) = (players, vec![(1.0, mbit)]);
        (scenario.world.start, scenario.world.cell_kb) = (Start::Seeded, 10.0);
        scenario.world.cells_per_peer = 1.0 / f64::from(players);
        // With a copy for each of eight followers, they ask for this share of the coordinator's line.
        let bytes = self.one_of(&[0.7, 1.0, 1.5]) * mbit * 125_000.0 / 8.0 / f64::from(players);
        (scenario.players.actions_per_s, scenario.players.mix) = (1.0, TALK);
        scenario.players.paint_bytes = Some(bytes as u16);
        scenario.duration.0 += 2 * calm::RUNNING_IN;
        for event in &mut scenario.events {
            event.at.0 += 2 * calm::RUNNING_IN;
            let aim = event.kind.who_mut().and_then(|who| who.cell.as_mut());
            aim.into_iter().for_each(|aim| *aim = CellChoice::Popular(1));
        }
    }

    fn add_races(&mut self, scenario: &mut Scenario) {
        leave_orders_to_the_founder(scenario);
        (scenario.week, scenario.world.start, scenario.world.base_rules) = (None, Start::Seeded, self.0.bool());
        for _ in 0..self.0.u8(2..=4) {
            let (away, lead) = (self.span(100..=15_000), self.span(10..=1_500));
            let at = away.0 + lead.0 + self.moment().mul_f64(0.8);
            let at = Duration::from_millis(at.as_millis() as u64);
            let who = Who { of: Pool::Peers, cell: None, amount: Amount::Share(self.one_of(&[0.2, 0.35, 0.5])) };
            let absence = match self.0.bool() {
                true => Kind::Crash { who, disk: DiskFate::Kept },
                false => Kind::Partition { who, direction: Direction::Both, links: 1.0 },
            };
            let left = at - lead.0 - away.0;
            // They miss an order.
            scenario.events.extend([once(left, Some(away), absence), once(left, None, Kind::Amend)]);
            scenario.events.extend([Kind::Amend, Kind::Amend].map(|kind| once(at, None, kind)));
            let rulings = (0..self.0.u64(2..=5)).map(|nth| once(at + Duration::from_millis(nth), None, Kind::Moderate));
            scenario.events.extend(rulings);
            scenario.events.extend(self.0.bool().then(|| once(at, None, Kind::Login { share: 0.1, over: lead })));
        }
    }

    fn add_earlier_rules(&mut self, scenario: &mut Scenario) {
        (scenario.world.start, scenario.world.base_rules) = (Start::Seeded, true);
        if self.0.u8(..4) > 0 {
            leave_orders_to_the_founder(scenario);
            let faults = Vec::from_iter(scenario.events.iter().map(|event| event.at.0));
            for _ in 0..3 {
                let at = self.one_of(&faults).saturating_sub(self.span(10..=3_000).0);
                scenario.events.push(once(at, None, Kind::Amend));
            }
        }
    }

    fn add_successors(&mut self, scenario: &mut Scenario) {
        for _ in 0..4 {
            let at = Duration::from_millis(self.0.u64(5_000..scenario.duration.0.as_millis() as u64));
            scenario.events.push(once(at, None, Kind::Refound));
        }
    }

    fn add_panics(&mut self, scenario: &mut Scenario) {
        // Voters begin to promise 15 s into an outage.
        let is_long = |event: &&Event| event.lasts.is_some_and(|lasts| lasts >= Span::secs(20));
        let outages = Vec::from_iter(scenario.events.iter().filter(is_long).map(|event| event.at.0));
        for _ in 0..self.0.u8(1..=2) {
            let into_it = Duration::from_millis(self.0.u64(5_000..30_000));
            let at = self.0.choice(&outages).map_or_else(|| self.moment(), |began| *began + into_it);
            scenario.events.push(once(at.min(scenario.duration.0 - Duration::from_secs(5)), None, Kind::Panic));
        }
    }

    fn add_busy_cuts(&mut self, scenario: &mut Scenario) {
        (scenario.players.actions_per_s, scenario.players.mix.cross) = (2.0, 1.0);
        scenario.churn.grace = Span(LONGEST_GOODBYE);
        let some = |share| Who { of: Pool::Peers, cell: None, amount: Amount::Share(share) };
        for _ in 0..3 {
            let at = self.moment() + Duration::from_secs(2);
            scenario.events.push(once(at, None, Kind::Backup { downlink_mbit: 10.0 }));
            let (kind, lasts) = match self.0.u8(..5) {
                0 => (Kind::Panic, None),
                1 => (Kind::Crash { who: some(1.0), disk: DiskFate::UnsyncedLost }, Some(self.span(100..=5_000))),
                _ => {
                    let (who, over) = (some(self.one_of(&[0.2, 0.35, 0.5])), self.span(1..=2_000));
                    (Kind::Logoff { who, over, silent: Some(0.0) }, Some(self.span(3_000..=20_000)))
                }
            };
            let about_then = at + Duration::from_millis(self.0.u64(..3_000)) - Duration::from_millis(1_500);
            scenario.events.push(once(about_then, lasts, kind));
        }
    }

    fn add_backups(&mut self, scenario: &mut Scenario) {
        let downlink_mbit = [10.0, 100.0][self.0.usize(..2)];
        for _ in 0..3 {
            let at = Duration::from_millis(self.0.u64(..scenario.duration.0.as_millis() as u64));
            scenario.events.push(once(at, None, Kind::Backup { downlink_mbit }));
            if self.0.u8(..3) == 0 {
                let who = Who { of: Pool::Backup, cell: None, amount: Amount::Share(1.0) };
                let at = (at + Duration::from_millis(self.0.u64(..3_000))).min(scenario.duration.0);
                scenario.events.push(once(
                    at,
                    Some(Span(Duration::from_secs(2))),
                    Kind::Crash { who, disk: DiskFate::Kept },
                ));
            }
        }
    }
}

/// The lab signs its own beside hers, and they would undo her appointments.
fn leave_orders_to_the_founder(scenario: &mut Scenario) {
    scenario.events.retain(|it| !matches!(it.kind, Kind::Upgrade { .. } | Kind::Order | Kind::Patch));
}

fn once(at: Duration, lasts: Option<Span>, kind: Kind) -> Event {
    Event { at: Span(at), lasts, every: None, until: None, kind }
}

fn of_the_busiest_cell(of: Pool, count: u32) -> Who {
    Who { of, cell: Some(CellChoice::Popular(1)), amount: Amount::Count(count) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HABITS, SMALL_WORLDS, draw};

    #[test]
    fn every_twist_is_a_sound_file() {
        let plain = (HABITS..HABITS + 50).flat_map(|seed| [seed, SMALL_WORLDS + seed]);
        for scenario in plain.flat_map(|plain| Twist::ALL.map(|twist| draw(twist.on(plain)))) {
            assert_eq!(Scenario::parse(&scenario.to_toml(), Overrides::default()).as_ref(), Ok(&scenario));
        }
    }
}
