//! Rendezvous through BitTorrent's DHT.
//!
//! A world keeps a [record](super::record) there as a mutable item (BEP 44), under a key that only the invited can
//! derive. In each round an announcer reads it, dials whoever it names, and writes it back with itself in front.
//!
//! - **Several writers** need no lock. Two who write at once leave two versions, or one that lacks the other. A reader
//!   merges all that it is given, and whoever finds itself missing writes again in its next round.
//! - **The key changes daily,** so that nobody can follow a world for long. A peer uses today's and tomorrow's, so two
//!   clocks that are less than a day apart always share one.
//! - **One DHT node serves many rounds.** It asks the same nodes from the same port, so a router needs few entries for it.
//!   It ends before the crate would have it serve strangers.
//! - **Under `--max-upload`** it rests after a round until its share has paid for that. The crate has its own socket and
//!   counts no bytes, so they are estimated from the nodes that were asked.

use std::cmp::Reverse;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::future::join_all;
use mainline::MutableItem;
use mainline::async_dht::AsyncDht;
use mainline::errors::PutMutableError;
use peer::{Input, SearchSchedule};
use protocol::SymmetricRouters;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wire::{Contact, HostName, is_local};

use super::punching::Puncher;
use super::record::{Keys, RECORD_LEN, Record};
use super::{PeerHandle, Schedule, is_loopback, names};
use crate::panics;

/// DHT nodes drop an item after two hours, and come and go sooner. Our own node is replaced as often, since the nodes
/// that it knows may all be liars. With its last round that is under 15 minutes, after which it might begin to serve.
const REFRESH: Duration = Duration::from_secs(13 * 60);
/// Nodes that lie could lead a lookup on for ever.
const LONGEST_ROUND: Duration = Duration::from_secs(60);
/// A lookup asks about twenty nodes for the item.
const MAX_VERSIONS: usize = 64;

/// With their IP and UDP headers: a query with the ping that the crate sends beside it, and a write of the record.
const QUERY_BYTES: u64 = 234;
const WRITE_BYTES: u64 = RECORD_LEN as u64 + 270;

pub(super) async fn search(
    listen: SocketAddr,
    entry: Vec<HostName>,
    keys: Keys,
    max_kbit: Option<u32>,
    puncher: Option<Puncher>,
    peer: PeerHandle,
) -> Option<()> {
    let mut rendezvous = Rendezvous { puncher, ..Rendezvous::new(listen, entry, keys) };
    let (mut schedule, mut named, mut worked) = (Schedule::new(), Vec::new(), true);
    let (mut paid_at, mut was_missing) = (Instant::now(), false);
    loop {
        let due = async {
            sleep_until(paid_at).await;
            schedule.next(&peer, |outlook| outlook.is_announcer).await
        };
        let outlook = tokio::select! {
            outlook = due => outlook?,
            () = sleep_until(rendezvous.refresh_at), if rendezvous.node.is_some() => {
                rendezvous.node = None;
                continue;
            }
            () = sleep(SearchSchedule::REDIAL), if !named.is_empty() => {
                if peer.outlook().await?.is_alone { peer.dial(named.clone()).await? } else { named.clear() }
                continue;
            }
        };
        let began = Instant::now();
        if let Some(puncher) = &rendezvous.puncher {
            puncher.begin_round(outlook.is_alone);
        }
        // Those whom the last round named may have been written over since.
        let contacts = merge([outlook.contacts, named.clone()]);
        let round = panics::contain(rendezvous.round(today(), &contacts, &peer));
        let found = timeout(LONGEST_ROUND, round).await.ok().flatten();
        let sent = std::mem::take(rendezvous.sent.get_mut());
        let stored = !std::mem::take(rendezvous.is_refused.get_mut()) && found.is_some();
        let is_missing = std::mem::take(rendezvous.is_missing.get_mut());
        if std::mem::replace(&mut was_missing, is_missing) && is_missing {
            schedule.collide();
        }
        // Another writer may have been writing too, and a friend's call may be on its way.
        if std::mem::take(rendezvous.has_called.get_mut())
            || rendezvous.puncher.as_ref().is_some_and(Puncher::expects_a_call)
        {
            schedule.hurry();
        }
        paid_at = began + max_kbit.map_or(Duration::ZERO, |kbit| Duration::from_millis(sent * 8) / kbit.max(1));
        schedule.is_hidden = *rendezvous.is_hidden.get_mut();
        let routers = SymmetricRouters {
            own: *rendezvous.changes_ports.get_mut(),
            friends: rendezvous.puncher.as_ref().and_then(Puncher::symmetric_friend),
        };
        peer.tell(Input::DhtRound { answered: found.is_some(), stored, sent, routers }).await?;
        if std::mem::replace(&mut worked, found.is_some()) && found.is_none() {
            tracing::info!("the DHT does not answer, so friends cannot find this peer through it. Still trying");
        }
        named = found.unwrap_or(named);
    }
}

