use wire::{Hash, Rng};

use super::*;

fn peer(n: u32) -> PeerId {
    PeerId(Hash::of(&n.to_le_bytes()).0)
}

fn crowd(size: u32) -> Tree {
    let (mut tree, mut rng) = (Tree::new(), Rng::with_seed(1));
    for n in 0..size {
        let now = Time(u64::from(n) * 130_000);
        tree.rebalance(now, 17_000, 20 + n / 5);
        let uplink_kbit = [3_000, 10_000, 10_000, 17_000][rng.usize(..4)];
        tree.join(
            now,
            peer(n),
            Vitals { remoteness_ms: rng.u16(45..100), uplink_kbit, spare_kbit: uplink_kbit, ..Vitals::default() },
            20_000,
            None,
        );
    }
    tree
}

fn deepest_within_budget(tree: &Tree) -> usize {
    for parent in tree.parents() {
        assert_eq!(tree.children_of(parent).len() as u32, tree.load(parent));
        assert!(tree.load(parent) <= tree.slots(parent) + tree.slots(parent) / 8);
    }
    assert!(tree.nodes.values().all(|node| node.parent.is_none_or(|parent| tree.relays.contains(&parent))));
    tree.nodes.keys().map(|&node| tree.depth(Some(node))).max().unwrap_or(0)
}

#[test]
fn a_root_that_can_send_drafts_leaves_the_leaves_to_its_relays_and_a_heavy_one_takes_them_back() {
    let mut tree = crowd(300);
    tree.nodes.values_mut().for_each(|node| node.vitals.reach = wire::Reach::Open);
    let mut root_children = |is_heavy, from: u64| {
        tree.is_heavy = is_heavy;
        (from..from + 20).for_each(|second| tree.rebalance(Time(second * 1_000_000), 17_000, 80));
        assert_eq!(deepest_within_budget(&tree), 2);
        tree.root_children()
    };
    let (light, heavy) = (root_children(false, 60), root_children(true, 80));
    assert!(light <= 18 && heavy >= 28, "{light} and {heavy}");
}

#[test]
fn thirty_hang_from_the_root_and_nine_hundred_need_one_level_of_relays() {
    assert_eq!(deepest_within_budget(&crowd(30)), 1);
    assert_eq!(deepest_within_budget(&crowd(900)), 2);
    assert_eq!(deepest_within_budget(&crowd(2000)), 3);
}

#[test]
fn relays_are_near_the_root_and_the_few_watchers_overseas_come_to_need_none() {
    let at = |x| {
        let location = Some(link::Location { x, height: 15, ..Default::default() });
        // By its own account, each is the more central the farther it is from this root.
        Vitals { location, remoteness_ms: 300 - x as u16, uplink_kbit: 10_000, spare_kbit: 9_000, ..Vitals::default() }
    };
    let mut tree = Tree { root: at(0), ..Tree::new() };
    let is_overseas = |n: &u32| n.is_multiple_of(8);
    for n in 0..140 {
        let now = Time(u64::from(n) * 1_000_000);
        tree.rebalance(now, 17_000, 40);
        (n < 120).then(|| tree.join(now, peer(n), at(if is_overseas(&n) { 200 } else { 20 }), 0, None));
    }
    assert_eq!(deepest_within_budget(&tree), 2);
    assert!((0..120).filter(is_overseas).all(|n| tree.place_of(peer(n)) == Some((None, false))));
}

#[test]
fn sixty_need_no_relay_under_a_root_with_an_ordinary_uplink() {
    assert_eq!(deepest_within_budget(&crowd(60)), 1);
}

#[test]
fn a_leaf_hangs_from_the_relay_that_is_on_its_way() {
    let at = |x| Vitals { location: Some(link::Location { x, height: 15, ..Default::default() }), ..Vitals::default() };
    let mut tree = Tree { root: at(0), ..Tree::new() };
    tree.rebalance(Time(0), 1_000, 50);
    (0..).zip([-30, -15, 15, 30]).for_each(|(n, x)| tree.inherit(peer(n), at(x), None));
    (4..12).for_each(|n| tree.join(Time(0), peer(n), at(40), 0, None));
    assert!((4..12).all(|n| [Some(peer(2)), Some(peer(3))].contains(&tree.nodes[&peer(n)].parent)));
}

