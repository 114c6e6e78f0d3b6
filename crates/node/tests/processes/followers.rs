//! What a follower brings from the old world undoes nothing that was decided in the successor.

use rustix::process::Signal;
use wire::{Identity, PeerId};

use crate::moderation::ok;
use crate::successors::say;
use crate::world::{World, eventually};

fn stranger(number: u8) -> PeerId {
    Identity::from_secret([number; 32]).id()
}

#[tokio::test]
async fn a_follower_brings_the_bans_that_a_backup_lacked_and_takes_the_successors_orders() {
    let mut world = World::of(2).await;
    let file = |name| world.folder(0).with_file_name(name).to_str().unwrap().to_owned();
    let [backup, key, old_recovery, new_recovery] = ["backup", "key", "old.txt", "new.txt"].map(file);
    world.settled(0).await;
    std::fs::write(&key, ok(&world, 0, &["key", "export", "--anyway"]).await).unwrap();
    ok(&world, 0, &["backup", &backup]).await;
    ok(&world, 0, &["recovery", "new", &old_recovery]).await;
    ok(&world, 0, &["appoint", &stranger(1).to_string()]).await;
    ok(&world, 0, &["ban", &stranger(2).to_string()]).await;
    let has_all = |it: &api::BanList, moderator| it.count == 1 && it.moderators == [stranger(moderator)];
    eventually("the news", async || world.client(1).moderate(None).await.ok().filter(|it| has_all(it, 1))).await;
    world.stop(1, Signal::TERM).await;
    world.kill(&[0]).await;

    let profile = store::read_profile(&world.folder(0), &rules::Driftmoor).unwrap().unwrap();
    let (listen, http) = (profile.listen.to_string(), profile.http.to_string());
    std::fs::remove_dir_all(world.folder(0)).unwrap();
    ok(&world, 0, &["key", "import", &key]).await;
    world.start(0, &["refound", "--from", &backup, "--listen", &listen, "--http", &http]);
    world.reconnect_in_successor(0).await;
    say(&world, 0, "back").await;
    ok(&world, 0, &["recovery", "new", &new_recovery]).await;
    ok(&world, 0, &["appoint", &stranger(3).to_string()]).await;
    world.start(1, &["follow"]);
    world.reconnect_in_successor(1).await;
    for peer in [0, 1] {
        let list = async || world.client(peer).moderate(None).await.ok().filter(|it| has_all(it, 3));
        eventually("the old ban and the new moderator", list).await;
    }
}
