//! A poll that one thread can leave to its deputy, and take back, without waking it. Only Linux has it.

use std::time::Duration;

use mio::{Poll, Token};

pub struct SharedPoll(system::SharedPoll);

impl SharedPoll {
    /// For all that is registered with `poll`. `None` if the system cannot.
    pub fn of(poll: &Poll, alarm: Token) -> Option<Self> {
        system::SharedPoll::of(poll, alarm).map(Self)
    }

    /// Sleeps until there are events, or a signal interrupts it.
    pub fn wait(&self, each: impl FnMut(Token)) {
        self.0.wait(each)
    }

    /// The same, but no event wakes it unless the poll is [left](Self::leave_to_deputy) to it.
    pub fn wait_as_deputy(&self, each: impl FnMut(Token)) {
        self.0.wait_as_deputy(each)
    }

    pub fn leave_to_deputy(&self, is_left: bool) {
        self.0.leave_to_deputy(is_left)
    }

    /// Replaces the last alarm. It wakes nobody until it goes off, which is why the sleepers have no timeouts of their own.
    pub fn set_alarm(&self, after: Duration) {
        self.0.set_alarm(after)
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::mem::MaybeUninit;
    use std::os::fd::{AsFd, AsRawFd, OwnedFd};

    use rustix::event::epoll::{self, EventData, EventFlags};
    use rustix::time::{TimerfdClockId, TimerfdFlags, Timespec, timerfd_create};

    use super::*;

    pub struct SharedPoll {
        epoll: OwnedFd,
        /// The deputy's, which watches only the other.
        outer: OwnedFd,
        timer: OwnedFd,
    }

    impl SharedPoll {
        pub fn of(poll: &Poll, alarm: Token) -> Option<Self> {
            let epoll = poll.registry().as_fd().try_clone_to_owned().ok()?;
            let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).ok()?;
            epoll::add(&epoll, &timer, EventData::new_u64(alarm.0 as u64), EventFlags::IN | EventFlags::ET).ok()?;
            let outer = epoll::create(epoll::CreateFlags::CLOEXEC).ok()?;
            epoll::add(&outer, &epoll, EventData::new_u64(0), EventFlags::empty()).ok()?;
            Some(Self { epoll, outer, timer })
        }

        pub fn wait(&self, each: impl FnMut(Token)) {
            self.take_events(None, each)
        }

        pub fn wait_as_deputy(&self, each: impl FnMut(Token)) {
            let _ = epoll::wait(&self.outer, &mut [MaybeUninit::uninit()], None);
            self.take_events(Some(&Timespec::default()), each)
        }

        pub fn leave_to_deputy(&self, is_left: bool) {
            let interest = if is_left { EventFlags::IN } else { EventFlags::empty() };
            epoll::modify(&self.outer, &self.epoll, EventData::new_u64(0), interest).expect("it has been added");
        }

        fn take_events(&self, timeout: Option<&Timespec>, each: impl FnMut(Token)) {
            if let Ok((events, _)) = epoll::wait(&self.epoll, &mut [MaybeUninit::uninit(); 4], timeout) {
                events.iter().map(|event| Token({ event.data }.u64() as usize)).for_each(each);
            }
        }

        /// Through the C library, where the live lab skews a peer's clock.
        #[expect(unsafe_code)]
        pub fn set_alarm(&self, after: Duration) {
            // Zero would switch it off.
            let [it_value, it_interval] = [after.max(Duration::from_nanos(1)), Duration::ZERO]
                .map(|span| libc::timespec { tv_sec: span.as_secs() as _, tv_nsec: span.subsec_nanos() as _ });
            let setting = libc::itimerspec { it_value, it_interval };
            // SAFETY: the timer is open, and the call reads one local.
            unsafe { libc::timerfd_settime(self.timer.as_raw_fd(), 0, &setting, std::ptr::null_mut()) };
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub enum SharedPoll {}

    impl SharedPoll {
        pub fn of(_: &Poll, _: Token) -> Option<Self> {
            None
        }

        pub fn wait(&self, _: impl FnMut(Token)) {}

        pub fn wait_as_deputy(&self, _: impl FnMut(Token)) {}

        pub fn leave_to_deputy(&self, _: bool) {}

        pub fn set_alarm(&self, _: Duration) {}
    }
}
