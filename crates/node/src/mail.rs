//! How other threads speak to the event loop, and it to the clients. They wait for it, and it waits for nobody.

use std::net::SocketAddr;
use std::sync::Arc;

use peer::{ClientId, Input};
use protocol::Reply;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use wire::Reach;

use crate::Json;

/// Inputs of each kind in one turn, so that a flood of one starves neither the other nor the timers.
pub const MAX_TURN: usize = 512;
/// Bytes of replies that a client has yet to take: several whole cells, or minutes of a festival.
const MAX_BACKLOG: usize = 16 << 20;

/// What other tasks and threads tell the event loop.
pub enum Mail {
    Input(Input),
    ClientCame(ClientId, Outbox),
    Counters(oneshot::Sender<peer::Usage>),
    Outlook(oneshot::Sender<peer::Outlook>),
    Admission(oneshot::Sender<protocol::Admission>),
    Reach(oneshot::Sender<(Reach, SocketAddr)>),
}

pub fn mailbox() -> (mpsc::Sender<Mail>, mpsc::Receiver<Mail>) {
    mpsc::channel(MAX_TURN)
}

/// Where a client's replies are put, as JSON.
#[derive(Clone)]
pub struct Outbox {
    json: Json,
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    overflow: Arc<tokio::sync::Notify>,
}

/// A reply, which takes up room in its outbox until this is dropped.
pub type Queued = (String, OwnedSemaphorePermit);

impl Outbox {
    pub fn new(json: Json) -> (Self, mpsc::UnboundedReceiver<Queued>) {
        let (queue, replies) = mpsc::unbounded_channel();
        (Self { json, queue, room: Arc::new(Semaphore::new(MAX_BACKLOG)), overflow: Arc::default() }, replies)
    }

    /// Once one reply has not fitted, none is taken, so that the client never sees a gap.
    pub fn push(&self, reply: Reply) {
        let json = (self.json.write)(reply);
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
        let (outbox, mut replies) = Outbox::new(Json::of::<protocol::Opaque>());
        let reply = |len| Reply::Error { tag: None, message: "x".repeat(len) };
        for _ in 0..5 {
            outbox.push(reply(MAX_BACKLOG / 2));
            assert!(replies.try_recv().is_ok());
        }
        [MAX_BACKLOG / 2, MAX_BACKLOG / 2, 1].into_iter().for_each(|len| outbox.push(reply(len)));
        outbox.overflowed().await;
        assert_eq!(replies.len(), 1);
    }
}
