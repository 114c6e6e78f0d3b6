//! Who rules a world and who is out of it, as some records show. A start and a successor both read that here.

use wire::{Bytes, PeerId, World, decode, encode};

use crate::Key;
use crate::disk::Record;
use crate::lineages::{Bans, Lineages};
use crate::net::Orders;

pub(crate) struct Authority {
    pub orders: Orders,
    pub lineages: Lineages,
}

impl Authority {
    /// The `records` may be those of several folders. This key's own come first, since the first recovery key is final.
    pub fn load(world: &World, me: PeerId, records: &[(Key, Bytes)]) -> Self {
        let orders = Orders::among(world, records);
        let chains = Record::Lineage.each_in(records).map(Some).chain([None]);
        let mut lineages =
            chains.map(|chain| Lineages::load(world, me, chain, None)).find(|it| it.own.is_some()).unwrap_or_default();

        // Whose signatures count is settled before any is read, whatever staff the records name.
        orders.latest().into_iter().for_each(|order| lineages.set_staff(order.staff()));
        lineages.bans = Bans::load(world, &[records, &lineages.bans.take_records()].concat());
        lineages.bans.staff().cloned().into_iter().for_each(|staff| lineages.set_staff(staff));
        for stored in Record::Expulsions.each_in(records).filter_map(|it| decode(it).ok()) {
            lineages.expulsions.merge_stored(world, &stored);
        }
        Self { orders, lineages }
    }
}

/// The records that would [show](Authority::load) these to anybody.
pub(crate) fn records_of(orders: &Orders, lineages: &Lineages) -> Vec<(Key, Bytes)> {
    let mut records = lineages.bans.all_records();
    records.extend(orders.latest().map(|order| (Record::Order.key(), encode(order))));
    records.push((Record::Expulsions.key(), encode(&lineages.expulsions.stored())));
    records
}

impl Orders {
    /// What a peer has that hears of the orders in these records, one after the other.
    pub fn among(world: &World, records: &[(Key, Bytes)]) -> Self {
        let mut orders = Self::default();
        Record::Order.each_in(records).filter_map(|it| decode(it).ok()).for_each(|it| _ = orders.take(world, it));
        orders
    }
}
