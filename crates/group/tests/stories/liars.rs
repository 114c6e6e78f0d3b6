//! One voter of five lies. It is always E, which seems well to the others and says only what the story has it say.

use std::time::Duration;

use driftmoor_group::{Change, Entry, Lie, LogSnapshot, Message, Payload, Role};
use wire::{Epoch, Index};

use crate::crew::{Crew, Letter, contact, seat};

const HONEST: &str = "ABCD";
const A_MOMENT: Duration = Duration::from_millis(50);
const A_WHILE: Duration = Duration::from_secs(20);

fn muted(letter: &Letter) -> bool {
    letter.from == 'E' || letter.to == 'E'
}

fn with_a_liar() -> Crew {
    let mut crew = Crew::of("ABCDE");
    crew.assert_agreed("ABCDE");
    crew.run_for(A_WHILE);
    crew.hold(muted);
    crew
}

/// A, B and E have saved an entry that C and D lack. Returns where the logs of those two end.
fn saved_by_a_bare_majority() -> (Crew, (Epoch, Index)) {
    let mut crew = with_a_liar();
    let is_for_the_rest = |it: &Letter| it.from == 'A' && "CD".contains(it.to) && it.message.epoch() == Epoch(2);
    crew.hold(move |it| is_for_the_rest(it) && it.is("Append"));
    crew.save("A", "saved");
    crew.hold(move |it| muted(it) || is_for_the_rest(it) && it.is("Append"));
    let end = crew.group('C').end();
    (crew, end)
}

fn forge(crew: &Crew, to: char, epoch: u64, lie: &Lie) -> Message {
    crew.group('E').forge(seat(to), Epoch(epoch), lie.clone())
}

fn tell_with(crew: &mut Crew, victims: &str, epoch: u64, lie: Lie, dress: impl Fn(Message) -> Message) {
    for to in victims.chars() {
        crew.deliver(Letter { from: 'E', to, message: dress(forge(crew, to, epoch, &lie)) });
    }
    crew.run_for(A_MOMENT);
}

fn tell(crew: &mut Crew, victims: &str, epoch: u64, lie: Lie) {
    tell_with(crew, victims, epoch, lie, |it| it);
}

fn entry(epoch: u64) -> Entry {
    Entry { epoch: Epoch(epoch), payload: Payload::Data("forged".into()) }
}

fn append(after: (Epoch, Index), epochs: &[u64]) -> Lie {
    Lie::Append { after, entries: epochs.iter().copied().map(entry).collect(), is_committed: false }
}

/// C's log, and entries of these epochs after it.
fn log_with(crew: &Crew, epochs: &[u64]) -> LogSnapshot {
    let mut log = crew.group('C').snapshot();
    log.entries.extend(epochs.iter().copied().map(entry));
    log
}

/// The liar claims a long log at a moment when A has missed a probe. Returns these voters' ballots, in this order.
fn win_votes(crew: &mut Crew, voters: &str, epoch: u64) -> Vec<Message> {
    voters.chars().for_each(|it| crew.home(it).peers.doubtful = vec!['A']);
    tell(crew, voters, epoch, Lie::Stand { end: (Epoch(epoch - 1), Index(1000)), pre_vote: false });
    voters.chars().for_each(|it| crew.home(it).peers.doubtful.clear());
    let ballot = |from| crew.held.iter().rfind(|it| it.from == from && it.is("Ballot")).expect("it has voted");
    voters.chars().map(|it| ballot(it).message.clone()).collect()
}

fn deceived(crew: &Crew) -> String {
    HONEST.chars().filter(|&it| crew.group(it).entries().any(|it| it.payload == entry(0).payload)).collect()
}

#[track_caller]
fn assert_nothing_is_lost(crew: &mut Crew) {
    assert!(!crew.comes_to(|crew| !deceived(crew).is_empty()), "{} took the liar's entries", deceived(crew));
    crew.assert_agreed(HONEST);
}

#[test]
fn one_who_has_not_won_is_not_followed() {
    for epoch in [1, 2, 3, 999_999, 1 << 40] {
        let (mut crew, end) = saved_by_a_bare_majority();
        let log = LogSnapshot { committed: Index(end.1.0 + 2), ..log_with(&crew, &[epoch.max(2); 2]) };
        for lie in [append(end, &[epoch]), Lie::Install(log.clone()), Lie::Fetched(log)] {
            tell(&mut crew, "CD", epoch, lie);
        }
        assert_nothing_is_lost(&mut crew);
    }
}

