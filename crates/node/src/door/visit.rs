//! A visitor's WebSocket: the welcome, the loan, and then the client protocol with the [door's own messages](protocol::visit).

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::SplitStream;
use protocol::visit::{DoorRefusal, FromDoor, MAX_MEMORY, ToDoor};
use protocol::{MAX_REQUEST, Reply};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use wire::{Admission, Identity, Invite};

use super::Door;
use super::limits::Pace;
use super::listener::Caller;
use super::present::Entry;
use super::visitor::{Arrival, FromPage, Visitor};
use crate::mail::{Doorstep, Outbox};

/// For the page's first message.
const PATIENCE: Duration = Duration::from_secs(10);
/// A page answers each of the door's pulses now and then, even in a tab that is hidden. A locked phone does not.
const PAGE_SILENCE: Duration = Duration::from_secs(30);
/// A few whole cells.
pub const MAX_BACKLOG: usize = 4 << 20;
const READ_BUFFER: usize = 4 << 10;
const MESSAGES_A_SECOND: u32 = 50;
const KILOBYTES_A_SECOND: u32 = 64;
const BURST: Duration = Duration::from_secs(4);

pub struct Refusal(pub DoorRefusal, pub String);

fn unfit(why: impl ToString) -> Refusal {
    Refusal(DoorRefusal::Unfit, why.to_string())
}

pub fn full() -> Refusal {
    Refusal(DoorRefusal::Full, "this door has no room just now".into())
}

fn replaced() -> Refusal {
    Refusal(DoorRefusal::Replaced, "you are now playing in another tab or on another device".into())
}

pub fn json(message: &FromDoor) -> String {
    serde_json::to_string(message).expect("a door's messages all serialise")
}

pub async fn answer(
    State(door): State<Arc<Door>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let ip = caller.ip(&headers, door.is_behind_proxy);
    let upgrade = upgrade.max_message_size(MAX_REQUEST).max_frame_size(MAX_REQUEST).read_buffer_size(READ_BUFFER);
    upgrade.on_upgrade(async move |socket| {
        talk(&door, ip, socket).await;
        drop(caller);
    })
}

async fn talk(door: &Door, ip: IpAddr, socket: WebSocket) {
    let ((sink, stream), (outbox, replies)) = (socket.split(), Outbox::with_room(door.app.json, MAX_BACKLOG));
    let serve = async {
        if let Err(Refusal(why, message)) = admit_and_serve(door, ip, stream, &outbox).await {
            outbox.push_text(json(&FromDoor::DoorRefuses { why, message }));
            outbox.send_now();
        }
    };
    tokio::select! {
        biased;
        () = outbox.serve(sink, replies) => {}
        () = serve => {}
        () = outbox.overflowed() => {}
    }
}

async fn admit_and_serve(
    door: &Door,
    ip: IpAddr,
    mut stream: SplitStream<WebSocket>,
    outbox: &Outbox,
) -> Result<(), Refusal> {
    let (key, mut step, welcomed) = (Identity::from_secret(crate::random()), door.step.clone(), Instant::now());
    outbox.push_text(json(&welcome(door, &step.borrow_and_update(), &key)));
    outbox.send_now();
    let Ok(Some(Ok(Message::Text(first)))) = timeout(PATIENCE, stream.next()).await else { return Ok(()) };
    refuse_if_closed(&door.step.borrow())?;
    let arrival = read_arrival(door, key, &first)?;

    let has_come_again = Arc::new(Notify::new());
    let was_here = match door.present.enter((arrival.identity.id(), arrival.page), welcomed, &has_come_again) {
        Entry::First => false,
        Entry::Again => true,
        Entry::TooLate => return Err(replaced()),
    };
    let mut place = door.visitors.take(ip).filter(|_| was_here || !door.load.is_high());
    if place.is_none() && was_here {
        // The earlier visit gives up its place at its next turn.
        tokio::time::sleep(Duration::from_millis(100)).await;
        place = door.visitors.take(ip);
    }
    let _place = place.ok_or_else(full)?;

    let (mut visitor, (requests, inbox)) = (Visitor::start(door, arrival, outbox.clone())?, mpsc::channel(1));
    // On a task of its own, or each of its datagrams would poll the WebSocket too. It ends when this is dropped.
    let mut running = JoinSet::new();
    running.spawn(async move { visitor.run(inbox).await });
    tokio::select! {
        () = read(door, stream, outbox, requests) => unreachable!("it waits for ever once the page has gone"),
        ended = until_closed(step) => ended,
        Some(ended) = running.join_next() => ended.unwrap_or(Ok(())),
        () = has_come_again.notified() => Err(replaced()),
    }
}

