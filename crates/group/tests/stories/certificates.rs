//! What takes a majority's signatures, and that an honest group always has them.

use std::time::Duration;

use driftmoor_group::{Change, Configuration, LogSnapshot, Message, Proof};
use wire::{Epoch, Index, MemberId};

use crate::crew::{Crew, Disk, Letter, contact, seat, signer};

const A_WHILE: Duration = Duration::from_secs(20);

/// In the present epoch, which A coordinates. Of a later one, nothing would be taken without votes.
pub fn tell(crew: &mut Crew, liar: char, victim: char, lie: Message) {
    let epoch = crew.group(liar).epoch();
    crew.deliver(Letter { from: liar, to: victim, message: lie.forged_as(seat(liar), epoch) });
    crew.run_for(Duration::from_secs(1));
}

/// Five voters, of whom E is alone with whatever it is told.
fn e_alone() -> Crew {
    let mut crew = Crew::of("ABCDE");
    crew.assert_agreed("ABCDE");
    crew.split("E");
    crew
}

fn signed_by(names: &str, before: &Configuration, change: Change) -> Proof {
    Proof::forged(before, Index(before.index.0 + 100), change, &Vec::from_iter(names.chars().map(signer)))
}

pub fn call_for_checkpoint(crew: &mut Crew, name: char) {
    let (now, home) = (crew.now, crew.home(name));
    home.group.as_mut().unwrap().call_for_checkpoint(now, &home.peers);
    crew.drive(name);
    crew.run_for(Duration::from_secs(5));
}

pub fn recruit(crew: &mut Crew, coordinator: char, name: char) {
    let admit = crew.invite(name, seat(name));
    crew.change(coordinator, admit);
    crew.run_for(Duration::from_secs(1));
    crew.change(coordinator, Change::Promote(seat(name)));
}

#[test]
fn a_dismissal_takes_the_signatures_of_a_majority() {
    for (signers, is_erased) in
        [("", false), ("A", false), ("AB", false), ("AAA", false), ("ABZ", false), ("ABC", true)]
    {
        let mut crew = e_alone();
        let proof = signed_by(signers, crew.group('E').config(), Change::Remove(seat('E')));
        for liar in "AB".chars() {
            tell(&mut crew, liar, 'E', Message::forged(seat('E'), true).forged_with(proof.clone()));
        }
        assert_eq!(crew.group_of('E').is_none(), is_erased, "signed by {signers}");
    }
}

#[test]
fn they_must_be_of_the_members_own_voters() {
    for (voters, is_erased) in [("AXY", false), ("ABX", false), ("ABC", true)] {
        let mut crew = e_alone();
        let voters_ = Vec::from_iter(voters.chars().map(|it| (seat(it), contact(it))));
        let later = Configuration { index: Index(50), ..Configuration::of_voters(&voters_) };
        tell(
            &mut crew,
            'A',
            'E',
            Message::forged(seat('E'), true).forged_with(signed_by(voters, &later, Change::Settle)),
        );
        assert_eq!(crew.group_of('E').is_none(), is_erased, "signed by {voters}");
    }
}

#[test]
fn other_keys_in_the_voters_seats_do_not_pass_for_them() {
    let mut crew = e_alone();
    let voters = Vec::from_iter("ABC".chars().zip("AXY".chars()).map(|(id, key)| (seat(id), contact(key))));
    let later = Configuration { index: Index(50), ..Configuration::of_voters(&voters) };
    tell(&mut crew, 'A', 'E', Message::forged(seat('E'), true).forged_with(signed_by("AXY", &later, Change::Settle)));
    assert!(crew.group_of('E').is_some());
}

/// A's log, once it has gone on without E.
fn later_log(crew: &mut Crew) -> LogSnapshot {
    crew.save("ABCD", "without E");
    crew.group('A').snapshot()
}

