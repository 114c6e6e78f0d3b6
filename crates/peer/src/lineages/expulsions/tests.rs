//! Who can expel whom, and what is kept of a flood.

use super::super::family::{Family, identity};
use super::*;

impl Family {
    fn expel(&self, by: u32, peers: &[u32]) -> Expulsion {
        self.expel_with(Scope::Named, by, peers)
    }

    fn expel_with(&self, scope: Scope, by: u32, peers: &[u32]) -> Expulsion {
        let guest = self.line(peers);
        let (maker, invite) = (guest.inviter().unwrap(), guest.invite_key().unwrap());
        Expulsion::sign_with(scope, &identity(by), maker, invite, Some(guest.peer()))
    }
}

fn entrant(key: u32, filter: u64, last_expulsion: Option<u32>) -> Entrant<'static> {
    Entrant { key: identity(key).id(), came_by: &[], filter, last_expulsion, follows_undated: false, maker: None }
}

#[test]
fn only_somebody_above_can_expel_and_it_takes_all_below_and_nobody_beside() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    for by in [2, 3, 4, 9] {
        assert!(set.merge(&family.0, &[family.expel(by, &[1, 2])]).is_empty(), "by {by}");
    }
    let forged = Expulsion { by: identity(0).id(), ..family.expel(9, &[1, 2]) };
    let widened = Expulsion { guest: None, ..family.expel(0, &[1, 2]) };
    assert!(set.merge(&family.0, &[forged]).is_empty() && set.merge(&family.0, &[widened]).is_empty());
    assert_eq!(set.digest(), None);

    assert_eq!(set.merge(&family.0, &[family.expel(0, &[1, 2])]).len(), 1);
    let is_out = |peers: &[u32]| set.expeller(&family.line(peers)).is_some();
    assert!(is_out(&[1, 2]) && is_out(&[1, 2, 3, 4]) && !is_out(&[1]) && !is_out(&[1, 4]) && !is_out(&[]));
}

#[test]
fn a_filter_has_the_expelled_and_all_below_them() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let whole_invite = Expulsion::sign(&identity(0), &family.line(&[5]), identity(1005).id(), None);
    set.merge(&family.0, &[family.expel(0, &[1, 2]), whole_invite]);
    let is_in = |peers: &[u32]| Expulsions::may_be_in(set.filter(), &family.line(peers));
    assert!(is_in(&[1, 2]) && is_in(&[1, 2, 3]) && is_in(&[5, 6]) && !is_in(&[1, 4]) && !is_in(&[5]));
}

#[test]
fn the_order_in_which_expulsions_come_makes_no_difference() {
    let family = Family::new();
    let all = [family.expel(2, &[1, 2, 3]), family.expel(1, &[1, 2]), family.expel(0, &[1, 2]), family.expel(0, &[5])];
    let digests = [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]].map(|order| {
        let mut set = Expulsions::default();
        order.into_iter().for_each(|at| _ = set.merge(&family.0, &all[at..=at]));
        assert_eq!(set.ids().len(), 2);
        set.digest()
    });
    assert!(digests.iter().all(|digest| *digest == digests[0]));
}

#[test]
fn a_review_ends_a_suspension_one_way_or_the_other_whichever_comes_first() {
    let (family, guests) = (Family::new(), [[1, 2], [1, 3]]);
    for (review, is_fellow_out) in [(Scope::Named, false), (Scope::WithInvite, true)] {
        let [suspension, review] = [Scope::Suspending, review].map(|scope| [family.expel_with(scope, 0, &[1, 2])]);
        let mut set = Expulsions::default();
        set.merge(&family.0, &suspension);
        assert_eq!(guests.map(|it| set.suspended_under(&family.line(&it))), [None, Some(identity(1).id())]);
        assert_eq!([&review, &suspension].map(|it| set.merge(&family.0, it).len()), [1, 0]);
        let set = Expulsions::load(&family.0, set.stored());
        assert_eq!(guests.map(|it| set.expeller(&family.line(&it)).is_some()), [true, is_fellow_out]);
        assert_eq!((set.ids().len(), set.to_review(identity(0).id()).count()), (1, 0));
    }
}

