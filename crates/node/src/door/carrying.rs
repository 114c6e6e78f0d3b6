//! The door's end of a [carrier](crate::carrier). Its datagrams go to the door's own peer, which treats them as it does UDP.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use peer::MAX_DATAGRAM;
use tokio::sync::mpsc;

use super::Door;
use super::limits::{Pace, home_of};
use super::listener::Caller;
use crate::carrier::{QUEUE, READ_BUFFER, receive_all, send_all};
use crate::mail::{Carried, Mail};

/// The peer answers only those who know the world's secret, and they knock every second.
const UNANSWERED: Duration = Duration::from_secs(10);
const DATAGRAMS_A_SECOND: u32 = 2000;

/// Tells apart the connections of one home.
static LAST_PORT: AtomicU16 = AtomicU16::new(0);

pub async fn answer(
    State(door): State<Arc<Door>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let ip = caller.ip(&headers, door.is_behind_proxy);
    let Some(place) = door.carried.take(ip) else { return StatusCode::SERVICE_UNAVAILABLE.into_response() };
    let upgrade = upgrade.max_message_size(MAX_DATAGRAM).max_frame_size(MAX_DATAGRAM).read_buffer_size(READ_BUFFER);
    upgrade.on_upgrade(async move |socket| {
        carry(&door, ip, socket).await;
        drop((caller, place));
    })
}

async fn carry(door: &Door, ip: IpAddr, socket: WebSocket) {
    let port = LAST_PORT.fetch_add(1, Ordering::Relaxed).max(1);
    let (addr, (queue, outgoing)) = (wire::carried_addr(&wire::encode(&home_of(ip)), port), mpsc::channel(QUEUE));
    let _ = door.mail.send(Mail::Carried(Carried::Opened(addr, queue))).await;
    let ((sink, stream), is_answered) = (socket.split(), AtomicBool::new(false));
    let wrap = |datagram| {
        is_answered.store(true, Ordering::Relaxed);
        Message::binary(datagram)
    };
    let pace = Pace::new(DATAGRAMS_A_SECOND, u32::MAX, Duration::from_secs(1));
    let paced = futures_util::stream::unfold((stream, pace), async |(mut stream, mut pace)| {
        pace.pay(0).await;
        Some((stream.next().await?.ok().map(Message::into_data), (stream, pace)))
    });
    let is_ignored = async {
        tokio::time::sleep(UNANSWERED).await;
        while is_answered.swap(false, Ordering::Relaxed) {
            tokio::time::sleep(UNANSWERED).await;
        }
    };
    tokio::select! {
        () = send_all(sink, outgoing, wrap) => {}
        () = receive_all(paced, addr, &door.mail) => {}
        () = is_ignored => {}
    }
}
