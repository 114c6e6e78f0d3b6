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
//! Through the DHT, peers also arrange the [`punching`] of a symmetric router.
//!
//! See `journal/finding-a-world.md`.

mod dht;
mod lan;
pub mod names;
mod punching;
mod record;

use std::net::SocketAddr;

use peer::{Input, Outlook, SearchSchedule};
use store::{Dht, Profile};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use wire::{Admission, Contact, HostName, Time, World};

use crate::mail::{self, Mail};
use punching::Puncher;
use record::Keys;

/// What the DHT may send, out of the owner's limit on the upload. Its packets do not pass the peer's scheduler, so the
/// peer is given that much less.
pub fn dht_kbit(profile: &Profile, max_upload_kbit: u32) -> u32 {
    const SHARE: u32 = 20;
    dht_entry(profile).map_or(0, |_| max_upload_kbit / SHARE)
}

/// Starts every search that the owner allows. They end when the peer does.
pub fn start(profile: &Profile, ancestor: Option<World>, max_upload_kbit: Option<u32>, mail: &mpsc::Sender<Mail>) {
    let dht_kbit = max_upload_kbit.map(|max| dht_kbit(profile, max) / (1 + u32::from(ancestor.is_some())));
    let peer = PeerHandle(mail.clone(), Input::Discovered);
    tokio::spawn(names::search(profile.listen, peer.clone()));
    seek(&profile.world, profile, dht_kbit, Some(Puncher::start(mail.clone())), peer);
    ancestor
        .inspect(|world| seek(world, profile, dht_kbit, None, PeerHandle(mail.clone(), Input::DiscoveredInAncestor)));
}

fn seek(world: &World, profile: &Profile, dht_kbit: Option<u32>, puncher: Option<Puncher>, peer: PeerHandle) {
    let (listen, keys) = (profile.listen, Keys::of(world));
    if profile.discovery.lan && !is_confined(profile) {
        tokio::spawn(lan::search(listen, keys.clone(), peer.clone()));
    }
    if let Some(entry) = dht_entry(profile) {
        tokio::spawn(dht::search(listen, entry, keys, dht_kbit, puncher, peer));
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

/// All that a search has to do with the peer. Each call gives `None` once that has ended.
#[derive(Clone)]
struct PeerHandle(mpsc::Sender<Mail>, fn(Vec<Contact>) -> Input);

impl PeerHandle {
    async fn outlook(&self) -> Option<Outlook> {
        let (asker, answer) = oneshot::channel();
        self.0.send(Mail::Outlook(asker)).await.ok()?;
        answer.await.ok()
    }

    async fn dial(&self, contacts: Vec<Contact>) -> Option<()> {
        self.tell(self.1(contacts)).await
    }

    async fn tell(&self, input: Input) -> Option<()> {
        self.0.send(Mail::Input(input)).await.ok()
    }
}

/// A [`SearchSchedule`] on the real clock.
struct Schedule {
    began: Instant,
    schedule: SearchSchedule,
    /// The DHT has shown that this peer is behind a router, which no other peer can tell one that is alone.
    is_hidden: bool,
}

impl Schedule {
    fn new() -> Self {
        Self { began: Instant::now(), schedule: SearchSchedule::new(Time(0)), is_hidden: false }
    }

    fn hurry(&mut self) {
        self.schedule.hurry(Time(0) + self.began.elapsed());
    }

    fn collide(&mut self) {
        self.schedule.collide(Time(0) + self.began.elapsed(), crate::random::<1>()[0]);
    }

    /// Waits until a search is both due and `wanted`.
    async fn next(&mut self, peer: &PeerHandle, wanted: fn(&Outlook) -> bool) -> Option<Outlook> {
        loop {
            let mut outlook = peer.outlook().await?;
            outlook.is_stranded |= outlook.is_alone && self.is_hidden;
            let now = Time(0) + self.began.elapsed();
            if !self.schedule.is_due(now, &outlook) {
                sleep(SearchSchedule::GLANCE).await;
            } else if !wanted(&outlook) {
                mail::until(&peer.0, move |peer| wanted(&peer.outlook())).await;
            } else {
                self.schedule.put_off(now, crate::random::<1>()[0]);
                return Some(outlook);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::RulesId;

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
}