#[test]
fn a_suspension_is_lifted_by_nobody_below_its_signer_and_takes_no_other_expulsion_with_it() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let suspension = family.expel_with(Scope::Suspending, 0, &[1, 2]);
    set.merge(&family.0, &[suspension, family.expel(1, &[1, 2]), family.expel(3, &[1, 3, 4])]);
    assert!(set.expeller(&family.line(&[1, 3])).is_some());
    set.merge(&family.0, &[family.expel(0, &[1, 2])]);
    assert_eq!([&[1, 3][..], &[1, 3, 4]].map(|it| set.expeller(&family.line(it)).is_some()), [false, true]);
}

#[test]
fn a_key_is_barred_from_the_older_invites_below_its_expeller_and_from_no_other() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let older = set.filter();
    // The second takes a branch that the key was in.
    set.merge(&family.0, &[family.expel_with(Scope::WithInvite, 1, &[1, 2, 3]), family.expel(1, &[1, 2])]);
    let bars = |key, filter, maker: &[u32]| {
        set.unpardoned(Entrant { maker: Some(&family.line(maker)), ..entrant(key, filter, None) }).is_some()
    };
    assert!(bars(3, older, &[1]) && bars(3, older, &[1, 4]));
    assert!(!bars(3, set.filter(), &[1]) && !bars(3, older, &[]) && !bars(3, older, &[5]) && !bars(6, older, &[1]));
}

#[test]
fn no_older_invite_passes_for_a_pardon_and_each_later_one_does_whatever_the_clocks_say() {
    let (family, mut set, mut rng) = (Family::new(), Expulsions::default(), wire::Rng::with_seed(1));
    let mut invites = vec![(0, None)];
    // The first forty go with their signer.
    let lines = (100..140).map(|guest| vec![1, guest]).chain((1..80).map(|guest| vec![guest]));
    for line in lines {
        let (by, guest, lineage) = (line.len() as u32 - 1, line[line.len() - 1], family.line(&line));
        let target = (lineage.branch().unwrap(), Some(lineage.peer()));
        let stamp = set.stamp(&identity(by), lineage.inviter().unwrap(), target, rng.u32(..1000)).unwrap();
        set.merge(&family.0, &[stamp, family.expel(by, &line)]);
        for &(filter, date) in &invites {
            assert!([date, None].iter().all(|date| set.unpardoned(entrant(guest, filter, *date)).is_some()));
        }
        invites.push((set.filter(), set.last_date()));
        assert!(set.unpardoned(entrant(guest, set.filter(), set.last_date())).is_none());
    }
}

#[test]
fn nor_does_one_if_the_expulsion_has_no_stamp() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    for guest in 1..60 {
        let older = entrant(guest, set.filter(), set.last_date());
        set.merge(&family.0, &[family.expel(0, &[guest])]);
        assert!(set.unpardoned(older).is_some());
    }
    let later = |guest| Entrant { follows_undated: true, ..entrant(guest, set.filter(), set.last_date()) };
    assert!((1..60).all(|guest| set.unpardoned(later(guest)).is_none()));
}

/// As a maker of protocol 22 writes it, to whom a stamp is an expulsion like any other.
fn undated_filter(set: &Expulsions) -> u64 {
    pardons::filter_of(set.all.values())
}

fn expel_with_a_stamp(set: &mut Expulsions, family: &Family, guest: u32) {
    let lineage = family.line(&[guest]);
    let target = (lineage.branch().unwrap(), Some(lineage.peer()));
    let stamp = set.stamp(&identity(0), lineage.inviter().unwrap(), target, 0).unwrap();
    set.merge(&family.0, &[stamp, family.expel(0, &[guest])]);
}

#[test]
fn an_undated_invite_pardons_though_an_expulsion_that_its_maker_knew_has_gone_with_its_signer() {
    let (family, mut set, mut newcomer) = (Family::new(), Expulsions::default(), Expulsions::default());
    set.merge(&family.0, &[family.expel(1, &[1, 2])]);
    let older = undated_filter(&set);
    set.merge(&family.0, &[family.expel(0, &[3])]);
    let later = undated_filter(&set);
    set.merge(&family.0, &[family.expel(0, &[1])]);
    newcomer.merge(&family.0, &Vec::from_iter(set.except(&[])));
    for set in [set, newcomer] {
        assert_eq!([older, later].map(|it| set.unpardoned(entrant(3, it, None)).is_none()), [false, true]);
    }
}

