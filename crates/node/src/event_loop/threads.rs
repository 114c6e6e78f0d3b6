//! Who takes the event loop's turns.
//!
//! Waking a thread costs about as much as a turn. A sync that is handed to the log's thread wakes three times: that thread
//! to begin it, that thread when it ends, and the event loop to hear of it. So where two threads can share a poll, the main
//! one syncs its batches itself, and then takes the turn that follows. Meanwhile a deputy takes any other. It sleeps on if there is
//! none, so the sync wakes once. `journal/wake-ups.md` has the measurements.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll};
use os::SharedPoll;
use store::Committer;
use tokio::sync::{mpsc, oneshot};
use wire::Time;

use super::EventLoop;
use crate::mail::{MAX_TURN, Mail};
use crate::waiting::{self, ALARM, DATAGRAMS, Mailbox};

/// Deadlines are put off to a multiple of this, so that those which are close together share a wake. A poll's timeout is no finer.
const ALARM_STEP_US: u64 = 1000;

impl EventLoop {
    /// The future ends when the peer has said goodbye, and fails if a thread does.
    pub fn start(mut self, mail: mpsc::Receiver<Mail>) -> Result<oneshot::Receiver<()>> {
        let ((poll, mailbox), (end, ended)) = (waiting::poll_for(&mut self.udp, mail)?, oneshot::channel());
        let thread = || std::thread::Builder::new().name("peer".into());
        let Some(poll) = SharedPoll::of(&poll, ALARM) else {
            thread().spawn(move || {
                self.run_alone(poll, mailbox);
                let _ = end.send(());
            })?;
            return Ok(ended);
        };
        let (log, bell) = (self.disk.committer(), mailbox.bell());
        let turns = Turns { event_loop: self, mailbox, mail: Vec::new(), alarm: None, is_committing: false, end };
        let pair = Arc::new(Pair { poll, log, bell, news: Mutex::default(), turns: Mutex::new(Some(Box::new(turns))) });
        for (shared, role) in [(pair.clone(), Role::Deputy), (pair.clone(), Role::Main)] {
            let work = move || shared.end(catch_unwind(AssertUnwindSafe(|| shared.run(role))).is_ok());
            thread().spawn(work).inspect_err(|_| pair.end(false))?;
        }
        Ok(ended)
    }

    fn run_alone(mut self, mut poll: Poll, mut mailbox: Mailbox) {
        let (mut events, mut mail) = (Events::with_capacity(2), Vec::new());
        while let Some(span) = self.turn_alone(&mut mail) {
            // It fails only when a signal interrupts it, and a turn too many does no harm.
            let _ = poll.poll(&mut events, Some(span));
            mailbox.take(&mut mail, MAX_TURN);
        }
    }

    /// Says how long the next turn can wait, unless this was the last.
    pub(super) fn turn_alone(&mut self, mail: &mut Vec<Mail>) -> Option<Duration> {
        let wake = self.turn(true, mail);
        if !self.batches.is_empty() {
            self.disk.write(std::mem::take(&mut self.batches));
        }
        wake.map(|wake| self.time_until(wake))
    }
}

struct Pair {
    poll: SharedPoll,
    log: Committer,
    bell: Waker,
    news: Mutex<News>,
    /// `None` after the last.
    turns: Mutex<Option<Box<Turns>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Main,
    Deputy,
}

struct Turns {
    event_loop: EventLoop,
    mailbox: Mailbox,
    mail: Vec<Mail>,
    /// What the poll's alarm is set to, until it goes off.
    alarm: Option<Time>,
    /// The main thread is at the disk.
    is_committing: bool,
    end: oneshot::Sender<()>,
}

/// What a thread has learnt, for whichever takes the next turn. The lock is not fair, and in a flood one may take them all.
#[derive(Default)]
struct News {
    has_datagrams: bool,
    has_alarm: bool,
    has_committed: bool,
    written: Option<peer::Input>,
}

/// What a thread does after a turn.
enum Next {
    Sleep,
    Commit,
    Turn,
    End,
}

impl Pair {
    fn run(&self, role: Role) {
        let mut next = Next::Sleep;
        let note = |token| {
            let mut news = self.news();
            news.has_datagrams |= token == DATAGRAMS;
            news.has_alarm |= token == ALARM;
        };
        loop {
            match next {
                Next::Sleep if role == Role::Main => self.poll.wait(note),
                Next::Sleep => self.poll.wait_as_deputy(note),
                Next::Commit => {
                    self.poll.leave_to_deputy(true);
                    let written = self.log.commit();
                    self.poll.leave_to_deputy(false);
                    let mut news = self.news();
                    (news.has_committed, news.written) = (true, written);
                }
                Next::Turn => note(DATAGRAMS),
                Next::End => return,
            }
            next = self.turn(role);
        }
    }

    fn news(&self) -> MutexGuard<'_, News> {
        self.news.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn turn(&self, role: Role) -> Next {
        let Ok(mut turns) = self.turns.lock() else { return Next::End };
        let Some(Turns { event_loop, mailbox, mail, alarm, is_committing, .. }) = turns.as_deref_mut() else {
            return Next::End;
        };
        let News { has_datagrams, has_alarm, has_committed, written } = std::mem::take(&mut *self.news());
        alarm.take_if(|_| has_alarm);
        *is_committing &= !has_committed;
        mailbox.take(mail, MAX_TURN);
        mail.extend(written.map(Mail::Input));
        let wake = event_loop.turn(has_datagrams, mail);
        let batches = std::mem::take(&mut event_loop.batches);
        // The first goes by the log's thread, which finishes a founding before it reports.
        let has_work = match event_loop.has_written {
            true => self.log.queue(batches),
            false if batches.is_empty() => false,
            false => {
                event_loop.disk.write(batches);
                false
            }
        };
        let Some(wake) = wake else { return Next::End };
        let (commits, is_due) = (has_work && role == Role::Main, wake <= event_loop.turned_at);
        *is_committing |= commits;
        if role == Role::Deputy && !*is_committing {
            // The main thread is back, and may have gone to sleep already.
            (has_work || is_due).then(|| self.bell.wake_by_ref());
        } else if is_due && !commits {
            return Next::Turn;
        }
        let wake = if is_due { wake } else { Time(wake.0.next_multiple_of(ALARM_STEP_US)) };
        if alarm.replace(wake) != Some(wake) {
            self.poll.set_alarm(event_loop.time_until(wake));
        }
        if commits { Next::Commit } else { Next::Sleep }
    }

    /// Waits for no thread that a stalled disk may hold.
    fn end(&self, is_sound: bool) {
        let turns = self.turns.lock().unwrap_or_else(PoisonError::into_inner).take();
        // For the other thread.
        self.poll.leave_to_deputy(true);
        self.bell.wake_by_ref();
        let Some(turns) = turns else { return };
        let Turns { event_loop, mailbox, end, .. } = *turns;
        drop((mailbox, event_loop));
        if is_sound && !self.turns.is_poisoned() {
            let _ = end.send(());
        }
    }
}