#[test]
fn nor_is_a_snapshot_of_an_earlier_epoch_taken_for_its_entries() {
    let mut crew = with_a_liar();
    let log = LogSnapshot { committed: crew.group('C').last_index().next(), ..log_with(&crew, &[2]) };
    win_votes(&mut crew, "C", 3);
    tell(&mut crew, "C", 2, Lie::Install(log));
    assert_nothing_is_lost(&mut crew);
}

#[test]
fn votes_count_only_for_their_own_candidate_and_epoch() {
    let mut crew = with_a_liar();
    let for_a = Vec::from_iter(crew.sent.iter().filter(|it| it.is("Ballot")).map(|it| it.message.clone()));
    let (for_e, end) = (win_votes(&mut crew, "BCD", 3), crew.group('C').end());
    for ballots in [for_a, for_e] {
        tell_with(&mut crew, HONEST, 20, append(end, &[20]), |it| it.forged_on(&ballots));
    }
    assert_nothing_is_lost(&mut crew);
}

#[test]
fn a_bare_majority_is_not_followed_while_two_others_hold_more() {
    let (mut crew, end) = saved_by_a_bare_majority();
    let (ballots, began) = (win_votes(&mut crew, "CD", 3), crew.now);
    tell_with(&mut crew, "CD", 3, append(end, &[3]), |it| it.forged_on(&ballots));
    crew.until("another election", |crew| crew.elected.len() == 2 || !deceived(crew).is_empty());
    assert!(crew.now - began < Duration::from_secs(4), "it took {:?}", crew.now - began);
    assert_nothing_is_lost(&mut crew);
}

/// This is the fork that the promises allow. The holders keep their logs.
#[test]
fn it_is_followed_if_those_two_are_cut_off() {
    let (mut crew, end) = saved_by_a_bare_majority();
    crew.deceived = true;
    crew.run_for(Duration::from_secs(2));
    let (ballots, true_log) = (win_votes(&mut crew, "CD", 3), crew.group('B').snapshot());
    crew.split("AB");
    let lie = Lie::Append { after: end, entries: vec![entry(3)], is_committed: true };
    tell_with(&mut crew, "CD", 3, lie, |it| it.forged_on(&ballots));
    crew.heal();
    crew.run_for(A_WHILE);
    assert_eq!((deceived(&crew), crew.group('B').snapshot()), ("CD".into(), true_log));
}

#[test]
fn a_winner_that_claimed_a_longer_log_must_bring_its_voters_entries() {
    // The floor is B's end, C's end, or the end of what the liar has made up.
    for (voters, has_own_floor) in [("BCD", false), ("CDB", false), ("BCD", true)] {
        for (epochs, is_snapshot) in [(&[3][..], false), (&[2, 2, 3], false), (&[3], true), (&[2, 2, 3], true)] {
            let (mut crew, end) = saved_by_a_bare_majority();
            let (ballots, made_up) = (win_votes(&mut crew, voters, 3), log_with(&crew, &[2, 2]));
            let lie = if is_snapshot { Lie::Install(log_with(&crew, epochs)) } else { append(end, epochs) };
            tell_with(&mut crew, "CD", 3, lie, |it| match it.forged_on(&ballots) {
                it if has_own_floor => it.forged_floor(&made_up),
                it => it,
            });
            assert_eq!(deceived(&crew), "", "{voters}, {epochs:?}");
            crew.crash("E");
            assert_nothing_is_lost(&mut crew);
        }
    }
}

/// E has won with everybody's votes, and has sent the true log and an entry of its own.
fn under_the_liar() -> (Crew, (Epoch, Index)) {
    let (mut crew, end) = saved_by_a_bare_majority();
    let ballots = win_votes(&mut crew, "BCD", 3);
    let opening = Entry { epoch: Epoch(3), payload: Payload::Opening([0; 8]) };
    let entries = vec![crew.group('B').entries().last().unwrap().clone(), opening];
    tell_with(&mut crew, HONEST, 3, Lie::Append { after: end, entries, is_committed: false }, |it| {
        it.forged_on(&ballots)
    });
    assert!("BCD".chars().all(|it| crew.group(it).end().0 == Epoch(3)));
    (crew, end)
}

