//! Marbles on real peers: processes, sockets and disks.

use std::cell::RefCell;
use std::fs::{self, File};
use std::path::Path;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use game::Direction;
use marbles::{Action, Breach, Marbles, Pocket};
use protocol::Outcome;
use tokio::process::{Child, Command};

type Client = client::Client<Marbles>;

/// For what must happen in the end, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(120);
const PEERS: usize = 5;
const FIRST: &str = env!("CARGO_BIN_EXE_marbles");
const BUGGY: &str = env!("CARGO_BIN_EXE_marbles_buggy");
const SECOND: &str = env!("CARGO_BIN_EXE_marbles2");

thread_local! {
    /// What the story has last set out to do.
    static STEP: RefCell<String> = RefCell::default();
}

fn step(what: impl Into<String>) {
    STEP.set(what.into());
}

/// Tells a story in a new folder. If it hangs, this says where, and how each peer is.
async fn tell(story: impl AsyncFnOnce(&Path)) {
    let root = tempfile::tempdir().unwrap();
    // Its peers run for as long as it is kept.
    let mut story = pin!(story(root.path()));
    if tokio::time::timeout(PATIENCE, &mut story).await.is_err() {
        let last = STEP.take();
        let files = fs::read_dir(root.path()).unwrap().map(|entry| entry.unwrap().path());
        for log in files.filter(|file| file.extension().is_some_and(|it| it == "log")) {
            run(SECOND, &log.with_extension(""), &["status"]).await;
            println!("Its log ends: {}", fs::read_to_string(log).unwrap().lines().last().unwrap_or_default());
        }
        panic!("the story hung at this step: {last}");
    }
}

fn marbles(release: &str, folder: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(release);
    command.arg("--dir").arg(folder).args(arguments).stderr(Stdio::null()).kill_on_drop(true);
    command
}

/// Any port of a loopback address that is this peer's alone, so that nobody takes the port while the peer is down.
fn own_address(folder: &Path) -> String {
    let [a, b, c, ..] = wire::Hash::of(folder.as_os_str().as_encoded_bytes()).0;
    format!("127.{}.{b}.{}:0", a | 128, 1 + c % 254)
}

