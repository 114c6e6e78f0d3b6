//! Gives a member's disk its home's `fsync_ms`.
//!
//! Go calls the kernel without the C library, so the live lab's shim would not see its syncs. A seccomp filter hands
//! those calls to us instead, and touches no other. We wait, and then let the call go on.

#![allow(unsafe_code, reason = "the C library has no wrappers for seccomp")]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

/// etcd's log, its database and a snapshot may all be syncing at once, and none should wait for another.
const SYNCS_AT_ONCE: usize = 3;

/// From now on each sync takes this much longer, in the calling thread and in all that it starts.
pub fn impose(fsync: Duration) -> io::Result<()> {
    let listener = Arc::new(listen()?);
    for listener in vec![listener; SYNCS_AT_ONCE] {
        thread::spawn(move || while hold_one(&listener, fsync) {});
    }
    Ok(())
}

fn listen() -> io::Result<OwnedFd> {
    let step = |code: u32, k: u32, skip_if_true| sock_filter { code: code as u16, jt: skip_if_true, jf: 0, k };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, mem::offset_of!(libc::seccomp_data, nr) as u32, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fsync as u32, 2),
        step(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fdatasync as u32, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // Some kernels would otherwise slow a filtered process down, to guard against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel copies the filter, whose steps outlive the call.
    let fd = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const filter) };
    // SAFETY: the descriptor is new, so nothing else owns it.
    if fd < 0 { Err(io::Error::last_os_error()) } else { Ok(unsafe { OwnedFd::from_raw_fd(fd as i32) }) }
}

/// False if the listener is broken.
fn hold_one(listener: &OwnedFd, fsync: Duration) -> bool {
    // SAFETY: it is plain numbers, and the kernel wants them zero.
    let mut call: libc::seccomp_notif = unsafe { mem::zeroed() };
    // SAFETY: the kernel writes one notification, through a pointer to a local.
    if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
        // A signal may have taken the call back, or cut our wait short.
        return matches!(io::Error::last_os_error().raw_os_error(), Some(libc::ENOENT | libc::EINTR));
    }
    thread::sleep(fsync);
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
    // SAFETY: the kernel reads one answer, through a pointer to a local. It fails if the caller has been killed.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer) };
    true
}
