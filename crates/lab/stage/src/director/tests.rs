use wire::Set;

use super::*;
use crate::scenario::DiskFate;
use crate::{Overrides, Scenario};

/// Every cell is hosted by peers 0 to 8, and coordinated by peer 3.
struct Fixed;

impl Groups for Fixed {
    fn occupied(&self) -> Vec<CellId> {
        vec![CellId(0), CellId(1)]
    }

    fn group(&self, _: CellId) -> Group {
        Group { coordinator: Some(PeerNo(3)), voters: (0..9).map(PeerNo).collect() }
    }
}

const STILL: &str = "churn.median_session = 'never'\npeers.online = 100\n";

/// Every order, with its second.
fn play(text: &str) -> Vec<(u64, Order)> {
    let scenario = Scenario::parse(&format!("warmup = '0s'\n{text}"), Overrides::default()).unwrap();
    let mut director = Director::new(&Population::new(&scenario));
    let mut orders = Vec::new();
    while let now = director.next_at()
        && now != Time::NEVER
    {
        orders.extend(director.advance(now, &Fixed).into_iter().map(|order| (now.0 / 1_000_000, order)));
    }
    orders
}

fn times(orders: &[(u64, Order)], test: impl Fn(&Order) -> bool) -> Vec<u64> {
    orders.iter().filter(|(_, order)| test(order)).map(|(second, _)| *second).collect()
}

#[test]
fn churn_is_steady_from_the_first_minute_whatever_the_shape() {
    // A mean session is the median times gamma(1 + 1/shape) over ln(2)^(1/shape).
    for (shape, mean_s) in [(1.0, 3895.0), (0.5, 11_240.0)] {
        let orders = play(&format!("churn.shape = {shape}"));
        let arrivals = times(&orders, |order| matches!(order, Order::Start { .. }));
        let early = arrivals.iter().filter(|second| **second < 120).count() as f64;
        assert!((early / 120.0 * mean_s / 40_000.0 - 1.0).abs() < 0.12, "{early} early arrivals");
        assert!((arrivals.len() as f64 / 600.0 * mean_s / 40_000.0 - 1.0).abs() < 0.06);
        assert_eq!(times(&orders, |order| matches!(order, Order::Vanish(_))).len(), arrivals.len());
        let goodbyes = times(&orders, |order| matches!(order, Order::Terminate(_))).len();
        assert!((goodbyes as f64 / arrivals.len() as f64 - 0.4).abs() < 0.04);
    }
}

#[test]
fn orders_always_suit_the_state_of_their_peer_and_every_crash_ends_in_a_start() {
    let orders = play(
        "peers.online = 50\nchurn = { median_session = '40s', returning = 0.7, min_offline = '5s' }
         [[event]]\nkind = 'crash'\nwho = { share = 0.3 }\nfor = '25s'\nevery = '10s'
         [[event]]\nkind = 'pause'\nwho = { share = 0.3 }\nfor = '12s'\nevery = '7s'",
    );
    let (mut running, mut crashed): (Set<_>, Set<_>) = ((0..50).map(PeerNo).collect(), Set::default());
    for (_, order) in &orders {
        match *order {
            Order::Start { peer, arrival, .. } => {
                assert!(running.insert(peer) && crashed.remove(&peer) == (arrival == Arrival::Restarted));
            }
            Order::Crash { peer, .. } => assert!(running.remove(&peer) && crashed.insert(peer)),
            Order::Vanish(peer) => assert!(running.remove(&peer)),
            Order::Pause(peer) | Order::Resume(peer) | Order::Terminate(peer) => assert!(running.contains(&peer)),
            _ => {}
        }
    }
    assert!(crashed.is_empty());
    assert!(times(&orders, |order| matches!(order, Order::Start { arrival: Arrival::Returning, .. })).len() > 100);
}

#[test]
fn an_event_repeats_up_to_its_until_and_takes_a_minority_of_the_followers() {
    let event = "[[event]]\nat = '10s'\nkind = 'pause'\nfor = '5s'\nevery = '20s'\nuntil = '30s'";
    let orders = play(&format!("{STILL}{event}\nwho = {{ of = 'followers', cell = 1, count = 'minority' }}"));
    let follower = |order: &Order| matches!(order, Order::Pause(PeerNo(0..=2 | 4..=8)));
    assert_eq!(times(&orders, follower), [[10; 4], [30; 4]].concat());
    assert_eq!(times(&orders, |order| matches!(order, Order::Resume(_))), [[15; 4], [35; 4]].concat());
}

