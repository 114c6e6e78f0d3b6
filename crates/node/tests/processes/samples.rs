//! What earlier releases wrote can still be read. `tests/samples/take.sh` takes a sample.
//!
//! If this fails after a change of format, teach the program to read the old one: somebody's world is kept in it.

use std::fs;
use std::path::{Path, PathBuf};

use client::Action;
use serde_json::Value;
use wire::Invite;

use crate::scribe::logbook;
use crate::world::{World, copy_folder, eventually, fresh, save, within};

fn samples() -> Vec<PathBuf> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples")).unwrap();
    let samples: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()).collect();
    assert!(!samples.is_empty());
    samples
}

#[tokio::test]
async fn the_folder_invite_and_exported_key_of_every_release_still_work() {
    for sample in samples() {
        let text = |name| fs::read_to_string(sample.join(name)).unwrap();
        let mut world = World::empty();
        copy_folder(&sample.join("folder"), &world.folder(0));
        world.add(&["run"]).await;
        let (client, scene) = (world.client(0).clone(), fresh(world.client(0)).await);

        let (then, now): (Value, _) = (text("look.json").parse().unwrap(), world.look(0).await.unwrap());
        for field in ["player", "cell", "inventory", "chat"] {
            assert_eq!(now[field], then[field]);
        }
        assert_eq!(scene.mural.0, "a mural\n");
        assert_eq!(rules::read_page(&logbook(&client, scene.cell).await).unwrap()[0].data.0, "dear diary");
        let first = scene.satchel.items[0].id.cell;
        save(&client, Action::Sail { cell: first }).await;
        let left_behind = within("the first island", client.until(|scene| scene.cell == first)).await;
        assert_eq!(left_behind.view.chat[0].text, "from an island left behind");

        // The sample's port may be anybody's by now.
        let mut invite: Invite = text("invite").parse().unwrap();
        invite.contacts[0].addr = eventually("a status", async || client.status().await.ok()).await.addr;
        let guest = world.add(&["join", &invite.to_string()]).await;
        assert_eq!(fresh(world.client(guest)).await.cell, first);

        let imported = world.cli(2, &["key", "import", sample.join("exported-key").to_str().unwrap()]).await;
        assert!(imported.out.contains(&format!("{:.8}", client.player())), "{imported:?}");
    }
}

#[test]
fn the_messages_of_every_release_can_still_be_read() {
    for sample in samples() {
        let messages = fs::read_to_string(sample.join("messages")).unwrap();
        assert!(!messages.is_empty());
        for hex in messages.lines() {
            let message = data_encoding::HEXLOWER.decode(hex.as_bytes()).unwrap();
            assert_eq!(peer::respell(&message), Ok(message.into()), "{hex}");
        }
    }
}
