//! Logs that were stored before there were certificates. They open whatever a voter has missed, and then trust nobody.

use std::time::Duration;

use driftmoor_group::{Change, Message};
use wire::Rng;

use crate::certificates::{call_for_checkpoint, recruit, store_without_certificates, stored_with_one_behind, tell};
use crate::crew::{Crew, seat};

#[test]
fn a_bare_majority_opens_though_one_of_it_has_missed_changes_and_a_checkpoint() {
    for (voters, back) in [("ABCDE", "ABE"), ("ABCDEFGHI", "ABCDI")] {
        let mut crew = stored_with_one_behind(voters);
        crew.restart(back);
        crew.assert_agreed(back);
    }
}

#[test]
fn so_do_rebooted_voters_who_need_that_one_to_confirm_them() {
    for (voters, back) in [("ABC", "ABC"), ("ABCD", "ABCD"), ("ABCDE", "ABCE")] {
        let mut crew = stored_with_one_behind(voters);
        crew.reboot(back);
        crew.assert_agreed(back);
    }
}

#[test]
fn so_do_voters_whom_it_has_never_heard_of() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("E");
    for (old, new) in "BCD".chars().zip("FGH".chars()) {
        recruit(&mut crew, 'A', new);
        crew.change('A', Change::Remove(seat(old)));
    }
    call_for_checkpoint(&mut crew, 'A');
    store_without_certificates(&mut crew, "ABCDEFGH");
    crew.restart("EFG");
    crew.assert_agreed("EFG");
}

#[test]
fn so_do_those_who_were_stopped_between_their_first_certified_change_and_their_first_certified_checkpoint() {
    let mut crew = stored_with_one_behind("ABCDE");
    crew.restart("ABC");
    crew.assert_agreed("ABC");
    crew.crash("ABC");
    crew.restart("ABE");
    crew.assert_agreed("ABE");
}

#[test]
fn one_that_has_caught_up_on_trust_can_prove_the_changes_since_the_upgrade_to_another() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("E");
    for (old, new) in "BCD".chars().zip("FGH".chars()) {
        recruit(&mut crew, 'A', new);
        crew.change('A', Change::Remove(seat(old)));
    }
    store_without_certificates(&mut crew, "ABCDEFGH");
    crew.restart("AFGH");
    crew.assert_agreed("AFGH");
    call_for_checkpoint(&mut crew, 'A');
    crew.crash("H");
    recruit(&mut crew, 'A', 'I');
    crew.restart("E");
    crew.assert_agreed("AE");
    crew.run_for(Duration::from_secs(2));
    crew.crash("AFGI");
    crew.restart("H");
    crew.until("H believes in the recruit", |crew| crew.group('H').certified().get(seat('I')).is_some());
}

#[test]
fn once_it_has_a_certified_checkpoint_a_stored_voter_takes_no_state_and_no_voters_on_trust() {
    let mut crew = stored_with_one_behind("ABCDE");
    crew.restart("ABE");
    crew.assert_agreed("ABE");
    assert!(!crew.group('E').has_certified_checkpoint());
    let liar = crew.coordinator_among("AB");
    call_for_checkpoint(&mut crew, liar);
    assert!(crew.group('E').has_certified_checkpoint());
    crew.restart("CD");
    crew.assert_agreed("ABCDE");

    crew.hold(|letter| letter.to == 'E');
    crew.save("ABCD", "without E");
    let state = crew.group(liar).snapshot().forged_at_its_end("false".into(), Default::default());
    let mut voters = crew.group(liar).snapshot();
    voters.config = voters.config.after(voters.committed, Change::Remove(seat('C'))).unwrap();
    // A rebooted member takes a better log from any voter.
    for is_rebooted in [false, true] {
        if is_rebooted {
            crew.crash("E");
            crew.reboot("E");
        }
        let before = crew.group('E').snapshot();
        for log in [&state, &voters] {
            tell(&mut crew, liar, 'E', Message::forged_snapshot(seat('E'), log.clone(), false));
            tell(&mut crew, liar, 'E', Message::forged_return(seat('E'), log.clone()));
        }
        assert_eq!(crew.group('E').snapshot(), before, "that a log is old is no way round a certificate");
    }
}

/// Voters come, go, crash and write, and all are stopped in the midst of it.
fn stopped_at_random(seed: u64, rng: &mut Rng) -> Crew {
    let mut crew = Crew::seeded(&"ABCDEFG"[..rng.usize(3..=7)], seed);
    let mut recruits = 'H'..='Z';
    crew.jitter = Duration::from_millis(30);
    for left in (0..rng.u32(2..14)).rev() {
        let everybody = String::from_iter(crew.homes.keys());
        let coordinator = crew.coordinator_among(&everybody);
        let voters = crew.voters(coordinator);
        let running = Vec::from_iter(voters.chars().filter(|it| *it != coordinator && crew.homes[it].running));
        let spare = rng.choice(running.clone()).filter(|_| running.len() > voters.len() / 2);
        match (rng.u32(..5), spare) {
            (0, Some(voter)) => crew.crash(&voter.to_string()),
            (1, Some(voter)) if voters.len() > 3 => {
                crew.with_group(coordinator, |it| it.change(Change::Remove(seat(voter))));
            }
            (2, _) if voters.len() < 9 => recruit(&mut crew, coordinator, recruits.next().unwrap()),
            (3, _) => call_for_checkpoint(&mut crew, coordinator),
            _ => _ = crew.propose(coordinator, "a writing"),
        }
        crew.run_for(Duration::from_millis(if left == 0 { rng.u64(..120) } else { 500 }));
    }
    crew
}

#[test]
fn any_majority_opens_what_was_stopped_at_any_moment_and_after_reboots_one_more_does() {
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let mut crew = stopped_at_random(seed, &mut rng);
        let everybody = String::from_iter(crew.homes.keys());
        let group = crew.group(*crew.elected.values().last().unwrap());
        let is_staying = |name: &char| {
            let removal = driftmoor_group::Payload::Change(Box::new(Change::Remove(seat(*name))));
            group.entries().all(|it| it.payload != removal)
        };
        let voters = group.config().voters().map(|it| crate::crew::name(it.contact.id));
        let (mut voters, is_reboot) = (Vec::from_iter(voters), rng.bool());
        rng.shuffle(&mut voters);
        voters.sort_by_key(|it| !is_staying(it));
        let back = String::from_iter(&voters[..group.config().majority() + usize::from(is_reboot)]);
        store_without_certificates(&mut crew, &everybody);
        crew.run_for(Duration::from_secs(1));
        if is_reboot {
            crew.reboot(&back)
        } else {
            crew.restart(&back)
        }
        crew.save(&back, &format!("seed {seed} opens with {back}"));
    }
}
