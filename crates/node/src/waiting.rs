//! Where the event loop sleeps: until a datagram or mail comes, or a deadline passes.
//!
//! A peer wakes a hundred times a second with cold caches, so what a wake costs is mostly how much code it runs. That
//! is why this asks the kernel itself, and not the runtime that serves the clients.

use std::io;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use tokio::sync::mpsc::Receiver;

use crate::mail::Mail;
use crate::udp::Udp;

const DATAGRAMS: Token = Token(0);
const MAIL: Token = Token(1);

pub struct Waiting {
    poll: Poll,
    events: Events,
    mailbox: Receiver<Mail>,
    bell: Waker,
    /// False from when the mailbox was found empty until the bell has rung.
    may_have_mail: bool,
}

struct Bell(mio::Waker);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _ = self.0.wake();
    }
}

impl Waiting {
    /// Only a datagram's arrival wakes it, so the socket must be read until it is empty.
    pub fn on(udp: &mut Udp, mailbox: Receiver<Mail>) -> io::Result<Self> {
        let poll = Poll::new()?;
        poll.registry().register(udp.source(), DATAGRAMS, Interest::READABLE)?;
        let bell = Arc::new(Bell(mio::Waker::new(poll.registry(), MAIL)?)).into();
        Ok(Self { poll, events: Events::with_capacity(2), mailbox, bell, may_have_mail: true })
    }

    /// Sleeps for no longer than `span`, and then takes mail until `mail` holds `most`.
    pub fn wait(&mut self, span: Duration, mail: &mut Vec<Mail>, most: usize) {
        // It fails only when a signal interrupts it, and a turn too many does no harm.
        let _ = self.poll.poll(&mut self.events, Some(if self.may_have_mail { Duration::ZERO } else { span }));
        self.may_have_mail |= self.events.is_empty() || self.events.iter().any(|event| event.token() == MAIL);
        while self.may_have_mail && mail.len() < most {
            match self.mailbox.poll_recv(&mut Context::from_waker(&self.bell)) {
                std::task::Poll::Ready(Some(next)) => mail.push(next),
                _ => self.may_have_mail = false,
            }
        }
    }
}
