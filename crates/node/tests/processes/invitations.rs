//! Invites with limits, and expulsions, from the command line.

use api::{Admission, Invitation, Rejection};
use rules::Action;
use rustix::process::{Signal, kill_process};

use crate::Client;
use crate::command_line::assert_fails;
use crate::world::{World, eventually, save};

async fn invite(world: &World, maker: usize, options: &[&str]) -> String {
    let ran = world.cli(maker, &[&["invite"], options].concat()).await;
    assert_eq!((ran.code, &*ran.err), (0, ""));
    ran.out.trim().to_owned()
}

/// Runs a newcomer, in a folder that the world does not count, until it says why it is not let in.
async fn assert_rejected(world: &World, folder: usize, invite: &str, why: Rejection) {
    let _process = world.spawn(folder, &["join", invite, "--listen", "127.0.0.1:0"]);
    eventually("a rejection", async || world.log(folder).contains(&why.to_string()).then_some(())).await;
    let status = Client::in_folder(world.folder(folder)).await.unwrap().status().await.unwrap();
    assert_eq!((status.admission, status.hosted.len()), (Admission::Rejected { why }, 0));
    assert_fails(world.cli(folder, &["invite"]).await, 1, &why.to_string());
}

#[tokio::test]
async fn the_first_invite_to_a_guarded_world_is_under_217_characters_and_admits_a_key_that_cost_work() {
    let mut world = World::empty();
    world.add(&["new"]).await;
    let invite = invite(&world, 0, &["--uses", "1", "--expires", "7d", "--for", "a friend of long standing"]).await;
    assert!(invite.len() < 217, "{}", invite.len());
    world.add(&["join", &invite]).await;
}

#[tokio::test]
async fn limits_and_withdrawals_hold_while_the_maker_and_the_founder_are_offline() {
    let mut world = World::of(4).await;
    // Peers swap names once a second, and the maker's must outlive it.
    let witness = world.join(1).await;
    eventually("the maker's name", async || world.client(witness).status().await.ok()?.lineage[1].name.take()).await;
    let once = invite(&world, 1, &["--uses", "1"]).await;
    let brief = invite(&world, 1, &["--expires", "1s"]).await;
    let (regretted, labelled) = (invite(&world, 1, &[]).await, invite(&world, 1, &["--for", "the club"]).await);
    assert_fails(world.cli(2, &["withdraw", &regretted]).await, 1, "no such invite");
    let maker = world.client(1).player().to_string();
    assert_fails(world.cli(2, &["withdraw", &regretted, "--of", &maker]).await, 1, "only the maker");
    assert_eq!(world.cli(0, &["withdraw", &regretted]).await.code, 0);
    assert_eq!(world.cli(1, &["withdraw", "the club"]).await.code, 0);
    world.settled(0).await;
    world.kill(&[0, 1]).await;

    let guest = world.add(&["join", &once]).await;
    assert_rejected(&world, 20, &once, Rejection::UsedUp).await;
    assert_rejected(&world, 21, &brief, Rejection::Expired).await;
    assert_rejected(&world, 22, &regretted, Rejection::Withdrawn).await;
    assert_rejected(&world, 23, &labelled, Rejection::Withdrawn).await;

    // The invite is spent, and its guest needs it no more.
    world.stop(guest, Signal::TERM).await;
    world.start(guest, &["run"]);
    save(world.client(guest), Action::Say { text: "back".into() }).await;
    let status = world.cli(guest, &["status"]).await.out.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(status.contains(&format!("({maker:.8}), who was invited by")), "{status}");
}