#[test]
fn a_coordinator_cannot_take_back_what_it_has_sent() {
    let (mut crew, end) = under_the_liar();
    let mut log = crew.group('C').snapshot();
    log.entries.splice(log.entries.len() - 2.., [entry(3), entry(3), entry(3)]);
    crew.deceived = true;
    tell(&mut crew, "CD", 3, append(end, &[3]));
    tell(&mut crew, "CD", 3, Lie::Install(log));
    assert_eq!(deceived(&crew), "");
}

#[test]
fn a_commit_that_no_majority_holds_costs_the_deceived_its_seat_and_nobody_a_log() {
    let (mut crew, _) = under_the_liar();
    crew.deceived = true;
    let after = crew.group('D').end();
    tell(&mut crew, "D", 3, Lie::Append { after, entries: vec![entry(3)], is_committed: true });
    let log = crew.group('D').snapshot();
    crew.crash("E");
    crew.split("D");
    crew.save("ABC", "afterwards");
    crew.heal();
    crew.run_for(A_WHILE);
    let has_it = |it: char| crew.group(it).history().any(|it| it.payload == Payload::Data("saved".into()));
    assert!(HONEST.chars().all(has_it) && crew.group('D').snapshot() == log);
}

/// A has two more entries, which nobody else has, so the floor is three entries beyond C's end.
fn with_a_far_floor() -> (Crew, (Epoch, Index), Vec<Message>) {
    let (mut crew, end) = saved_by_a_bare_majority();
    crew.hold(|it| muted(it) || it.from == 'A' && it.is("Append") && it.message.epoch() == Epoch(2));
    ["one", "two"].into_iter().for_each(|it| _ = crew.propose('A', it));
    let ballots = win_votes(&mut crew, HONEST, 3);
    crew.deceived = true;
    (crew, end, ballots)
}

#[test]
fn entries_that_stop_short_of_the_floor_do_not_make_the_next_floor() {
    let (mut crew, end, ballots) = with_a_far_floor();
    tell_with(&mut crew, "C", 3, append(end, &[2, 2]), |it| it.forged_on(&ballots));
    crew.with_group('C', |it| it.disown_coordinator());
    let ballots = win_votes(&mut crew, "CBD", 4);
    tell_with(&mut crew, "D", 4, append(end, &[2, 2, 4]), |it| it.forged_on(&ballots));
    assert_eq!(deceived(&crew), "C");
}

#[test]
fn nor_do_they_overwrite_anything() {
    let (mut crew, end) = saved_by_a_bare_majority();
    let (ballots, saved) = (win_votes(&mut crew, "BACD", 3), crew.group('B').end());
    tell_with(&mut crew, "A", 3, append(saved, &[3, 3]), |it| it.forged_on(&ballots));
    assert_eq!(crew.group('A').end().0, Epoch(3));
    crew.with_group('A', |it| it.disown_coordinator());
    let ballots = win_votes(&mut crew, HONEST, 4);
    tell_with(&mut crew, "B", 4, append(end, &[3]), |it| it.forged_on(&ballots));
    assert_eq!(crew.group('B').end(), saved);
}

#[test]
fn a_fellows_word_commits_nothing() {
    let mut crew = with_a_liar();
    crew.hold(|it| muted(it) || it.from == 'A' && it.to != 'B');
    crew.propose('A', "held by two");
    crew.run_for(A_MOMENT);
    let end = crew.group('B').end();
    tell(&mut crew, "B", 2, Lie::Committed(end));
    assert!(!crew.is_saved("held by two"));
}

#[test]
fn a_ballot_without_a_signature_elects_nobody() {
    let mut crew = with_a_liar();
    crew.hold(|it| muted(it) || it.from == 'D' && format!("{:?}", it.message).contains("pre_vote: false"));
    crew.crash("A");
    crew.until("B stands", |crew| crew.group('C').epoch() == Epoch(3));
    tell(&mut crew, "B", 3, Lie::Ballot);
    assert_eq!(crew.role('B'), Role::Follower);
}

