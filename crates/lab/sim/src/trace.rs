//! Prints what happens inside a simulated run, each line with its virtual time and its peer.
//!
//! `DRIFTMOOR_TRACE` chooses the lines, as a list with commas:
//!
//! - `peer=3`: that peer's requests, replies and notes, and what is done to it. It may be repeated.
//! - `cell=17`: the same for all that concerns that cell. It may be repeated.
//! - `all`: the same for everybody, but without the events that they are shown.
//! - `log=debug`: the peers' own `tracing` output from that level up. Chosen peers narrow it, and chosen cells
//!   narrow it to the lines that have a `cell` field with one of them.
//! - `from=61.5`, `to=70`: only between those seconds of the run.
//!
//! Hosts run side by side within a window of a few milliseconds, so pipe the lines through `sort -sn` for one order.

use std::cell::Cell;
use std::fmt::{Debug, Write};
use std::ops::Range;
use std::sync::{LazyLock, Once};

use api::{Outcome, Reply, Request};
use peer::Note;
use stage::{Order, PeerNo};
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::layer::{self, Layer, SubscriberExt};
use wire::{CellId, Time};

thread_local! {
    static RUNNING: Cell<Option<(Time, PeerNo)>> = const { Cell::new(None) };
}

static FILTER: LazyLock<Option<Filter>> = LazyLock::new(|| {
    let text = std::env::var("DRIFTMOOR_TRACE").ok()?;
    Filter::parse(&text).or_else(|| {
        eprintln!("DRIFTMOOR_TRACE is ignored. It takes a list such as peer=3,cell=17,all,log=debug,from=60,to=70");
        None
    })
});

struct Filter {
    peers: Vec<PeerNo>,
    cells: Vec<CellId>,
    all: bool,
    log: LevelFilter,
    seconds: Range<f64>,
}

impl Filter {
    fn parse(text: &str) -> Option<Self> {
        let (peers, cells) = (Vec::new(), Vec::new());
        let mut filter = Self { peers, cells, all: false, log: LevelFilter::OFF, seconds: 0.0..f64::INFINITY };
        for item in text.split(',') {
            match item.split_once('=').unwrap_or((item, "")) {
                ("peer", peer) => filter.peers.push(PeerNo(peer.trim_start_matches('p').parse().ok()?)),
                ("cell", cell) => filter.cells.push(CellId(cell.parse().ok()?)),
                ("all", "") => filter.all = true,
                ("log", level) => filter.log = level.parse().ok()?,
                ("from", second) => filter.seconds.start = second.parse().ok()?,
                ("to", second) => filter.seconds.end = second.parse().ok()?,
                _ => return None,
            }
        }
        Some(filter)
    }

    fn wants(&self, peer: PeerNo, cell: Option<CellId>) -> bool {
        self.all || self.peers.contains(&peer) || cell.is_some_and(|cell| self.cells.contains(&cell))
    }

    fn print(&self, now: Time, who: &dyn std::fmt::Display, line: std::fmt::Arguments) {
        let second = now.0 as f64 / 1e6;
        if self.seconds.contains(&second) {
            // In one piece, since standard error has no buffer.
            let line = format!("{second:11.6} {:>6} {line}\n", who.to_string());
            eprint!("{line}");
        }
    }
}

/// Routes the peers' `tracing` output here if it is wanted, and makes a panic say which peer it was, and when.
pub(crate) fn install() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        if let Some(filter) = FILTER.as_ref().filter(|filter| filter.log != LevelFilter::OFF) {
            // A subscriber that the caller has set is left alone.
            // QUIC's and TLS's own lines would be a hundred times as many.
            let ours = tracing_subscriber::filter::Targets::new().with_target("driftmoor", filter.log);
            // A line that is not printed must not be formatted either, which takes longer than the run itself.
            let in_time = tracing_subscriber::filter::dynamic_filter_fn(|_, _| {
                RUNNING.get().is_some_and(|(now, _)| filter.seconds.contains(&(now.0 as f64 / 1e6)))
            });
            let log = Log.with_filter(in_time).with_filter(ours);
            tracing::subscriber::set_global_default(tracing_subscriber::registry().with(log)).ok();
        }
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if let Some((now, peer)) = RUNNING.get() {
                eprintln!("The last peer to run was {peer}, at {:.6} s.", now.0 as f64 / 1e6);
            }
            report(panic);
        }));
    });
}