fn today() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / (24 * 60 * 60)
}

struct Rendezvous {
    listen: SocketAddr,
    entry: Vec<HostName>,
    keys: Keys,
    /// That of the last round, if the DHT answered it.
    node: Option<AsyncDht>,
    refresh_at: Instant,
    /// Bytes in this round.
    sent: AtomicU64,
    /// A record of this round did not say where this peer is.
    is_missing: AtomicBool,
    /// Nor would any node store one that does.
    is_refused: AtomicBool,
    /// This round has written a call that was not there.
    has_called: AtomicBool,
    /// When the DHT last answered, it saw another address than this peer gives out, and another port than its node has.
    is_hidden: AtomicBool,
    changes_ports: AtomicBool,
    puncher: Option<Puncher>,
}

impl Rendezvous {
    fn new(listen: SocketAddr, entry: Vec<HostName>, keys: Keys) -> Self {
        let (sent, is_missing, is_refused, has_called, is_hidden, changes_ports, puncher) = Default::default();
        Self {
            listen,
            entry,
            keys,
            node: None,
            refresh_at: Instant::now(),
            sent,
            is_missing,
            is_refused,
            has_called,
            is_hidden,
            changes_ports,
            puncher,
        }
    }

    /// `contacts` begin with this peer's own. Returns the others that the records name, if the DHT answers.
    async fn round(&mut self, day: u64, contacts: &[Contact], peer: &PeerHandle) -> Option<Vec<Contact>> {
        let is_stale = Instant::now() >= self.refresh_at;
        let (node, is_new) = match self.node.take().filter(|_| !is_stale) {
            Some(node) => (node, false),
            None => (self.enter().await?, true),
        };
        let visits =
            join_all([day, day + 1].map(|day| self.visit((&node, is_new), day, contacts, is_stale, peer))).await;
        let named = visits.into_iter().flatten().reduce(|one, other| merge([one, other]))?;
        if is_stale {
            self.refresh_at = Instant::now() + REFRESH;
        }
        self.node = Some(node);
        Some(named)
    }

    async fn enter(&mut self) -> Option<AsyncDht> {
        // The DHT has only IPv4. From loopback the kernel sends nowhere else, whatever nodes we are told of.
        let ip = match self.listen.ip().to_canonical() {
            IpAddr::V4(ip) => ip,
            IpAddr::V6(_) if is_loopback(self.listen) => Ipv4Addr::LOCALHOST,
            IpAddr::V6(_) => Ipv4Addr::UNSPECIFIED,
        };
        let nodes = join_all(self.entry.iter().map(|node| names::resolve((ip, 0).into(), node))).await.concat();
        let build = move || mainline::Dht::builder().bootstrap(&nodes).bind_address(ip).port(0).build().ok();
        Some(panics::contain_blocking(build).await?.as_async())
    }