#[test]
fn overlapping_faults_end_one_by_one_and_the_last_when_the_run_settles() {
    let orders = play(&format!(
        "{STILL}[[event]]\nkind = 'degrade'\nwho.of = 'coordinators'\nloss = 0.1
         [[event]]\nat = '5s'\nfor = '5s'\nkind = 'degrade'\nwho.of = 'coordinators'\nloss = 0.5"
    ));
    let losses = orders.iter().filter_map(|(second, order)| match order {
        Order::Condition { peer: PeerNo(3), conditions } => Some((*second, conditions.loss)),
        _ => None,
    });
    assert_eq!(losses.collect::<Vec<_>>(), [(0, 0.1), (5, 0.5), (10, 0.1), (600, 0.0)]);
    assert_eq!(orders.last(), Some(&(600, Order::Settle)));
}

#[test]
fn a_logoff_is_spread_evenly_and_nobody_takes_their_place() {
    let orders = play(&format!("{STILL}[[event]]\nkind = 'logoff'\nwho.share = 0.04\nover = '40s'\nsilent = 1"));
    assert_eq!(times(&orders, |order| matches!(order, Order::Vanish(_) | Order::Start { .. })), [0, 10, 20, 30]);
}

#[test]
fn the_scattered_reboot_come_back_once_for_their_stay_and_are_neither_replaced_nor_churned() {
    let orders = play(
        "peers.online = 400\nchurn = { median_session = '30s', returning = 1, min_offline = '0s' }
         [[event]]\nat = '10s'\nkind = 'scatter'\nwho.share = 0.25\nover = '400s'\nfor = '60s'",
    );
    let mut returns = Vec::new();
    for (index, (second, order)) in orders.iter().enumerate() {
        let Order::Crash { peer, disk } = *order else { continue };
        assert_eq!((*second, disk), (10, DiskFate::UnsyncedLost));
        let later: Vec<_> = orders[index + 1..].iter().filter(|(_, order)| order.peer() == Some(peer)).collect();
        let [
            (10, Order::Vanish(_)),
            (back, Order::Start { arrival: Arrival::Returning, .. }),
            (gone, Order::Vanish(_)),
        ] = later[..]
        else {
            panic!("{later:?}")
        };
        assert_eq!(gone - back, 60);
        returns.push(*back);
    }
    returns.sort_unstable();
    assert!(returns.len() == 100 && returns[0] < 30 && returns[50].abs_diff(210) < 50 && returns[99] < 410);
    let [starts, ends] = [true, false].map(|start| {
        times(&orders, |o| if start { matches!(o, Order::Start { .. }) } else { matches!(o, Order::Vanish(_)) })
    });
    assert_eq!(ends.len() - starts.len(), 100);
}

#[test]
fn a_crowd_keeps_its_size_while_its_players_come_and_go() {
    let orders = play(
        "peers.online = 100\nchurn.median_session = '1m'
         [[event]]\nkind = 'crowd'\nplayers = 30\nover = '10s'\nfor = '5m'",
    );
    let size_at = |second| {
        let count = |joins| times(&orders, |o| matches!(o, Order::Gather { crowd, .. } if crowd.is_some() == joins));
        let [came, left] = [true, false].map(|joins| count(joins).iter().filter(|at| **at <= second).count());
        came - left
    };
    assert_eq!([10, 300, 310].map(size_at), [30, 30, 0]);
}

#[test]
fn a_continent_is_all_its_regions_and_a_cut_knows_who_has_theirs_with_them() {
    let regions =
        "network.regions = [{ name = 'a', continent = 'north' }, { name = 'b', continent = 'north' }, { name = 'c' }]";
    let cut = |who: &str| {
        let orders = play(&format!("{STILL}{regions}\n[[event]]\nkind = 'partition'\nwho = {{ {who} }}"));
        let cut = orders.into_iter().find_map(|(_, order)| if let Order::Cut(cut) = order { Some(cut) } else { None });
        cut.map(|cut| (cut.who().count(), cut.with_their_continent.len())).unwrap()
    };
    let [(a, _), (b, _), (c, _)] = ["a", "b", "c"].map(|name| cut(&format!("of = 'region:{name}'")));
    assert_eq!([cut("of = 'continent:north'"), cut("of = 'continent:c'")], [(a + b, a + b), (c, c)]);
    assert_eq!([cut("of = 'region:a'"), cut("of = 'region:c'")], [(a, 0), (c, c)]);
    assert_eq!(cut("of = 'continent:north', count = 9"), (9, 0));
}