#[test]
fn the_children_of_failed_relays_all_find_new_parents() {
    let mut tree = crowd(2000);
    for relay in tree.relays.clone().into_iter().step_by(3) {
        tree.dismiss(relay);
    }
    assert!(deepest_within_budget(&tree) <= 4);
    assert_eq!(tree.nodes.len(), 2000);
}

#[test]
fn a_tree_that_a_weak_root_has_made_deep_is_flattened_when_the_root_is_strong_again() {
    let mut tree = crowd(900);
    let (now, stream_kbit) = (tree.now, tree.stream_kbit);
    tree.rebalance(now, 3_000, stream_kbit);
    assert!(deepest_within_budget(&tree) > 2);
    (0..20).for_each(|_| tree.rebalance(now, 17_000, stream_kbit));
    assert_eq!(deepest_within_budget(&tree), 2);
}

#[test]
fn a_relay_whose_uplink_shrinks_is_relieved_of_children() {
    let mut tree = crowd(900);
    let relay = tree.relays.iter().copied().max_by_key(|&relay| tree.load(Some(relay))).unwrap();
    tree.regauge(relay, Vitals { uplink_kbit: 2_000, ..tree.nodes[&relay].vitals });
    tree.rebalance(tree.now, tree.root_kbit, tree.stream_kbit);
    assert!(tree.load(Some(relay)) * tree.stream_kbit < 2_000);
}

#[test]
fn relays_outstay_their_players_and_are_let_go_when_the_crowd_has_left() {
    let mut tree = crowd(900);
    let relays = tree.relays.clone();
    relays.iter().for_each(|&relay| tree.leave(relay));
    assert_eq!(tree.relays, relays);

    (10..900).for_each(|n| tree.leave(peer(n)));
    (0..20).for_each(|_| tree.rebalance(Time(u64::MAX / 2), 17_000, 20));
    assert!(tree.relays.is_empty());
    assert_eq!(deepest_within_budget(&tree), 1);
}

#[test]
fn a_new_root_inherits_the_relays_and_leaves_their_children_where_they_hang() {
    let (old, mut new) = (crowd(2000), Tree::new());
    new.rebalance(old.now, old.root_kbit, old.stream_kbit);
    old.crew().into_iter().for_each(|(relay, vitals, parent)| new.inherit(relay, vitals, parent));
    let relayed = || old.nodes.iter().filter(|(_, node)| node.parent.is_some());
    relayed().for_each(|(&peer, node)| new.join(old.now, peer, node.vitals, 0, node.parent));
    assert!(relayed().all(|(&peer, _)| new.place_of(peer) == old.place_of(peer)));
}

#[test]
fn whatever_happens_to_it_it_stays_a_tree() {
    for seed in 0..200 {
        let (mut tree, mut rng) = (Tree::new(), Rng::with_seed(seed));
        for step in 0..600 {
            let (now, someone) = (Time(step * 100_000), peer(rng.u32(..150)));
            let kbit = [2_000, 3_000, 10_000, 17_000][rng.usize(..4)];
            let vitals =
                Vitals { remoteness_ms: rng.u16(45..100), uplink_kbit: kbit, spare_kbit: kbit, ..Vitals::default() };
            match rng.u8(..12) {
                0 => tree.rebalance(now, kbit, rng.u32(20..1500)),
                1 => tree.dismiss(someone),
                2 => tree.rehang(someone),
                3 => tree.leave(someone),
                4 => tree.inherit(someone, vitals, Some(peer(rng.u32(..150)))),
                5 => tree.excuse(someone),
                _ => tree.join(now, someone, vitals, 20_000 * rng.usize(..2), Some(peer(rng.u32(..150)))),
            }
            for (&node, Node { parent, .. }) in &tree.nodes {
                assert!(parent.is_none_or(|parent| tree.relays.contains(&parent)), "seed {seed}, step {step}");
                assert!(tree.ancestors(Some(node)).nth(tree.nodes.len()).is_none(), "seed {seed}, step {step}");
            }
        }
    }
}