/// This thread is now running this peer.
pub(crate) fn enter(now: Time, peer: PeerNo) {
    RUNNING.set(Some((now, peer)));
}

fn line(cell: Option<CellId>, line: std::fmt::Arguments) {
    if let Some(filter) = &*FILTER
        && let Some((now, peer)) = RUNNING.get().filter(|(_, peer)| filter.wants(*peer, cell))
    {
        filter.print(now, &peer, line);
    }
}

pub(crate) fn request(request: &Request, here: Option<CellId>) {
    line(here, format_args!("-> {request:?}"));
}

pub(crate) fn reply(reply: &Reply, here: Option<CellId>) {
    match reply {
        Reply::Events { events, .. } if events.is_empty() || FILTER.as_ref().is_none_or(|it| it.all) => {}
        Reply::View { scene } | Reply::Look { scene, .. } => {
            let api::Scene { cell, epoch, version, stale, .. } = **scene;
            let kind = if matches!(reply, Reply::View { .. }) { "View" } else { "Look" };
            line(
                Some(cell),
                format_args!("<- {kind} of cell {cell}, epoch {epoch}, version {version}, stale {stale:?}"),
            );
        }
        Reply::Outcome { outcome: Outcome::Saved { cell, .. }, .. } => line(Some(*cell), format_args!("<- {reply:?}")),
        _ => line(here, format_args!("<- {reply:?}")),
    }
}

pub(crate) fn note(note: &Note) {
    let (Note::Elected { cell, .. }
    | Note::SteppedDown { cell, .. }
    | Note::Copied { cell, .. }
    | Note::Alarm { cell, .. }
    | Note::KeptVotes { cell, .. }
    | Note::Lied { cell, .. }
    | Note::HostedCrowd { cell, .. }
    | Note::Convicted { cell, .. }
    | Note::Rare { cell, .. }) = note;
    line(Some(*cell), format_args!("{note:?}"));
}

/// Any order may matter to any cell, so only a trace of peers alone leaves some out.
pub(crate) fn order(now: Time, order: &Order) {
    let Some(filter) = &*FILTER else { return };
    match order {
        Order::Cut(cut) => {
            let who: Vec<_> = cut.who().map(|peer| peer.0).collect();
            filter.print(now, &"lab", format_args!("Cut {:?} {:?}, links {}: {who:?}", cut.id, cut.shape, cut.links));
        }
        _ if order.peer().is_some_and(|peer| filter.cells.is_empty() && !filter.wants(peer, None)) => {}
        _ => filter.print(now, &"lab", format_args!("{order:?}")),
    }
}

/// The peers' logs name each other by key, and this tells which is which.
pub(crate) fn introduce(now: Time, peer: PeerNo, id: wire::PeerId) {
    if let Some(filter) = FILTER.as_ref().filter(|filter| filter.log != LevelFilter::OFF) {
        filter.print(now, &peer, format_args!("is {id:?}"));
    }
}

struct Log;

impl<S: tracing::Subscriber> Layer<S> for Log {
    fn on_event(&self, event: &tracing::Event<'_>, _: layer::Context<'_, S>) {
        let (Some(filter), Some((now, peer))) = (&*FILTER, RUNNING.get()) else { return };
        let (mut text, mut cell) = (String::new(), None);
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let value = format!("{value:?}");
            match field.name() {
                "message" => write!(text, " {value}"),
                name => write!(text, " {name}={value}"),
            }
            .expect("a string takes anything");
            if field.name() == "cell" {
                cell = value.trim_matches(|c: char| !c.is_ascii_digit()).parse().ok().map(CellId);
            }
        });
        if filter.wants(peer, cell) || (filter.peers.is_empty() && filter.cells.is_empty()) {
            filter.print(now, &peer, format_args!("{} {}:{text}", event.metadata().level(), event.metadata().target()));
        }
    }
}
