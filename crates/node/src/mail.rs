//! How other threads speak to the event loop, and it to the clients. They wait for it, and it waits for nobody.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use axum::extract::ws::{CloseFrame, Message, close_code};
use futures_util::{Sink, SinkExt};
use peer::{ClientId, Input, Peer};
use protocol::Reply;
use tokio::runtime::Runtime;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use wire::Reach;

use crate::Json;

/// Inputs of each kind in one turn, so that a flood of one starves neither the other nor the timers.
pub const MAX_TURN: usize = 512;
/// Bytes of replies that a client has yet to take: several whole cells, or minutes of a festival.
const MAX_BACKLOG: usize = 16 << 20;
/// One reply that is longer may wait beside the backlog. The `status` of a peer with 10,000 cells is so long.
const LONG_REPLY: usize = MAX_BACKLOG * 3 / 4;
/// More than a turn usually has. Their room is free again when all have been written.
const REPLIES_A_WRITE: usize = 16;

/// What other tasks and threads tell the event loop.
pub enum Mail {
    Input(Input),
    ClientCame(ClientId, Outbox),
    Counters(oneshot::Sender<peer::Usage>),
    Outlook(oneshot::Sender<peer::Outlook>),
    Admission(oneshot::Sender<protocol::Admission>),
    Reach(oneshot::Sender<(Reach, SocketAddr)>),
    Until(Condition, oneshot::Sender<()>),
    Doorstep(oneshot::Sender<Doorstep>),
    Carried(Carried),
    /// A datagram that is to leave by the peer's own socket.
    Transmit(SocketAddr, Vec<u8>),
}

/// What a door needs to know of its own peer.
pub struct Doorstep {
    pub contact: wire::Contact,
    pub doors: Vec<wire::Door>,
    pub expelled: Vec<wire::DoorUrl>,
    /// Why it takes no visitors.
    pub closed: Option<&'static str>,
}

impl Doorstep {
    /// Those that this peer trusts, and those that are run by somebody above the visitor.
    pub fn doors_for(&self, visitor: Option<&wire::Lineage>) -> Vec<String> {
        let is_trusted =
            |door: &&wire::Door| door.is_trusted || visitor.is_some_and(|it| it.passes_through(door.peer.id));
        self.doors.iter().filter(is_trusted).map(|door| door.url.to_string()).collect()
    }
}

/// News of what carries the datagrams of one address in place of the peer's own socket: a WebSocket, or a punched hole.
pub enum Carried {
    /// A peer has called our door, or has hit a hole.
    Opened(SocketAddr, mpsc::Sender<Vec<u8>>),
    Datagram(SocketAddr, wire::Bytes),
    /// Our own, to a door.
    Closed(peer::DoorCall),
}

pub type Condition = Box<dyn Fn(&Peer) -> bool + Send>;

/// Ends within a second or two of when `condition` holds, or when the peer has left. Until then it costs no wake.
pub async fn until(mail: &mpsc::Sender<Mail>, condition: impl Fn(&Peer) -> bool + Send + 'static) {
    let (waiter, over) = oneshot::channel();
    let _ = mail.send(Mail::Until(Box::new(condition), waiter)).await;
    let _ = over.await;
}

/// Has the peer raise an alarm if the game has panicked on this thread.
pub async fn report_fault(mail: &mpsc::Sender<Mail>) {
    if let Some(fault) = game::guard::take_fault() {
        let _ = mail.send(Mail::Input(Input::GamePanicked(fault))).await;
    }
}

/// Runs `work` to its end. Each time that the game panics in it, the peer raises an alarm, and it begins again after `pause`.
pub fn outlast_faults(runtime: &Runtime, mail: &mpsc::Sender<Mail>, pause: Duration, mut work: impl AsyncFnMut()) {
    while game::guard::contain(None, || runtime.block_on(work())).is_none() {
        runtime.block_on(async {
            report_fault(mail).await;
            let _ = tokio::time::timeout(pause, mail.closed()).await;
        });
    }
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
    /// For one [`LONG_REPLY`], in the outbox of the player's own client.
    long_room: Arc<Semaphore>,
    overflow: Arc<Notify>,
    writer: Arc<OnceLock<Weak<Mutex<dyn Write + Send>>>>,
    /// Wakes the client's task.
    unsent: Arc<Notify>,
    last_word: Arc<OnceLock<CloseFrame>>,
}

