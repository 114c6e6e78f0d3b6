//! `/healthz` and `/metrics`. Both ask the peer for its status and the world's figures, as any client would.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use protocol::{Overview, Reply, Request, Role, Status};
use tokio::sync::oneshot;

use super::clients::Clients;
use crate::mail::Mail;
use crate::reports::overview::{gap, name_of};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Probes commonly give up after a second, and Prometheus after ten.
const PROBE_WAITS_MS: u32 = 500;
const SCRAPE_WAITS_MS: u32 = 8000;

/// The code and the first line are about this peer alone, since restarting it would not mend the world. Further lines are about that.
pub async fn healthz(State(clients): State<Arc<Clients>>) -> (StatusCode, String) {
    match ask(&clients, PROBE_WAITS_MS).await {
        Some((status, _)) if status.disk_stalled => {
            (StatusCode::SERVICE_UNAVAILABLE, "the disk is full or stalled\n".into())
        }
        Some((_, overview)) => {
            let (frozen, name) = (overview.frozen.count, clients.app.name);
            let frozen =
                (frozen > 0).then(|| format!("Frozen cells in the world: {frozen}. `{name} overview` names them."));
            let lines = ["ok".to_owned()].into_iter().chain(frozen).chain(gap(&overview));
            (StatusCode::OK, lines.map(|line| line + "\n").collect())
        }
        None => (StatusCode::SERVICE_UNAVAILABLE, "the peer has too many clients, or is leaving\n".into()),
    }
}

pub async fn metrics(State(clients): State<Arc<Clients>>) -> Result<impl IntoResponse, StatusCode> {
    let (asker, counters) = oneshot::channel();
    let _ = clients.mail.send(Mail::Counters(asker)).await;
    let ((status, overview), counters) =
        ask(&clients, SCRAPE_WAITS_MS).await.zip(counters.await.ok()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let (mut text, mut registry) = (String::new(), registry(&status, counters));
    register_world(registry.sub_registry_with_prefix("world"), &overview);
    let encoded = prometheus_client::encoding::text::encode(&mut text, &registry);
    encoded.map(|()| ([(header::CONTENT_TYPE, OPEN_METRICS)], text)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

async fn ask(clients: &Clients, within_ms: u32) -> Option<(Box<Status>, Box<Overview>)> {
    let (visit, mut replies) = clients.admit().await?;
    visit.request(Request::Status { tag: 0 }).await;
    visit.request(Request::Overview { tag: 1, within_ms: Some(within_ms) }).await;
    let mut own = None;
    loop {
        match serde_json::from_str::<Reply>(&replies.recv().await?.0).ok()? {
            Reply::Status { status, .. } => own = Some(status),
            Reply::Overview { overview, .. } => return Some((own?, overview)),
            Reply::Error { .. } => return None,
            _ => {}
        }
    }
}

fn register_world(registry: &mut Registry, world: &Overview) {
    let gauges = [
        ("age_seconds", "How long ago the world was counted", f64::from(world.age_ms) / 1e3),
        ("coverage", "The share of the world that answered", world.coverage),
        ("peers", "Peers online", world.peers.into()),
        ("playing", "Players who can act", world.playing.into()),
        ("stalled", "Players who have long been unable to", world.stalled.into()),
        ("cells_working", "Cells that have a working coordinator", world.working.into()),
        ("cells_frozen", "Cells that save nothing, and have a voter online", world.frozen.count.into()),
        ("cells_endangered", "Cells that are short of voters", world.endangered.count.into()),
        ("area_side", "The cells along one side of an area", world.area_side.into()),
        ("unknown_per_minute", "Actions whose outcome was unknown", world.unknown.into()),
    ];
    gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
    let mut family = |name, help| {
        let family = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
        registry.register(name, help, family.clone());
        move |labels: &[(&'static str, String)], value: f64| _ = family.get_or_create(&labels.to_vec()).set(value)
    };
    let set = family("area_players", "Players in each area, by its north-west cell");
    world.areas.iter().for_each(|it| set(&[("cell", it.cell.to_string())], it.players.into()));
    let set = family("cell_players", "Players in the busiest cells");
    world.busiest.iter().for_each(|it| set(&[("cell", it.cell.to_string())], it.players.into()));
    let set = family("release_peers", "Peers by the latest rules that their program has");
    world.releases.iter().for_each(|it| set(&[("rules", it.rules.to_string())], it.peers.into()));
    let set = family("refusals_per_minute", "Actions refused, by reason");
    world.refusals.iter().for_each(|it| set(&[("why", name_of(it.why))], it.actions.into()));
    let set_rate = family("completed_per_minute", "Actions and crossings saved, and joins");
    let set_wait = family("wait_seconds", "Percentiles of the time that those took");
    for (kind, timings) in [("action", world.actions), ("crossing", world.crossings), ("join", world.joins)] {
        set_rate(&[("kind", kind.into())], timings.count.into());
        for (percentile, ms) in [("50", timings.p50_ms), ("90", timings.p90_ms), ("99", timings.p99_ms)] {
            let seconds = if timings.count > 0 { f64::from(ms) / 1e3 } else { f64::NAN };
            set_wait(&[("kind", kind.into()), ("percentile", percentile.into())], seconds);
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
        (
            "backup_failed",
            "Whether the last scheduled backup has failed",
            u8::from(status.backup_failure.is_some()).into(),
        ),
        (
            "births_waiting",
            "Whether cells wait for a backup that cannot be read",
            u8::from(status.births_wait.is_some()).into(),
        ),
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
