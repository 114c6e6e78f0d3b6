//! Where the event loop sleeps: until a datagram or mail comes, or a deadline passes.
//!
//! A peer wakes dozens of times a second with cold caches, so what a wake costs is mostly how much code it runs. That
//! is why this asks the kernel itself, and not the runtime that serves the clients.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use mio::{Interest, Poll, Token};
use tokio::sync::mpsc::Receiver;

use crate::mail::Mail;
use crate::udp::Udp;

pub const DATAGRAMS: Token = Token(0);
const MAIL: Token = Token(1);
pub const ALARM: Token = Token(2);

/// Only a datagram's arrival wakes the poll, so the socket must be read until it is empty.
pub fn poll_for(udp: &mut Udp, mail: Receiver<Mail>) -> io::Result<(Poll, Mailbox)> {
    let poll = Poll::new()?;
    poll.registry().register(udp.source(), DATAGRAMS, Interest::READABLE)?;
    let bell = Arc::new(Bell { poll: mio::Waker::new(poll.registry(), MAIL)?, has_rung: false.into() });
    // For the first turn.
    bell.wake_by_ref();
    Ok((poll, Mailbox { mail, bell }))
}

pub struct Mailbox {
    mail: Receiver<Mail>,
    bell: Arc<Bell>,
}

struct Bell {
    poll: mio::Waker,
    has_rung: AtomicBool,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        let _ = self.poll.wake();
    }
}

impl Mailbox {
    /// Takes mail until `taken` holds `most`. If it leaves any, the poll wakes again.
    pub fn take(&mut self, taken: &mut Vec<Mail>, most: usize) {
        if !self.bell.has_rung.swap(false, Ordering::Acquire) {
            return;
        }
        let bell = self.bell();
        while taken.len() < most {
            let std::task::Poll::Ready(Some(next)) = self.mail.poll_recv(&mut Context::from_waker(&bell)) else {
                return;
            };
            taken.push(next);
        }
        bell.wake();
    }

    /// Wakes the poll.
    pub fn bell(&self) -> Waker {
        self.bell.clone().into()
    }
}
