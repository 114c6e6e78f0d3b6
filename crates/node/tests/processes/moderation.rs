//! Moderating a world from the command line.

use rules::Action;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::command_line::assert_fails;
use crate::world::{World, eventually, fresh, save};

pub async fn ok(world: &World, peer: usize, words: &[&str]) -> String {
    let ran = world.cli(peer, words).await;
    assert_eq!(ran.code, 0, "{words:?}: {}{}", ran.out, ran.err);
    ran.out
}

#[tokio::test]
async fn a_newcomer_is_approved_muted_and_reported_and_what_it_left_is_erased() {
    let mut world = World::of(3).await;
    let link = ok(&world, 0, &["invite", "--probation"]).await;
    let rogue = world.add(&["join", link.trim()]).await;
    let key = &format!("[{:.8}]", world.client(rogue).player()).to_uppercase();
    assert!(world.cli(rogue, &["act", "say", "hello"]).await.out.contains("on probation"));
    let founder = world.client(0).player().to_string();
    assert!(world.cli(rogue, &["act", "letter", &founder, "hello"]).await.out.contains("on probation"));
    eventually("its request", async || ok(&world, 0, &["inbox"]).await.contains("Newcomers: 1").then_some(())).await;
    assert!(ok(&world, 0, &["approve", "--waited", "1h"]).await.starts_with("Approved: 0"));
    ok(&world, 0, &["approve", key]).await;
    eventually("a name", async || (world.cli(rogue, &["act", "rename", "Rude"]).await.code == 0).then_some(())).await;
    ok(&world, rogue, &["act", "say", "buy gold"]).await;
    let data = wire::Data("buy gold ".repeat(1820).into());
    save(world.client(rogue), Action::Paint { data: data.clone() }).await;
    for _ in 0..5 {
        save(world.client(rogue), Action::Write { data: data.clone() }).await;
    }

    ok(&world, 1, &["mute", key]).await;
    ok(&world, 1, &["report", key, "sells", "things"]).await;
    world.kill(&[1]).await;
    world.start(1, &["run"]);
    eventually("the list", async || world.cli(1, &["bans"]).await.out.contains("Muted by you: 1").then_some(())).await;
    assert!(!ok(&world, 1, &["look"]).await.contains("gold") && ok(&world, 2, &["look"]).await.contains("gold"));
    assert_fails(world.cli(2, &["erase", "mural"]).await, 1, "only the founder and its moderators");
    assert!(ok(&world, 0, &["inbox"]).await.contains("sells things"));
    for what in [&["mural"][..], &["entry", key], &["entry", key, "--page", "1"], &["name", key], &["chat", key]] {
        ok(&world, 0, &[&["erase"], what].concat()).await;
    }
    let left = ok(&world, 2, &["read"]).await;
    assert!(left.contains("page 1 of 1") && ["Rude", "gold", "Mural"].iter().all(|it| !left.contains(it)), "{left}");
}

