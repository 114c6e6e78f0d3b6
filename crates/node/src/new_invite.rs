//! An invite that is given to a folder which already holds its world.
//!
//! A peer that loses its log applies with the invite in its profile, so that must be the one that it last came by. A new
//! one takes its place when it has admitted the peer, before the log says so. Until then it has a file of its own.
//!
//! A member's has one only if it was made after an expulsion of that member, who has yet to hear of it. A spare invite
//! would else undo a later expulsion at the next start.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use peer::Peer;
use protocol::Admission;
use store::{Folder, NEW_INVITE_FILE as FILE, Profile};
use wire::{Branch, Invite, Lineage};

pub struct NewInvite {
    folder: Arc<Folder>,
    /// What the profile becomes.
    profile: Profile,
    /// By which the peer had been admitted before.
    branch: Option<Branch>,
    is_in_file: bool,
}

/// The invite with which the last run was still applying.
pub fn unanswered(dir: &Path) -> Option<Invite> {
    fs::read_to_string(dir.join(FILE)).ok()?.parse().ok()
}

fn forget(folder: &Folder) {
    let _ = fs::remove_file(folder.path().join(FILE));
}

impl NewInvite {
    /// `None` if the profile has this invite already.
    pub fn take(
        folder: &Arc<Folder>,
        profile: &Profile,
        invite: &Invite,
        peer: &mut Peer,
    ) -> Result<Option<Self>, store::Error> {
        if profile.invite.as_ref().is_some_and(|old| old.code == invite.code) {
            forget(folder);
            return Ok(None);
        }
        let is_member = peer.admission() == Admission::Admitted;
        if is_member {
            peer.keep_in_reserve(invite, &profile.name);
        }
        let is_in_file = !is_member || peer.may_be_pardoned_by(invite);
        if is_in_file {
            folder.save(FILE, invite.to_string().as_bytes())?;
        } else {
            forget(folder);
        }
        let profile = Profile { invite: Some(invite.clone()), ..profile.clone() };
        let branch = peer.lineage().and_then(Lineage::branch);
        Ok(Some(Self { folder: folder.clone(), profile, branch, is_in_file }))
    }

    /// Whether the profile has it now. To be asked in each turn, before anything is written or sent.
    pub fn settle(&mut self, peer: &Peer) -> bool {
        let has_admitted = !peer.is_applying() && peer.lineage().and_then(Lineage::branch) != self.branch;
        let is_saved = has_admitted && self.folder.save_profile(&self.profile).is_ok();
        let admission = peer.admission();
        if let (false, Admission::Applying { .. }, Some(invite)) = (self.is_in_file, admission, &self.profile.invite) {
            // A member has heard that it is out.
            let _ = self.folder.save(FILE, invite.to_string().as_bytes());
            self.is_in_file = true;
        }
        let is_useless = match admission {
            Admission::Admitted => !has_admitted && !peer.is_applying() && !peer.has_reserve(),
            Admission::Applying { .. } | Admission::Banned { .. } | Admission::Unapproved => false,
            Admission::Rejected { .. } | Admission::Expelled { .. } => true,
        };
        if self.is_in_file && (is_saved || is_useless) {
            forget(&self.folder);
            self.is_in_file = false;
        }
        is_saved
    }
}
