//! `/healthz` and `/metrics`. Both ask the peer for its status, as any client would.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use protocol::{Reply, Request, Role, Status};
use tokio::sync::oneshot;

use super::clients::Clients;
use crate::mail::Mail;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn healthz(State(clients): State<Arc<Clients>>) -> (StatusCode, &'static str) {
    match status(&clients).await {
        Some(status) if status.disk_stalled => (StatusCode::SERVICE_UNAVAILABLE, "the disk is full or stalled\n"),
        Some(_) => (StatusCode::OK, "ok\n"),
        None => (StatusCode::SERVICE_UNAVAILABLE, "the peer has too many clients, or is leaving\n"),
    }
}

pub async fn metrics(State(clients): State<Arc<Clients>>) -> Result<impl IntoResponse, StatusCode> {
    let (asker, counters) = oneshot::channel();
    let _ = clients.mail.send(Mail::Counters(asker)).await;
    let (status, counters) = status(&clients).await.zip(counters.await.ok()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let mut text = String::new();
    let encoded = prometheus_client::encoding::text::encode(&mut text, &registry(&status, counters));
    encoded.map(|()| ([(header::CONTENT_TYPE, OPEN_METRICS)], text)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

async fn status(clients: &Clients) -> Option<Box<Status>> {
    let (visit, mut replies) = clients.admit().await?;
    visit.request(Request::Status { tag: 0 }).await;
    loop {
        match serde_json::from_str::<Reply>(&replies.recv().await?.0).ok()? {
            Reply::Status { status, .. } => return Some(status),
            Reply::Error { .. } => return None,
            _ => {}
        }
    }
}

fn registry(status: &Status, counters: peer::Usage) -> Registry {
    let in_role = |role| status.hosted.iter().filter(|hosted| hosted.role == role).count() as f64;
    let frozen = status.hosted.iter().filter(|hosted| hosted.lacks_majority());
    let gauges = [
        ("contacts", "Peers in the routing table", status.contacts.into()),
        ("partners", "Peers that share a group with this one", status.partners.into()),
        ("partners_down", "Partners that do not answer", status.partners_down.into()),
        ("connections", "QUIC connections", counters.sessions as f64),
        ("cells_hosted", "Cells of which this peer holds a replica", status.hosted.len() as f64),
        ("cells_coordinated", "Cells that this peer coordinates", in_role(Role::Coordinator)),
        ("cells_unconfirmed", "Replicas that wait to be confirmed after a restart", in_role(Role::Unconfirmed)),
        ("cells_without_majority", "Hosted cells most of whose voters are out of reach", frozen.count() as f64),
        ("alarms", "Cells whose replicas have been found to differ", status.alarms.len() as f64),
        ("cells_copying", "Cells being copied in order to host them", status.copying.len() as f64),
        ("watchers_fed", "Watchers that this peer passes events on to", status.feeding.into()),
        ("chunk_bytes", "Bytes of chunks on disk", status.chunk_bytes as f64),
        ("disk_stalled", "Whether writes have stopped completing", u8::from(status.disk_stalled).into()),
        ("round_trip_seconds", "Mean round trip to partners", status.round_trip_ms.map_or(f64::NAN, f64::from) / 1e3),
        ("uplink_shared", "Whether another upload fills the router's queue", u8::from(status.uplink.is_shared).into()),
        ("uplink_bytes_per_second", "Measured capacity", status.uplink.kbit.map_or(f64::NAN, f64::from) * 125.0),
    ];
    let totals = [
        ("datagrams_sent", "UDP datagrams sent", counters.datagrams_sent),
        ("datagrams_received", "UDP datagrams received", counters.datagrams_received),
        ("datagram_sent_bytes", "Bytes of UDP payload sent", counters.bytes_sent),
        ("datagram_received_bytes", "Bytes of UDP payload received", counters.bytes_received),
        ("dials", "Connections attempted", counters.dials),
        ("handshakes", "Connections opened, by either side", counters.handshakes),
    ];
    let mut registry = Registry::with_prefix("driftmoor");
    gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
    totals.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
    let sent = Family::<[(&str, String); 1], Counter>::default();
    for (kind, bytes) in &status.uplink.sent {
        sent.get_or_create(&[("kind", kind.clone())]).inc_by(*bytes);
    }
    registry.register("message_sent_bytes", "Bytes of messages sent, by kind", sent);
    registry
}
