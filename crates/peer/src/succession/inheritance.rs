//! What a peer takes into a successor beside the cells: its lineage, and whom it knows. Only the founder takes the
//! order, the bans and the expulsions.

use std::time::Duration;

use protocol::Successor;
use serde::de::DeserializeOwned;
use wire::{Bytes, CellId, Contact, Hash, Identity, Lineage, Order, PeerId, Set, World, decode, encode};

use super::announcer::{Announcement, MAX_PEERS};
use super::heard::{Heard, Verified, describe};
use super::rivals::{Ancestors, best_first};
use super::{Holdings, LeftBehind, Sharing, age_of};
use crate::Key;
use crate::authority::Authority;
use crate::backup::{MAX_COPIED_CELLS, NewWorld};
use crate::cell::tree;
use crate::disk::Record;
use crate::message::{Inventory, News, Notice};
use crate::net::Orders;

/// A friend who has missed more successions than this needs an invite.
const MAX_ANCESTORS: usize = 4;
/// With more, the news has no inventory.
const MAX_LISTED_AVATARS: usize = 5000;

type Records = Vec<(Key, Bytes)>;

/// What one key has in an old world.
pub struct Inheritance {
    world: World,
    me: PeerId,
    records: Records,
    authority: Authority,
    /// The bans, as they are stored.
    bans: Records,
}

impl Inheritance {
    /// `records` are those of this key's own folder. Bans are judged by the `date`.
    pub fn of(world: World, me: PeerId, records: Records, date: Duration) -> Self {
        let mut authority = Authority::load(&world, me, &records);
        authority.lineages.bans.set_date(date);
        Self { world, me, records, bans: authority.lineages.bans.take_records(), authority }
    }