async fn start(release: &str, folder: &Path, arguments: &[&str]) -> (Child, Client) {
    let mut command = marbles(release, folder, arguments);
    // A peer comes back on the ports that it had. With no DHT, friends who had all moved might never meet again.
    if !folder.exists() {
        command.args(["--listen", &own_address(folder), "--http", &own_address(folder)]);
    }
    command.args(["--map-port", "never", "--dht", "off", "--lan", "off"]);
    command.arg("--marks").arg(folder.with_extension("marks")).arg("--state").arg(folder.with_extension("state"));
    let log = File::options().create(true).append(true).open(folder.with_extension("log")).unwrap();
    let process = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
    step(format!("{} starts", folder.display()));
    loop {
        match Client::in_folder(folder).await {
            Ok(client) => return (process, client),
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

/// A refused action was certainly not saved, so it can be made again.
async fn insist(client: &Client, action: Action) -> Outcome<Breach> {
    step(format!("{action:?}"));
    loop {
        match client.act_within(PATIENCE, action.clone()).await {
            Outcome::Refused { .. } => tokio::time::sleep(Duration::from_millis(200)).await,
            outcome => return outcome,
        }
    }
}

async fn story(root: &Path) {
    let folder = |peer: usize| root.join(format!("peer-{peer}"));
    let mut peers = vec![start(FIRST, &folder(0), &["new", "--local", "--cells", "9"]).await];
    let home = peers[0].1.scene().await.cell;
    let invite = peers[0].1.invite().await.unwrap();
    for peer in 1..PEERS {
        peers.push(start(FIRST, &folder(peer), &["join", &invite]).await);
    }
    let (ada, bob) = (peers[1].1.clone(), peers[2].1.clone());
    step("Bob sees everybody");
    bob.until(|scene| scene.view.players.len() == PEERS).await;

    let marble = (home, 0);
    assert!(matches!(insist(&ada, Action::Take(marble)).await, Outcome::Saved { .. }));
    assert_eq!(insist(&bob, Action::Take(marble)).await, Outcome::AgainstRules { why: Breach::NoSuchMarble });
    assert!(matches!(insist(&bob, Action::Write("Bring it back!".into())).await, Outcome::Saved { .. }));

    // The founder's peer dies, once no cell depends on it alone.
    step("everybody votes");
    while !peers[0].1.status().await.unwrap().hosted.iter().all(|cell| cell.voters.len() == PEERS) {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    peers[0].0.kill().await.unwrap();

    assert!(matches!(insist(&ada, Action::Go(Direction::West)).await, Outcome::Saved { .. }));
    step("Ada arrives, and drops the marble");
    let abroad = ada.until(|scene| scene.cell != home).await;
    assert_eq!(abroad.private, Pocket::from([marble]));
    let dropped = marbles(FIRST, &folder(1), &["act", &format!(r#"{{"drop": [{home}, 0]}}"#)]).output().await.unwrap();
    assert!(dropped.status.success(), "{dropped:?}");
    ada.until(|scene| scene.private.is_empty() && scene.view.ground.contains(&marble)).await;

    let not_carried = marbles(FIRST, &folder(2), &["act", &format!(r#"{{"drop": [{home}, 0]}}"#)]).output().await;
    let with_no_peer = marbles(FIRST, &folder(0), &["act", &format!(r#"{{"drop": [{home}, 0]}}"#)]).output().await;
    assert_eq!([not_carried, with_no_peer].map(|ran| ran.unwrap().status.code()), [Some(1), Some(3)]);

    let left_behind = bob.audit(home).await.unwrap();
    assert_eq!(left_behind.view.ground, [(home, 1), (home, 2)].into());
    assert_eq!(bob.read(home, left_behind.view.sign.unwrap().hash).await.unwrap(), "Bring it back!");
}

#[tokio::test]
async fn a_marble_is_carried_to_the_next_yard_after_the_founder_has_died() {
    tell(story).await;
}

/// Returns all that the command printed.
async fn run(release: &str, folder: &Path, arguments: &[&str]) -> String {
    let command = format!("{} {arguments:?}", folder.file_name().unwrap().display());
    step(&command);
    let output = marbles(release, folder, arguments).stderr(Stdio::piped()).output().await.unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    println!("{command}: {printed}");
    printed
}

async fn run_until(release: &str, folder: &Path, arguments: &[&str], words: &str) {
    while !run(release, folder, arguments).await.contains(words) {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn second_story(root: &Path) {
    let [ann, bo, cy, di, tables] = ["ann", "bo", "cy", "di", "tables"].map(|name| root.join(name));
    let mut peers = vec![start(FIRST, &ann, &["new", "--local", "--cells", "9"]).await];
    for friend in [&bo, &cy] {
        let invite = peers[0].1.invite().await.unwrap();
        peers.push(start(FIRST, friend, &["join", &invite]).await);
    }
    let marble = (peers[2].1.scene().await.cell, 2);
    let mut update = async |peer: usize, folder| {
        peers[peer].0.kill().await.unwrap();
        peers[peer] = start(SECOND, folder, &["run"]).await;
        peers[peer].1.clone()
    };

    let founder = update(0, &ann).await;
    run_until(FIRST, &cy, &["act", &format!(r#"{{"take": [{}, 2]}}"#, marble.0)], "saved").await;
    run_until(SECOND, &ann, &["act", r#""grab""#], "too_new").await;
    run_until(SECOND, &ann, &["releases"], "rules 2: 1 of the peers asked (33%)").await;
    assert!(run(SECOND, &ann, &["patch", "--release"]).await.contains("nothing was ordered"));

    let grabber = update(1, &bo).await;
    fs::write(&tables, "8").unwrap();
    let order = ["patch", tables.to_str().unwrap(), "--release", "--anyway", "--download", "example.org/marbles"];
    let mut answer = run(SECOND, &ann, &order).await;
    // Bo may have coordinated all of Ann's cells. Until one has elected another, she rightly signs nothing.
    for _ in 0..75 {
        if !answer.contains("nothing was ordered: this peer is not in touch") {
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        answer = run(SECOND, &ann, &order).await;
    }
    assert!(answer.contains("That is order 1"));
    run_until(FIRST, &cy, &["status"], "example.org/marbles").await;
    // A yard keeps its rules, and Cy his vote, until three voters have the new ones.
    run_until(SECOND, &bo, &["act", r#""grab""#], "too_new").await;
    let _third = start(SECOND, &di, &["join", &founder.invite().await.unwrap()]).await;
    for (grabs, way) in [(2, r#"{"go": "west"}"#), (3, r#"{"go": "north"}"#), (3, r#"{"go": "east"}"#)] {
        for action in [vec![r#""grab""#; grabs], vec![way]].concat() {
            run_until(SECOND, &bo, &["act", action], "saved").await;
        }
    }
    step("Bo sees eight marbles in his pocket");
    grabber.until(|scene| scene.private.len() == 8).await;
    let latecomer = update(2, &cy).await;
    step("Cy plays again, with his marble");
    latecomer.until(|scene| scene.stale.is_none() && scene.private == Pocket::from([marble])).await;

    peers[2].0.kill().await.unwrap();
    assert!(run(FIRST, &cy, &["run"]).await.contains("this program has rules 1"));
}

#[tokio::test]
async fn the_second_release_rolls_through_a_world_of_the_first() {
    tell(second_story).await;
}

async fn buggy_story(root: &Path) {
    let folder = |peer: usize| root.join(format!("peer-{peer}"));
    let mut peers = vec![start(BUGGY, &folder(0), &["new", "--local", "--cells", "9"]).await];
    let home = peers[0].1.scene().await.cell;
    let invite = peers[0].1.invite().await.unwrap();
    for peer in 1..3 {
        peers.push(start(BUGGY, &folder(peer), &["join", &invite]).await);
    }
    let (ada, bob) = (peers[1].1.clone(), peers[2].1.clone());
    assert!(matches!(insist(&ada, Action::Take((home, 0))).await, Outcome::Saved { .. }));
    assert!(matches!(insist(&bob, Action::Go(Direction::West)).await, Outcome::Saved { .. }));
    step("everybody votes");
    while !ada.status().await.unwrap().hosted.iter().any(|cell| cell.cell == home && cell.voters.len() == 3) {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    step("an action panics");
    let outcome = ada.act_within(PATIENCE, Action::Write("act".into())).await;
    assert_eq!(outcome, Outcome::Refused { why: protocol::Refusal::Bug });

    assert!(matches!(insist(&ada, Action::Write("advance".into())).await, Outcome::Saved { .. }));
    step("the yard halts");
    let cause = "`advance` panicked: the sign says advance, at ";
    while !ada.status().await.unwrap().alarms.iter().any(|it| it.to_string().contains(cause)) {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(matches!(insist(&bob, Action::Write("next door".into())).await, Outcome::Saved { .. }));

    assert!(peers.iter_mut().all(|(process, _)| process.try_wait().unwrap().is_none()), "a peer has ended");
    for (peer, running) in peers.iter_mut().enumerate() {
        running.0.kill().await.unwrap();
        *running = start(FIRST, &folder(peer), &["run"]).await;
        step("it hears from both others");
        while running.1.status().await.unwrap().partners_up < 2 {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    let ada = &peers[1].1;
    assert!(matches!(insist(ada, Action::Take((home, 1))).await, Outcome::Saved { .. }));
    let scene = ada.until(|scene| scene.private.len() == 2).await;
    assert_eq!(ada.read(home, scene.view.sign.unwrap().hash).await.unwrap(), "advance");
}

#[tokio::test]
async fn a_bug_in_the_rules_ends_no_peer_and_a_mended_program_resumes_the_yard() {
    tell(buggy_story).await;
}

/// Ada writes a sign at home, and this one in the yard to the west.
async fn with_a_sign(folder: &Path, call: &str) -> (Child, Client, [wire::CellId; 2]) {
    let (process, ada) = start(BUGGY, folder, &["new", "--local", "--cells", "9"]).await;
    let home = ada.scene().await.cell;
    for action in [Action::Write("home".into()), Action::Go(Direction::West)] {
        assert!(matches!(insist(&ada, action).await, Outcome::Saved { .. }));
    }
    let west = ada.until(|scene| scene.cell != home).await.cell;
    assert!(matches!(insist(&ada, Action::Write(call.into())).await, Outcome::Saved { .. }));
    (process, ada, [home, west])
}

async fn sign_of(client: &Client, yard: wire::CellId) -> wire::Bytes {
    step(format!("the sign of yard {yard}"));
    loop {
        if let Ok(audit) = client.audit(yard).await {
            return client.read(yard, audit.view.sign.unwrap().hash).await.unwrap();
        }
    }
}

async fn halted_backup_story(root: &Path) {
    let [folder, mended, unmended, backup] = ["ada", "mended", "unmended", "backup"].map(|name| root.join(name));
    let (mut process, _, [home, west]) = with_a_sign(&folder, "advance").await;
    run_until(BUGGY, &folder, &["status"], "panicked").await;
    process.kill().await.unwrap();
    let backup = backup.to_str().unwrap();
    assert!(run(BUGGY, &folder, &["backup", backup]).await.contains(&format!("rules panic in cells {west}")));

    assert!(run(BUGGY, &unmended, &["new", "--local", "--from", backup]).await.contains("--partial"));
    let (_process, client) = start(FIRST, &mended, &["new", "--local", "--from", backup]).await;
    assert_eq!([sign_of(&client, home).await, sign_of(&client, west).await], ["home", "advance"]);
}

#[tokio::test]
async fn a_halted_yard_stops_no_backup_and_a_mended_program_restores_all_of_it() {
    tell(halted_backup_story).await;
}

async fn dormant_story(root: &Path) {
    let (folder, heir, backups) = (root.join("ada"), root.join("heir"), format!("{}/backups/", root.display()));
    let (_old, _, [home, west]) = with_a_sign(&folder, "salvage").await;
    assert!(run(BUGGY, &folder, &["backup", &backups]).await.contains("Saved"));
    let (_new, client) = start(BUGGY, &heir, &["new", "--local", "--backup-only", "--from", &backups]).await;
    run_until(BUGGY, &heir, &["status"], &format!("Cell {west} cannot be born")).await;
    assert!(client.status().await.unwrap().alarms.iter().any(|it| it.cell == west));
    assert_eq!(sign_of(&client, home).await, "home");
}

#[tokio::test]
async fn a_dormant_yard_in_which_the_rules_panic_keeps_no_other_from_being_born() {
    tell(dormant_story).await;
}