    /// Reads one day's record, and writes it if it is stale or does not say where this peer is.
    async fn visit(
        &self,
        (node, is_new): (&AsyncDht, bool),
        day: u64,
        contacts: &[Contact],
        is_stale: bool,
        peer: &PeerHandle,
    ) -> Option<Vec<Contact>> {
        let (signer, me) = (self.keys.signer(day), contacts[0]);
        let lookup = node.get_mutable_detailed(signer.verifying_key().as_bytes(), None, None);
        let (mut items, mut versions) = (lookup.items.take(MAX_VERSIONS), Vec::new());
        while let Some(item) = items.next().await {
            let version = (item.seq(), self.keys.open(item.value()));
            // A lookup ends only when its slowest node has timed out, and the player need not wait for that.
            if !versions.contains(&version) {
                peer.dial(version.1.contacts.clone()).await?;
                if let Some(puncher) = &self.puncher {
                    puncher.read(me.id, day, version.0, &version.1);
                }
                versions.push(version);
            }
        }
        let outcome = lookup.outcome.recv().await;
        // A new node looks itself up too. Each of the two visits counts half of that.
        let queries = u64::from(outcome.queried + if is_new { outcome.queried / 2 } else { 0 });
        self.sent.fetch_add(queries * QUERY_BYTES, Ordering::Relaxed);
        if outcome.valid_responses() == 0 {
            return None;
        }
        versions.sort_by_key(|(seq, _)| Reverse(*seq));
        let info = node.info().await;
        let (inside, seen) = (info.local_addr(), info.public_address());
        let own = self.own_contacts(me, seen.map(|seen| *seen.ip()));
        let changes_ports = seen.is_some_and(|seen| seen.port() != inside.port() && !is_local((*seen.ip()).into()));
        self.is_hidden.store(own[0] != me, Ordering::Relaxed);
        self.changes_ports.store(changes_ports, Ordering::Relaxed);
        let (seq, newest) = versions.first().cloned().unwrap_or_default();
        let named = merge(versions.into_iter().map(|(_, record)| record.contacts));
        let is_missing = !own.iter().all(|contact| newest.contacts.contains(contact));
        self.is_missing.fetch_or(is_missing, Ordering::Relaxed);
        let puncher = self.puncher.as_ref().filter(|_| changes_ports);
        let call = puncher.map(|puncher| puncher.call(me.id, *inside.ip(), own[0].addr.ip(), &named));
        let must_call = call.as_ref().is_some_and(|call| !call.to.is_empty()) && call != newest.call;
        self.has_called.fetch_or(must_call, Ordering::Relaxed);
        if is_stale || is_missing || must_call {
            // What others say of themselves is better than what we remember of them.
            let record = self.keys.seal(Record { contacts: merge([own, named.clone(), contacts.to_vec()]), call });
            self.sent.fetch_add(u64::from(outcome.valid_responses()) * WRITE_BYTES, Ordering::Relaxed);
            let put = node.put_mutable(MutableItem::new(signer, &record, seq.saturating_add(1), None), None).await;
            // After a clash with another writer, the nodes do store records.
            self.is_refused.fetch_or(is_missing && matches!(put, Err(PutMutableError::Query(_))), Ordering::Relaxed);
        }
        Some(named.into_iter().filter(|contact| contact.id != me.id).collect())
    }

    /// A peer that is alone behind a router has nobody to tell it its outside address, but the DHT has `seen` that. The
    /// port is a guess: most routers keep it, and so does a port that was forwarded by hand.
    fn own_contacts(&self, me: Contact, seen: Option<Ipv4Addr>) -> Vec<Contact> {
        let outside = seen.map(IpAddr::V4).filter(|ip| !is_local(*ip) && *ip != me.addr.ip());
        let port = if is_local(me.addr.ip()) { self.listen.port() } else { me.addr.port() };
        outside.map(|ip| Contact { addr: (ip, port).into(), ..me }).into_iter().chain([me]).collect()
    }
}

/// Each peer's contacts are taken from the first list that names it.
fn merge(lists: impl IntoIterator<Item = Vec<Contact>>) -> Vec<Contact> {
    lists.into_iter().fold(Vec::new(), |mut merged, mut list| {
        list.retain(|contact| merged.iter().all(|known: &Contact| known.id != contact.id));
        merged.append(&mut list);
        merged
    })
}

#[cfg(test)]
mod tests {
    use mainline::Testnet;
    use peer::Outlook;
    use wire::{PeerId, World};

    use super::*;
    use crate::mail::Mail;

    const DAY: u64 = 20_000;

    /// A DHT of its own, on loopback.
    fn testnet() -> Testnet {
        Testnet::builder(5).bind_address(Ipv4Addr::LOCALHOST).build().unwrap()
    }

    fn contact(number: u8, port: u16) -> Contact {
        Contact::new(PeerId([number; 32]), (Ipv4Addr::LOCALHOST, port).into())
    }

    /// One round by a peer that has just started.
    async fn round(net: &Testnet, world: u8, day: u64, me: Contact) -> Vec<Contact> {
        let entry = net.bootstrap.iter().map(|node| node.parse().unwrap()).collect();
        let mut rendezvous = Rendezvous::new(me.addr, entry, Keys::of(&World::new([world; 32], 0, 1)));
        let (mail, _mailbox) = crate::mail::mailbox();
        rendezvous.round(day, &[me], &PeerHandle(mail, Input::Discovered)).await.expect("the test network answers")
    }

    #[tokio::test]
    async fn a_new_address_replaces_the_old_and_another_world_sees_neither() {
        let net = testnet();
        round(&net, 1, DAY, contact(1, 1000)).await;
        assert_eq!(round(&net, 1, DAY, contact(1, 2000)).await, []);
        assert_eq!(round(&net, 1, DAY, contact(2, 3000)).await, [contact(1, 2000)]);
        assert_eq!(round(&net, 2, DAY, contact(3, 4000)).await, []);
    }

