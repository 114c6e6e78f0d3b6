//! One process, and the runs of its peer. A peer that has [lent](Loan) its folder starts again, perhaps in a successor.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use peer::Input;
use store::{Folder, Loan};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use super::{Start, host};
use crate::App;
use crate::event_loop::{leave_on_request, overstays};
use crate::mail::Mail;
use crate::options::Options;

/// Between looks for a request. Each wakes the process twice, and a folder is lent perhaps once in its life.
const GLANCE: Duration = Duration::from_secs(2);
/// Between looks for the loan's end.
const GLANCE_WHILE_LENT: Duration = Duration::from_millis(50);
/// A start that is asked to stop has this long to get as far as a goodbye. It is safe to end one at any moment.
const TO_FINISH_STARTING: Duration = Duration::from_secs(2);
/// As a shell reports a process that SIGTERM has ended.
const TERMINATED: i32 = 143;

#[derive(Clone)]
pub struct Hosting {
    app: App,
    dir: PathBuf,
    options: Options,
    /// It outlives the runs, so no request to stop is lost between two of them.
    runtime: Handle,
    state: Arc<watch::Sender<State>>,
    is_listening: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum State {
    Starting,
    Running,
    Lending,
    Leaving,
    OutOfTime,
}

impl Hosting {
    pub fn new(app: App, dir: &Path, options: Options) -> Self {
        let state = Arc::new(watch::Sender::new(State::Starting));
        Self { app, dir: dir.to_owned(), options, runtime: Handle::current(), state, is_listening: Arc::default() }
    }

    /// The same process, which still heeds a request to stop, for another folder.
    pub fn moved_to(self, dir: &Path, options: Options) -> Self {
        Self { dir: dir.to_owned(), options, ..self }
    }

    /// Hosts in the foreground, until it is asked to stop.
    pub async fn run(mut self, mut start: Start) -> Result<()> {
        loop {
            if self.state() == State::Lending {
                self.come_back().await?;
            }
            if self.state() >= State::Leaving {
                return Ok(());
            }
            self.run_once(std::mem::replace(&mut start, Start::Run)).await?;
            if self.state() != State::Lending {
                return Ok(());
            }
        }
    }

    /// A run has a runtime of its own, so that its tasks and sockets end with it. It goes on if this is dropped.
    pub async fn run_once(&self, start: Start) -> Result<()> {
        // Process 1 of a container never hears a signal for which it has no handler.
        if !self.is_listening.swap(true, Ordering::Relaxed) {
            self.listen_for_a_stop()?;
        }
        let (this, (end, ended)) = (self.clone(), oneshot::channel());
        std::thread::Builder::new().name("shell".into()).spawn(move || {
            end.send(Builder::new_current_thread().enable_all().build().map_err(Into::into).and_then(|runtime| {
                let result = runtime.block_on(host(this.app, &this.dir, start, this.options.clone(), &this));
                runtime.shutdown_background();
                result
            }))
        })?;
        ended.await?
    }

    /// A later one is given the ports of the first, whoever chose them.
    pub fn is_first_run(&self) -> bool {
        self.state() == State::Starting
    }

    pub async fn has_started(&self) {
        self.reaches(State::Running).await
    }

    /// For a run whose peer is ready: has it leave when that is asked for. The future ends if it is out of time to do so.
    pub fn attend(&self, mail: mpsc::Sender<Mail>) -> impl Future<Output = ()> + use<> {
        self.set(State::Running);
        let this = self.clone();
        async move {
            let lending = async {
                while !Loan::is_requested(&this.dir) {
                    sleep(GLANCE).await;
                }
                this.set(State::Lending);
            };
            tokio::select! { () = lending => {}, () = this.reaches(State::Leaving) => {} }
            let _ = mail.send(Mail::Input(Input::Leave)).await;
            let overdue = async {
                this.reaches(State::Leaving).await;
                overstays(&mail).await
            };
            tokio::select! { () = overdue => {}, () = this.reaches(State::OutOfTime) => {} }
        }
    }

    fn listen_for_a_stop(&self) -> Result<()> {
        let (_outer, this, (ask, mut asked)) = (self.runtime.enter(), self.clone(), mpsc::channel(1));
        let out_of_time = leave_on_request(ask, self.options.leave_with_input)?;
        tokio::spawn(async move {
            let leave = async {
                asked.recv().await;
                if timeout(TO_FINISH_STARTING, this.has_started()).await.is_err() {
                    std::process::exit(TERMINATED);
                }
                this.set(State::Leaving);
            };
            tokio::join!(out_of_time, leave);
            this.set(State::OutOfTime);
        });
        Ok(())
    }

    /// It takes the same ports, even if it was told to take any.
    async fn come_back(&mut self) -> Result<()> {
        while (Loan::is_requested(&self.dir) || Folder::is_in_use(&self.dir)) && self.state() == State::Lending {
            sleep(GLANCE_WHILE_LENT).await;
        }
        if let Some(profile) = store::read_profile(&self.dir, self.app.game)? {
            (self.options.listen, self.options.http) = (Some(profile.listen), Some(profile.http));
        }
        Ok(())
    }

    fn state(&self) -> State {
        *self.state.borrow()
    }

    /// A process that is leaving never goes back.
    fn set(&self, new: State) {
        self.state.send_modify(|state| *state = if *state >= State::Leaving && new < *state { *state } else { new });
    }

    async fn reaches(&self, state: State) {
        let _ = self.state.subscribe().wait_for(|now| *now >= state).await;
    }
}