#[tokio::test]
async fn an_expulsion_takes_a_branch_and_its_seats_outlasts_restarts_and_ends_with_a_new_invite() {
    let mut world = World::of(3).await;
    let shared = invite(&world, 1, &[]).await;
    let rogue = world.add(&["join", &shared]).await;
    let cousin = world.join(rogue).await;
    // P1's branch of three gets all its votes only as a minority.
    for _ in 0..2 {
        world.join(0).await;
    }
    world.settled(0).await;

    let tree = world.cli(0, &["invites"]).await.out;
    println!("{tree}");
    let depth = |name: &str| tree.lines().find_map(|line| Some(line[..line.find(name)?].chars().count())).unwrap();
    assert_eq!(["P0 (", "P1 (", "P2 (", "P3 (", "P4 ("].map(depth), [0, 6, 6, 12, 18]);
    let all: Vec<Invitation> =
        serde_json::from_str(&world.cli(cousin, &["invites", "--all", "--json"]).await.out).unwrap();
    assert_eq!(all.iter().map(|invite| invite.guests.len()).sum::<usize>(), 6);

    assert_fails(world.cli(2, &["expel", "P3", "--yes"]).await, 1, "below you");
    let warning = world.cli(0, &["expel", "P3"]).await.out;
    assert!(warning.contains("P3 (") && warning.contains("P4 (") && !warning.contains("P1 ("), "{warning}");
    save(world.client(rogue), Action::Say { text: "that was only a warning".into() }).await;

    world.kill(&[2]).await;
    assert_eq!(world.cli(0, &["expel", "P3", "--yes"]).await.code, 0);
    let expelled = Admission::Expelled { by: world.client(0).player() };
    for peer in [rogue, cousin] {
        let is_out = |status: &api::Status| status.admission == expelled && status.hosted.is_empty();
        eventually("it hosts nothing", async || world.client(peer).status().await.ok().filter(is_out)).await;
    }
    world.start(2, &["run"]);
    world.stop(rogue, Signal::TERM).await;
    world.start(rogue, &["run"]);
    eventually("it remembers", async || world.client(rogue).status().await.ok().filter(|it| it.admission == expelled))
        .await;
    assert_rejected(&world, 20, &shared, Rejection::Expelled).await;
    eventually("the one who was offline knows", async || {
        (world.cli(2, &["invites", "--all"]).await.out.matches("EXPELLED").count() == 2).then_some(())
    })
    .await;

    world.stop(rogue, Signal::TERM).await;
    let pardon = invite(&world, 2, &["--uses", "1"]).await;
    world.start(rogue, &["join", &pardon]);
    save(world.client(rogue), Action::Say { text: "sorry".into() }).await;
    assert_eq!(world.client(cousin).status().await.unwrap().admission, expelled);
}

#[tokio::test]
async fn the_doctor_makes_no_invite_and_advises_a_newcomer_who_reaches_nobody() {
    let mut world = World::of(1).await;
    let invite = world.client(0).invite().await.unwrap();
    assert!(world.cli(0, &["doctor"]).await.out.contains("Reach"));
    assert_eq!(world.client(0).invitations(world.client(0).player()).await.unwrap().0.len(), 1);

    world.kill(&[0]).await;
    let _newcomer = world.spawn(1, &["join", &invite, "--listen", "127.0.0.1:0"]);
    eventually("a peer to start", async || crate::Client::in_folder(world.folder(1)).await.ok()).await;
    let ran = world.cli(1, &["doctor"]).await;
    assert!(ran.out.contains("Reach"), "{ran:?}");
}

async fn wait_until_expelled(world: &World, peer: usize) {
    let is_out = |status: &api::Status| matches!(status.admission, Admission::Expelled { .. });
    eventually("it knows that it is out", async || world.client(peer).status().await.ok().filter(is_out)).await;
}

#[tokio::test]
async fn an_expelled_player_who_acts_or_reads_its_letters_is_told_why_it_cannot() {
    let world = World::of(2).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    wait_until_expelled(&world, 1).await;
    assert_fails(world.cli(1, &["act", "say", "why?"]).await, 3, "has expelled you");
    assert_fails(world.cli(1, &["letters"]).await, 1, "has expelled you");
}

#[tokio::test]
async fn so_is_one_whose_peer_hears_of_it_only_meanwhile() {
    let mut world = World::of(2).await;
    world.settled(0).await;
    world.stop(1, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    rustix::process::kill_process(world.pid(0), Signal::STOP).unwrap();
    world.start(1, &["run"]);
    eventually("the peer to start", async || world.client(1).status().await.ok()).await;
    let wake = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        rustix::process::kill_process(world.pid(0), Signal::CONT).unwrap();
    };
    let (acted, read, ()) = tokio::join!(world.cli(1, &["act", "say", "why?"]), world.cli(1, &["letters"]), wake);
    assert_fails(acted, 3, "has expelled you");
    assert_fails(read, 1, "has expelled you");
}

