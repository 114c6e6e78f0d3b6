//! The pool's threads, kept awake from one window to the next.
//!
//! A window of a thousand peers is over in half a millisecond, and threads that slept between windows spent a third of
//! their time waking each other. These spin for a moment before they sleep. They do not yield, since on a busy
//! machine the kernel then gives them no time at all. The leader waits only for shards that somebody has
//! begun, so a thread that is late, or busy with other work, is not missed.
//!
//! Each thread begins with the same shards every time, so that memory is mostly freed by the thread that allocated it.
//! Then it takes the others', so one busy coordinator holds nobody up.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::shard::{Progress, Shard, Window};

const SPIN: Duration = Duration::from_micros(200);

pub struct Gang<'a> {
    shards: Vec<Mutex<&'a mut Shard>>,
    /// Each thread's shards that nobody has begun in this window.
    shares: Vec<Share>,
    window: Mutex<Option<Window<'a>>>,
    windows: AtomicU64,
    unfinished: AtomicUsize,
    progress: Mutex<Progress>,
    dismissed: AtomicBool,
    begun: Bell,
    finished: Bell,
}

/// Wakes those who have stopped spinning.
#[derive(Default)]
struct Bell(Mutex<()>, Condvar);

impl Bell {
    fn wait_until(&self, has_rung: impl Fn() -> bool) {
        let began = Instant::now();
        while !has_rung() {
            if began.elapsed() > SPIN {
                return drop(self.1.wait_while(lock(&self.0), |()| !has_rung()));
            }
            std::hint::spin_loop();
        }
    }

    fn ring(&self) {
        drop(lock(&self.0));
        self.1.notify_all();
    }
}

#[derive(Default)]
#[repr(align(128))]
struct Share(Mutex<Range<usize>>);

/// Lets `lead` run windows on these shards, with the help of all threads that are free.
pub fn muster<'a>(shards: &'a mut [Shard], lead: impl FnOnce(&Gang<'a>) + Send) {
    let gang = Gang {
        shares: (0..rayon::current_num_threads().min(shards.len())).map(|_| Share::default()).collect(),
        shards: shards.iter_mut().map(Mutex::new).collect(),
        window: Mutex::new(None),
        windows: AtomicU64::new(0),
        unfinished: AtomicUsize::new(0),
        progress: Mutex::new(Progress::NONE),
        dismissed: AtomicBool::new(false),
        begun: Bell::default(),
        finished: Bell::default(),
    };
    rayon::scope(|scope| {
        let _dismissal = Dismissal(&gang);
        (1..gang.shares.len()).for_each(|_| scope.spawn(|_| gang.help()));
        lead(&gang);
    });
}

/// Sends the gang home when any of its threads ends, so that a peer's panic is reported and leaves nobody waiting.
struct Dismissal<'a, 'b>(&'a Gang<'b>);

impl Drop for Dismissal<'_, '_> {
    fn drop(&mut self) {
        self.0.dismissed.store(true, Ordering::Release);
        self.0.begun.ring();
        self.0.finished.ring();
    }
}

impl<'a> Gang<'a> {
    pub fn run(&self, window: Window<'a>) -> Progress {
        *lock(&self.window) = Some(window);
        self.unfinished.store(self.shards.len(), Ordering::Release);
        let border = |share: usize| share * self.shards.len() / self.shares.len();
        self.shares.iter().enumerate().for_each(|(n, share)| *lock(&share.0) = border(n)..border(n + 1));
        self.windows.fetch_add(1, Ordering::Release);
        self.begun.ring();
        self.take_part();
        self.finished.wait_until(|| self.unfinished.load(Ordering::Acquire) == 0 || self.is_dismissed());
        assert!(!self.is_dismissed(), "another thread has panicked");
        std::mem::replace(&mut lock(&self.progress), Progress::NONE)
    }

    fn is_dismissed(&self) -> bool {
        self.dismissed.load(Ordering::Acquire)
    }

    fn help(&self) {
        let _dismissal = Dismissal(self);
        while !self.is_dismissed() {
            let seen = self.windows.load(Ordering::Acquire);
            self.take_part();
            self.begun.wait_until(|| self.windows.load(Ordering::Acquire) != seen || self.is_dismissed());
        }
    }

    fn take_part(&self) {
        let (before, from_own) = self.shares.split_at(rayon::current_thread_index().unwrap_or(0) % self.shares.len());
        let own = std::iter::from_fn(|| lock(&from_own[0].0).next());
        let others = from_own[1..].iter().chain(before);
        let others = others.flat_map(|share| std::iter::from_fn(|| lock(&share.0).next_back()));
        let (mut window, mut progress, mut finished) = (None, Progress::NONE, 0);
        for shard in own.chain(others) {
            // Read only now: the window cannot change while this thread has a shard that is not accounted for.
            let window = window.get_or_insert_with(|| lock(&self.window).expect("shards are dealt for a window"));
            progress = progress.and(lock(&self.shards[shard]).run(window));
            finished += 1;
        }
        if finished > 0 {
            let mut all = lock(&self.progress);
            *all = all.and(progress);
            drop(all);
            if self.unfinished.fetch_sub(finished, Ordering::Release) == finished {
                self.finished.ring();
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic")
}