#[tokio::test]
async fn a_recovery_key_works_as_notepad_saves_it_while_the_founder_is_gone() {
    let mut world = World::of(3).await;
    let path = world.folder(0).with_file_name("recovery.txt");
    let file = path.to_str().unwrap();
    ok(&world, 0, &["recovery", "new", file]).await;
    eventually("the news", async || world.client(1).moderate(None).await.ok()?.recovery_key).await;
    // The appointment at the end needs a root that can commit without the founder.
    world.settled(0).await;
    world.kill(&[0]).await;
    let text = std::fs::read_to_string(file).unwrap();
    std::fs::write(file, &text[..60]).unwrap();
    assert_fails(world.cli(1, &["recovery", "use", file]).await, 1, "damaged or cut short");
    let wrapped = format!("\u{feff}\"{}\r\n{}\"", &text[..40], &text[40..]).to_lowercase();
    std::fs::write(file, Vec::from_iter(wrapped.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    ok(&world, 1, &["recovery", "use", file]).await;
    ok(&world, 1, &["appoint", &world.client(2).player().to_string()]).await;
    eventually("the appointment", async || world.client(2).moderate(None).await.ok()?.may_ban.then_some(())).await;
}

#[tokio::test]
async fn more_keys_than_one_request_holds_are_banned_at_once() {
    let world = World::of(1).await;
    let players = (0..7000u32).map(|number| wire::PeerId(wire::Hash::of(&number.to_le_bytes()).0)).collect();
    let list = world.client(0).moderate(Some(api::Moderation::Ban { players, seconds: None })).await;
    assert_eq!(list.unwrap().count, 7000);
}

#[tokio::test]
async fn a_change_that_is_sent_again_on_a_new_connection_gets_the_first_answer() {
    use api::{Moderation, Reply, Request};
    let world = World::of(2).await;
    world.settled(0).await;
    let (founder, player, troll) = (world.client(0), world.client(1).player(), wire::PeerId([0xab; 32]));
    let key = founder.draw_key().await.unwrap();
    let ban = Moderation::Ban { players: vec![troll], seconds: None };
    for change in [ban, Moderation::Appoint { player }, Moderation::NameRecoveryKey { key: key.clone() }] {
        founder.moderate(Some(change)).await.unwrap();
    }
    let changes = [
        (0, Moderation::Unban { key: troll.to_string() }),
        (0, Moderation::Dismiss { player, undo: false }),
        (1, Moderation::TakeOver { key, stolen: false }),
    ];
    for (nonce, (peer, change)) in (0..).zip(changes) {
        let send = async |nonce| {
            let address = client::Address::in_folder(&world.folder(peer)).unwrap();
            let mut line = client::Connection::<api::Driftmoor>::open(&address).await.unwrap();
            let request = Request::Moderate { tag: 1, change: Some(change.clone()), nonce: Some(nonce) };
            line.requests.send(&request).await.unwrap();
            line
        };
        // The first repeat may find it under way, and the second finds it done. Another nonce makes another request.
        drop(send(nonce).await);
        for (nonce, is_done) in [(nonce, true), (nonce, true), (nonce + 10, false)] {
            let reply = crate::world::within("the answer", send(nonce).await.replies.recv()).await.unwrap();
            assert_eq!(matches!(reply, Reply::Bans { .. }), is_done, "{reply:?}");
        }
    }
}

#[tokio::test]
async fn the_digits_that_bans_shows_are_taken_for_the_key() {
    let mut world = World::of(3).await;
    let (stranger, member) = ("ab".repeat(32), world.client(2).player().to_string());
    save(world.client(2), Action::Cross { direction: rules::Direction::East }).await;
    world.stop(2, Signal::TERM).await;
    ok(&world, 0, &["ban", &stranger, &member, "--for", "7d"]).await;
    ok(&world, 0, &["ban", &stranger[..16], &member[..8]]).await;
    assert_eq!(ok(&world, 0, &["bans"]).await.matches("for good").count(), 2);
    ok(&world, 0, &["erase", "name", &member[..16]]).await;
}

/// Relays between a command and its peer, but holds back the word of where an avatar is until that has moved.
async fn pass_on(
    command: TcpStream,
    peer: String,
    found: watch::Sender<bool>,
    mut has_moved: watch::Receiver<bool>,
) -> std::io::Result<()> {
    let (mut from_command, mut to_command) = command.into_split();
    let (mut from_peer, mut to_peer) = TcpStream::connect(peer).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_command, &mut to_peer).await });
    let mut seen = Vec::new();
    while let len @ 1.. = from_peer.read_buf(&mut seen).await? {
        if String::from_utf8_lossy(&seen).contains("\"located\"") {
            found.send_replace(true);
            _ = has_moved.wait_for(|it| *it).await;
        }
        to_command.write_all(&seen[seen.len() - len..]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_name_is_erased_though_its_avatar_moves_on_just_after_it_was_found() {
    let world = World::of(2).await;
    let (rogue, file) = (world.client(1), world.folder(0).join("api.url"));
    save(rogue, Action::Say { text: "buy gold".into() }).await;
    let (url, relay) = (std::fs::read_to_string(&file).unwrap(), TcpListener::bind((world.ip(0), 0)).await.unwrap());
    let peer = url.split('/').nth(2).unwrap();
    std::fs::write(&file, url.replace(peer, &relay.local_addr().unwrap().to_string())).unwrap();
    let (peer, (found, mut is_found), (moved, has_moved)) =
        (peer.to_owned(), watch::channel(false), watch::channel(false));
    tokio::spawn(async move {
        while let Ok((command, _)) = relay.accept().await {
            tokio::spawn(pass_on(command, peer.clone(), found.clone(), has_moved.clone()));
        }
    });
    let move_on = async {
        is_found.wait_for(|it| *it).await.unwrap();
        save(rogue, Action::Cross { direction: rules::Direction::East }).await;
        moved.send_replace(true);
    };
    let words = ["erase", "name", &rogue.player().to_string()];
    tokio::join!(ok(&world, 0, &words), move_on);
    let view = rogue.audit(fresh(rogue).await.cell).await.unwrap().view;
    let (_, figure) = view.figures().find(|(_, it)| it.player == rogue.player()).unwrap();
    assert_eq!(figure.name, rules::plain_name(rogue.player()));
}

#[tokio::test]
async fn the_digits_of_a_banned_key_that_no_invite_lists_are_taken_too() {
    let (world, stranger) = (World::of(1).await, "ab".repeat(32));
    ok(&world, 0, &["ban", &stranger, "--for", "1d"]).await;
    ok(&world, 0, &["ban", &stranger[..16]]).await;
    ok(&world, 0, &["mute", &stranger[..16]]).await;
    assert_eq!(world.client(0).moderate(None).await.unwrap().muted, [stranger.parse().unwrap()]);
}

#[tokio::test]
async fn so_are_those_of_one_that_this_command_line_has_not_banned() {
    let (world, stranger) = (World::of(1).await, "ab".repeat(32));
    ok(&world, 0, &["ban", &"cd".repeat(32)]).await;
    let ban = protocol::Moderation::Ban { players: vec![stranger.parse().unwrap()], seconds: None };
    world.client(0).moderate(Some(ban)).await.unwrap();
    let muted = world.cli(0, &["mute", &stranger[..16]]).await;
    drop(world);
    assert_eq!(muted.code, 0, "{}", muted.err);
}

#[tokio::test]
async fn so_are_those_of_one_that_another_peer_has_banned() {
    let (world, stranger) = (World::of(2).await, "ab".repeat(32));
    ok(&world, 0, &["ban", &stranger]).await;
    eventually("the ban", async || world.client(1).moderate(None).await.ok()?.latest.pop()).await;
    let muted = world.cli(1, &["mute", &stranger[..16]]).await;
    drop(world);
    assert_eq!(muted.code, 0, "{}", muted.err);
}

#[tokio::test]
async fn an_erased_name_leaves_the_inbox_and_its_inviters_list() {
    let mut world = World::of(2).await;
    let link = ok(&world, 1, &["invite", "--probation"]).await;
    let troll = world.add(&["join", link.trim()]).await;
    let (player, founder) = (world.client(troll).player(), world.client(0));
    let listed = async || founder.inbox().await.ok()?.newcomers.into_iter().find(|it| it.player == player);
    let name = eventually("it is in the inbox", listed).await.name;
    fresh(world.client(troll)).await;
    ok(&world, 0, &["erase", "name", &player.to_string()]).await;
    ok(&world, 0, &["backup", world.folder(0).with_extension("backup").to_str().unwrap()]).await;
    let backup = std::fs::read(world.folder(0).with_extension("backup")).unwrap();
    // As a cell lists a guest.
    let entry = wire::encode(&(player, &name));
    assert!(!name.is_empty() && !backup.windows(entry.len()).any(|it| *it == *entry));
    assert_eq!(listed().await.unwrap().name, "");
}

#[tokio::test]
async fn so_does_that_of_a_newcomer_who_waits_for_approval() {
    let mut world = World::of(2).await;
    let link = ok(&world, 1, &["invite", "--approval"]).await;
    let troll = world.add_outsider(&["join", link.trim()]).await;
    let (player, founder) = (world.client(troll).player(), world.client(0));
    let listed = async || founder.inbox().await.ok()?.newcomers.into_iter().find(|it| it.player == player);
    assert_ne!(eventually("it is in the inbox", listed).await.name, "");
    ok(&world, 0, &["erase", "name", &player.to_string()]).await;
    assert_eq!(listed().await.unwrap().name, "");
}