#[tokio::test]
async fn the_founder_can_expel_again_whom_a_guest_has_expelled() {
    let mut world = World::of(2).await;
    let rogue = world.join(1).await;
    let warning = world.cli(1, &["expel", "P2"]).await.out;
    assert!(warning.contains("any key that came by it goes too"), "{warning}");
    assert_eq!(world.cli(1, &["expel", "P2", "--yes"]).await.code, 0);
    wait_until_expelled(&world, rogue).await;
    let is_listed_as_expelled_by = async |signer| {
        let fate = format!("EXPELLED by {:.8}", world.client(signer).player());
        world.cli(0, &["invites"]).await.out.contains(&fate).then_some(())
    };
    eventually("the founder to hear of it", async || is_listed_as_expelled_by(1).await).await;

    let ran = world.cli(0, &["expel", "P2", "--yes"]).await;
    assert!(ran.code == 0 && ran.out.contains("Expelled: P2 ("), "{ran:?}");
    eventually("the founder's to count", async || is_listed_as_expelled_by(0).await).await;
}

#[tokio::test]
async fn an_invite_that_a_member_joined_with_for_its_addresses_does_not_undo_its_expulsion() {
    let mut world = World::of(2).await;
    let spare = invite(&world, 0, &[]).await;
    world.stop(1, Signal::TERM).await;
    world.start(1, &["join", &spare]);
    save(world.client(1), Action::Say { text: "back".into() }).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    wait_until_expelled(&world, 1).await;

    world.stop(1, Signal::TERM).await;
    world.start(1, &["run"]);
    let verdict = eventually("a verdict", async || {
        Some(world.client(1).status().await.ok()?.admission).filter(|it| !matches!(it, Admission::Applying { .. }))
    });
    assert_eq!(verdict.await, Admission::Expelled { by: world.client(0).player() });
}

