//! Anybody can take any name, so nobody is expelled for what was done under theirs.

use rules::Action;
use wire::Data;

use crate::command_line::assert_fails;
use crate::world::{World, eventually, fresh, save};

#[tokio::test]
async fn whoever_speaks_or_writes_under_anothers_name_frames_nobody() {
    let world = World::of(4).await;
    let (framer, key) = (world.client(3), format!("{:.8}", world.client(3).player()));
    let deeds = [("P1", Action::Say { text: "rude".into() }), ("P2", Action::Write { data: Data("rude".into()) })];
    for ((victim, deed), alias) in deeds.into_iter().zip(["Eve", "Mal"]) {
        assert!(world.cli(0, &["expel", victim]).await.out.contains("Anybody can take any name"));
        for action in [Action::Rename { name: victim.into() }, deed, Action::Rename { name: alias.into() }] {
            save(framer, action).await;
        }
        let is_listed = async || world.cli(0, &["invites"]).await.out.contains(alias).then_some(());
        eventually("the founder to hear of the new name", is_listed).await;
        assert_fails(world.cli(0, &["expel", victim, "--yes"]).await, 1, &format!("{victim} ({key})"));
    }
    assert_eq!(fresh(world.client(0)).await.view.chat[0].player, Some(framer.player()));
    assert!(world.cli(0, &["look"]).await.out.contains(&format!("[{key}] P1: rude")));
    assert_fails(world.cli(0, &["expel", "Mal", "--yes"]).await, 1, &format!("P1 ({key})"));
    assert!(world.cli(0, &["expel", &key, "--yes"]).await.out.contains(&format!("Mal ({key})")));
}
