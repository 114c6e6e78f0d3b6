//! One number by which anybody who has dealt with a folder can show it to have gone back.
//!
//! A folder has an id, and a *serial* that rises whenever it logs an entry as one of one or two voters. It [tells](own) that
//! to the cell's members and watchers. Those *witnesses* [keep](kept) the latest on disk, and show it whenever they meet its key.
//! A serial of the same folder, from another run, and beyond where this run began, comes from a later state of this disk.
//! One of another folder shows only that the key has run there too.
//!
//! A larger group needs none of this, since its other voters know all that it has saved. `crates/models` checks the rules.

mod kept;
mod own;

#[cfg(test)]
pub(crate) use self::kept::Kept;
pub(crate) use self::kept::{KeptSerials, MOST_OF_ONE_KEY};
#[cfg(test)]
pub(crate) use self::own::Folder;
pub(crate) use self::own::{Finding, OwnSerial};