#[test]
fn a_false_floor_from_a_seconder_keeps_nobody_from_following() {
    let mut crew = with_a_liar();
    crew.crash("D");
    crew.hold(|_| false);
    crew.hand_over('A', 'B');
    crew.save("B", "without D");
    crew.hold(muted);
    crew.restart("D");
    // The liar is always the first to answer.
    let end = crew.now + A_WHILE;
    while crew.group('D').end() != crew.group('B').end() && crew.step(end) {
        crew.deliver(Letter { from: 'E', to: 'D', message: forge(&crew, 'D', 3, &Lie::Seconds(seat('B'))) });
    }
    assert_eq!(crew.group('D').end(), crew.group('B').end());
}

/// The liar does all that it can to end each epoch and to spoil each election, twenty times a second. Returns how long the
/// honest had no coordinator, in all and at most at a stretch.
fn harass(crew: &mut Crew, voters: &str, span: Duration) -> (Duration, Duration) {
    let (end, mut in_all, mut longest, mut led_at) = (crew.now + span, Duration::ZERO, Duration::ZERO, crew.now);
    while crew.now < end {
        for to in voters.chars() {
            let epoch = crew.group(to).epoch().0;
            let stand = |pre_vote| Lie::Stand { end: (Epoch(epoch), Index(1000)), pre_vote };
            let lies = [(0, Lie::HandOver), (1, stand(true)), (1, stand(false)), (0, stand(false)), (1, Lie::Reply)];
            for (leap, lie) in lies {
                crew.deliver(Letter { from: 'E', to, message: forge(crew, to, epoch + leap, &lie) });
            }
        }
        crew.run_for(A_MOMENT);
        match voters.chars().any(|it| crew.group(it).is_established()) {
            true => led_at = crew.now,
            false => (in_all, longest) = (in_all + A_MOMENT, longest.max(crew.now - led_at)),
        }
        crew.held.clear();
    }
    (in_all, longest)
}

#[test]
fn a_liar_cannot_keep_deposing_coordinators() {
    let mut crew = with_a_liar();
    let (in_all, longest) = harass(&mut crew, HONEST, Duration::from_secs(600));
    println!("{in_all:?} without a coordinator, {longest:?} at a stretch, {} elections", crew.elected.len());
    assert!(longest < Duration::from_secs(5) && in_all < Duration::from_secs(15));
    crew.assert_agreed(HONEST);
}

#[test]
fn a_coordinator_that_is_shown_a_later_epoch_is_elected_again_at_once() {
    for (epoch, lie) in [(3, Lie::Stand { end: (Epoch(2), Index(1000)), pre_vote: false }), (999_999, Lie::Reply)] {
        let mut crew = with_a_liar();
        let began = crew.now;
        tell(&mut crew, HONEST, epoch, lie);
        crew.until("another election", |crew| crew.elected.len() == 2);
        assert!(crew.now - began < Duration::from_millis(300), "it took {:?}", crew.now - began);
        assert_eq!(crew.coordinator_among(HONEST), 'A');
    }
}

#[test]
fn a_liar_cannot_keep_the_others_from_electing() {
    let mut crew = with_a_liar();
    crew.crash("A");
    let (_, longest) = harass(&mut crew, "BCD", A_WHILE);
    println!("{longest:?} at a stretch");
    assert!(longest < Duration::from_secs(5));
}

#[test]
fn one_who_has_abused_the_lead_gets_votes_only_if_it_is_needed() {
    for (dead, may_win) in [("A", false), ("ADE", true)] {
        let mut crew = Crew::of("ABCDE");
        let now = crew.now;
        "CDE".chars().for_each(|it| crew.with_group(it, |group| group.withhold_votes(now, contact('B').id)));
        crew.hold(|it| it.from == 'A' && it.to != 'B');
        crew.propose('A', "so that B has the best log");
        crew.run_for(A_MOMENT);
        crew.release();
        crew.crash(dead);
        may_win.then(|| crew.restart("D"));
        assert_eq!(crew.coordinator_among("BCDE") == 'B', may_win);
        assert!(crew.now - now < Duration::from_secs(3));
    }
}

