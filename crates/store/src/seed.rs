use std::path::Path;

use peer::{Key, Mark};
use wire::{Bytes, Identity};

use crate::error::{At, Error};
use crate::{Chunks, KEY_FILE, LOG_FILE, Marks, PROFILE_FILE, Profile, ancestors, files, guard, log};

/// A folder to be written from outside, ready for `driftmoor run`. Add its chunks with [`Chunks::seed`].
pub struct Seed<'a> {
    pub identity: &'a Identity,
    pub profile: &'a Profile,
    pub records: Vec<(Key, Bytes)>,
    /// Where the peer will look for its mark, and the mark to leave there. Without
    /// one the folder gets no anchor either, and counts as a copy.
    pub mark: Option<(&'a Marks, Mark)>,
}

impl Seed<'_> {
    /// Does not wait for the disk.
    pub fn write(self, folder: &Path) -> Result<(), Error> {
        Chunks::of(folder).create_dir().at(folder)?;
        let contents =
            [(KEY_FILE, files::redundant(&self.identity.secret())), (PROFILE_FILE, files::redundant(self.profile))];
        for (name, bytes) in contents {
            files::write(&folder.join(name), &bytes).at(folder)?;
        }
        self.write_log(folder)
    }

    /// The same, but for the key and the profile, which a real founder's folder gets [with care](crate::Folder::begin_founding).
    pub fn write_log(mut self, folder: &Path) -> Result<(), Error> {
        Chunks::of(folder).create_dir().at(folder)?;
        if self.mark.is_some() {
            self.records.push(guard::seed(folder, ancestors::anchor_to_go_back_to(folder)?).at(folder)?);
        }
        files::write(&folder.join(LOG_FILE), &log::image(self.records).at(folder)?).at(folder)?;
        let Some((marks, mark)) = self.mark else { return Ok(()) };
        marks.open(self.identity.id(), &self.profile.world, folder).and_then(|file| file.keep(mark)).at(folder)
    }
}