#[test]
fn an_undated_invite_pardons_the_twelve_before_it_and_none_after() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let mut filters = vec![0];
    for guest in 1..=40 {
        expel_with_a_stamp(&mut set, &family, guest);
        filters.push(undated_filter(&set));
    }
    let pardons = |guest: usize, filter| set.unpardoned(entrant(guest as u32, filter, None)).is_none();
    assert!((1..=12).all(|guest| pardons(guest, filters[12])));
    assert!((1..=40).all(|guest| filters[..guest].iter().all(|&older| !pardons(guest, older))));
}

#[test]
fn a_peer_that_signs_without_end_pushes_out_nobody_elses_and_goes_with_all_of_its_own() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    set.merge(&family.0, &[family.expel(0, &[6]), family.expel(1, &[1, 7])]);
    let (spammer, key) = (family.line(&[1, 2]), identity(2));
    let spam = (0..MAX_EXPULSIONS as u32 + 20).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
    set.merge(&family.0, &spam.collect::<Vec<_>>());
    assert_eq!(set.ids().len(), MAX_EXPULSIONS);
    assert!([&[6][..], &[1, 7]].iter().all(|peers| set.expeller(&family.line(peers)).is_some()));
    set.merge(&family.0, &[family.expel(1, &[1, 2])]);
    assert_eq!(set.ids().len(), 3);
}

#[test]
fn a_guest_of_a_shared_invite_does_not_push_out_what_a_fellow_guest_signed() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let guests = Vec::from_iter(10..30);
    set.merge(&family.0, &Vec::from_iter(guests.iter().map(|&guest| family.expel(1, &[1, guest]))));
    let (spammer, key) = (family.line(&[2]), identity(2));
    let spam = (0..2 * MAX_EXPULSIONS as u32).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
    set.merge(&family.0, &Vec::from_iter(spam));
    assert!(guests.iter().all(|&guest| set.expeller(&family.line(&[1, guest])).is_some()));
}

#[test]
fn a_guest_cannot_undo_an_expulsion_by_covering_it_and_then_pushing_out_its_own() {
    let family = Family::new();
    let (guest, key) = (family.line(&[1]), identity(1));
    let covers = [family.expel(1, &[1, 2]), Expulsion::sign(&key, &guest, identity(1001).id(), None)];
    let spam = (0..MAX_EXPULSIONS as u32 + 20).map(|n| Expulsion::sign(&key, &guest, identity(5000 + n).id(), None));
    let spam = Vec::from_iter(spam);
    for (expelled, is_first) in [(&[1, 2][..], true), (&[1, 2], false), (&[1, 2, 3], true), (&[1, 2, 3], false)] {
        let (mut set, mut others) = (Expulsions::default(), Expulsions::default());
        let founders = [family.expel(0, expelled)];
        set.merge(&family.0, if is_first { &founders } else { &covers });
        others.merge(&family.0, if is_first { &covers } else { &founders });
        set.merge(&family.0, &Vec::from_iter(others.except(&set.ids())));
        set.merge(&family.0, &spam);
        assert!(set.all.values().any(|it| it.signed.by == identity(0).id()), "{expelled:?}, first: {is_first}");
        assert!(set.expeller(&family.line(expelled)).is_some());
    }
}

/// Each peer of a world of 40,000 was invited by an earlier one, drawn at random.
#[test]
fn a_large_world_keeps_as_many_as_a_small_one() {
    let (family, mut rng) = (Family::new(), wire::Rng::with_seed(1));
    let inviters = Vec::from_iter((0..40_000).map(|peer| rng.u32(..peer.max(1))));
    let line = |peer| {
        let mut line = Vec::from_iter(
            std::iter::successors(Some(peer), |&it| Some(inviters[it as usize])).take_while(|&it| it > 0),
        );
        line.reverse();
        line
    };
    // None of them has invited anybody, so no expulsion covers another.
    let guests = (1..40_000).rev().filter(|peer| !inviters.contains(peer)).take(MAX_EXPULSIONS);
    let wide = Vec::from_iter(guests.map(|guest| family.expel(inviters[guest as usize], &line(guest))));
    let (maker, key) = (family.line(&Vec::from_iter(1..64)), identity(63));
    let deep =
        Vec::from_iter((0..MAX_EXPULSIONS as u32).map(|n| Expulsion::sign(&key, &maker, identity(n).id(), None)));
    for all in [wide, deep] {
        let mut set = Expulsions::default();
        set.merge(&family.0, &all);
        assert_eq!(set.ids().len(), MAX_EXPULSIONS);
        let record = encode(&set.stored());
        assert!(record.len() < 1 << 20);
        assert_eq!(Expulsions::load(&family.0, wire::decode(&record).unwrap()).digest(), set.digest());
    }
}