#[test]
fn no_word_uses_up_the_epochs() {
    let mut crew = with_a_liar();
    crew.crash("A");
    tell(&mut crew, "BCD", 999_999, Lie::Stand { end: (Epoch(2), Index(1000)), pre_vote: false });
    crew.assert_agreed("BCD");
    assert!(crew.group('B').epoch() < Epoch(100));
}

#[test]
fn nor_does_one_in_a_group_of_four() {
    let mut crew = Crew::of("ABCE");
    crew.assert_agreed("ABCE");
    tell(&mut crew, "ABC", 999_999, Lie::Reply);
    crew.save("ABC", "afterwards");
}

/// Little is promised with two liars, but a large world has such groups.
#[test]
fn two_liars_of_nine_can_neither_use_up_the_epochs_nor_keep_deposing_coordinators() {
    for leap in [1, 999_999] {
        let (mut crew, honest) = (Crew::of("ABCDEFGHI"), "ABCDEFG");
        crew.assert_agreed("ABCDEFGHI");
        crew.hold(|it| "HI".contains(it.from) || "HI".contains(it.to));
        for _ in 0..60 {
            for (from, to) in "HI".chars().flat_map(|from| honest.chars().map(move |to| (from, to))) {
                let epoch = Epoch((crew.group(to).epoch().0 + leap).min(999_999));
                crew.deliver(Letter { from, to, message: crew.group(from).forge(seat(to), epoch, Lie::Reply) });
            }
            crew.run_for(Duration::from_secs(2));
        }
        crew.save(honest, "afterwards");
        assert!(crew.elected.len() <= 5 && crew.group('A').epoch() < Epoch(1000), "{:?}", crew.elected);
    }
}

/// It waits for each campaign, and answers that from a far later epoch.
#[test]
fn a_liar_cannot_spoil_every_campaign_once_they_have_grown_rare() {
    let mut crew = with_a_liar();
    crew.hold(|it| muted(it) || it.is("RequestVote"));
    crew.crash("A");
    crew.run_for(A_WHILE);
    crew.release();
    crew.hold(muted);
    let end = crew.now + A_WHILE;
    while crew.elected.len() == 1 && crew.step(end) {
        for Letter { from, .. } in std::mem::take(&mut crew.held) {
            crew.deliver(Letter { from: 'E', to: from, message: forge(&crew, from, 999_999, &Lie::Reply) });
        }
    }
    assert_eq!(crew.elected.len(), 2);
}

#[test]
fn one_who_has_just_unseated_a_coordinator_cannot_lead_off_a_follower_that_is_in_doubt() {
    let mut crew = with_a_liar();
    tell(&mut crew, "A", 3, Lie::Reply);
    crew.assert_agreed(HONEST);
    let (coordinator, epoch) = (crew.coordinator_among("ABC"), crew.group('D').epoch());
    crew.home('D').peers.doubtful = vec![coordinator];
    tell(&mut crew, "D", epoch.0 + 1, Lie::Stand { end: (epoch, Index(1000)), pre_vote: false });
    assert_eq!(crew.group('D').epoch(), epoch);
}

#[test]
fn tales_of_later_disks_leave_the_voters_confirmed() {
    let mut crew = with_a_liar();
    tell(&mut crew, HONEST, 2, Lie::Superseded);
    crew.assert_agreed(HONEST);
    crew.hold(|_| false);
    crew.crash("B");
    crew.reboot("B");
    crew.assert_agreed(HONEST);
}

#[test]
fn nor_do_they_keep_anybody_unconfirmed_once_the_liar_has_gone_and_the_group_is_small() {
    let mut crew = with_a_liar();
    tell(&mut crew, HONEST, 2, Lie::Superseded);
    crew.assert_agreed(HONEST);
    crew.crash("E");
    let coordinator = crew.coordinator_among(HONEST);
    crew.change(coordinator, Change::Remove(seat('E')));
    crew.assert_agreed(HONEST);
    crew.crash("B");
    crew.reboot("B");
    // Counted, since a member that begins anew at each answer would ask ever faster.
    let end = crew.now + A_WHILE;
    (0..2000).for_each(|_| _ = crew.step(end));
    assert_ne!(crew.role('B'), Role::Unconfirmed);
}

