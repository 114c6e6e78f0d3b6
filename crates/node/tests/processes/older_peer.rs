//! The program is replaced while its peer runs on.

use client::Address;
use tokio::net::TcpListener;

use crate::proxy::stand_before;
use crate::world::World;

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