#[test]
fn a_state_is_taken_only_if_a_majority_has_signed_it() {
    for (signers, is_taken) in [("", false), ("AB", false), ("ABC", true)] {
        let mut crew = e_alone();
        crew.deceived = true;
        let snapshot = later_log(&mut crew).forged_at_its_end("false".into(), Default::default());
        let lie = Message::forged_snapshot(seat('E'), snapshot, false);
        tell(&mut crew, 'A', 'E', lie.forged_by(&Vec::from_iter(signers.chars().map(signer))));
        assert_eq!(crew.group('E').checkpoint().state == "false", is_taken, "signed by {signers}");
    }
}

#[test]
fn the_entries_of_a_snapshot_are_taken_without_its_uncertified_state() {
    let mut crew = e_alone();
    let mut snapshot = later_log(&mut crew);
    snapshot.checkpoint.state = "false".into();
    tell(&mut crew, 'A', 'E', Message::forged_snapshot(seat('E'), snapshot, false));
    assert_eq!(crew.group('E').snapshot(), crew.group('A').snapshot());
}

#[test]
fn a_snapshot_brings_no_configuration_without_its_certificate() {
    let mut crew = e_alone();
    let mut snapshot = later_log(&mut crew);
    snapshot.config = snapshot.config.after(snapshot.committed, Change::Remove(seat('B'))).unwrap();
    for is_later in [false, true] {
        tell(&mut crew, 'A', 'E', Message::forged_snapshot(seat('E'), snapshot.clone(), is_later));
    }
    assert_eq!(crew.voters('E'), "ABCDE");
}

#[test]
fn a_logged_change_is_not_applied_on_the_coordinators_word() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| letter.from == 'A' && letter.to != 'E');
    crew.log('A', Change::Remove(seat('B')));
    crew.run_for(Duration::from_millis(100));
    let (epoch, last) = crew.group('E').end();
    crew.deliver(Letter {
        from: 'A',
        to: 'E',
        message: Message::forged_commit(seat('E'), last).forged_as(seat('A'), epoch),
    });
    crew.run_for(Duration::from_millis(100));
    assert_eq!(crew.voters('E'), "ABCDE");
}

#[test]
fn an_acknowledgment_of_a_change_counts_only_if_it_is_signed() {
    for is_signed in [false, true] {
        let mut crew = Crew::of("ABC");
        crew.hold(|letter| letter.to == 'A');
        crew.log('A', Change::Demote(seat('C')));
        crew.run_for(Duration::from_millis(100));
        for letter in std::mem::take(&mut crew.held) {
            let message = if is_signed { letter.message } else { letter.message.stripped() };
            crew.deliver(Letter { message, ..letter });
        }
        crew.run_for(Duration::from_millis(100));
        assert_eq!(crew.voters('A') == "AB", is_signed);
    }
}

#[test]
fn a_former_member_cannot_pass_for_one_who_has_joined_since() {
    let mut crew = e_alone();
    let epoch = crew.group('E').epoch();
    crew.deliver(Letter {
        from: 'Z',
        to: 'E',
        message: Message::forged(seat('E'), false).forged_as(seat('Z'), Epoch(50)),
    });
    crew.run_for(Duration::from_secs(1));
    assert_eq!((crew.group('E').epoch(), crew.group('E').coordinator()), (epoch, None));
}

#[test]
fn a_member_follows_a_group_of_which_it_knows_nobody() {
    let mut crew = Crew::of("ABC");
    crew.crash("C");
    "DE".chars().for_each(|name| recruit(&mut crew, 'A', name));
    crew.hand_over('A', 'D');
    crew.coordinator_among("D");
    "AB".chars().for_each(|name| crew.change('D', Change::Remove(seat(name))));
    call_for_checkpoint(&mut crew, 'D');
    crew.crash("ABD");
    crew.restart("C");
    crew.assert_agreed("CE");
}

#[test]
fn one_voter_brings_two_up_to_date_though_all_other_signers_have_gone() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("DE");
    crew.save("ABC", "without two");
    call_for_checkpoint(&mut crew, 'A');
    assert_eq!(crew.group('C').history().count(), 0);
    crew.crash("ABC");
    crew.restart("CDE");
    crew.assert_agreed("CDE");
}

