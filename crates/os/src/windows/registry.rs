//! A volatile key of the registry is kept only in memory, until its user logs off, and no backup of the registry has it.

use std::io::{self, ErrorKind};
use std::ptr::{null, null_mut};

use windows_sys::Win32::System::Registry::{
    HKEY, HKEY_CURRENT_USER, KEY_QUERY_VALUE, KEY_SET_VALUE, REG_BINARY, REG_OPTION_VOLATILE, RegCloseKey,
    RegCreateKeyExW, RegQueryValueExW, RegSetValueExW,
};

use super::{check_status, wide};

const LEN: usize = crate::Volatile::LEN;

/// The handle of a key, whose default value holds the bytes.
#[derive(Debug)]
pub struct Volatile(usize);

impl Volatile {
    pub fn open(name: &str) -> io::Result<Self> {
        let (path, mut key) = (wide(format!("Software\\{name}")), null_mut());
        let (root, access) = (HKEY_CURRENT_USER, KEY_QUERY_VALUE | KEY_SET_VALUE);
        // SAFETY: the path ends in a zero, and the call only writes to `key`.
        check_status(unsafe {
            RegCreateKeyExW(root, path.as_ptr(), 0, null(), REG_OPTION_VOLATILE, access, null(), &mut key, null_mut())
        })?;
        Ok(Self(key as usize))
    }

    pub fn read(&self) -> io::Result<[u8; LEN]> {
        let (mut bytes, mut len) = ([0; LEN], LEN as u32);
        // SAFETY: the key is open, and the call writes no more than `len` bytes.
        let status = unsafe { RegQueryValueExW(self.key(), null(), null(), null_mut(), bytes.as_mut_ptr(), &mut len) };
        match check_status(status) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok([0; LEN]),
            read => read.map(|()| bytes),
        }
    }

    pub fn write(&self, bytes: [u8; LEN]) -> io::Result<()> {
        // SAFETY: the key is open, and the call reads `LEN` bytes.
        check_status(unsafe { RegSetValueExW(self.key(), null(), 0, REG_BINARY, bytes.as_ptr(), LEN as u32) })
    }

    fn key(&self) -> HKEY {
        self.0 as HKEY
    }
}

impl Drop for Volatile {
    fn drop(&mut self) {
        // SAFETY: the key is open, and is not used again.
        unsafe { RegCloseKey(self.key()) };
    }
}
