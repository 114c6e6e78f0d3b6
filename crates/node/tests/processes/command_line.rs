//! What the commands print, how they exit, and how they fail.

use std::fs::{self, Permissions};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::Value;
use wire::{CellId, Contact, Invite, PeerId};

use crate::world::{Ran, World, eventually, fresh, within};

const LOOPBACK: [&str; 2] = ["--listen", "127.0.0.1:0"];

#[track_caller]
pub fn assert_fails(ran: Ran, code: i32, saying: &str) {
    assert!(ran.code == code && ran.err.contains(saying) && ran.out.is_empty(), "{ran:?}");
}

/// An invite to a world whose one peer, at this socket, never answers.
fn invite_to_nowhere(socket: &UdpSocket) -> String {
    let inviter = Contact::new(PeerId([7; 32]), socket.local_addr().unwrap());
    let world = wire::World::new([1; 32], 2, 100);
    Invite {
        world,
        rules: rules::id(),
        code: wire::Code([0; _]),
        permit: None,
        cell: CellId(0),
        contacts: vec![inviter],
        names: Vec::new(),
        expelled: 0,
        doors: Vec::new(),
    }
    .to_string()
}

#[tokio::test]
async fn a_bad_invite_is_explained_and_leaves_no_folder() {
    let world = World::empty();
    let invite = invite_to_nowhere(&UdpSocket::bind("127.0.0.1:0").unwrap());
    assert_fails(world.cli(0, &["join", "hello"]).await, 1, "not an invite");
    assert_fails(world.cli(0, &["join", &invite[..invite.len() - 8]]).await, 1, "cut short");
    assert!(!world.folder(0).exists());
}

