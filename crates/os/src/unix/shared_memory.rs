//! POSIX shared memory, which lasts until a reboot. On macOS it has no path, and can only be mapped.

#![expect(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use rustix::fs::{Mode, fstat, ftruncate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::shm::{self, OFlags};

const LEN: usize = crate::Volatile::LEN;
/// macOS allows 31 bytes, with the slash.
const LONGEST_NAME: usize = 30;

#[derive(Debug)]
pub struct Volatile(OwnedFd);

impl Volatile {
    pub fn open(name: &str) -> io::Result<Self> {
        let name = format!("/{name:.LONGEST_NAME$}");
        let memory = shm::open(&name, OFlags::CREATE | OFlags::RDWR, Mode::RUSR | Mode::WUSR)?;
        let found = fstat(&memory)?;
        if found.st_uid != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other(format!("the shared memory {name} belongs to somebody else")));
        }
        // macOS lets the size be set only once.
        if found.st_size < LEN as i64 {
            ftruncate(&memory, LEN as u64)?;
        }
        Ok(Self(memory))
    }

    pub fn read(&self) -> io::Result<[u8; LEN]> {
        self.mapped(|memory| memory.each_ref().map(|byte| byte.load(Relaxed)))
    }

    pub fn write(&self, bytes: [u8; LEN]) -> io::Result<()> {
        self.mapped(|memory| memory.iter().zip(bytes).for_each(|(place, byte)| place.store(byte, Relaxed)))
    }

    fn mapped<T>(&self, visit: impl FnOnce(&[AtomicU8; LEN]) -> T) -> io::Result<T> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the object has `LEN` bytes, any of which is a valid atomic, and the reference ends before the mapping.
        unsafe {
            let memory = mmap(std::ptr::null_mut(), LEN, access, MapFlags::SHARED, &self.0, 0)?;
            let result = visit(&*memory.cast());
            munmap(memory, LEN)?;
            Ok(result)
        }
    }
}
