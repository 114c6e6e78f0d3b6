//! The program is replaced while its peer runs on.

use client::Address;
use futures_util::{SinkExt, StreamExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::handshake::server;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

use crate::world::World;

const UNKNOWN: &str =
    r#"{"type":"error","tag":null,"message":"not a request: unknown variant `mailbox`, expected one of `act`"}"#;

/// Stands before a peer, and answers `mailbox` as one of protocol 22 does.
#[allow(clippy::result_large_err, reason = "the library chooses the callback's type")]
async fn pose_as_older(listener: TcpListener, peer: &Address) {
    let mut challenge = String::new();
    let agree = |request: &server::Request, mut response: server::Response| {
        let name = "sec-websocket-protocol";
        challenge = request.headers()[name].to_str().unwrap().into();
        response.headers_mut().insert(name, request.headers()[name].clone());
        Ok(response)
    };
    let mut client = tokio_tungstenite::accept_hdr_async(listener.accept().await.unwrap().0, agree).await.unwrap();
    let call = ClientRequestBuilder::new(format!("ws://{}/api", peer.http).parse().unwrap());
    let stream = TcpStream::connect(peer.http).await.unwrap();
    let (mut peer, _) = tokio_tungstenite::client_async(call.with_sub_protocol(challenge), stream).await.unwrap();
    loop {
        tokio::select! {
            Some(Ok(reply)) = peer.next() => client.send(reply).await.unwrap(),
            Some(Ok(request)) = client.next() => if request.to_string().contains(r#""type":"mailbox""#) {
                client.send(Message::text(UNKNOWN)).await.unwrap()
            } else {
                peer.send(request).await.unwrap()
            },
        }
    }
}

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
    tokio::select! {
        answers = ask_twice => drop(answers.unwrap()),
        () = pose_as_older(listener, &address) => unreachable!(),
    }
}