/// Far more changes than a chain holds.
pub fn flap(crew: &mut Crew, coordinator: char, member: MemberId) {
    for _ in 0..150 {
        [Change::Demote(member), Change::Promote(member)].into_iter().for_each(|it| crew.change(coordinator, it));
    }
    call_for_checkpoint(crew, coordinator);
}

#[test]
fn a_friend_who_was_away_for_longer_than_the_chain_follows_while_its_own_voters_sign() {
    let mut crew = Crew::of("ABC");
    crew.change('A', Change::Demote(seat('C')));
    crew.rest();
    crew.crash("C");
    flap(&mut crew, 'A', seat('B'));
    assert!(crew.backup('A').values().map(|it| it.len()).sum::<usize>() < 30_000);
    crew.restart("C");
    crew.assert_agreed("ABC");
}

#[test]
fn one_whom_no_chain_reaches_keeps_its_log_and_loses_its_seat() {
    let mut crew = Crew::of("ABC");
    crew.change('A', Change::Demote(seat('C')));
    crew.rest();
    let before = crew.group('C').snapshot();
    crew.crash("C");
    "DEF".chars().for_each(|name| recruit(&mut crew, 'A', name));
    crew.change('A', Change::Remove(seat('B')));
    flap(&mut crew, 'A', seat('F'));
    crew.restart("C");
    crew.until("it is given up on", |crew| crew.group('A').is_vacant(seat('C')));
    crew.change('A', Change::Remove(seat('C')));
    crew.run_for(A_WHILE);
    assert_eq!((crew.group('C').snapshot(), crew.group('C').coordinator()), (before, None));
}

/// A's backup is of five voters. Three whom it does not know then certify a checkpoint, and A and F end up as a pair, of whom F never gets the
/// certificates from before its time.
fn pair_with_a_short_chain(recruiter: char) -> (Crew, Disk) {
    let mut crew = Crew::of("ABCDE");
    crew.assert_agreed("ABCDE");
    let backup = crew.backup('A');
    crew.hold(|letter| letter.is("Past") || letter.is("CheckpointSigned") && "AB".contains(letter.from));
    for (old, new) in "CDE".chars().zip("XYZ".chars()) {
        recruit(&mut crew, 'A', new);
        crew.change('A', Change::Remove(seat(old)));
    }
    crew.hand_over('A', 'X');
    crew.coordinator_among("X");
    call_for_checkpoint(&mut crew, 'X');
    crew.hand_over('X', 'B');
    "XYZ".chars().for_each(|name| crew.change('B', Change::Remove(seat(name))));
    if recruiter == 'B' {
        recruit(&mut crew, 'B', 'F');
    }
    crew.coordinator_among("B");
    crew.hand_over('B', 'A');
    crew.coordinator_among("A");
    crew.change('A', Change::Remove(seat('B')));
    if recruiter == 'A' {
        recruit(&mut crew, 'A', 'F');
    }
    // More than are sent unasked.
    (0..5).for_each(|_| crew.change('A', Change::Settle));
    crew.assert_agreed("AF");
    crew.crash("BCDEXYZ");
    (crew, backup)
}

#[test]
fn one_of_a_pair_whose_old_disk_no_chain_reaches_goes_on_from_its_own_signatures() {
    for recruiter in "AB".chars() {
        let (mut crew, backup) = pair_with_a_short_chain(recruiter);
        crew.crash("A");
        crew.restore('A', backup);
        crew.assert_agreed("AF");
    }
}

#[test]
fn its_own_signature_shows_nothing_where_it_was_one_of_more() {
    for (voters, signers, is_believed) in [("EX", "EX", true), ("EX", "X", false), ("EXY", "EXY", false)] {
        let mut crew = e_alone();
        let seats = Vec::from_iter(voters.chars().map(|it| (seat(it), contact(it))));
        let later = Configuration { index: Index(50), ..Configuration::of_voters(&seats) };
        crew.with_group('E', |group| group.take_proof(&signed_by(signers, &later, Change::Settle)));
        assert_eq!(crew.group('E').certified().index > later.index, is_believed, "{signers} of {voters}");
    }
}