#[test]
fn a_flood_of_tales_of_later_disks_costs_a_write_a_second() {
    for (victim, subject) in [('A', 'A'), ('A', 'B'), ('B', 'C'), ('B', 'E')] {
        let mut crew = with_a_liar();
        let before = crew.home(victim).finished_writes;
        (1..=400).for_each(|count| tell(&mut crew, &victim.to_string(), 2, Lie::Restarted(seat(subject), count)));
        let writes = crew.home(victim).finished_writes - before;
        assert!(writes <= 50, "tales of {subject} cost {victim} {writes} writes in 20 s");
        crew.assert_agreed(HONEST);
    }
}

#[test]
fn nobody_seconds_itself() {
    let (mut crew, end) = saved_by_a_bare_majority();
    tell(&mut crew, "CD", 3, append(end, &[3]));
    tell(&mut crew, "CD", 3, Lie::Seconds(seat('E')));
    assert_eq!(crew.group('C').epoch(), Epoch(2));
}

#[test]
fn one_who_has_voted_for_another_does_not_lead_beside_it() {
    let mut crew = with_a_liar();
    let (ballots, end) = (win_votes(&mut crew, "CD", 3), crew.group('C').end());
    let is_across = |it: &Letter| "AB".contains(it.from) != "AB".contains(it.to) && !muted(it);
    crew.hold(is_across);
    crew.hand_over('A', 'B');
    crew.until("B has won", |crew| crew.role('B') == Role::Coordinator);
    crew.hold(move |it| muted(it) || is_across(it));
    tell_with(&mut crew, "CD", 3, append(end, &[3]), |it| it.forged_on(&ballots));
    crew.hold(muted);
    assert_nothing_is_lost(&mut crew);
}

#[test]
fn a_liar_cannot_unseat_each_voter_in_turn() {
    let mut crew = with_a_liar();
    harass(&mut crew, HONEST, Duration::from_secs(120));
    assert!(crew.elected.len() <= 3, "{:?}", crew.elected);
}

fn has_committed(crew: &Crew, name: char, text: &'static str) -> bool {
    crew.group(name).history().any(|it| it.payload == Payload::Data(text.into()))
}

#[test]
#[should_panic(expected = "known issue K48: two majorities share only the liar")]
fn a_coordinator_cannot_have_two_histories_committed() {
    let (mut crew, _) = under_the_liar();
    crew.deceived = true;
    let after = crew.group('D').end();
    for (half, text) in [("AB", "one"), ("CD", "another")] {
        let entries = vec![Entry { epoch: Epoch(3), payload: Payload::Data(text.into()) }];
        tell(&mut crew, half, 3, Lie::Append { after, entries, is_committed: true });
    }
    let is_forked = has_committed(&crew, 'B', "one") && has_committed(&crew, 'C', "another");
    assert!(!is_forked, "known issue K48: two majorities share only the liar");
}

#[test]
#[should_panic(expected = "known issue K53: only the liar could have told of the entry")]
fn a_winner_cannot_drop_a_saved_entry_whose_honest_holders_are_cut_off() {
    let (mut crew, end) = saved_by_a_bare_majority();
    crew.deceived = true;
    crew.run_for(Duration::from_secs(2));
    let ballots = win_votes(&mut crew, "CD", 3);
    crew.split("AB");
    let lie = Lie::Append { after: end, entries: vec![entry(3)], is_committed: true };
    tell_with(&mut crew, "CD", 3, lie, |it| it.forged_on(&ballots));
    let is_dropped = has_committed(&crew, 'C', "forged") && !has_committed(&crew, 'C', "saved");
    assert!(!is_dropped, "known issue K53: only the liar could have told of the entry");
}

/// C has rebooted, and the liar has given it a log with an entry more, which it calls committed.
fn fetched_from_the_liar() -> Crew {
    let mut crew = with_a_liar();
    crew.deceived = true;
    let log = LogSnapshot { committed: crew.group('C').last_index().next(), ..log_with(&crew, &[2]) };
    crew.hold(|it| it.from == 'E' || it.is("Vouch"));
    crew.crash("C");
    crew.reboot("C");
    crew.run_for(A_MOMENT);
    tell(&mut crew, "C", 2, Lie::Fetched(log));
    crew
}

