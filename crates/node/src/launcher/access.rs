//! Who may drive the launcher: only a page that has its token, which is drawn at each start.
//!
//! A browser is given an address on its command line, where other users of the machine can read it. So that address
//! holds no token, but a *ticket* that can be traded for it once. A ticket is a file in the launcher's private folder,
//! which lets a second start of the program issue one for the first. Where the system can tell, no other user may trade one.

use std::path::{Path, PathBuf};
use std::{fs, io};

use wire::Hash;

use crate::random;

pub struct Access {
    token: String,
    own: PathBuf,
}

impl Access {
    /// Tickets of earlier runs are void.
    pub fn new(own: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(own)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "ticket") {
                fs::remove_file(path)?;
            }
        }
        Ok(Self { token: secret(), own: own.to_owned() })
    }

    pub fn has_issued(&self, ticket: &str) -> bool {
        ticket_file(&self.own, ticket).exists()
    }

    pub fn redeem(&self, ticket: &str) -> Option<&str> {
        fs::remove_file(ticket_file(&self.own, ticket)).ok().map(|()| &*self.token)
    }

    /// Comparing hashes takes the same time however much of the token is right.
    pub fn admits(&self, token: &str) -> bool {
        blake3::hash(token.as_bytes()) == blake3::hash(self.token.as_bytes())
    }
}

pub fn issue_ticket(own: &Path) -> io::Result<String> {
    let ticket = secret();
    os::create_private(&ticket_file(own, &ticket)).map(|_| ticket)
}

/// Named by the ticket's hash, so that no ticket can name another file.
fn ticket_file(own: &Path, ticket: &str) -> PathBuf {
    own.join(format!("{:.32}.ticket", Hash::of(ticket.as_bytes())))
}

fn secret() -> String {
    format!("{:.32}", Hash(random()))
}
