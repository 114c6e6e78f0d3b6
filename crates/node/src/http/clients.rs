//! The clients that are connected, and each one's way to the event loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use peer::{ClientId, Input};
use protocol::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::App;
use crate::mail::{Mail, Outbox, Queued};

/// A player has a page or two and some bots.
const MAX_CLIENTS: usize = 256;

pub struct Clients {
    pub app: App,
    pub mail: mpsc::Sender<Mail>,
    places: Arc<Semaphore>,
    last_id: AtomicU64,
}

/// One client's standing with the peer. Dropping it tells the peer that the client has left.
pub struct Visit {
    id: ClientId,
    mail: mpsc::Sender<Mail>,
    pub outbox: Outbox,
    _place: OwnedSemaphorePermit,
}

impl Clients {
    pub fn new(app: App, mail: mpsc::Sender<Mail>) -> Self {
        Self { app, mail, places: Arc::new(Semaphore::new(MAX_CLIENTS)), last_id: AtomicU64::new(0) }
    }

    /// `None` if there are too many clients, or the peer has left.
    pub async fn admit(&self) -> Option<(Visit, mpsc::UnboundedReceiver<Queued>)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let id = ClientId(self.last_id.fetch_add(1, Ordering::Relaxed));
        let (outbox, replies) = Outbox::new(self.app.json);
        self.mail.send(Mail::ClientCame(id, outbox.clone())).await.ok()?;
        Some((Visit { id, mail: self.mail.clone(), outbox, _place: place }, replies))
    }
}

impl Visit {
    pub async fn request(&self, request: Request) {
        let _ = self.mail.send(Mail::Input(Input::Request(self.id, request))).await;
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let (mail, left) = (self.mail.clone(), Mail::Input(Input::ClientLeft(self.id)));
        tokio::spawn(async move { mail.send(left).await.unwrap_or(()) });
    }
}
