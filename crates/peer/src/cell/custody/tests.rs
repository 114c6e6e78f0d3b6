use group::{ChunkList, LogSnapshot};

use super::*;

const WARD: CellId = CellId(1);

/// The custody after each of `promisers` has promised a log with these voters.
fn after(voters: &[(MemberId, PeerId)], promisers: &[(MemberId, PeerId)]) -> Custody {
    let (mut custody, planted) = (Custody::default(), Planted::default());
    custody.obey(WARD, ThawCommand::Begin, planted);
    let rank = LogSnapshot::first(Configuration::of_voters(&[]), Bytes::new(), ChunkList::default()).rank();
    let manifest = Manifest {
        rank,
        voters: voters.into(),
        renounced: Vec::new(),
        contents: Contents::default(),
        clock: Bytes::new(),
    };
    for &(member, voter) in promisers {
        let promise = Box::new(Promise { round: Round(0), member, epoch: Epoch(1), manifest: manifest.clone() });
        custody.obey(WARD, ThawCommand::Promise { voter, promise, is_deposited: true }, planted);
    }
    custody
}

fn has_won(voters: &[(MemberId, PeerId)], promisers: &[(MemberId, PeerId)]) -> bool {
    after(voters, promisers).thaws[&WARD].winner(Planted::default()).is_some()
}

#[test]
fn a_voter_that_is_named_twice_counts_for_nothing() {
    let three = [1, 2, 3].map(|n| (MemberId(n.into()), PeerId([n; 32])));
    assert!(has_won(&three, &three));
    assert!(!has_won(&[three[0]; 3], &three[..1]));
    let one_key = three.map(|(member, _)| (member, three[0].1));
    assert!(!has_won(&one_key, &one_key));
}

fn promise(custody: &mut Custody, (member, voter): (MemberId, PeerId), change: impl FnOnce(&mut Manifest)) -> bool {
    let mut manifest = custody.thaws[&WARD].best.clone().unwrap();
    change(&mut manifest);
    let promise = Box::new(Promise { round: Round(0), member, epoch: Epoch(1), manifest });
    custody.obey(WARD, ThawCommand::Promise { voter, promise, is_deposited: false }, Planted::default());
    custody.thaws[&WARD].winner(Planted::default()).is_some()
}

#[test]
fn a_promise_that_another_knows_to_be_renounced_counts_only_once_it_is_made_anew() {
    let four = [1, 2, 3, 4].map(|n| (MemberId(n.into()), PeerId([n; 32])));
    let mut custody = after(&four, &four[..3]);
    assert!(!promise(&mut custody, four[3], |it| it.renounced = vec![(four[0].0, 2)]));
    assert!(!promise(&mut custody, four[0], |it| it.renounced = vec![(four[0].0, 1)]));
    assert!(promise(&mut custody, four[0], |it| it.renounced = vec![(four[0].0, 2)]));
}

#[test]
fn a_best_log_that_is_a_change_behind_needs_a_quorum_of_the_later_voters_too() {
    let five = [1, 2, 3, 4, 5].map(|n| (MemberId(n.into()), PeerId([n; 32])));
    let mut custody = after(&five, &five[1..]);
    custody.thaws.get_mut(&WARD).unwrap().hear_of(Electorate { config: Index(9), voters: five[..4].into() });
    assert!(!promise(&mut custody, five[1], |_| {}));
    assert!(promise(&mut custody, five[0], |_| {}));
}

#[test]
fn a_claim_binds_its_voter_through_later_rounds_and_counts_only_once_it_is_believed() {
    let three = [1, 2, 3].map(|n| (MemberId(n.into()), PeerId([n; 32])));
    let (mut custody, planted) = (after(&three[..2], &three[..2]), Planted::default());
    let manifest = Manifest { voters: three.into(), ..custody.thaws[&WARD].best.clone().unwrap() };
    let (config, (member, peer)) = (manifest.rank.config, three[2]);
    let promise = Promise { round: Round(0), member, epoch: Epoch(1), manifest };
    let claim = Claim { voter: Contact::new(peer, crate::cell::NOWHERE), promise };
    custody.obey(WARD, ThawCommand::Claim(Box::new(claim)), planted);
    for &voter in &three[..2] {
        custody.obey(WARD, ThawCommand::Release { round: Round(0), voter }, planted);
    }
    let report = custody.report(WARD, planted);
    assert_eq!(three.map(|voter| report.frees(voter, config, Round(0))), [true, true, false]);
    assert!(!report.holds(member));
    custody.obey(WARD, ThawCommand::Believe(peer), planted);
    assert!(custody.report(WARD, planted).holds(member));
}

#[test]
fn of_two_custodians_logs_each_fills_the_gaps_of_the_other() {
    let (voter, planted) = ((MemberId(1), PeerId([1; 32])), Planted::default());
    let [one, other] = ["one", "other"].map(|page| wire::Blob::Bytes(page.into()).name());
    let with = |has, lacks| Contents { snapshot: Vec::new(), chunks: vec![has], gaps: vec![lacks] };
    let mut custody = after(&[voter], &[voter]);
    let thaw = custody.thaws.get_mut(&WARD).unwrap();
    let best = thaw.best.as_mut().unwrap();
    best.contents = with(one, other);
    let (to, best) =
        (Bond { custodian: CellId(0), round: thaw.round }, Manifest { contents: with(other, one), ..best.clone() });
    custody.obey(
        WARD,
        ThawCommand::Adopt(Box::new(Parcel {
            to,
            promised: Vec::new(),
            epoch: Epoch(1),
            best,
            latest: Electorate::default(),
        })),
        planted,
    );
    assert_eq!(custody.thaws[&WARD].best.as_ref().unwrap().contents.gaps, []);
}

#[test]
fn a_report_shows_no_member_id() {
    let voter = (MemberId(0x1234_5678_9abc_def0), PeerId([1; 32]));
    let report = after(&[voter], &[voter]).report(WARD, Planted::default());
    assert!(report.holds(voter.0) && !encode(&report).windows(8).any(|it| *it == encode(&voter.0)[..]));
}
