//! A door: what a peer serves to strangers, on a port of its own.
//!
//! It has the visitor's page, a WebSocket for each [visitor](visit), and one for each [peer without UDP](carrying). It shares no
//! route with the owner's [`http`](crate::http), and has neither the token nor the owner's key. It runs on threads of its own.

mod acme;
mod carrying;
mod certificates;
mod limits;
mod line;
mod listener;
mod present;
mod settings;
mod visit;
mod visitor;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use store::Folder;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot, watch};
use wire::{Contact, DoorUrl, World};

use self::limits::Places;
pub use self::settings::Settings;
use crate::App;
use crate::mail::{Doorstep, Mail};

/// How often the door asks its peer where it is, and which other doors it knows.
const GLANCE: Duration = Duration::from_secs(1);
/// A visitor's page goes on to other doors.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; connect-src 'self' ws: wss:; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// What all connections share.
struct Door {
    app: App,
    world: World,
    name: String,
    /// Where the door's own peer listens.
    udp: SocketAddr,
    mail: mpsc::Sender<Mail>,
    step: watch::Receiver<Doorstep>,
    is_behind_proxy: bool,
    visitors: Places,
    carried: Places,
    present: present::Present,
    load: limits::Load,
}

/// The door's own peer.
pub struct Keeper {
    pub app: App,
    pub world: World,
    pub name: String,
    pub contact: Contact,
    pub udp: SocketAddr,
    pub folder: Arc<Folder>,
    pub mail: mpsc::Sender<Mail>,
}

/// The door is open until this is dropped.
pub struct Open(Option<Runtime>);

impl Drop for Open {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Settings {
    pub fn url(&self) -> &DoorUrl {
        &self.url
    }

    pub fn open(self, keeper: Keeper) -> Result<Open> {
        let Keeper { app, world, name, contact, udp, folder, mail } = keeper;
        os::allow_many_files();
        tracing::info!("this peer is a door, at {}, for up to {} visitors", self.url, self.visitors);
        let open = Open(Some(Builder::new_multi_thread().thread_name("door").enable_all().build()?));
        let _entered = open.0.as_ref().map(Runtime::enter);
        let (news, step) = watch::channel(Doorstep { contact, doors: Vec::new(), expelled: Vec::new(), closed: None });
        tokio::spawn(follow_the_peer(mail.clone(), news));
        let door = Arc::new(Door {
            app,
            world,
            name,
            udp,
            mail,
            step,
            is_behind_proxy: self.is_behind_proxy,
            visitors: Places::new(self.visitors, limits::VISITORS_A_HOME),
            carried: Places::new(limits::CARRIED, limits::CARRIED_A_HOME),
            present: Default::default(),
            load: limits::Load::watch(),
        });
        let router = Router::new()
            .route(protocol::visit::PATH, get(visit::answer))
            .route(crate::carrier::PATH, get(carrying::answer))
            .fallback(get(page))
            .with_state(door);
        let tls = self.certificate.map(|source| source.keep_current(&self.url, folder)).transpose()?;
        let listener = tokio::net::TcpListener::from_std(self.listener)?;
        tokio::spawn(listener::serve(
            listener,
            tls,
            router,
            listener::places(2 * self.visitors + limits::OTHER_CONNECTIONS, self.is_behind_proxy),
        ));
        drop(_entered);
        Ok(open)
    }
}

async fn follow_the_peer(mail: mpsc::Sender<Mail>, news: watch::Sender<Doorstep>) -> Option<()> {
    loop {
        let (asker, step) = oneshot::channel();
        mail.send(Mail::Doorstep(asker)).await.ok()?;
        let step = step.await.ok()?;
        // The order of the doors wavers with their round trips, which is not worth telling every visitor.
        news.send_if_modified(|known| {
            let is_news =
                step.doors.len() != known.doors.len() || step.doors.iter().any(|it| !known.doors.contains(it));
            *known = step;
            is_news || known.closed.is_some()
        });
        tokio::time::sleep(GLANCE).await;
    }
}

async fn page(State(door): State<Arc<Door>>, uri: Uri) -> Response {
    let (path, kept) = match uri.path() {
        // Where no service worker may run, this keeps the page for when the door is down.
        "/" => ("/visit.html", "max-age=0, stale-while-revalidate=31536000"),
        path @ "/visit-worker.js" => (path, "no-cache"),
        // Each has a hash of its contents in its name.
        path if path.starts_with("/assets/") && !path.contains("..") => (path, "max-age=31536000, immutable"),
        _ => return StatusCode::NOT_FOUND.into_response(),
    };
    let mut response = crate::http::page::respond(door.app, path);
    if response.status().is_success() {
        let headers = [
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, kept),
            (header::REFERRER_POLICY, "no-referrer"),
        ];
        for (name, value) in headers {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
    }
    response
}
