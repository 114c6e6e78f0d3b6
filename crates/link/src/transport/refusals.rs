//! A dial that the wrong peer has answered, as at an address that has changed hands.
//!
//! One connection serves all the paths of a dial, and fails with the first answer. So the dial begins again by the others.

use wire::{Contact, PeerId, Time};

use super::datagram::SessionId;
use super::session::{Handshake, Stage};
use super::{MAX_PATHS, Path, Transport};

impl Transport {
    /// The dial `id`, which was at this `stage`, has failed for an answer that came by the `wrong` path.
    pub(super) fn rule_out(&mut self, now: Time, id: SessionId, stage: Stage, wrong: Path) {
        let Stage::Handshake(handshake) = stage else { return };
        let Handshake { mut paths, fallback, tried_once, mut ruled_out, .. } = *handshake;
        ruled_out.push(wrong);
        paths.extend(fallback.into_iter().chain(tried_once));
        self.session(id).stage = Stage::Refused(ruled_out);
        if let Some(peer) = self.session(id).peer {
            self.dial_again_by(now, peer, paths);
        }
    }

    /// Takes the place of a dial that was refused, if any of these paths is not ruled out.
    pub(super) fn dial_again_by(
        &mut self,
        now: Time,
        peer: PeerId,
        paths: impl IntoIterator<Item = Path>,
    ) -> Option<SessionId> {
        let refused = &self.sessions[self.peers.get(&peer)?.last()?];
        let Stage::Refused(ruled_out) = &refused.stage else { return None };
        let paths = Vec::from_iter(paths.into_iter().filter(|path| !ruled_out.contains(path)));
        let first = *paths.first().filter(|_| ruled_out.len() < MAX_PATHS)?;
        let (addr, ruled_out) = (if let Path::Direct(addr) = first { addr } else { refused.addr }, ruled_out.clone());
        let refused = self.forget(refused.id)?;
        let id = self.new_dial(
            now,
            &Contact::new(peer, addr),
            Handshake { ruled_out, ..Handshake::new(vec![first], false) },
        )?;
        paths.into_iter().for_each(|path| self.try_path(now, id, path, true));
        self.session(id).inherit(*refused);
        self.enqueue_dial(now, id);
        Some(id)
    }
}