/// The way from an outbox to its client. Any thread may use it, and the client's task carries on where one had to stop.
struct Writer<S: Sink<Message> + Unpin> {
    sink: S,
    replies: mpsc::UnboundedReceiver<Queued>,
    /// Of the replies that the sink may still hold.
    room: Vec<OwnedSemaphorePermit>,
    task: Waker,
    has_failed: bool,
    last_word: Arc<OnceLock<CloseFrame>>,
}

/// However the client's task ends, the client is told why, if that takes no waiting.
impl<S: Sink<Message> + Unpin> Drop for Writer<S> {
    fn drop(&mut self) {
        let leaving = || CloseFrame { code: close_code::AWAY, reason: "the peer is leaving".into() };
        let frame = Message::Close(Some(self.last_word.get_or_init(leaving).clone()));
        if !self.has_failed && matches!(self.poll(), Poll::Ready(Ok(()))) && self.sink.start_send_unpin(frame).is_ok() {
            let _ = self.sink.poll_flush_unpin(&mut Context::from_waker(&self.task));
        }
    }
}

trait Write {
    /// Writes all that can be written without waiting.
    fn write(&mut self);
}

impl<S: Sink<Message> + Unpin> Write for Writer<S> {
    fn write(&mut self) {
        if !self.has_failed && matches!(self.poll(), Poll::Ready(Err(_))) {
            self.has_failed = true;
            self.task.wake_by_ref();
        }
    }
}