    /// Adds the records of backups and of other folders.
    pub fn with<'a>(self, others: impl IntoIterator<Item = &'a (Key, Bytes)>) -> Self {
        let date = Duration::from_secs(self.authority.lineages.bans.date.into());
        let records = [self.records, Sharing::BackedUp.select(others)].concat();
        Self::of(self.world, self.me, records, date)
    }

    fn lineage(&self) -> Option<&Lineage> {
        self.authority.lineages.own.as_ref()
    }

    pub fn is_out(&self) -> bool {
        self.lineage().is_some_and(|own| self.authority.lineages.is_out(own))
    }

    /// Whether anybody has been banned or expelled, or has taken the world over.
    pub fn has_rulings(&self) -> bool {
        let Authority { orders, lineages } = &self.authority;
        lineages.may_anybody_be_out() || orders.latest().is_some_and(|it| it.takeovers() > 0)
    }

    /// The cell that keeps the moderators' inbox.
    pub fn inbox_cell(&self) -> Option<CellId> {
        Some(tree::home_of(&self.world, self.lineage()?.founder().peer()))
    }

    pub fn acquaintances(&self) -> Vec<Contact> {
        self.contacts(&[])
    }

    /// Whether `world` was made from this one, or from the same ancestor.
    pub fn leads_to(&self, world: &World) -> bool {
        world.ancestor.is_some_and(|it| it.id == self.world.id())
            || world.generation >= self.world.generation && *world != self.world && self.is_member_of(world)
    }

    pub fn is_member_of(&self, world: &World) -> bool {
        self.lineage().is_some_and(|own| own.chain().verify(world).as_ref() == Some(own))
    }

    /// Gives `new` the old world's members, and returns its founder's own records. `None` if the founder cannot show that it
    /// is one of them, and `new` is then left as it is.
    pub fn found(self, new: &mut NewWorld, founder: &Identity, name: &str, date: Duration) -> Option<Records> {
        self.with(&new.order.as_ref().map(|it| (Record::Order.key(), encode(it)))).announce(new, founder, name, date)
    }

    fn announce(&self, new: &mut NewWorld, founder: &Identity, name: &str, date: Duration) -> Option<Records> {
        let lineage = self.lineage().filter(|_| !self.is_out())?;
        let providers = self.world.providers.filter(|_| self.each(Record::Providers).next().is_some());
        new.world = World { providers, ..new.world }
            .dated(date.as_secs().try_into().unwrap_or(u32::MAX))
            .with_members_of(lineage);
        new.keep_guests();
        let news = News {
            successor: new.world,
            founder: lineage.chain(),
            name: self.name().unwrap_or(name.into()),
            date: date.as_secs(),
            last_played: age_of(new, &self.records, date).map(|age| date.saturating_sub(age).as_secs()),
            inventory: inventory_of(new),
        };
        // Whoever is still in an earlier world comes straight here, and loses what the first successor of that lacked.
        let earlier = self.announcements().into_iter().map(|earlier| {
            let News { last_played, inventory, .. } = earlier.notice.news;
            let inventory = inventory.zip(news.inventory.as_ref()).map(|(first, next)| first.and_then(next));
            let notice = Notice::sign(founder, &earlier.ancestor, News { last_played, inventory, ..news.clone() });
            Announcement { notice, ..earlier }
        });
        Some([self.records_with(Notice::sign(founder, &self.world, news.clone()), earlier), self.standings()].concat())
    }

    /// Those that this key's peer has heard of.
    pub fn successors(&self, holdings: &Holdings) -> Vec<Successor> {
        let (notices, ancestors) = (self.notices(), Ancestors::load(self.each(Record::Announcements).next()));
        let all = best_first(&notices);
        all.iter().map(|it| describe(it, ancestors.obstacle(it, &all), self.me, holdings)).collect()
    }

    /// Whether a `world` that this one [leads to](Self::leads_to) is a rival whose players may be told to come here.
    /// It needs no news of that world.
    pub fn may_prevail_over(&self, world: &World) -> bool {
        let news = self.notices().into_iter().map(|it| it.notice.news).find(|it| it.successor == *world);
        Ancestors::load(self.each(Record::Announcements).next()).may_prevail(&self.world, world, news.map(|it| it.date))
    }

    /// Even if its founder has been shut out since.
    pub fn has_heard_of(&self, successor: Hash) -> bool {
        self.decoded::<Vec<Notice>>(Record::Successors).iter().flatten().any(|it| it.news.successor.id() == successor)
    }

    /// One of the [successors](Self::successors), by its id.
    pub fn successor(&self, id: Hash) -> Option<World> {
        self.notices().iter().map(|it| it.notice.news.successor).find(|it| it.id() == id)
    }

    /// This key's own records in a world that it [leads to](Self::leads_to).
    pub fn follow(&self, world: &World) -> Records {
        let mut records = match self.notices().into_iter().find(|it| it.notice.news.successor == *world) {
            // Of earlier worlds' news, only a founder can sign what is true now.
            Some(Verified { notice, shared, .. }) => {
                let earlier = shared.map(|ancestor| Announcement {
                    ancestor,
                    notice: notice.clone(),
                    to_call: self.contacts(&[]),
                });
                self.records_with(notice, earlier)
            }
            None if self.is_member_of(world) => self.own_records(&[]),
            None => return Vec::new(),
        };
        records.push(LeftBehind::record_of(&self.authority));
        records
    }

    /// The order, the bans and the expulsions.
    fn standings(&self) -> Records {
        let order = self.authority.orders.latest().map(|it| (Record::Order.key(), encode(it)));
        let expulsions = (Record::Expulsions.key(), encode(&self.authority.lineages.expulsions.stored()));
        order.into_iter().chain(self.bans.clone()).chain([expulsions]).collect()
    }

    fn records_with(&self, notice: Notice, earlier: impl IntoIterator<Item = Announcement>) -> Records {
        let mut records = self.own_records(&notice.contacts);
        let all =
            [Announcement { ancestor: self.world, notice, to_call: self.contacts(&[]) }].into_iter().chain(earlier);
        records.push((Record::Announcements.key(), encode(&Vec::from_iter(all.take(MAX_ANCESTORS)))));
        records
    }

    /// This key's records in a new folder, of this world or of one with the same members.
    fn own_records(&self, contacts: &[Contact]) -> Records {
        let unchanged =
            [Record::Friends, Record::HostNames, Record::Providers].map(|it| (it, self.each(it).next().cloned()));
        let made = [
            (Record::Contacts, Some(encode(&self.contacts(contacts)))),
            (Record::Doors, self.each(Record::Doors).next().and_then(|it| crate::doors::inherited(it))),
            (Record::Lineage, self.lineage().map(|own| encode(&own.chain()))),
        ];
        let records = unchanged.into_iter().chain(made).filter_map(|(record, value)| Some((record.key(), value?)));
        let bans = &self.authority.lineages.bans;
        records.chain((!bans.muted.is_empty()).then(|| bans.record_of_muted())).collect()
    }

    /// The same, for a folder that only visits this world.
    pub fn visitors_records(&self) -> Records {
        [self.own_records(&[]), self.standings(), vec![(Record::AddressBook.key(), encode(&self.contacts(&[])))]]
            .concat()
    }

    /// `first`, and then the others that the records name.
    fn contacts(&self, first: &[Contact]) -> Vec<Contact> {
        let known = [Record::Contacts, Record::AddressBook].map(|it| self.decoded::<Vec<Contact>>(it).concat());
        let mut seen = Set::from_iter([self.me]);
        first.iter().copied().chain(known.concat()).filter(|it| seen.insert(it.id)).take(MAX_PEERS).collect()
    }

    /// That of this key's avatar, when its peer last saw it.
    fn name(&self) -> Option<String> {
        let known = self.each(Record::Friends).filter_map(|record| crate::friends::read_record(record));
        known.flat_map(|(friends, _)| friends).find(|it| it.peer == self.me)?.name
    }

    fn notices(&self) -> Vec<Verified> {
        let announcements = self.each(Record::Announcements).next();
        let heard =
            Vec::from_iter(self.each(Record::Successors).map(|it| Heard::load(&self.world, Some(it), announcements)));
        let (all, mut seen) = (heard.iter().flat_map(|it| it.notices(&self.authority.lineages)), Set::default());
        all.filter(|it| seen.insert(it.notice.news.successor.id())).cloned().collect()
    }

    fn announcements(&self) -> Vec<Announcement> {
        self.decoded(Record::Announcements).into_iter().next().unwrap_or_default()
    }

    fn each(&self, record: Record) -> impl Iterator<Item = &Bytes> {
        record.each_in(&self.records)
    }

    fn decoded<T: DeserializeOwned>(&self, record: Record) -> Vec<T> {
        self.each(record).filter_map(|value| decode(value).ok()).collect()
    }
}

/// The order that holds by the records of several folders, of which the heir's own come first.
pub fn order_in(world: &World, records: &[(Key, Bytes)]) -> Option<Order> {
    Orders::among(world, records).latest().cloned()
}

fn inventory_of(new: &NewWorld) -> Option<Inventory> {
    let fate = |player: &PeerId| (Inventory::key_of(*player), !new.losses.emptied_avatars.contains(player));
    (new.dormant.is_empty() && new.cells() <= MAX_COPIED_CELLS && new.avatars.len() <= MAX_LISTED_AVATARS).then(|| {
        Inventory {
            cells: new.versions.clone(),
            emptied_cells: new.losses.emptied_cells.clone(),
            avatars: new.avatars.keys().map(fate).collect(),
        }
        // The last one says that the list is whole, so one that is cut short does not.
        .with(new.details().into_iter().take(MAX_LISTED_AVATARS - new.avatars.len()))
    })
}
