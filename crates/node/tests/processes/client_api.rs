//! The client API, attacked and misused.

use std::time::Duration;

use api::{Outcome, Reply, Request};
use client::Address;
use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use rules::Action;
use rustix::process::{Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::handshake::server;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use wire::ActionId;

use crate::Connection;
use crate::world::{World, fresh, within};

pub async fn get(address: &Address, path: &str, headers: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(address.http).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
    BufReader::new(stream)
}

#[tokio::test]
async fn only_the_token_from_the_peers_own_origin_opens_the_socket() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let (host, token) = (address.http.to_string(), address.token.as_str());
    let own = format!("Host: {host}");
    let attempts = [
        (token, own.clone(), "101"),
        (token, format!("{own}\r\nOrigin: http://{host}"), "101"),
        (token, "Host: localhost:1\r\nOrigin: http://localhost:1".into(), "101"),
        ("", own.clone(), "401"),
        (&token[1..], own.clone(), "401"),
        (token, format!("{own}\r\nOrigin: http://example.com"), "403"),
        (token, format!("{own}\r\nOrigin: http://localhost:1"), "403"),
        (token, format!("{own}\r\nOrigin: null"), "403"),
        (token, "Host: example.com\r\nOrigin: http://example.com".into(), "403"),
        (token, "Host: 127.0.0.1.example.com".into(), "403"),
    ];
    for (token, headers, expected) in attempts {
        let upgrade =
            "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5";
        let response = get(&address, &format!("/api?token={token}"), &format!("{headers}\r\n{upgrade}")).await;
        let status = response.lines().next_line().await.unwrap().unwrap();
        assert_eq!(status.split(' ').nth(1), Some(expected), "{token} {headers}");
    }
}

#[tokio::test]
async fn health_and_metrics_need_no_token() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    for (path, expected) in [("/healthz", "\r\n\r\nok\n"), ("/metrics", "\ndriftmoor_cells_hosted ")] {
        let mut response = String::new();
        let mut stream = get(&address, path, "Host: localhost\r\nConnection: close").await;
        within(path, stream.read_to_string(&mut response)).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 200") && response.contains(expected), "{response}");
    }
}

#[tokio::test]
async fn a_malformed_message_is_answered_and_a_huge_one_ends_only_its_own_connection() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let stream = TcpStream::connect(address.http).await.unwrap();
    let (mut socket, _) = tokio_tungstenite::client_async(address.to_string(), stream).await.unwrap();
    assert!(socket.next().await.unwrap().unwrap().to_text().unwrap().contains(r#""type":"hello""#));

    let texts = ["", "{", "[]", r#"{"type":"dance"}"#, r#"{"type":"act","id":-1}"#, &"[".repeat(100_000)];
    for message in texts.into_iter().map(Message::text).chain([Message::binary(vec![0xff])]) {
        socket.send(message).await.unwrap();
        let reply = within("an error", socket.next()).await.unwrap().unwrap();
        assert!(matches!(serde_json::from_str(reply.to_text().unwrap()), Ok(Reply::Error { tag: None, .. })));
    }
    let _ = socket.send(Message::text(" ".repeat(1 << 20))).await;
    assert!(!matches!(within("the end", socket.next()).await, Some(Ok(Message::Text(_)))));
    fresh(world.client(0)).await;
}

#[tokio::test]
async fn a_retry_applies_once_even_after_the_peer_has_crashed() {
    let mut world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let gather = async |retry| {
        let mut connection = Connection::open(&address).await.unwrap();
        let action = Action::Gather { node: None };
        connection.requests.send(&Request::act(ActionId(1), action, retry)).await.unwrap();
        within("an outcome", connection.replies.recv()).await.unwrap()
    };
    let first = gather(false).await;
    assert!(matches!(first, Reply::Outcome { outcome: Outcome::Saved { .. }, .. }), "{first:?}");
    assert_eq!(gather(true).await, first);

    world.kill(&[0]).await;
    world.start(0, &["run"]);
    fresh(world.client(0)).await;
    assert_eq!(gather(true).await, first);
    assert_eq!(fresh(world.client(0)).await.satchel.items.len(), 1);
}

#[tokio::test]
async fn clients_of_one_player_act_side_by_side_and_a_subscription_agrees_with_a_look() {
    let world = World::of(2).await;
    let said = join_all((0..12).map(async |line| world.cli(1, &["act", "say", &line.to_string()]).await)).await;
    assert!(said.iter().all(|ran| ran.code == 0), "{said:?}");
    assert_eq!(world.cli(1, &["act", "gather", "driftwood"]).await.code, 0);

    let look = fresh(world.client(1)).await;
    assert_eq!(look.view.chat.len(), said.len());
    let watched = within("the events", world.client(1).until(|scene| scene.version >= look.version)).await;
    assert_eq!((watched.view, watched.satchel), (look.view, look.satchel));
}

#[tokio::test]
async fn a_player_whose_clock_was_once_far_ahead_can_still_act() {
    let world = World::of(1).await;
    let mut connection = Connection::open(&Address::in_folder(&world.folder(0)).unwrap()).await.unwrap();
    // In microseconds, the year 2112. More actions than an avatar remembers.
    for id in (1 << 52..).take(50) {
        let action = Action::Say { text: "from the future".into() };
        connection.requests.send(&Request::act(ActionId(id), action, false)).await.unwrap();
        within("an outcome", connection.replies.recv()).await.unwrap();
    }
    let ran = world.cli(0, &["act", "gather"]).await;
    assert_eq!(ran.code, 0, "{ran:?}");
}

#[tokio::test]
async fn clients_that_choose_one_id_for_one_action_are_each_applied_once() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let (mut connection, action) = (Connection::open(&address).await.unwrap(), Action::Say { text: "same".into() });
    // Far ahead of the clock, so that all count on from it.
    connection.requests.send(&Request::act(ActionId(api::FREE_IDS - 1), action.clone(), false)).await.unwrap();
    within("an outcome", connection.replies.recv()).await.unwrap();

    let clients = join_all((0..6).map(async |_| crate::Client::at(address.clone()).await.unwrap())).await;
    join_all(clients.iter().map(|client| within("a scene", client.scene()))).await;
    let outcomes = join_all(clients.iter().map(|client| client.act(action.clone()))).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Saved { .. })), "{outcomes:?}");
    assert_eq!(fresh(world.client(0)).await.view.chat.len(), 1 + clients.len());
}

