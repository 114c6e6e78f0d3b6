//! Finding the world again when every address has changed.
//!
//! There are three ways, which know nothing of each other. Each hands what it finds to the peer, which dials it as it
//! would a contact in an invite. A handshake proves the key and the world, so a false address costs only a few packets.
//!
//! | way | finds | needs |
//! | --- | --- | --- |
//! | [`names`] | a peer that advertises a host name | DNS |
//! | [`lan`] | peers on the same local network | broadcasts |
//! | [`dht`] | anybody | BitTorrent's DHT |
//!
//! See `journal/finding-a-world.md`.

mod dht;
mod lan;
pub mod names;
mod record;

use std::net::SocketAddr;
use std::time::Duration;

use peer::{Input, Outlook};
use store::{Dht, Profile};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use wire::{Admission, Contact, HostName};

use crate::mail::Mail;
use record::Keys;

/// Time for a peer that has just started to get in by the addresses that it remembers, which most do.
const HEAD_START: Duration = Duration::from_secs(1);
/// How often the peer is asked whether there is anything to search for.
const GLANCE: Duration = Duration::from_secs(1);
/// A search is repeated after a gap that grows by half, from the first of these to the second.
const FIRST_GAP: Duration = Duration::from_secs(2);
const LONGEST_GAP: Duration = Duration::from_secs(60);

/// Starts every search that the owner allows. They end when the peer does.
pub fn start(profile: &Profile, mail: &mpsc::Sender<Mail>) {
    let (listen, keys, peer) = (profile.listen, Keys::of(&profile.world), PeerHandle(mail.clone()));
    tokio::spawn(names::search(listen, peer.clone()));
    if profile.discovery.lan && !is_confined(profile) {
        tokio::spawn(lan::search(listen, keys.clone(), peer.clone()));
    }
    if let Some(entry) = dht_entry(profile) {
        tokio::spawn(dht::search(listen, entry, keys, peer));
    }
}

/// Whether the peer is meant for one machine or for the lab, and so must keep away from networks that others share.
fn is_confined(profile: &Profile) -> bool {
    is_loopback(profile.listen) || profile.world.admission == Admission::Relaxed
}

fn is_loopback(addr: SocketAddr) -> bool {
    addr.ip().to_canonical().is_loopback()
}

/// The nodes through which to enter a DHT, if any is to be used.
fn dht_entry(profile: &Profile) -> Option<Vec<HostName>> {
    match &profile.discovery.dht {
        Dht::Public if !is_confined(profile) => {
            Some(mainline::DEFAULT_BOOTSTRAP_NODES.iter().filter_map(|node| node.parse().ok()).collect())
        }
        Dht::Public | Dht::Off => None,
        Dht::Through(nodes) => Some(nodes.clone()),
    }
}

/// All that a search has to do with the peer. Both calls give `None` once that has ended.
#[derive(Clone)]
struct PeerHandle(mpsc::Sender<Mail>);

impl PeerHandle {
    async fn outlook(&self) -> Option<Outlook> {
        let (asker, answer) = oneshot::channel();
        self.0.send(Mail::Outlook(asker)).await.ok()?;
        answer.await.ok()
    }

    async fn dial(&self, contacts: Vec<Contact>) -> Option<()> {
        self.0.send(Mail::Input(Input::Discovered(contacts))).await.ok()
    }
}

/// When to search: soon after the peer starts, moves or is left alone, and then less and less often.
struct Schedule {
    due: Instant,
    gap: Duration,
    was_alone: bool,
    addr: Option<SocketAddr>,
}

impl Schedule {
    fn new() -> Self {
        Self { due: Instant::now() + HEAD_START, gap: FIRST_GAP, was_alone: true, addr: None }
    }

    /// Waits until a search is both due and `wanted`.
    async fn next(&mut self, peer: &PeerHandle, wanted: impl Fn(&Outlook) -> bool) -> Option<Outlook> {
        loop {
            let outlook = peer.outlook().await?;
            if self.is_due(&outlook) && wanted(&outlook) {
                self.put_off();
                return Some(outlook);
            }
            sleep(GLANCE).await;
        }
    }

    fn is_due(&mut self, outlook: &Outlook) -> bool {
        let addr = outlook.contacts[0].addr;
        let has_moved = self.addr.replace(addr).is_some_and(|before| before != addr);
        let is_deserted = !std::mem::replace(&mut self.was_alone, outlook.is_alone) && outlook.is_alone;
        if has_moved || is_deserted {
            (self.due, self.gap) = (self.due.min(Instant::now() + FIRST_GAP), FIRST_GAP);
        }
        Instant::now() >= self.due
    }

    fn put_off(&mut self) {
        // Two who start together must not stay in step, or each would write over the other's record every time.
        let jitter = self.gap * u32::from(crate::random::<1>()[0]) / 1024;
        (self.due, self.gap) = (Instant::now() + self.gap - jitter, LONGEST_GAP.min(self.gap * 3 / 2));
    }
}

#[cfg(test)]
mod tests {
    use wire::{PeerId, RulesId, World};

    use super::*;

    #[test]
    fn the_public_dht_is_not_for_a_peer_on_loopback_or_in_a_local_world_or_whose_owner_says_no() {
        let entry = |listen: &str, admission, dht| {
            let (listen, world) = (listen.parse().unwrap(), World { admission, ..World::new([1; 32], 0, 1) });
            let (rules, name) = (RulesId { version: 1, fingerprint: [0; 6] }, String::new());
            let discovery = store::Discovery { dht, ..Default::default() };
            dht_entry(&Profile { rules, world, invite: None, name, listen, advertise: None, discovery, http: listen })
        };
        assert_eq!(entry("[::]:1", Admission::Guarded, Dht::Public).map(|nodes| nodes.len()), Some(4));
        assert_eq!(entry("[::]:1", Admission::Guarded, Dht::Off), None);
        assert_eq!(entry("[::]:1", Admission::Relaxed, Dht::Public), None);
        for loopback in ["127.9.9.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert_eq!(entry(loopback, Admission::Guarded, Dht::Public), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn searches_slow_down_until_the_peer_moves_or_is_left_alone() {
        let outlook = |port, is_alone| Outlook {
            contacts: vec![Contact::new(PeerId([1; 32]), ([127, 0, 0, 1], port).into())],
            is_alone,
            is_announcer: true,
            missing: Vec::new(),
        };
        let mut schedule = Schedule::new();
        let mut searches_in = async |seconds, outlook: Outlook| {
            let mut count = 0;
            for _ in 0..seconds {
                if schedule.is_due(&outlook) {
                    schedule.put_off();
                    count += 1;
                }
                sleep(GLANCE).await;
            }
            count
        };
        for change in [outlook(1, false), outlook(2, false), outlook(2, true)] {
            assert!(searches_in(9, change.clone()).await >= 3);
            assert!((60..90).contains(&searches_in(3600, change).await));
        }
    }
}
