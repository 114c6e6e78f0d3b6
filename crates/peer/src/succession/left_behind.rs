//! The old world's rulings, as a follower had them. None of them counts in the successor.
//!
//! A successor has the order, bans and expulsions that its founding took, and those that are made in it. A follower may hold
//! more: some from before the founding, and some that were meant for the old world alone. No clock can tell which. So they are
//! only listed, and shown to the successor's staff, who choose what to renew.

use protocol::{LeftKind, LeftRuling};
use wire::{Bytes, Order, PeerId, World, decode};

use crate::Key;
use crate::authority::{Authority, records_of};
use crate::disk::Record;
use crate::lineages::bans::{Inherited, digits, prefix};
use crate::message::{BanPage, Expulsion, KeyPrefix, LeftPart, Ruling};
use crate::net::Net;

pub(crate) struct LeftBehind(Authority);

/// What the old world had decided, and the successor has not.
pub(crate) enum Missing {
    Takeover(Box<Order>),
    /// A ban, or the lift of one that holds here.
    Ruling(KeyPrefix, Ruling, PeerId),
    /// With its stamp, if it has one.
    Expulsion(Box<Expulsion>, Option<Box<Expulsion>>),
}

impl LeftBehind {
    /// Of the old world's `authority`, for a follower's new folder.
    pub fn record_of(authority: &Authority) -> (Key, Bytes) {
        (Record::LeftBehind.key(), wire::encode(&records_of(&authority.orders, &authority.lineages)))
    }

    pub fn record(&self) -> (Key, Bytes) {
        Self::record_of(&self.0)
    }

    /// Empty in a folder that has followed nobody.
    pub fn load(world: &World, me: PeerId, records: &[(Key, Bytes)]) -> Self {
        let stored: Option<Vec<_>> = Record::LeftBehind.each_in(records).find_map(|it| decode(it).ok());
        let mut left = Self(Authority::load(world, me, stored.as_deref().unwrap_or_default()));
        if let Some(Inherited { takeover, pages, .. }) = Inherited::among(records).filter(|_| stored.is_none()) {
            let order = takeover.or_else(|| super::order_in(world, records).map(Box::new));
            left.merge(world, LeftPart { order, pages, expulsions: Vec::new() });
        }
        left
    }

    /// Takes what another follower holds, as far as it is genuine. Returns whether any of it was new.
    pub fn merge(&mut self, world: &World, LeftPart { order, pages, expulsions }: LeftPart) -> bool {
        let Authority { orders, lineages } = &mut self.0;
        let is_later_order = order.is_some_and(|order| orders.take(world, *order));
        if let Some(order) = orders.latest() {
            lineages.set_staff(order.staff());
        }
        let has_new_pages = !lineages.bans.merge(world, pages).is_empty();
        let has_new_expulsions = !lineages.expulsions.merge(world, &expulsions).is_empty();
        is_later_order || has_new_pages || has_new_expulsions
    }

    pub fn order(&self) -> Option<&Order> {
        self.0.orders.latest()
    }

    /// Those that say anything which is unknown here.
    pub fn lacking_pages<'a>(&'a self, net: &'a Net) -> impl Iterator<Item = (u64, &'a BanPage)> {
        self.0.lineages.bans.every_page().filter(|(_, page)| !net.lineages.bans.has_all_of(page))
    }

    /// Approvals are left out: a guest who lacks one asks for it again, in the inbox.
    pub fn missing(&self, net: &Net) -> Vec<Missing> {
        let (old, bans) = (&self.0.lineages, &net.lineages.bans);
        let takeover = self.order().filter(|old| can_take_over(old, net.orders.latest()));
        let mut missing = Vec::from_iter(takeover.map(|it| Missing::Takeover(Box::new(it.clone()))));

        let end = |ruling: Ruling| if bans.date < ruling.until { ruling.until } else { 0 };
        for (key, ruling, by) in old.bans.all() {
            let here = bans.ruling_on(key).map(|(it, _)| it);
            let is_overruled = here.is_some_and(|it| it.date >= ruling.date);
            if !is_overruled && end(ruling) != here.map_or(0, end) && !bans.is_of_staff(key) {
                missing.push(Missing::Ruling(key, Ruling { until: end(ruling), ..ruling }, by));
            }
        }
        for (expulsion, stamp) in old.expulsions.missing_from(&net.lineages.expulsions) {
            missing.push(Missing::Expulsion(Box::new(expulsion), stamp.map(Box::new)));
        }
        missing
    }
}

/// A successor that has had a takeover of its own, or has named another recovery key, has settled that for itself.
pub(crate) fn can_take_over(old: &Order, here: Option<&Order>) -> bool {
    let key = |order: &Order| order.terms.charter.recovery.as_ref().map(|it| it.key);
    old.takeovers() > 0 && here.is_none_or(|it| it.takeovers() == 0 && key(it).is_none_or(|it| Some(it) == key(old)))
}

impl Missing {
    pub fn describe(&self) -> LeftRuling {
        let (kind, key, by, until) = match self {
            Self::Takeover(order) => (LeftKind::Takeover, prefix(order.staff().founder), order.staff().founder, None),
            Self::Ruling(key, Ruling { until: 0, .. }, by) => (LeftKind::Unban, *key, *by, None),
            Self::Ruling(key, ruling, by) => (LeftKind::Ban, *key, *by, ruling.end()),
            Self::Expulsion(it, _) => match it.guest {
                Some(guest) => (LeftKind::Expulsion, prefix(guest), it.by, None),
                None => (LeftKind::ExpelledInvite, prefix(it.invite), it.by, None),
            },
        };
        LeftRuling { kind, key: digits(key), by, until }
    }
}
