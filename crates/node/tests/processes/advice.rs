//! Advice can be followed as it is printed.

use std::process::Stdio;

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::world::{World, eventually, within};

#[tokio::test]
async fn printed_commands_work_when_pasted_whatever_the_folder_is_called() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("Ada's  $HOME; a name long enough that a line would be broken in it");
    let shell = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {script}"), env!("CARGO_BIN_EXE_driftmoor")]).arg(&dir);
        shell.env("DRIFTMOOR_MARKS", root.path()).env("DRIFTMOOR_STATE", root.path());
        shell.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        shell
    };
    let refusal = String::from_utf8(shell(r#""$0" run --dir "$1""#).output().await.unwrap().stderr).unwrap();
    let mut start = format!("{} --local --listen 127.0.0.1:0", refusal.split('`').nth(1).unwrap());
    for _ in 0..2 {
        let mut peer = shell(&start).spawn().unwrap();
        let mut lines = BufReader::new(peer.stdout.take().unwrap()).lines();
        let next = async || Some(lines.next_line().await.unwrap().unwrap().split_once("a friend:")?.1.to_owned());
        let invite = within("an invite", shell(&eventually("the greeting", next).await).output()).await.unwrap();
        assert!(invite.stdout.starts_with(b"driftmoor-"), "{invite:?}");
        peer.kill().await.unwrap();

        shell(r#"chmod 644 "$1/key""#).status().await.unwrap();
        let commands = async || {
            let said = shell(r#""$0" doctor --dir "$1""#).output().await.unwrap().stdout;
            Vec::from_iter(str::from_utf8(&said).unwrap().split('`').skip(1).step_by(2).map(String::from))
        };
        let [chmod, run] = commands().await.try_into().unwrap();
        shell(&chmod).status().await.unwrap();
        assert_eq!(commands().await, [run.as_str()]);
        start = run;
    }
}

#[tokio::test]
async fn a_key_is_exported_with_word_of_what_else_the_move_takes() {
    let mut world = World::of(1).await;
    let (exported, invite) = (world.cli(0, &["key", "export"]).await, world.cli(0, &["invite"]).await.out);
    assert!(exported.code == 0 && exported.err.contains("only on this machine"), "{exported:?}");

    let file = world.folder(9).with_extension("key");
    std::fs::write(&file, exported.out).unwrap();
    world.cli(9, &["key", "import", file.to_str().unwrap()]).await;
    let heedless = world.spawn(9, &["join", &invite, "--listen", "127.0.0.1:0"]);
    let is_told = async || world.cli(9, &["status"]).await.out.find("The invite names only your own");
    eventually("the other machine to say why it waits", is_told).await;
    drop(heedless);

    world.join(0).await;
    world.settled(0).await;
    assert!(world.cli(0, &["key", "export"]).await.err.contains("quit this peer"));
    world.stop(0, Signal::TERM).await;
    assert_eq!(world.cli(0, &["key", "export"]).await.err, "");
}

#[tokio::test]
async fn a_name_that_would_be_cut_short_is_refused() {
    let world = World::of(1).await;
    let invite = world.cli(0, &["invite"]).await.out;
    for start in [["new", "--local"], ["join", &invite]] {
        let refused =
            world.cli(1, &[&start[..], &["--listen", "127.0.0.1:0", "--name", "あいうえおかき"]].concat()).await;
        assert!(refused.code == 1 && refused.err.contains("at most 20 letters"), "{refused:?}");
    }
}