#[tokio::test]
async fn a_homestead_is_claimed_built_on_and_rearranged_from_the_terminal() {
    let world = World::of(1).await;
    world.settled(0).await;
    let act =
        async |words: &str| world.cli(0, &[&["act"], &words.split(' ').collect::<Vec<_>>()[..]].concat()).await.code;
    assert_eq!(act("pave 128 128 cobbles").await, 1);
    for words in
        ["rename Wren", "claim Haven", "pave 128 128 cobbles", "gather floatstone", "build cairn", "move 1 140 128"]
    {
        assert_eq!(act(words).await, 0, "{words}");
    }
    let seen = world.cli(0, &["look"]).await.out;
    assert!(seen.contains("Haven, Wren's homestead") && seen.contains("1: cairn at 140 128"), "{seen}");
    assert_eq!([act("harvest 1").await, act("remove 1").await, act("abandon").await], [1, 0, 0]);
}

#[tokio::test]
async fn the_command_line_gives_no_verdict_by_a_stale_view_and_says_that_a_mailbox_may_be_stale() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    assert_eq!(world.cli(0, &["act", "pick-up", "driftwood"]).await.code, 1);
    world.kill(&[1, 2]).await;
    for words in [&["act", "pick-up", "driftwood"][..], &["act", "letter", "Nobody", "hello"]] {
        let ran = world.cli(0, words).await;
        assert_eq!(ran.code, 3, "{ran:?}");
    }
    let ran = world.cli(0, &["letters"]).await;
    assert!(ran.out.to_lowercase().contains("stale"), "{ran:?}");
}

#[tokio::test]
async fn a_scene_is_stale_while_its_own_peer_is_paused() {
    let world = World::of(1).await;
    let client = world.client(0);
    within("a current scene", client.until(|scene| scene.stale.is_none())).await;
    kill_process(world.pid(0), Signal::STOP).unwrap();
    let marked = tokio::time::timeout(Duration::from_secs(5), client.until(|scene| scene.stale.is_some())).await;
    kill_process(world.pid(0), Signal::CONT).unwrap();
    assert!(marked.is_ok());
    within("the mark to be lifted", client.until(|scene| scene.stale.is_none())).await;
}

#[tokio::test]
async fn an_owners_word_is_not_passed_on_to_the_peers_next_run() {
    let mut world = World::of(1).await;
    let client = crate::Client::in_folder(world.folder(0)).await.unwrap();
    kill_process(world.pid(0), Signal::STOP).unwrap();
    // Until then some of its threads may still answer.
    waitid(WaitId::Pid(world.pid(0)), WaitIdOptions::STOPPED).unwrap();
    let restart = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        world.kill(&[0]).await;
        world.start(0, &["run"]);
    };
    let (vouched, ()) = tokio::join!(client.vouch(), restart);
    assert!(vouched.is_err(), "{vouched:?}");
}