    #[tokio::test]
    async fn later_rounds_come_from_the_same_port() {
        let (net, me, (mail, _mailbox)) = (testnet(), contact(1, 1000), crate::mail::mailbox());
        let entry = net.bootstrap.iter().map(|node| node.parse().unwrap()).collect();
        let (mut rendezvous, peer) = (
            Rendezvous::new(me.addr, entry, Keys::of(&World::new([1; 32], 0, 1))),
            PeerHandle(mail, Input::Discovered),
        );
        let mut ports = Vec::new();
        for _ in 0..3 {
            rendezvous.round(DAY, &[me], &peer).await.expect("the test network answers");
            ports.push(rendezvous.node.as_ref().unwrap().info().await.local_addr());
        }
        assert_eq!(ports, [ports[0]; 3]);
    }

    #[tokio::test]
    async fn a_round_is_paid_for_before_the_next_begins() {
        let (net, me, (mail, mut mailbox)) = (testnet(), contact(1, 1000), crate::mail::mailbox());
        let entry = net.bootstrap.iter().map(|node| node.parse().unwrap()).collect();
        let (began, kbit) = (Instant::now(), 20);
        tokio::spawn(search(
            me.addr,
            entry,
            Keys::of(&World::new([1; 32], 0, 1)),
            Some(kbit),
            None,
            PeerHandle(mail, Input::Discovered),
        ));
        let (mut rounds, mut first) = (0, 0);
        while rounds < 2 {
            match mailbox.recv().await.unwrap() {
                Mail::Outlook(asker) => {
                    _ = asker.send(Outlook {
                        contacts: vec![me],
                        is_alone: true,
                        is_announcer: true,
                        is_stranded: false,
                        missing: vec![],
                    })
                }
                Mail::Input(Input::DhtRound { sent, .. }) => (rounds, first) = (rounds + 1, first.max(sent)),
                _ => {}
            }
        }
        assert!(first > 10 * RECORD_LEN as u64, "two days' records go to five nodes");
        assert!(began.elapsed() >= Duration::from_millis(first * 8) / kbit);
    }

    /// The crate's parser reads what any stranger sends, and its panic would cost the round.
    #[tokio::test]
    async fn mangled_packets_do_not_stop_a_dht_node() {
        let pad = |len| format!("{len}:{}", "a".repeat(len));
        let (id, key, nodes, sig) = (pad(20), pad(32), pad(52), pad(64));
        let samples = [
            format!(
                "d2:ip6:abcdef1:rd2:id{id}1:k{key}5:nodes{nodes}3:seqi1e3:sig{sig}5:token1:a1:v1:ae1:t4:abcd1:y1:re"
            ),
            format!("d1:ad2:id{id}1:k{key}3:seqi1e3:sig{sig}6:target{id}5:token1:a1:v1:ae1:q3:put1:t4:abcd1:y1:qe"),
            "d1:eli301e3:bade1:t4:abcd1:y1:ee".into(),
            format!("d1:x{}", "l".repeat(2000)),
            format!("d1:x{}", "d0:".repeat(660)),
            "d1:t99999999999999:a1:y1:re".into(),
            "d1:t18446744073709551615:a1:y1:re".into(),
        ];
        let (listen, mut rng) = (contact(1, 0).addr, wire::Rng::with_seed(1));
        let node = Rendezvous::new(listen, Vec::new(), Keys::of(&World::new([1; 32], 0, 1))).enter().await.unwrap();
        let (stranger, to) = (std::net::UdpSocket::bind(listen).unwrap(), node.info().await.local_addr());
        for count in 0..20_000 {
            let mut packet = samples[count % samples.len()].clone().into_bytes();
            for _ in 0..rng.u8(..3) {
                let place = rng.usize(..packet.len());
                packet
                    .splice(place..place + rng.usize(..2), rng.choice(*b"0123456789deil:-\xff").filter(|_| rng.bool()));
            }
            stranger.send_to(&packet, to).unwrap();
            if count % 400 == 0 {
                node.info().await;
            }
        }
        node.info().await;
    }

    #[tokio::test]
    async fn friends_meet_across_midnight_but_a_record_does_not_stay_in_one_place() {
        let net = testnet();
        round(&net, 1, DAY, contact(1, 1000)).await;
        assert_eq!(round(&net, 1, DAY + 2, contact(2, 2000)).await, []);
        assert_eq!(round(&net, 1, DAY - 1, contact(3, 3000)).await, [contact(1, 1000)]);
    }

    #[tokio::test]
    async fn of_friends_who_write_at_once_nobody_is_lost_once_each_has_had_another_round() {
        let (net, friends) = (testnet(), [1, 2, 3, 4, 5].map(|number| contact(number, 1000)));
        join_all(friends.map(|friend| round(&net, 1, DAY, friend))).await;
        for friend in friends {
            round(&net, 1, DAY, friend).await;
        }
        let mut named = round(&net, 1, DAY, contact(9, 1000)).await;
        named.sort_by_key(|contact| contact.id);
        assert_eq!(named, friends);
    }
}
