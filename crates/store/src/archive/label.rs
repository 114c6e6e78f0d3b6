//! Whose backups an archive has. Its label has no checksum, so the backups overrule a label that names none of them.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use wire::{Hash, World};

use super::{Archive, Dated, LABEL_FILE};

pub(super) struct Label(pub Vec<u8>);

impl Label {
    pub fn read(dir: &Path) -> Self {
        Self(fs::read(dir.join(LABEL_FILE)).unwrap_or_default())
    }

    pub fn names(&self, world: Hash) -> bool {
        self.0.trim_ascii_end() == world.to_string().as_bytes()
    }

    /// Of the `worlds` of an archive's backups: the one that it names, or else the latest.
    pub fn owner_among(&self, worlds: impl Iterator<Item = World>) -> Option<Hash> {
        let mut others = Vec::new();
        for world in worlds {
            if self.names(world.id()) {
                return Some(world.id());
            }
            others.push(world);
        }
        others.iter().max_by_key(|it| it.generation).map(World::id)
    }

    fn owner_of(&self, dir: &Path) -> Option<Hash> {
        self.owner_among(Archive::list(dir).iter().filter_map(|it| Some(Dated::read(it).ok()?.manifest.world)))
    }

    /// Whether that world may save into `dir`. A crash may have cut the label short before the first backup.
    pub fn admits(&self, dir: &Path, world: Hash) -> bool {
        let is_begun = || world.to_string().as_bytes().starts_with(self.0.trim_ascii_end());
        self.names(world) || self.owner_of(dir).map_or_else(is_begun, |owner| owner == world)
    }
}

impl Archive {
    /// Its path, if it is missing or names none of the backups in `dir`.
    pub fn damaged_label(dir: &Path) -> Option<PathBuf> {
        let path = dir.join(LABEL_FILE);
        // On Windows it cannot be read while a backup has locked it.
        let label = match fs::read(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return None,
            read => Label(read.unwrap_or_default()),
        };
        label.owner_of(dir).is_some_and(|owner| !label.names(owner)).then_some(path)
    }
}
