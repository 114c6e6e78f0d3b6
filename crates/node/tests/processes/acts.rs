//! `driftmoor act` exits 0 only if what was asked for is saved.

use rules::Action;
use wire::CellId;

use crate::Client;
use crate::proxy::cli_through;
use crate::world::{World, eventually, fresh, save, within};

#[tokio::test]
async fn a_crossing_whose_walk_a_sail_overtakes_is_not_made_from_the_next_island() {
    // In a sandbox nobody has to walk.
    let world = World::empty();
    let mut command = world.command(0, &["new", "--local", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]);
    let _peer = command.env_remove("DRIFTMOOR_SANDBOX").spawn().unwrap();
    let client = &eventually("the peer to start", async || Client::in_folder(world.folder(0)).await.ok()).await;
    save(client, Action::Say { text: "hello".into() }).await;
    let before = fresh(client).await;
    let cell = CellId(before.cell.0 + 2);
    let sail = async {
        within("the walk", client.until(|scene| scene.version > before.version)).await;
        save(client, Action::Sail { cell }).await;
    };
    let (ran, ()) = tokio::join!(world.cli(0, &["act", "cross", "east"]), sail);
    assert_eq!((ran.code, fresh(client).await.cell), (3, cell), "{ran:?}");
}

#[tokio::test]
async fn a_name_that_begins_like_the_help_flag_is_not_taken_for_it() {
    // An option's value is taken for the name that it is, and then no peer is found.
    for (verb, code) in [("share", 2), ("unshare", 2), ("offer --to", 3)] {
        let words = format!("act {verb} -hal-");
        assert_eq!(World::empty().cli(0, &Vec::from_iter(words.split(' '))).await.code, code, "{words}");
    }
}

#[tokio::test]
async fn no_other_command_takes_a_text_for_the_help_flag() {
    let world = World::empty();
    let run = async |words: &str| world.cli(0, &Vec::from_iter(words.split(' '))).await;
    let texts = ["expel -hal- --yes", "expel -h --yes", "report abcdef12 -hal- cheats", "withdraw -hal-"];
    for words in texts.into_iter().chain(["act paint -hills.bin", "invite --for -hal-", "backup -home"]) {
        assert_eq!(run(words).await.code, 2, "{words}");
    }
    for words in ["expel --help", "join --help", "run -h"] {
        let ran = run(words).await;
        assert!(ran.code == 0 && ran.out.contains("Usage"), "{words}");
    }
}

#[tokio::test]
async fn a_crossing_whose_first_look_a_sail_overtakes_is_refused() {
    let world = World::of(1).await;
    let client = world.client(0);
    let mut sail = Some(CellId(fresh(client).await.cell.0 + 2));
    eventually("a calm", async || client.status().await.ok().filter(|it| !it.unsettled)).await;
    let overtake = async |request: serde_json::Value| {
        if let Some(cell) = sail.take_if(|_| request["type"] == "look") {
            save(client, Action::Sail { cell }).await;
        }
        None
    };
    let ran = cli_through(&world, &["act", "cross", "east"], overtake).await;
    assert_eq!(ran.code, 3, "{ran:?}");
}
