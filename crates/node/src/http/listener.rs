//! Bounds the connections that have shown no token, which any user of the machine can open.
//!
//! Each takes a file descriptor, and a peer without any cannot write. When there are too many the oldest is closed, so
//! that those who idle keep nobody out.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::serve::IncomingStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

/// Several browsers' worth, and far below any system's limit on descriptors.
const MAX_UNTRUSTED: usize = 64;
/// However many come, each has this long to show its token. The others wait in the kernel's queue.
const GRACE: Duration = Duration::from_millis(250);
/// For one that was told to close.
const CLOSES_WITHIN: Duration = Duration::from_millis(50);

pub struct Listener {
    sockets: Vec<TcpListener>,
    places: Arc<Semaphore>,
    /// The oldest first.
    untrusted: VecDeque<(Instant, Caller, oneshot::Sender<()>)>,
}

/// The other end of a connection.
#[derive(Clone)]
pub struct Caller {
    from: SocketAddr,
    pub called: SocketAddr,
    place: Arc<Mutex<Option<OwnedSemaphorePermit>>>,
}

pub struct Stream {
    socket: TcpStream,
    caller: Caller,
    /// `None` once it is known that it will not be told to close.
    closing: Option<oneshot::Receiver<()>>,
    is_closed: bool,
}

impl Listener {
    pub fn new(sockets: Vec<std::net::TcpListener>) -> io::Result<Self> {
        let adopt = |socket: std::net::TcpListener| socket.set_nonblocking(true).and_then(|()| socket.try_into());
        let sockets = sockets.into_iter().map(adopt).collect::<io::Result<_>>()?;
        Ok(Self { sockets, places: Arc::new(Semaphore::new(MAX_UNTRUSTED)), untrusted: VecDeque::new() })
    }

    async fn make_room(&mut self) -> OwnedSemaphorePermit {
        loop {
            self.untrusted.retain(|(_, caller, _)| caller.has_place());
            let oldest = self.untrusted.front().map_or_else(Instant::now, |(came, ..)| *came);
            let close_oldest = async {
                sleep_until(oldest + GRACE).await;
                if let Some((_, _, close)) = self.untrusted.pop_front() {
                    let _ = close.send(());
                }
                sleep(CLOSES_WITHIN).await;
            };
            tokio::select! {
                biased;
                Ok(place) = self.places.clone().acquire_owned() => return place,
                () = close_oldest => {}
            }
        }
    }
}

impl axum::serve::Listener for Listener {
    type Io = Stream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Stream, SocketAddr) {
        // In turn, so that a flood at one address keeps nobody out at the other.
        self.sockets.rotate_left(1);
        let calls = self.sockets.iter_mut().map(|socket| Box::pin(axum::serve::Listener::accept(socket)));
        let ((socket, addr), ..) = futures_util::future::select_all(calls).await;
        let called = socket.local_addr().expect("an accepted socket is bound");
        let _ = socket.set_nodelay(true);
        let (place, (close, closing)) = (self.make_room().await, oneshot::channel());
        let caller = Caller { from: addr, called, place: Arc::new(Mutex::new(Some(place))) };
        self.untrusted.push_back((Instant::now(), caller.clone(), close));
        (Stream { socket, caller, closing: Some(closing), is_closed: false }, addr)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sockets[0].local_addr()
    }
}

impl Caller {
    /// It has shown the token, and may stay for as long as it likes.
    pub fn trust(&self) {
        self.place.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    pub fn is_another_user(&self) -> bool {
        os::is_another_users(self.from, self.called)
    }

    fn has_place(&self) -> bool {
        self.place.lock().unwrap_or_else(PoisonError::into_inner).is_some()
    }
}

impl Connected<IncomingStream<'_, Listener>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Listener>) -> Self {
        stream.io().caller.clone()
    }
}

impl Stream {
    /// Fails once it has been told to close, and has the task woken for that.
    fn open(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(Poll::Ready(told)) = self.closing.as_mut().map(|closing| Pin::new(closing).poll(context)) {
            (self.closing, self.is_closed) = (None, told.is_ok() && self.caller.has_place());
        }
        if self.is_closed { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(Pin::new(&mut self.socket)) }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.caller.place.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().open(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().open(context)?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().open(context)?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(context)
    }
}