/// Wine can leave a killed program's connection open, and so can a tunnel to a peer on another machine.
#[tokio::test]
async fn a_client_gives_up_a_connection_that_has_gone_silent_without_ending() {
    let world = World::of(1).await;
    let (peer, tunnel) =
        (Address::in_folder(&world.folder(0)).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (http, (silence, mut silenced)) = (tunnel.local_addr().unwrap(), tokio::sync::mpsc::channel(1));
    tokio::spawn(async move {
        let mut left_open = Vec::new();
        loop {
            let (mut near, mut far) = (tunnel.accept().await.unwrap().0, TcpStream::connect(peer.http).await.unwrap());
            tokio::select! { _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}, Some(()) = silenced.recv() => {} }
            left_open.push(near);
        }
    });
    let client = crate::Client::at(Address { http, token: peer.token }).await.unwrap();
    silence.send(()).await.unwrap();
    drop(silence.reserve().await);
    crate::world::save(&client, rules::Action::Say { text: "through".into() }).await;
}

#[tokio::test]
async fn whoever_holds_the_port_of_an_absent_peer_learns_no_token_and_is_not_believed() {
    let mut world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let (mut real, _) =
        tokio_tungstenite::client_async(address.to_string(), TcpStream::connect(address.http).await.unwrap())
            .await
            .unwrap();
    let hello = real.next().await.unwrap().unwrap();
    world.kill(&[0]).await;

    let (squatter, token) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), address.token);
    let address = Address { http: squatter.local_addr().unwrap(), token: token.clone() };
    let forged = Message::text(format!(r#"{{"challenge":"00","proof":"{}"}}"#, "0".repeat(64)));
    for greeting in [hello, forged] {
        let squat = async {
            let mut heard = String::new();
            let agree = |request: &server::Request, mut response: server::Response| {
                heard = format!("{request:?}");
                let name = "sec-websocket-protocol";
                request.headers().get(name).inspect(|it| _ = response.headers_mut().insert(name, (*it).clone()));
                Ok(response)
            };
            let stream = squatter.accept().await.unwrap().0;
            let mut socket = tokio_tungstenite::accept_hdr_async(stream, agree).await.unwrap();
            socket.send(greeting).await.unwrap();
            (heard, socket.next().await.and_then(Result::ok))
        };
        let ((heard, more), is_believed) = tokio::join!(squat, async { Connection::open(&address).await.is_ok() });
        assert!(!heard.contains(&token) && more.is_none() && !is_believed, "{heard} {more:?}");
    }
}

#[tokio::test]
async fn whoever_takes_the_old_port_of_a_peer_that_has_moved_cannot_pass_the_proofs_along() {
    let mut world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let old_port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let http = old_port.local_addr().unwrap();
    let pass_along = async |to| {
        let (mut client, mut peer) = (old_port.accept().await.unwrap().0, TcpStream::connect(to).await.unwrap());
        let _ = tokio::io::copy_bidirectional(&mut client, &mut peer).await;
    };
    let _client = tokio::select! {
        client = crate::Client::at(Address { http, ..address.clone() }) => client.unwrap(),
        () = pass_along(address.http) => panic!("a tunnel is refused"),
    };
    world.kill(&[0]).await;
    world.start(0, &["run", "--http", "127.0.0.1:0"]);
    world.client(0).status().await.unwrap();
    let moved = Address::in_folder(&world.folder(0)).unwrap().http;
    for _ in 0..3 {
        within("the client to hang up", pass_along(moved)).await;
    }
}

#[tokio::test]
async fn a_caller_that_cannot_answer_the_peers_challenge_gets_no_hello() {
    let world = World::of(1).await;
    let http = Address::in_folder(&world.folder(0)).unwrap().http;
    let request =
        ClientRequestBuilder::new(format!("ws://{http}/api").parse().unwrap()).with_sub_protocol("challenge-0");
    let (mut socket, _) =
        tokio_tungstenite::client_async(request, TcpStream::connect(http).await.unwrap()).await.unwrap();
    let peers_own_proof = socket.next().await.unwrap().unwrap();
    socket.send(peers_own_proof).await.unwrap();
    assert!(!matches!(within("the end", socket.next()).await, Some(Ok(Message::Text(_)))));
}

#[tokio::test]
async fn idle_connections_are_closed_and_keep_no_player_out() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let mut early = Connection::open(&address).await.unwrap();
    let mut idle = Vec::new();
    for _ in 0..150 {
        idle.push(TcpStream::connect(address.http).await.unwrap());
    }
    let mut late = Connection::open(&address).await.unwrap();
    for stream in &mut idle[..80] {
        assert_eq!(within("the oldest to be closed", stream.read(&mut [0])).await.unwrap_or(0), 0);
    }
    for connection in [&mut early, &mut late] {
        connection.requests.send(&Request::Status { tag: 1 }).await.unwrap();
        within("a status", connection.replies.recv()).await.unwrap();
    }
}