#[tokio::test]
async fn a_new_invite_admits_a_player_who_has_yet_to_hear_of_its_expulsion() {
    let mut world = World::of(2).await;
    world.stop(1, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    let pardon = invite(&world, 0, &[]).await;
    world.start(1, &["join", &pardon]);
    save(world.client(1), Action::Say { text: "sorry".into() }).await;
    let code = pardon.parse::<wire::Invite>().unwrap().code;
    let kept = || store::read_profile(&world.folder(1), &rules::Driftmoor).ok()??.invite;
    eventually("the folder to keep that invite", async || kept().filter(|invite| invite.code == code)).await;
}

/// Says how the peer's application ends.
async fn verdict_on(world: &World, peer: usize) -> Admission {
    let admission = async || Some(world.client(peer).status().await.ok()?.admission);
    eventually("a verdict", async || admission().await.filter(|it| !matches!(it, Admission::Applying { .. }))).await
}

#[tokio::test]
async fn a_player_who_is_invited_anew_stays_in_though_it_is_killed_at_once_and_loses_its_log() {
    let mut world = World::of(2).await;
    world.stop(1, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    let pardon = invite(&world, 0, &[]).await;
    world.start(1, &["join", &pardon]);
    save(world.client(1), Action::Say { text: "sorry".into() }).await;
    world.stop(1, Signal::KILL).await;
    std::fs::remove_file(world.folder(1).join(store::LOG_FILE)).unwrap();
    world.start(1, &["run"]);
    assert_eq!(verdict_on(&world, 1).await, Admission::Admitted);
}

#[tokio::test]
async fn a_withdrawn_invite_does_not_replace_the_good_one_of_a_folder_that_has_lost_its_log() {
    let mut world = World::of(2).await;
    world.stop(1, Signal::TERM).await;
    let regretted = invite(&world, 0, &[]).await;
    assert_eq!(world.cli(0, &["withdraw", &regretted]).await.code, 0);
    std::fs::remove_file(world.folder(1).join(store::LOG_FILE)).unwrap();
    world.start(1, &["join", &regretted]);
    assert_eq!(verdict_on(&world, 1).await, Admission::Rejected { why: Rejection::Withdrawn });
    world.stop(1, Signal::KILL).await;
    world.start(1, &["run"]);
    assert_eq!(verdict_on(&world, 1).await, Admission::Admitted);
}

#[tokio::test]
async fn a_new_invite_that_has_had_no_answer_is_tried_again_after_a_restart() {
    let mut world = World::of(2).await;
    world.stop(1, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    let pardon = invite(&world, 0, &[]).await;
    world.stop(0, Signal::TERM).await;
    std::fs::remove_file(world.folder(1).join(store::LOG_FILE)).unwrap();
    world.start(1, &["join", &pardon]);
    eventually("it runs", async || world.client(1).status().await.ok()).await;
    world.stop(1, Signal::KILL).await;
    [0, 1].into_iter().for_each(|peer| world.start(peer, &["run"]));
    assert_eq!(verdict_on(&world, 1).await, Admission::Admitted);
}

#[tokio::test]
async fn it_is_tried_again_though_the_player_has_yet_to_hear_of_its_expulsion() {
    let mut world = World::of(2).await;
    world.stop(1, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    let pardon = invite(&world, 0, &[]).await;
    world.stop(0, Signal::TERM).await;
    world.start(1, &["join", &pardon]);
    eventually("it runs", async || world.client(1).status().await.ok()).await;
    world.stop(1, Signal::TERM).await;
    [0, 1].into_iter().for_each(|peer| world.start(peer, &["run"]));
    let code = pardon.parse::<wire::Invite>().unwrap().code;
    let kept = || store::read_profile(&world.folder(1), &rules::Driftmoor).ok()??.invite;
    eventually("that invite to admit it", async || kept().filter(|invite| invite.code == code)).await;
    save(world.client(1), Action::Say { text: "sorry".into() }).await;
}

#[tokio::test]
async fn and_though_the_first_friend_whom_it_meets_has_not_heard_either() {
    let mut world = World::of(3).await;
    world.stop(1, Signal::TERM).await;
    world.stop(2, Signal::TERM).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    let pardon = invite(&world, 0, &[]).await;
    world.stop(0, Signal::TERM).await;
    world.start(2, &["run"]);
    world.start(1, &["join", &pardon]);
    eventually("they meet", async || world.client(1).status().await.ok().filter(|it| it.partners_up > 0)).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    world.start(0, &["run"]);
    let code = pardon.parse::<wire::Invite>().unwrap().code;
    let kept = || store::read_profile(&world.folder(1), &rules::Driftmoor).ok()??.invite;
    eventually("that invite to admit it", async || kept().filter(|invite| invite.code == code)).await;
}

#[tokio::test]
async fn a_spare_invite_that_was_given_while_nobody_was_online_does_not_undo_a_later_expulsion() {
    let mut world = World::of(2).await;
    let spare = invite(&world, 0, &[]).await;
    world.stop(1, Signal::TERM).await;
    world.stop(0, Signal::TERM).await;
    world.start(1, &["join", &spare]);
    eventually("it runs", async || world.client(1).status().await.ok()).await;
    world.stop(1, Signal::TERM).await;
    world.start(0, &["run"]);
    save(world.client(0), Action::Say { text: "alone".into() }).await;
    assert_eq!(world.cli(0, &["expel", "P1", "--yes"]).await.code, 0);
    world.start(1, &["run"]);
    wait_until_expelled(&world, 1).await;
}

/// Returns the peer that has the key in a new folder.
async fn move_key(world: &mut World, peer: usize, to: usize, invite: &str) -> usize {
    world.stop(peer, Signal::TERM).await;
    let key = store::read_identity(&world.folder(peer)).unwrap().unwrap();
    store::Folder::lock(&world.folder(to)).unwrap().save_identity(&key).unwrap();
    world.add(&["join", invite]).await
}

#[tokio::test]
async fn a_key_that_came_by_two_invites_is_expelled_from_both_or_said_to_play_on() {
    let mut world = World::of(3).await;
    let guest = world.join(2).await;
    let (own, founders) = (invite(&world, 1, &[]).await, invite(&world, 0, &[]).await);
    let moved_below_itself = move_key(&mut world, 1, 4, &own).await;
    let moved_away = move_key(&mut world, guest, 5, &founders).await;
    let key = |peer| world.client(peer).player().to_string();

    assert_fails(world.cli(2, &["expel", &key(moved_away), "--yes"]).await, 1, "plays on");
    save(world.client(moved_away), Action::Say { text: "still here".into() }).await;
    for peer in [moved_below_itself, moved_away] {
        let ran = world.cli(0, &["expel", &key(peer), "--yes"]).await;
        assert_eq!(ran.code, 0, "{ran:?}");
        wait_until_expelled(&world, peer).await;
    }
}

#[tokio::test]
async fn so_it_is_if_the_expeller_has_met_it_only_before_it_moved() {
    let mut world = World::of(4).await;
    let guest = world.join(2).await;
    let founders = invite(&world, 0, &[]).await;
    kill_process(world.pid(2), Signal::STOP).unwrap();
    let moved = move_key(&mut world, guest, 5, &founders).await;
    let key = world.client(moved).player().to_string();
    world.stop(moved, Signal::TERM).await;
    kill_process(world.pid(2), Signal::CONT).unwrap();
    save(world.client(2), Action::Say { text: "back".into() }).await;
    assert_fails(world.cli(2, &["expel", &key, "--yes"]).await, 1, "plays on");
}

#[tokio::test]
async fn nobody_is_called_expelled_while_the_cell_of_its_other_invite_is_silent() {
    let mut world = World::of(4).await;
    let guest = world.join(2).await;
    let founders = invite(&world, 0, &[]).await;
    kill_process(world.pid(2), Signal::STOP).unwrap();
    let moved = move_key(&mut world, guest, 5, &founders).await;
    let key = world.client(moved).player().to_string();
    world.kill(&[0, 1, 3, moved]).await;
    kill_process(world.pid(2), Signal::CONT).unwrap();
    let ran = world.cli(2, &["expel", &key, "--yes"]).await;
    let said = Vec::from_iter(ran.out.split_whitespace().chain(ran.err.split_whitespace())).join(" ");
    assert!(!said.contains("Expelled") && said.contains("Not all invites could be checked"), "{ran:?}");
    assert!(ran.code == 1 && said.contains("is closed") && said.contains("That is not confirmed"), "{ran:?}");
}

#[tokio::test]
async fn an_absent_player_is_called_expelled_only_if_no_older_invite_lets_its_key_in() {
    let mut world = World::of(3).await;
    let guest = world.join(2).await;
    let (older, key) = (invite(&world, 1, &[]).await, world.client(guest).player().to_string());
    world.stop(guest, Signal::TERM).await;
    let ran = world.cli(2, &["expel", &key]).await;
    assert!(ran.out.contains("may have begun to join by another invite"), "{ran:?}");
    let ran = world.cli(0, &["expel", &key, "--yes"]).await;
    assert!(ran.out.contains("Expelled: P3 (") && !ran.out.contains("another invite"), "{ran:?}");

    std::fs::remove_file(world.folder(guest).join(store::LOG_FILE)).unwrap();
    world.start(guest, &["join", &older]);
    wait_until_expelled(&world, guest).await;
    world.stop(guest, Signal::TERM).await;
    let newer = invite(&world, 1, &[]).await;
    world.start(guest, &["join", &newer]);
    eventually("a pardon", async || (verdict_on(&world, guest).await == Admission::Admitted).then_some(())).await;
}

#[tokio::test]
async fn a_list_of_invites_in_json_says_that_there_may_be_more() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    world.kill(&[1, 2]).await;
    let ran = world.cli(0, &["invites", "--json"]).await;
    assert!(ran.code == 1 && ran.err.contains("There may be more"), "{ran:?}");
    serde_json::from_str::<Vec<Invitation>>(&ran.out).unwrap();
}

#[tokio::test]
async fn a_founder_who_joins_with_a_friends_invite_may_still_be_alone() {
    let mut world = World::of(2).await;
    let friends = invite(&world, 1, &[]).await;
    world.stop(1, Signal::TERM).await;
    world.stop(0, Signal::TERM).await;
    world.start(0, &["join", &friends]);
    save(world.client(0), Action::Say { text: "alone".into() }).await;
    assert!(store::read_profile(&world.folder(0), &rules::Driftmoor).unwrap().unwrap().invite.is_none());
}

#[tokio::test]
async fn a_moderators_ban_outlasts_restarts_leaves_the_invite_open_and_can_be_lifted() {
    let mut world = World::of(3).await;
    let link = invite(&world, 0, &[]).await;
    let rogue = world.add(&["join", &link]).await;
    let [moderator, key] = [1, rogue].map(|peer| world.client(peer).player().to_string());
    assert_fails(world.cli(1, &["ban", &key]).await, 1, "only the founder and its moderators");
    assert_eq!(world.cli(0, &["appoint", &moderator]).await.code, 0);
    eventually("the ban", async || (world.cli(1, &["ban", &key, "--for", "7d"]).await.code == 0).then_some(())).await;
    let is_banned =
        async || matches!(world.client(rogue).status().await.ok()?.admission, Admission::Banned { .. }).then_some(());
    eventually("the news", is_banned).await;
    world.add(&["join", &link]).await;

    world.stop(1, Signal::TERM).await;
    world.start(1, &["run"]);
    eventually("the list", async || world.cli(1, &["bans"]).await.out.contains(&key[..16]).then_some(())).await;
    assert_eq!(world.cli(1, &["unban", &key[..8]]).await.code, 0);
    eventually("the pardon", async || {
        (world.client(rogue).status().await.ok()?.admission == Admission::Admitted).then_some(())
    })
    .await;
    save(world.client(rogue), Action::Say { text: "back".into() }).await;
}