impl<S: Sink<Message> + Unpin> Writer<S> {
    fn poll(&mut self) -> Poll<Result<(), S::Error>> {
        let context = &mut Context::from_waker(&self.task);
        loop {
            if !self.room.is_empty() {
                ready!(self.sink.poll_flush_unpin(context))?;
                self.room.clear();
            }
            while self.room.len() < REPLIES_A_WRITE {
                ready!(self.sink.poll_ready_unpin(context))?;
                let Ok((json, room)) = self.replies.try_recv() else { break };
                self.sink.start_send_unpin(json.into())?;
                self.room.push(room);
            }
            if self.room.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

/// A reply, which takes up room in its outbox until this is dropped.
pub type Queued = (String, OwnedSemaphorePermit);

impl Outbox {
    pub fn new(json: Json) -> (Self, mpsc::UnboundedReceiver<Queued>) {
        let (outbox, replies) = Self::with_room(json, MAX_BACKLOG);
        outbox.long_room.add_permits(1);
        (outbox, replies)
    }

    pub fn with_room(json: Json, bytes: usize) -> (Self, mpsc::UnboundedReceiver<Queued>) {
        let (queue, replies) = mpsc::unbounded_channel();
        let (overflow, writer, unsent, last_word) = Default::default();
        let [room, long_room] = [bytes, 0].map(|permits| Arc::new(Semaphore::new(permits)));
        (Self { json, queue, room, long_room, overflow, writer, unsent, last_word }, replies)
    }

    pub fn text_of(&self, reply: Reply) -> String {
        (self.json.write)(reply)
    }

    /// It waits here until it is sent. Once one reply has not fitted, none is taken, so that the client never sees a gap.
    pub fn push(&self, reply: Reply) {
        self.push_text(self.text_of(reply));
    }

    pub fn push_text(&self, json: String) {
        let room = if json.len() > LONG_REPLY && self.long_room.available_permits() > 0 {
            self.long_room.clone().try_acquire_owned()
        } else {
            self.room.clone().try_acquire_many_owned(json.len().try_into().unwrap_or(u32::MAX))
        };
        match room {
            Ok(room) => _ = self.queue.send((json, room)),
            Err(_) => {
                self.room.close();
                self.long_room.close();
                self.overflow.notify_one();
            }
        }
    }

    /// Sends on this thread, as far as that takes no waiting. It spares the client's runtime a wake.
    pub fn send_now(&self) {
        match self.writer.get().and_then(Weak::upgrade).as_deref().map(Mutex::try_lock) {
            Some(Ok(mut writer)) => writer.write(),
            _ => self.send_soon(),
        }
    }

    pub fn send_soon(&self) {
        self.unsent.notify_one();
    }

    /// For the client's task: has the replies go to `sink`, until that fails.
    pub async fn serve(
        &self,
        sink: impl Sink<Message> + Unpin + Send + 'static,
        replies: mpsc::UnboundedReceiver<Queued>,
    ) {
        let task = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let (room, last_word) = (Vec::new(), self.last_word.clone());
        let writer = Arc::new(Mutex::new(Writer { sink, replies, room, task, has_failed: false, last_word }));
        let _ = self.writer.set(Arc::downgrade(&writer) as _);
        let mut failure = std::future::poll_fn(|_| {
            let mut writer = writer.lock().unwrap_or_else(PoisonError::into_inner);
            writer.write();
            if writer.has_failed { Poll::Ready(()) } else { Poll::Pending }
        });
        loop {
            tokio::select! { () = &mut failure => return, () = self.unsent.notified() => {} }
        }
    }

    /// What the close frame is to say, if not that the peer is leaving.
    pub fn close_with(&self, code: u16, reason: String) {
        let _ = self.last_word.set(CloseFrame { code, reason: reason.into() });
    }

    pub async fn overflowed(&self) {
        self.overflow.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_of_the_game_on_another_thread_raises_an_alarm_and_its_work_goes_on() {
        let ((mail, mut mailbox), mut tries) = (mailbox(), 0);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        outlast_faults(&runtime, &mail, Duration::ZERO, async || {
            tries += 1;
            if tries == 1 {
                game::guard::fail("load", "it has a bug");
            }
        });
        assert_eq!(tries, 2);
        assert!(matches!(mailbox.try_recv(), Ok(Mail::Input(Input::GamePanicked(fault))) if fault.call == "load"));
    }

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

    #[tokio::test]
    async fn one_reply_at_a_time_may_be_longer_than_the_whole_backlog() {
        let (outbox, mut replies) = Outbox::new(Json::of::<protocol::Opaque>());
        let push = |lengths: &[usize]| lengths.iter().for_each(|&len| outbox.push_text("x".repeat(len)));
        for long in [MAX_BACKLOG - 1, MAX_BACKLOG + 1, 5 * MAX_BACKLOG] {
            push(&[100, long, 100]);
            assert_eq!(std::iter::from_fn(|| replies.try_recv().ok()).count(), 3);
        }
        push(&[2 * MAX_BACKLOG, 2 * MAX_BACKLOG, 1]);
        outbox.overflowed().await;
        assert!(replies.try_recv().is_ok());
        push(&[2 * MAX_BACKLOG]);
        assert!(replies.is_empty(), "none follows a gap");
    }

    #[tokio::test]
    async fn a_reply_is_sent_without_the_clients_task_which_carries_on_where_the_socket_was_full() {
        let ((outbox, replies), (socket, mut client)) = (Outbox::new(Json::of::<protocol::Opaque>()), mpsc::channel(1));
        let write = async |socket: mpsc::Sender<Message>, message| socket.send(message).await.map(|()| socket);
        let (sink, served) = (Box::pin(futures_util::sink::unfold(socket, write)), outbox.clone());
        let task = tokio::spawn(async move { served.serve(sink, replies).await });
        tokio::task::yield_now().await;
        let send = |tags: std::ops::Range<u32>| {
            tags.for_each(|tag| outbox.push(Reply::Error { tag: None, message: format!("<{tag}>") }));
            outbox.send_now();
        };
        send(0..40);
        assert!(client.try_recv().is_ok());
        for tag in 1..40 {
            assert!(client.recv().await.unwrap().to_text().unwrap().contains(&format!("<{tag}>")));
        }
        drop(client);
        send(0..1);
        task.await.unwrap();
    }
}