#[test]
fn nobody_signs_for_a_pair_that_a_liar_has_made_up() {
    let mut crew = e_alone();
    crew.deceived = true;
    crew.hold(|letter| letter.from == 'E');
    let changes = [Change::Demote(seat('B')), Change::Demote(seat('C')), Change::Demote(seat('D')), Change::Settle];
    let lie = Message::forged_changes(seat('E'), crew.group('E').end(), crew.group('E').epoch(), &changes);
    crew.heal();
    tell(&mut crew, 'A', 'E', lie);
    let acknowledgment = crew.release().into_iter().find(|letter| letter.is("Appended")).expect("it answers");
    assert_eq!(format!("{:?}", acknowledgment.message).matches("Signature").count(), changes.len() - 1);
}

/// Its disks lose all that disk format 16 did not have.
pub fn store_without_certificates(crew: &mut Crew, names: &str) {
    crew.crash(names);
    names.chars().for_each(|name| crew.home(name).disk.retain(|slot, _| *slot < 3 || (8..1 << 60).contains(slot)));
}

#[test]
fn a_stored_change_that_only_one_knew_to_be_committed_needs_no_certificate() {
    let mut crew = Crew::of("ABC");
    crew.hold(|letter| letter.from == 'A' && !letter.is("Append"));
    crew.log('A', Change::Demote(seat('C')));
    crew.until("A has applied it", |crew| crew.voters('A') == "AB");
    crew.hold(|_| true);
    crew.crash("BC");
    crew.run_for(Duration::from_millis(50));
    store_without_certificates(&mut crew, "ABC");
    crew.release();
    crew.restart("AB");
    assert_eq!(crew.voters('B'), "ABC");
    crew.assert_agreed("AB");
}

/// The last of these has missed a change, and a checkpoint.
pub fn stored_with_one_behind(names: &str) -> Crew {
    let mut crew = Crew::of(names);
    crew.crash(&names[names.len() - 1..]);
    crew.change('A', Change::Demote(seat('B')));
    crew.change('A', Change::Promote(seat('B')));
    call_for_checkpoint(&mut crew, 'A');
    store_without_certificates(&mut crew, names);
    crew
}

#[test]
fn a_stored_voter_that_is_behind_takes_the_word_of_another_until_it_has_seen_a_certificate() {
    let mut crew = stored_with_one_behind("ABC");
    crew.restart("AC");
    crew.assert_agreed("AC");
}

#[test]
fn only_a_majority_that_agrees_with_itself_outvotes_a_replica() {
    for (states, outvoted, disputing) in
        [("00000", "", ""), ("00707", "CE", ""), ("07770", "AE", ""), ("01122", "", "ABCDE")]
    {
        let mut crew = Crew::of("ABCDE");
        "ABCDE".chars().zip(states.bytes()).for_each(|(name, state)| crew.home(name).state = vec![state].into());
        call_for_checkpoint(&mut crew, 'A');
        for (name, home) in &crew.homes {
            assert_eq!(
                (home.is_outvoted, !home.disputes.is_empty()),
                (outvoted.contains(*name), disputing.contains(*name)),
                "{name} of {states}"
            );
            assert_eq!(crew.group(*name).history().count() == 0, !home.is_outvoted, "{name} of {states}");
        }
    }
}

/// Swarm seed 921027. The coordinator dies while its uplink is still too busy to hand the whole chain down.
#[test]
fn recruits_can_prove_their_seats_to_a_voter_that_was_away_when_they_came() {
    let mut crew = Crew::of("ABCDE");
    crew.hold(|letter| letter.is("Past"));
    crew.crash("E");
    "CD".chars().for_each(|name| crew.change('A', Change::Remove(seat(name))));
    "FG".chars().for_each(|name| recruit(&mut crew, 'A', name));
    crew.crash("AB");
    crew.restart("E");
    crew.save("EFG", "by a majority that had never met");
}
