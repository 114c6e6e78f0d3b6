//! The world's latest [`Order`], and how it spreads.
//!
//! Peers tell each other only its rank, and whoever is ahead then sends the order. News is told to a few contacts, who
//! tell it on. Whoever misses that is told by each peer to which it shows its lineage, and by its partners in time. In a
//! world that has had no order, nothing is sent.

use std::time::Duration;

use wire::{CellId, Contact, Order, PeerId, Rank, Time, World};

use super::Net;
use crate::message::{Message, OrderTalk};

/// News misses about one peer in four hundred, which then has it at the next comparison.
const FANOUT: usize = 6;
const COMPARE_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Orders {
    latest: Option<Box<Order>>,
    rank: Rank,
    compare_at: Time,
}

impl Orders {
    pub fn latest(&self) -> Option<&Order> {
        self.latest.as_deref()
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Keeps whatever is later in it, the terms or the takeover. Returns whether anything was.
    pub fn take(&mut self, world: &World, order: Order) -> bool {
        let Some(next) = order.after(self.latest(), world) else { return false };
        (self.rank, self.latest) = (next.rank(), Some(Box::new(next)));
        true
    }

    /// The latest order, if it has a pending takeover.
    pub fn pending(&self) -> Option<&Order> {
        self.latest().filter(|it| it.has_pending_takeover())
    }
}

impl Net {
    /// Whether the peer is known to lack the rules that have been ordered.
    pub fn is_too_old(&self, peer: PeerId) -> bool {
        self.orders.latest().is_some_and(|order| (1..order.rules().version).contains(&self.vitals(peer).rules))
    }

    /// Whether it is to lose its seats as soon as its groups can do without it.
    pub fn is_barred(&self, peer: PeerId) -> bool {
        self.lineages.is_expelled(peer) || self.lineages.is_unapproved(peer)
    }

    /// Whether it is to be given no new seat, and is to lose its votes as soon as its groups can do without them.
    pub fn is_unfit(&self, peer: PeerId) -> bool {
        self.is_barred(peer) || self.is_too_old(peer)
    }

    pub fn date_bans(&mut self) {
        self.lineages.bans.set_date(self.date());
    }

    pub fn tell_rank(&mut self, to: &Contact) {
        if self.orders.latest.is_some() {
            self.tell_any_rank(to);
        }
    }

    /// Even that of a peer that has had no order.
    pub fn tell_any_rank(&mut self, to: &Contact) {
        self.send(to, Message::Order(OrderTalk::Rank(self.orders.rank)));
    }

    /// The cell that keeps the moderators' inbox: the home of the world's first key, which every lineage names.
    pub fn inbox_cell(&self) -> Option<CellId> {
        Some(crate::cell::tree::home_of(&self.world, self.lineages.own.as_ref()?.founder().peer()))
    }

    pub fn on_rank(&mut self, from: &Contact, theirs: Rank) {
        if theirs > self.orders.rank {
            self.send(from, Message::Order(OrderTalk::Rank(self.orders.rank)));
        } else if let Some(order) = self.orders.latest.as_ref().filter(|_| theirs < self.orders.rank) {
            self.send(from, Message::Order(OrderTalk::Latest(order.clone())));
            if let Some(page) = self.lineages.bans.page_of_tally().cloned() {
                self.send_ban_pages(from, vec![page], false);
            }
        }
    }

    pub fn spread_order(&mut self) {
        let contacts = self.overlay.contacts().into_iter().take(self.overlay.len());
        self.rng.choose_multiple(contacts, FANOUT).iter().for_each(|contact| self.tell_rank(contact));
    }

    pub fn compare_orders(&mut self) {
        if self.orders.latest.is_some() && self.now >= self.orders.compare_at {
            self.orders.compare_at = self.now + COMPARE_EVERY;
            self.any_warm_acquaintance().inspect(|contact| self.tell_rank(contact));
        }
    }

    /// One that has shown its lineage, and to which a connection is open anyway.
    pub fn any_warm_acquaintance(&mut self) -> Option<Contact> {
        let known = self.lineages.by_peer().map(|(peer, _)| peer);
        let warm: Vec<_> = known.filter(|&peer| self.links.is_warm(self.now, peer)).collect();
        self.rng.choice(warm).and_then(|peer| self.links.contact(peer))
    }
}

#[test]
#[should_panic(expected = "known issue 602: one of the two is gone")]
fn two_rival_patches_that_an_earlier_release_has_confirmed_both_hold() {
    use game::Game;

    let founder = wire::Identity::from_secret([1; 32]);
    let world = World { admission: wire::Admission::Relaxed, ..World::new([0; 32], 3, 9) }.founded_by(founder.id());
    let (game, mut orders) = (rules::Driftmoor, Orders::default());
    let changes = [("ticks = 15", "ticks = 17"), ("ticks = 30", "ticks = 33")];
    for (was, is) in changes {
        let tables = game.read_tables(&[], &game.write_tables(&[]).replacen(was, is, 1)).unwrap();
        assert_eq!(tables.changes.len(), 1);
        let terms = wire::OrderTerms { tables: tables.encoded, ..wire::OrderTerms::first(game.id()) };
        orders.take(&world, Order::sign(&founder, &world, None, terms).unwrap());
    }
    let text = game.write_tables(&orders.latest().unwrap().terms.tables);
    assert!(changes.iter().all(|(_, is)| text.contains(is)), "known issue 602: one of the two is gone");
}
