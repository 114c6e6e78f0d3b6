//! Asking a running peer to lend its folder: it says goodbye, and starts again when the loan is over.
//!
//! The request is a lock on a file, so it ends with the process that made it, however that ends.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::error::{At, Error};
use crate::guard;

const FILE: &str = "lock.loan";

pub struct Loan {
    _lock: File,
}

impl Loan {
    /// Waits for any other loan to end. The folder itself is still to be [locked](crate::Folder::lock).
    pub fn request(folder: &Path) -> Result<Self, Error> {
        guard::notice_a_move(folder).at(folder)?;
        let lock = os::open_private(&folder.join(FILE)).at(folder)?;
        lock.lock().at(folder).map(|()| Self { _lock: lock })
    }

    pub fn is_requested(folder: &Path) -> bool {
        File::open(folder.join(FILE)).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}