#[tokio::test]
async fn an_invite_whose_peers_do_not_answer_is_reported() {
    let (world, silent) = (World::empty(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let _peer = world.spawn(0, &["join", &invite_to_nowhere(&silent), LOOPBACK[0], LOOPBACK[1]]);
    eventually("a warning", async || world.log(0).find("none of the peers in the invite answers")).await;
}

#[tokio::test]
async fn a_taken_port_is_explained_and_founds_nothing() {
    let world = World::empty();
    let (udp, tcp) = (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let [udp, tcp] = [udp.local_addr(), tcp.local_addr()].map(|addr| addr.unwrap().to_string());
    assert_fails(world.cli(0, &["new", "--listen", &udp]).await, 1, "another port with --listen");
    assert_fails(world.cli(0, &["new", LOOPBACK[0], LOOPBACK[1], "--http", &tcp]).await, 1, "another port with --http");
    assert_fails(world.cli(0, &["new", "--http", "0.0.0.0:0"]).await, 2, "loopback");
    let no_marks = ["new", LOOPBACK[0], LOOPBACK[1], "--marks", "/dev/null/marks"];
    assert_fails(world.cli(0, &no_marks).await, 1, "another folder with --marks");
    assert_fails(world.cli(0, &["run"]).await, 1, "holds no world");
}

#[tokio::test]
async fn commands_without_a_peer_say_how_to_start_one() {
    let world = World::empty();
    for command in ["status", "look", "invite"] {
        assert_fails(world.cli(0, &[command]).await, 1, "driftmoor new");
    }
    assert_fails(world.cli(0, &["act", "gather"]).await, 3, "nothing was done");
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_world_is_refused_and_loses_nothing() {
    let mut world = World::of(1).await;
    assert_eq!(world.cli(0, &["act", "say", "still", "here"]).await.code, 0);
    let (addr, own_invite) = (world.client(0).status().await.unwrap().addr, world.cli(0, &["invite"]).await.out);
    assert_fails(world.cli(0, &["run"]).await, 1, "in use by another peer");

    for command in [&["run"][..], &["join", &own_invite]] {
        assert!(world.stop(0, Signal::TERM).await.success());
        let other_invite = invite_to_nowhere(&UdpSocket::bind("127.0.0.1:0").unwrap());
        assert_fails(world.cli(0, &["join", &other_invite]).await, 1, "belongs to another world");
        assert_fails(world.cli(0, &["new"]).await, 1, "already holds a world");
        assert_fails(world.cli(0, &["look"]).await, 1, "driftmoor run");

        world.start(0, command);
        assert_eq!(fresh(world.client(0)).await.view.chat[0].text, "still here");
        assert_eq!(world.client(0).status().await.unwrap().addr, addr);
    }
}

#[tokio::test]
async fn no_world_is_begun_beside_the_cells_that_another_has_left() {
    let world = World::empty();
    let invite = invite_to_nowhere(&UdpSocket::bind("127.0.0.1:0").unwrap());
    for (peer, left) in ["copies/0", "log.damaged", "damaged/log.1"].into_iter().enumerate() {
        let file = world.folder(peer).join(left);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "cells").unwrap();
        for command in [&["new", "--local"][..], &["join", &invite]] {
            assert_fails(world.cli(peer, &[command, &LOOPBACK].concat()).await, 1, "left from an earlier world");
        }
        assert!(file.exists());
    }
}

#[tokio::test]
async fn invite_status_and_look_print_what_scripts_rely_on() {
    let world = World::of(2).await;
    let me = Value::from(world.client(1).player().to_string());
    let invite = world.cli(1, &["invite"]).await.out;
    assert_eq!(invite, format!("{}\n", invite.parse::<Invite>().unwrap()));
    let status: Value = serde_json::from_str(&world.cli(1, &["status", "--json"]).await.out).unwrap();
    assert_eq!(status["peer"], me);

    assert_eq!(world.cli(1, &["act", "gather"]).await.code, 0);
    assert_eq!(world.cli(0, &["act", "say", "hello"]).await.code, 0);
    let scene = world.settled(0).await;
    let look = world.look(1).await.unwrap();
    assert_eq!((&look["cell"], &look["stale"]), (&scene.cell.0.into(), &false.into()));
    assert!(look["epoch"].is_u64() && look["version"].is_u64() && look["inventory"][0]["id"].is_string());
    assert!([&me, &look["coordinator"]].iter().all(|peer| look["voters"].as_array().unwrap().contains(peer)));
    assert_eq!(
        look["chat"],
        serde_json::json!([{ "name": "P0", "text": "hello", "player": world.client(0).player() }])
    );
    assert!(world.cli(1, &["look"]).await.out.contains("P0: hello"));
    assert!(world.cli(1, &["status"]).await.out.contains(me.as_str().unwrap()));
}

#[tokio::test]
async fn every_action_can_be_done_from_the_command_line() {
    let world = World::of(2).await;
    let act = async |peer, words: &str, code| {
        let ran = world.cli(peer, &["act"].into_iter().chain(words.split(' ')).collect::<Vec<_>>()).await;
        assert_eq!(ran.code, code, "{words}: {ran:?}");
    };
    let (client, start) = (world.client(0), fresh(world.client(0)).await);
    let driftwood = start.view.nodes.iter().position(|node| node.kind.to_string() == "driftwood").unwrap();

    act(0, "craft plank", 1).await;
    act(0, "craft unobtainium", 2).await;
    act(0, "dance", 2).await;
    act(0, "say -hello", 2).await;
    act(0, "say \x1b[2J", 1).await;
    for _ in 0..4 {
        act(0, &format!("gather {driftwood}"), 0).await;
    }
    act(0, "craft plank", 0).await;
    within("a plank", client.until(|scene| scene.satchel.count("plank".parse().unwrap()) == 1)).await;
    for words in ["walk 100 100", "build chest mine", "drop driftwood", "pick-up driftwood", "write dear diary"] {
        act(0, words, 0).await;
    }
    let chest = fresh(client).await.view.chests().next().unwrap().id.0;
    act(0, &format!("put {chest} driftwood"), 0).await;
    act(1, &format!("take {chest} driftwood"), 0).await;
    act(0, &format!("take {chest} driftwood"), 1).await;
    for words in ["offer --give driftwood", "cancel", "offer --give driftwood --to P0"] {
        act(1, words, 0).await;
    }
    let scene = fresh(client).await;
    let offer = scene.view.figures().find_map(|(slot, _)| scene.view.offer(slot, scene.tick)).unwrap().id.0;
    act(0, &format!("accept {offer}"), 0).await;
    act(0, &format!("paint {}/Cargo.toml", env!("CARGO_MANIFEST_DIR")), 0).await;

    for (words, cell) in [("sail 77", 77), ("cross east", 78)] {
        act(0, words, 0).await;
        let arrived = within("the next cell", client.until(|scene| scene.cell == CellId(cell))).await;
        assert_eq!(arrived.satchel.items.len(), 1);
    }
}

#[tokio::test]
async fn a_config_file_is_obeyed_unless_a_flag_says_otherwise_and_its_mistakes_are_explained() {
    let mut world = World::empty();
    let config = world.folder(0).join("config.toml");
    fs::create_dir(world.folder(0)).unwrap();
    for (text, saying) in [
        ("lisen = 1", "expected one of `listen`"),
        ("http = '0.0.0.0:80'", "loopback"),
        ("=", "line 1"),
        ("max-disk = '1MB'", "at least 16MB"),
        ("\nmax-upload = '9'", "looks like 2mbit"),
    ] {
        fs::write(&config, text).unwrap();
        assert_fails(world.cli(0, &["new"]).await, 1, saying);
    }
    fs::write(&config, "advertise = '127.0.0.9:9'\nname = 'Overruled'").unwrap();
    world.add(&["new"]).await;
    assert_eq!(world.client(0).status().await.unwrap().addr.to_string(), "127.0.0.9:9");
    assert_eq!(fresh(world.client(0)).await.view.figures().next().unwrap().1.name, "P0");
}

#[tokio::test]
async fn the_doctor_passes_a_healthy_peer_and_names_what_is_wrong_with_a_sick_one() {
    let mut world = World::of(2).await;
    let finds = async |world: &World, peer, words: &str| {
        let found = |ran: &Ran| ran.code == 1 && ran.out.replace("\n           ", " ").contains(words);
        eventually(words, async || Some(world.cli(peer, &["doctor"]).await).filter(found)).await;
    };
    world.settled(0).await;
    eventually("a clean bill", async || (world.cli(1, &["doctor"]).await.code == 0).then_some(())).await;
    finds(&world, 2, "holds no world").await;

    world.set_disk_full(1, true);
    finds(&world, 1, "saves nothing").await;
    world.kill(&[1]).await;
    finds(&world, 1, "driftmoor run").await;
    finds(&world, 0, "No other peer answers").await;

    fs::set_permissions(world.folder(1).join(store::KEY_FILE), Permissions::from_mode(0o644)).unwrap();
    finds(&world, 1, "chmod 600").await;
}

#[tokio::test]
async fn the_doctor_notes_a_slow_uplink_and_a_clock_that_was_set_back() {
    let mut world = World::empty();
    world.add(&["new", "--local", "--max-upload", "500kbit"]).await;
    world.join(0).await;
    let says = async |world: &World, words| world.cli(0, &["doctor"]).await.out.contains(words).then_some(());
    eventually("the uplink to be measured", async || says(&world, "It carries only").await).await;
    assert!(says(&world, "It has not been set back").await.is_some());

    world.kill(&[0]).await;
    let log = fs::File::open(world.folder(0).join(store::LOG_FILE)).unwrap();
    log.set_modified(std::time::SystemTime::now() + std::time::Duration::from_secs(7200)).unwrap();
    assert!(says(&world, "set back by 119 minutes").await.is_some());
}

#[tokio::test]
async fn a_folder_whose_avatar_has_moved_is_not_started() {
    let mut world = World::of(2).await;
    let invite = world.cli(0, &["invite"]).await.out;
    world.stop(1, rustix::process::Signal::TERM).await;
    std::fs::write(world.folder(1).join("avatar-moved"), "").unwrap();
    for command in [&["run"][..], &["join", invite.trim()]] {
        let ran = world.cli(1, command).await;
        assert!(ran.code == 1 && ran.err.contains("has moved to another machine"), "{}", ran.err);
    }
}
