//! The program is replaced while its peer runs on.

use client::Address;
use tokio::net::TcpListener;

use crate::command_line::assert_fails;
use crate::proxy::{cli_through, stand_before};
use crate::world::{World, eventually};

const UNKNOWN: &str =
    r#"{"type":"error","tag":null,"message":"not a request: unknown variant `mailbox`, expected one of `act`"}"#;

#[tokio::test]
async fn a_peer_that_does_not_know_the_mailbox_request_is_asked_for_a_peek() {
    let world = World::of(1).await;
    let address = Address::in_folder(&world.folder(0)).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let older = Address { http: listener.local_addr().unwrap(), ..address.clone() };
    let ask_twice = async {
        let client = crate::Client::at(older).await.unwrap();
        tokio::try_join!(client.mailbox(Vec::new()), client.mailbox(Vec::new()))
    };
    let as_protocol_22 = async |request: serde_json::Value| (request["type"] == "mailbox").then(|| UNKNOWN.into());
    tokio::select! {
        answers = ask_twice => drop(answers.unwrap()),
        () = stand_before(listener, &address, as_protocol_22) => unreachable!(),
    }
}

#[tokio::test]
async fn a_long_invite_is_withdrawn_through_a_peer_that_does_not_know_that_request() {
    let world = World::of(1).await;
    let (client, options) = (world.client(0), protocol::InviteOptions { long: Some(true), ..Default::default() });
    let long = client.invite_with(options).await.unwrap();
    assert!(long.parse::<wire::Invite>().unwrap().permit.is_some());
    let invites = async || client.invitations(client.player()).await.unwrap().0;
    let code = long.parse::<wire::Invite>().unwrap().code.id();
    let listed = async || invites().await.into_iter().find(|it| it.code == Some(code));
    assert_eq!(eventually("the invite's record", &listed).await.closed, None);
    let as_protocol_22 = async |request: serde_json::Value| {
        (request["type"] == "withdraw_long").then(|| UNKNOWN.replace("mailbox", "withdraw_long"))
    };
    let ran = cli_through(&world, &["withdraw", &long], as_protocol_22).await;
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(listed().await.unwrap().closed, Some(protocol::Rejection::Withdrawn));
}

#[tokio::test]
async fn a_command_that_an_earlier_release_cannot_serve_says_so() {
    let world = World::of(1).await;
    let as_aef3d4e = async |request: serde_json::Value| match request["type"].as_str()? {
        "status" => Some(serde_json::json!({ "type": "status", "tag": request["tag"], "status": {} }).to_string()),
        unknown @ ("moderate" | "overview") => Some(UNKNOWN.replace("mailbox", unknown)),
        _ => None,
    };
    for (words, code) in [(&["status"][..], 1), (&["bans"], 1), (&["overview"], 1), (&["act", "say", "hi"], 3)] {
        assert_fails(cli_through(&world, words, as_aef3d4e).await, code, "of another release");
    }
}
