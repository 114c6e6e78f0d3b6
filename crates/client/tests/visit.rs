//! What the library makes of a door's words, which are scripted here.

use driftmoor_client::Visit;
use futures_util::{SinkExt, StreamExt};
use protocol::{API_VERSION, Outcome, Refusal};
use rules::Action;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use wire::{Data, Identity, Invite, PeerId};

type Client = driftmoor_client::Client<api::Driftmoor>;

struct Door(WebSocketStream<TcpStream>);

impl Door {
    async fn admit(listener: &TcpListener) -> Self {
        let mut door = Self(tokio_tungstenite::accept_async(listener.accept().await.unwrap().0).await.unwrap());
        let id = PeerId([1; 32]);
        let welcome = json!({
            "type": "door_welcome", "world": id, "is_guarded": false, "door": id, "name": "", "key": id, "doors": [],
        });
        door.say(welcome).await;
        door.hear("door_visit").await;
        let world = json!({ "id": id, "seed": 1, "width": 1, "cells": 1 });
        door.say(json!({ "type": "hello", "api": API_VERSION, "player": id, "world": world })).await;
        door
    }

    async fn say(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).await.unwrap();
    }

    /// The next request of this type. Any `look` before it fails.
    async fn hear(&mut self, kind: &str) -> Value {
        loop {
            let request: Value = serde_json::from_slice(&self.0.next().await.unwrap().unwrap().into_data()).unwrap();
            if request["type"] == kind {
                return request;
            }
            if request["type"] == "look" {
                self.say(json!({ "type": "error", "tag": request["tag"], "message": "no" })).await;
            }
        }
    }
}

async fn visit() -> (Client, Door, TcpListener) {
    let storage: Value = serde_json::from_str(include_str!("../../node/tests/release-f4146539/visitor.json")).unwrap();
    let ticket: Value = serde_json::from_str(storage["visit ticket"].as_str().unwrap()).unwrap();
    let invite: Invite = ticket["invite"].as_str().unwrap().parse().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let visit = Visit::new(Identity::from_secret([2; 32]), invite, "Di").remembering([url], Data::default());
    let (client, door) = tokio::join!(Client::visiting(visit), Door::admit(&listener));
    (client.unwrap(), door, listener)
}

fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

#[tokio::test]
async fn a_post_whose_repeat_is_refused_may_have_been_delivered() {
    let (client, mut door, listener) = visit().await;
    let script = async {
        door.hear("post").await;
        drop(door);
        let mut door = Door::admit(&listener).await;
        let tag = &door.hear("post").await["tag"];
        door.say(json!({ "type": "error", "tag": tag, "message": "on probation" })).await;
        door
    };
    let (posted, _door) = tokio::join!(client.post(PeerId([3; 32]), say("hello")), script);
    assert!(posted.unwrap_err().to_string().contains("may have been posted"));
}

#[tokio::test]
async fn an_action_whose_id_was_taken_does_not_land_after_a_later_one() {
    let (client, mut door, _listener) = visit().await;
    let script = async {
        let (first, second) = (door.hear("act").await, door.hear("act").await);
        for (act, why) in [(first, "id_taken"), (second, "not_in_play")] {
            door.say(json!({ "type": "outcome", "id": act["id"], "outcome": { "refused": { "why": why } } })).await;
        }
        door.hear("act").await
    };
    tokio::select! {
        (first, _) = async { tokio::join!(client.act(say("first")), client.act(say("second"))) } => {
            assert_eq!(first, Outcome::Refused { why: Refusal::Overtaken });
        }
        again = script => panic!("it was sent again: {again}"),
    }
}
