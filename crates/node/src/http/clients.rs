//! A client's two queues: requests wait for the event loop, and the event loop waits for nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use api::{Reply, Request};
use peer::{ClientId, Input};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::event_loop::Mail;

/// A player has a page or two and some bots.
const MAX_CLIENTS: usize = 256;
/// Bytes of replies that a client has yet to take: several whole cells, or minutes of a festival.
const MAX_BACKLOG: usize = 16 << 20;

pub struct Clients {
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

/// Where a client's replies are put, as JSON.
#[derive(Clone)]
pub struct Outbox {
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    overflow: Arc<tokio::sync::Notify>,
}

/// A reply, which takes up room in its outbox until this is dropped.
pub type Queued = (String, OwnedSemaphorePermit);

impl Clients {
    pub fn new(mail: mpsc::Sender<Mail>) -> Self {
        Self { mail, places: Arc::new(Semaphore::new(MAX_CLIENTS)), last_id: AtomicU64::new(0) }
    }

    /// `None` if there are too many clients, or the peer has left.
    pub async fn admit(&self) -> Option<(Visit, mpsc::UnboundedReceiver<Queued>)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let id = ClientId(self.last_id.fetch_add(1, Ordering::Relaxed));
        let (queue, replies) = mpsc::unbounded_channel();
        let outbox = Outbox { queue, room: Arc::new(Semaphore::new(MAX_BACKLOG)), overflow: Arc::default() };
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

impl Outbox {
    /// Once one reply has not fitted, none is taken, so that the client never sees a gap.
    pub fn push(&self, reply: &Reply) {
        let json = serde_json::to_string(reply).expect("replies all serialise");
        match self.room.clone().try_acquire_many_owned(json.len().try_into().unwrap_or(u32::MAX)) {
            Ok(room) => _ = self.queue.send((json, room)),
            Err(_) => {
                self.room.close();
                self.overflow.notify_one();
            }
        }
    }

    pub async fn overflowed(&self) {
        self.overflow.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_keeps_up_is_served_for_ever_and_one_that_does_not_is_cut_off_without_a_gap() {
        let (mail, _mailbox) = crate::event_loop::mailbox();
        let (visit, mut replies) = Clients::new(mail).admit().await.unwrap();
        let reply = |len| Reply::Error { tag: None, message: "x".repeat(len) };
        for _ in 0..5 {
            visit.outbox.push(&reply(MAX_BACKLOG / 2));
            assert!(replies.try_recv().is_ok());
        }
        [MAX_BACKLOG / 2, MAX_BACKLOG / 2, 1].into_iter().for_each(|len| visit.outbox.push(&reply(len)));
        visit.outbox.overflowed().await;
        assert_eq!(replies.len(), 1);
    }
}