#[test]
fn long_lineages_take_no_more_room_and_are_passed_on_last() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let (spammer, key) = (family.line(&Vec::from_iter(1..60)), identity(59));
    let spam = (0..100).map(|n| Expulsion::sign(&key, &spammer, identity(n).id(), None));
    set.merge(&family.0, &Vec::from_iter(spam.chain([family.expel(1, &[1, 70])])));
    let kept = Vec::from_iter(set.except(&[]));
    assert!(encoded_len(&set.stored()) < 1 << 20 && kept[0].by == identity(1).id());
}

/// Peer 2 signs for makers whose lineages have only its own in common.
fn of_separate_lines(family: &Family, count: u32, links: u32) -> Vec<Expulsion> {
    let line = |n: u32| Vec::from_iter([2].into_iter().chain((0..=links).map(|step| 2000 + 100 * n + step)));
    (0..count).map(|n| family.expel(2, &line(n))).collect()
}

#[test]
fn lineages_that_share_nothing_take_no_more_room_and_push_out_nobody_elses() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let guests = Vec::from_iter((100..1040).map(|guest| [1, 3, 4, 5, 6, 7, 8, guest]));
    set.merge(&family.0, &Vec::from_iter(guests.iter().map(|it| family.expel(8, it))));
    set.merge(&family.0, &of_separate_lines(&family, 84, 60));
    assert!(set.ids().len() < MAX_EXPULSIONS && encoded_len(&set.stored()) < 1 << 20);
    assert!(guests.iter().all(|it| set.expeller(&family.line(it)).is_some()));
}

#[test]
fn all_of_the_founders_are_kept_whatever_their_lineages_and_leave_the_others_their_room() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    let line = |n: u32| Vec::from_iter((0..=60).map(|step| 50_000 + 100 * n + step));
    set.merge(&family.0, &Vec::from_iter((0..84).map(|n| family.expel(0, &line(n)))));
    set.merge(&family.0, &of_separate_lines(&family, 10, 60));
    assert_eq!(set.ids().len(), 94);
    assert_eq!(Expulsions::load(&family.0, set.stored()).digest(), set.digest());
}

/// Peer 3, a guest of peer 1, expels two. Then each of 1,024 keys signs one expulsion.
fn a_fellows_expulsions_outlast(lineage_of: impl Fn(u32) -> Lineage) -> bool {
    let (family, mut set, expelled) = (Family::new(), Expulsions::default(), [[1, 3, 4], [1, 3, 5]]);
    set.merge(&family.0, &expelled.map(|it| family.expel(3, &it)));
    let sign = |key| Expulsion::sign(&identity(key), &lineage_of(key), identity(9).id(), None);
    let spam = (5000..).take(MAX_EXPULSIONS).map(sign);
    set.merge(&family.0, &Vec::from_iter(spam));
    expelled.iter().all(|it| set.expeller(&family.line(it)).is_some())
}

#[test]
fn a_guest_who_makes_an_invite_for_each_of_its_keys_does_not_push_out_what_a_fellow_signed() {
    let (family, guest) = (Family::new(), identity(2));
    let lineage = family.line(&[1, 2]);
    assert!(a_fellows_expulsions_outlast(|key| {
        let invite = identity(key + 5000);
        lineage.admit(&family.0, lineage.grant(&guest, invite.id()), &invite, identity(key).id()).unwrap()
    }));
}

#[test]
#[should_panic(expected = "known issue K68: they are pushed out")]
fn nor_does_one_who_brings_its_keys_by_the_invite_that_both_came_by() {
    let family = Family::new();
    assert!(a_fellows_expulsions_outlast(|key| family.line(&[1, key])), "known issue K68: they are pushed out");
}

#[test]
#[should_panic(expected = "known issue 252: fewer are kept")]
fn as_many_are_kept_whatever_their_lineages() {
    let (family, mut set) = (Family::new(), Expulsions::default());
    set.merge(&family.0, &of_separate_lines(&family, MAX_EXPULSIONS as u32, 5));
    assert_eq!(set.ids().len(), MAX_EXPULSIONS, "known issue 252: fewer are kept");
}
