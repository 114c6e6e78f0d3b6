//! Which of a folder's ports its peer picked by itself. Any other may be named in a router or a firewall, and never gives way.

use std::net::SocketAddr;
use std::path::Path;

use store::Folder;

use crate::words::reader::Setting;

const FILE: &str = "ports-picked";

/// Lines such as `listen 23456`.
pub struct PickedPorts(Vec<String>);

impl PickedPorts {
    pub fn read(dir: &Path) -> Self {
        Self(std::fs::read_to_string(dir.join(FILE)).unwrap_or_default().lines().map(Into::into).collect())
    }

    pub fn has(&self, setting: Setting, addr: SocketAddr) -> bool {
        self.0.contains(&line(setting, addr))
    }

    /// A socket has been `bound` at the address that was `given`, or else at the `remembered` one.
    pub fn note(&mut self, setting: Setting, given: Option<SocketAddr>, remembered: SocketAddr, bound: SocketAddr) {
        let is_picked = given.unwrap_or(remembered).port() == 0;
        if is_picked || given.is_some() {
            self.0.retain(|it| !it.starts_with(setting.name));
            self.0.extend(is_picked.then(|| line(setting, bound)));
        }
    }

    pub fn save(&self, folder: &Folder) -> Result<(), store::Error> {
        if self.0 == Self::read(folder.path()).0 { Ok(()) } else { folder.save(FILE, self.0.join("\n").as_bytes()) }
    }
}

fn line(setting: Setting, addr: SocketAddr) -> String {
    format!("{} {}", setting.name, addr.port())
}