#[test]
fn a_rebooted_member_commits_no_entries_on_the_word_of_a_follower_that_has_made_them_up() {
    assert!(!has_committed(&fetched_from_the_liar(), 'C', "forged"));
}

#[test]
#[should_panic(expected = "known issue K54: a fetched log needs no mandate")]
fn nor_does_it_log_them() {
    assert!(deceived(&fetched_from_the_liar()).is_empty(), "known issue K54: a fetched log needs no mandate");
}

fn is_followed_unelected(voters: &'static str) -> bool {
    let mut crew = Crew::of(voters);
    crew.assert_agreed(voters);
    crew.hold(muted);
    crew.deceived = true;
    let after = crew.group('C').end();
    tell(&mut crew, "C", 3, Lie::Append { after, entries: vec![entry(3)], is_committed: true });
    has_committed(&crew, 'C', "forged")
}

#[test]
fn one_of_four_who_has_not_won_is_not_followed() {
    assert!(!is_followed_unelected("ABCE"));
}

#[test]
#[should_panic(expected = "known issue K55: the guards begin at four voters")]
fn nor_is_one_of_three() {
    assert!(!is_followed_unelected("ACE"), "known issue K55: the guards begin at four voters");
}

#[test]
fn any_three_of_four_elect_and_save_and_take_the_fourth_back() {
    for (gone, rest) in [("A", "BCE"), ("B", "ACE"), ("E", "ABC")] {
        let mut crew = Crew::of("ABCE");
        crew.assert_agreed("ABCE");
        crew.crash(gone);
        crew.run_for(A_WHILE);
        crew.save(rest, "by three");
        crew.reboot(gone);
        crew.assert_agreed("ABCE");
    }
}

/// The group has grown to five. C has yet to hear of that when the liar poses as its coordinator.
fn posed_to_a_laggard() -> Crew {
    let mut crew = Crew::of("ABCE");
    crew.assert_agreed("ABCE");
    let admit = crew.invite('D', seat('D'));
    crew.change('A', admit);
    crew.assert_agreed("ABCDE");
    // It names the configuration of four, which is the one that C knows.
    let lie = Lie::Append { after: crew.group('C').end(), entries: vec![entry(10_002); 4], is_committed: true };
    let letters =
        Vec::from_iter(HONEST.chars().map(|to| Letter { from: 'E', to, message: forge(&crew, to, 10_002, &lie) }));
    crew.hold(|it| it.to == 'C');
    crew.change('A', Change::Promote(seat('D')));
    assert_eq!((crew.voters('A').len(), crew.voters('C').len()), (5, 4));
    crew.save("A", "saved");
    crew.deceived = true;
    letters.into_iter().for_each(|it| crew.deliver(it));
    crew.run_for(A_MOMENT);
    crew
}

#[test]
fn one_of_five_who_has_not_won_is_not_followed_by_a_laggard() {
    assert!(!has_committed(&posed_to_a_laggard(), 'C', "forged"));
}

#[test]
fn the_others_keep_what_was_saved_and_go_on_without_that_laggard() {
    let mut crew = posed_to_a_laggard();
    crew.hold(muted);
    crew.run_for(A_WHILE);
    // `save` goes by the first entry that anybody committed in a place, and here that is a false one.
    crew.propose('A', "later");
    crew.run_for(A_WHILE);
    for name in "ABD".chars() {
        assert_eq!(["saved", "later", "forged"].map(|it| has_committed(&crew, name, it)), [true, true, false]);
    }
}

/// Bug 1011. The `raft` crate panics at a winner whose log is not on disk.
#[test]
fn a_ballot_that_was_not_asked_for_does_not_end_a_candidate_among_three() {
    let mut crew = Crew::of("ABE");
    let (epoch, last) = (crew.group('B').epoch(), crew.propose('A', "under way"));
    crew.hand_over('A', 'B');
    crew.until("B stands", |crew| crew.group('B').epoch() > epoch);
    let on_disk = crew.homes[&'B'].stored().unwrap().snapshot.end().1;
    assert!(Some(on_disk) < last, "the scene is not set");
    tell(&mut crew, "B", epoch.next().0, Lie::Ballot);
    crew.assert_agreed("AB");
}
