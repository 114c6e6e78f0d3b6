//! What one host has lately sent, got and synced, on the lab's clock.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use link::{Class, Traced};
use peer::Gist;
use stage::PeerNo;
use wire::{CellId, Map, PeerId, Time};

/// An action is given up after ten seconds, and the judge may time it some seconds later.
const KEEP: Duration = Duration::from_secs(30);

/// One datagram's way from one process to the next.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    pub from: PeerNo,
    pub sent: Time,
    pub left_home: Time,
    pub reached_home: Time,
}

pub(super) struct Sent {
    pub to: PeerNo,
    pub cell: CellId,
    pub gist: Gist,
    /// When it was first put into a datagram.
    pub dequeued: Time,
    /// How the network layer will name it then. The time is on the peer's own clock.
    queued: (Class, Time),
}

pub(super) struct Received {
    pub from: PeerNo,
    pub cell: CellId,
    pub gist: Gist,
    /// Of the datagram that completed it.
    pub passage: Passage,
    /// If a forwarder sent that, a hash of the datagram inside.
    pub forwarded: u64,
}

/// In the order of their times.
pub(super) struct Recent<T>(VecDeque<(Time, T)>);

#[derive(Default)]
pub struct Diary {
    pub(super) sent: Recent<Sent>,
    pub(super) received: Recent<Received>,
    /// Datagrams that it took to pass on, by their hashes.
    pub(super) forwarding: Recent<(u64, Passage)>,
    pub(super) handshakes: Recent<PeerNo>,
    /// By when each ended: when it began.
    pub(super) syncs: Recent<Time>,
}

impl Diary {
    /// Takes in what the peer has just done. `passage` is that of the datagram that it was given, if it was.
    pub fn note(
        &mut self,
        now: Time,
        trace: impl Iterator<Item = Traced>,
        passage: Option<Passage>,
        numbers: &Map<PeerId, PeerNo>,
    ) {
        let hash = |datagram| numbers.hasher().hash_one(datagram);
        // One datagram of a forwarder's may hold those of several senders.
        let mut forwarded = Vec::new();
        for traced in trace {
            match traced {
                Traced::Queued { to, class, at, head } => {
                    if let Some(((cell, gist), &to)) = Gist::of(&head).zip(numbers.get(&to)) {
                        self.sent.push(now, Sent { to, cell, gist, dequeued: Time::NEVER, queued: (class, at) });
                    }
                }
                Traced::Dequeued { to, class, queued } => {
                    let since =
                        self.sent.0.iter_mut().rev().map(|(_, sent)| sent).take_while(|it| it.queued.1 >= queued);
                    let waiting = since.filter(|it| it.dequeued == Time::NEVER && it.queued == (class, queued));
                    waiting
                        .filter(|it| numbers.get(&to) == Some(&it.to))
                        .last()
                        .into_iter()
                        .for_each(|it| it.dequeued = now);
                }
                Traced::Opened(peer) => {
                    numbers.get(&peer).into_iter().for_each(|peer| self.handshakes.push(now, *peer))
                }
                Traced::Forwarding(datagram) => {
                    if let Some(passage) = passage {
                        self.forwarding.push(now, (hash(datagram), passage));
                    }
                }
                Traced::Forwarded { from, datagram } => forwarded.push((from, hash(datagram))),
                Traced::Delivered { from, head } => {
                    let forwarded = forwarded.iter().rfind(|(sender, _)| *sender == from).map_or(0, |(_, hash)| *hash);
                    if let Some((((cell, gist), &from), passage)) = Gist::of(&head).zip(numbers.get(&from)).zip(passage)
                    {
                        self.received.push(now, Received { from, cell, gist, passage, forwarded });
                    }
                }
            }
        }
    }

    pub fn note_sync(&mut self, began: Time, ended: Time) {
        self.syncs.push(ended, began);
    }
}

impl<T> Recent<T> {
    pub fn within(&self, span: RangeInclusive<Time>) -> impl DoubleEndedIterator<Item = (Time, &T)> + Clone {
        let end = self.0.partition_point(|(at, _)| at <= span.end());
        let start = self.0.partition_point(|(at, _)| at < span.start()).min(end);
        self.0.range(start..end).map(|(at, item)| (*at, item))
    }

    fn push(&mut self, now: Time, item: T) {
        while self.0.pop_front_if(|(at, _)| *at + KEEP < now).is_some() {}
        self.0.push_back((now, item));
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}