fn refuse_if_closed(step: &Doorstep) -> Result<(), Refusal> {
    step.closed.map_or(Ok(()), |why| Err(Refusal(DoorRefusal::Closed, why.into())))
}

async fn until_closed(mut step: watch::Receiver<Doorstep>) -> Result<(), Refusal> {
    while step.changed().await.is_ok() {
        refuse_if_closed(&step.borrow())?;
    }
    Ok(())
}

fn welcome(door: &Door, step: &Doorstep, key: &Identity) -> FromDoor {
    FromDoor::DoorWelcome {
        world: door.world.id(),
        is_guarded: door.world.admission == Admission::Guarded,
        door: step.contact.id,
        name: door.name.clone(),
        key: key.id(),
        doors: step.doors_for(None),
    }
}

fn read_arrival(door: &Door, key: Identity, text: &str) -> Result<Arrival, Refusal> {
    let first = serde_json::from_str(text).map_err(|error| unfit(format!("not a visit: {error}")))?;
    let ToDoor::DoorVisit { player, loan, invite, name, last_login, memory, page, resumes } = first else {
        return Err(unfit("a page begins with `door_visit`"));
    };
    if !door.world.admission.admits(player) {
        return Err(unfit("this key was made for a local world, and this is none"));
    }
    if u64::from(loan.until) <= UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() {
        return Err(unfit("this device's clock is behind the door's. Set it, and load the page again"));
    }
    let identity = loan.to(key.id()).and_then(|loan| key.borrowing(player, door.world.id(), loan));
    let identity = identity.ok_or_else(|| unfit("the loan is not signed by this player, for this door's key"))?;
    let mut invite: Invite = invite.parse().map_err(unfit)?;
    if invite.world != door.world {
        return Err(unfit("this link is for another world than the one that this door now serves. Ask for a new link"));
    }
    // The door knows the way in, and dials no list of a stranger's.
    invite.contacts.truncate(1);
    (invite.names, invite.doors) = Default::default();
    let memory = if memory.0.len() <= MAX_MEMORY { memory.0 } else { Default::default() };
    Ok(Arrival { identity, invite, name, last_login, memory, page, resumes })
}

/// Once the page has gone it drops `requests`, upon which the visitor's peer says goodbye.
async fn read(door: &Door, mut stream: SplitStream<WebSocket>, outbox: &Outbox, requests: mpsc::Sender<FromPage>) {
    let mut pace = Pace::new(MESSAGES_A_SECOND, KILOBYTES_A_SECOND, BURST);
    while let Ok(Some(Ok(message))) = timeout(PAGE_SILENCE, stream.next()).await {
        let Message::Text(text) = message else {
            pace.pay(message.into_data().len()).await;
            continue;
        };
        let request = (door.app.json.read)(&text).map(FromPage::Request);
        match request.or_else(|error| serde_json::from_str(&text).map(FromPage::Door).map_err(|_| error)) {
            Ok(message) => _ = requests.send(message).await,
            Err(why) => {
                outbox.push(Reply::Error { tag: None, message: format!("not a request: {why}") });
                outbox.send_now();
            }
        }
        pace.pay(text.len()).await;
    }
    drop(requests);
    std::future::pending().await
}
