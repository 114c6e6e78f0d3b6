//! The clients that are connected, and each one's way to the event loop.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use peer::{ClientId, Input};
use protocol::{Moderation, Request};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::App;
use crate::banned_keys::remember_banned;
use crate::mail::{Mail, Outbox, Queued};

/// A player has a page or two and some bots.
const MAX_CLIENTS: usize = 256;
/// A stalled disk must not hold up a ban for longer.
const REMEMBER_WITHIN: Duration = Duration::from_secs(1);

pub struct Clients {
    pub app: App,
    pub mail: mpsc::Sender<Mail>,
    /// The data folder, for one client at a time.
    dir: Arc<Mutex<PathBuf>>,
    places: Arc<Semaphore>,
    last_id: AtomicU64,
}

/// One client's standing with the peer. Dropping it tells the peer that the client has left.
pub struct Visit {
    id: ClientId,
    mail: mpsc::Sender<Mail>,
    dir: Arc<Mutex<PathBuf>>,
    pub outbox: Outbox,
    _place: OwnedSemaphorePermit,
}

impl Clients {
    pub fn new(app: App, dir: PathBuf, mail: mpsc::Sender<Mail>) -> Self {
        let dir = Arc::new(Mutex::new(dir));
        Self { app, mail, dir, places: Arc::new(Semaphore::new(MAX_CLIENTS)), last_id: AtomicU64::new(0) }
    }

    /// `None` if there are too many clients, or the peer has left.
    pub async fn admit(&self) -> Option<(Visit, mpsc::UnboundedReceiver<Queued>)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let id = ClientId(self.last_id.fetch_add(1, Ordering::Relaxed));
        let (outbox, replies) = Outbox::new(self.app.json);
        self.mail.send(Mail::ClientCame(id, outbox.clone())).await.ok()?;
        Some((Visit { id, mail: self.mail.clone(), dir: self.dir.clone(), outbox, _place: place }, replies))
    }
}

impl Visit {
    pub async fn request(&self, request: Request) {
        if let Request::Moderate { change: Some(Moderation::Ban { players, .. }), .. } = &request {
            let (dir, keys) = (self.dir.clone(), players.clone());
            let remember = move || remember_banned(&dir.lock().unwrap_or_else(PoisonError::into_inner), keys);
            let _ = tokio::time::timeout(REMEMBER_WITHIN, tokio::task::spawn_blocking(remember)).await;
        }
        let _ = self.mail.send(Mail::Input(Input::Request(self.id, request))).await;
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let (mail, left) = (self.mail.clone(), Mail::Input(Input::ClientLeft(self.id)));
        tokio::spawn(async move { mail.send(left).await.unwrap_or(()) });
    }
}
