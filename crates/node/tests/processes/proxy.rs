//! Something between a client and its peer, for what a peer will not do on cue.

use std::net::SocketAddr;

use client::Address;
use futures_util::{SinkExt, StreamExt};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::handshake::server;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

use crate::world::{Ran, World};

/// Stands before a peer, and passes on each request that `answer` has no reply to.
#[allow(clippy::result_large_err, reason = "the library chooses the callback's type")]
pub async fn stand_before(listener: TcpListener, peer: &Address, mut answer: impl AsyncFnMut(Value) -> Option<String>) {
    let mut challenge = String::new();
    let agree = |request: &server::Request, mut response: server::Response| {
        let name = "sec-websocket-protocol";
        challenge = request.headers()[name].to_str().unwrap().into();
        response.headers_mut().insert(name, request.headers()[name].clone());
        Ok(response)
    };
    let mut client = tokio_tungstenite::accept_hdr_async(listener.accept().await.unwrap().0, agree).await.unwrap();
    let call = ClientRequestBuilder::new(format!("ws://{}/api", peer.http).parse().unwrap());
    let (http, stream) = (peer.http, TcpStream::connect(peer.http).await.unwrap());
    let (mut peer, _) = tokio_tungstenite::client_async(call.with_sub_protocol(challenge), stream).await.unwrap();
    let json = |request: &Message| request.to_string().parse().unwrap_or_default();
    loop {
        tokio::select! {
            Ok((caller, _)) = listener.accept() => drop(tokio::spawn(pass_a_tab_on(caller, http))),
            Some(Ok(reply)) = peer.next() => drop(client.send(reply).await),
            Some(Ok(request)) = client.next() => if let Some(reply) = answer(json(&request)).await {
                client.send(Message::text(reply)).await.unwrap()
            } else {
                peer.send(request).await.unwrap()
            },
        }
    }
}

async fn pass_a_tab_on(mut caller: TcpStream, peer: SocketAddr) -> std::io::Result<()> {
    let mut beginning = [0; 12];
    caller.peek(&mut beginning).await?;
    if beginning == *b"GET /api/tab" {
        tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(peer).await?).await?;
    }
    Ok(())
}

/// Runs a command against the first peer, through such a proxy.
pub async fn cli_through(world: &World, words: &[&str], answer: impl AsyncFnMut(Value) -> Option<String>) -> Ran {
    let (address, listener) =
        (Address::in_folder(&world.folder(0)).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let proxy = Address { http: listener.local_addr().unwrap(), ..address.clone() };
    std::fs::create_dir_all(world.folder(9)).unwrap();
    std::fs::write(world.folder(9).join(client::URL_FILE), proxy.to_string()).unwrap();
    tokio::select! {
        ran = world.cli(9, words) => ran,
        () = stand_before(listener, &address, answer) => unreachable!(),
    }
}
