//! Peers of another release. No session opens with them, so all that is known of them is who refused a dial, and what a caller
//! from that address offered. Neither is proven, and both serve only to tell people who has to update.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{PeerId, RulesId, Time, WIRE_VERSION};

use super::Transport;

/// Longer than the gap between two dials of a partner that is down.
const REMEMBERED: Duration = Duration::from_secs(90);
const MAX_REMEMBERED: usize = 64;
/// Such a peer keeps calling, and once in a while is enough to say so.
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

/// What two peers must agree on in order to talk.
pub(super) fn name(rules: RulesId) -> String {
    format!("driftmoor/{WIRE_VERSION}/{rules}")
}

/// The protocol in such a name.
pub(super) fn protocol_in(name: &[u8]) -> Option<u16> {
    str::from_utf8(name).ok()?.split('/').nth(1)?.parse().ok()
}

pub(super) struct OtherRelease {
    addr: SocketAddr,
    peer: Option<PeerId>,
    protocol: Option<u16>,
    at: Time,
}

impl Transport {
    pub(super) fn note_other_release(
        &mut self,
        now: Time,
        addr: SocketAddr,
        peer: Option<PeerId>,
        protocol: Option<u16>,
    ) {
        let mut seen = OtherRelease { addr, peer, protocol, at: now };
        self.other_releases.retain(|it| now - it.at < REMEMBERED);
        let is_same = |it: &mut OtherRelease| it.peer.zip(peer).map_or(it.addr == addr, |(known, new)| known == new);
        for known in self.other_releases.extract_if(.., is_same) {
            (seen.peer, seen.protocol) = (seen.peer.or(known.peer), seen.protocol.or(known.protocol));
        }
        // A refused dial comes first, and must not hold back the line that names the release.
        if self.complaints[usize::from(seen.protocol.is_some())].admit(now, COMPLAIN_EVERY, Duration::ZERO) {
            let theirs = seen.protocol.map_or("another release".into(), wire::release_with);
            tracing::warn!(
                "the peer at {addr} runs {theirs}, and this one {}, so the two cannot talk. Nothing is lost meanwhile. \
                 Whoever has the earlier release should update",
                self.release
            );
        }
        self.other_releases.truncate(MAX_REMEMBERED - 1);
        self.other_releases.insert(0, seen);
    }

    pub(super) fn note_same_release(&mut self, peer: PeerId) {
        self.other_releases.retain(|it| it.peer != Some(peer));
    }

    /// The peers that have lately turned out to run another release, and its protocol if they have named it.
    pub fn other_releases(&self, now: Time) -> impl Iterator<Item = (PeerId, Option<u16>)> {
        let recent = self.other_releases.iter().filter(move |it| now - it.at < REMEMBERED);
        recent.filter_map(|it| Some((it.peer?, it.protocol)))
    }
}
