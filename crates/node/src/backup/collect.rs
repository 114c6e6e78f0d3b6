//! Collecting, for a successor, whatever the friends in reach have beyond the copies at hand.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, future};
use game::Game;
use peer::backup::{Age, InboxCopy, Snapshot, Survey, Tip};
use peer::succession::{Collect, Sharing, as_received};
use serde::de::DeserializeOwned;
use store::{Draft, Source};
use tokio::time::{Instant, sleep};
use wire::{CellId, ChunkRef, Contact, Hash, PeerId};

use super::friend::{Friend, Shortfall, decode};
use super::offer::Index;
use super::some_of;
use crate::Client;

const GLANCE: Duration = Duration::from_millis(200);

/// A collection is whole if every friend in reach has given all that it has beyond the others.
#[derive(Default)]
pub struct Collected {
    pub asked: usize,
    pub inboxes: Vec<InboxCopy>,
    /// How far the cells that still run had got. Their copies up to there came with their chunks.
    pub running: BTreeMap<CellId, Tip>,
    /// Each friend that has not given all, and the cells of which it has or may have a later copy.
    shortfalls: BTreeMap<PeerId, (Shortfall, BTreeSet<CellId>)>,
    /// Each friend that has given copies beyond what their cells have, though those run.
    false_copies: BTreeMap<PeerId, BTreeSet<CellId>>,
}

impl Collected {
    /// In sentences. `None` if it is whole.
    pub fn lacks(&self) -> Option<String> {
        let sentences = self.shortfalls.iter().map(|(friend, (why, cells))| {
            let cells = if cells.is_empty() { "any cell".into() } else { format!("cells {}", some_of(cells.iter())) };
            format!("Peer {friend:.8} {why}, and may have more of {cells}.")
        });
        sentences.reduce(|all, next| format!("{all} {next}"))
    }

    /// In sentences, each after a space.
    pub fn left_out(&self) -> String {
        let words = "are left out, since those cells run, and have saved no such thing.";
        let sentence = |(friend, cells): (&PeerId, &BTreeSet<_>)| {
            format!(" Peer {friend:.8}'s copies of cells {} {words}", some_of(cells.iter()))
        };
        self.false_copies.iter().map(sentence).collect()
    }
}

pub async fn ask_own<T: DeserializeOwned>(client: &Client, question: Collect) -> Result<T> {
    Ok(wire::decode(&client.collect(wire::encode(&question)).await?)?)
}

pub async fn uptime(client: &Client) -> Result<Duration> {
    let advice =
        "the running peer cannot collect for a successor. If it is of an earlier release, restart it with this one";
    ask_own(client, Collect::Uptime).await.context(advice)
}

/// Those who are online, once all who are `known` are, or else at the `deadline`.
pub async fn friends(client: &Client, known: &[Contact], deadline: Instant) -> Result<Vec<Contact>> {
    loop {
        let online: Vec<Contact> = ask_own(client, Collect::Friends).await?;
        if known.iter().all(|known| online.iter().any(|it| it.id == known.id)) || Instant::now() >= deadline {
            return Ok(online);
        }
        sleep(GLANCE).await;
    }
}

/// Saves it as a backup in `file`. Whoever comes online meanwhile is asked too.
pub async fn collect(
    game: &'static dyn Game,
    client: &Client,
    mut online: Vec<Contact>,
    sources: &[Source],
    file: &Path,
) -> Result<Collected> {
    let (draft, (snapshots, chunks, listings, shortfalls, running)) = (Draft::create(file)?, Default::default());
    let mut all = Collection { game, client, sources, draft, snapshots, chunks, listings, shortfalls, running };
    let (mut tried, mut asked) = (BTreeSet::new(), 0);
    while !online.is_empty() {
        tried.extend(online.iter().map(|it| it.id));
        for some in online.chunks(peer::SMALL_WORLD) {
            let probe = async |&it: &Contact| Friend::new(client, it).is_in_reach().await.then_some(it);
            let in_reach = Vec::from_iter(future::join_all(some.iter().map(probe)).await.into_iter().flatten());
            asked += in_reach.len();
            all.take_the_newest(&in_reach).await?;
        }
        online = friends(client, &[], Instant::now()).await?;
        // Among strangers somebody is always new.
        online.retain(|it| !tried.contains(&it.id) && tried.len() < peer::SMALL_WORLD);
    }
    if all.wants_copies() && asked > 0 {
        all.take_what_runs(asked > 1).await?;
        all.take_what_may_fit().await?;
        all.take_chunks_from_groups().await?;
    }
    let false_copies = all.false_copies();
    for apart in client.status().await?.friends.iter().filter(|it| it.cannot_talk) {
        asked += usize::from(all.shortfalls.insert(apart.friend.peer, Shortfall::OtherRelease).is_none());
    }
    let mut shortfalls = all.shortfalls();
    // A peer that has just started may hear only now that one is banned, and then stops listening to it.
    for peer in Vec::from_iter(shortfalls.keys().copied()) {
        if ask_own(client, Collect::IsOut(peer)).await? {
            shortfalls.remove(&peer);
            asked -= 1;
        }
    }

    let Collection { mut draft, snapshots, listings, running, .. } = all;
    let mut inboxes = Vec::new();
    for (friend, index) in listings {
        inboxes.extend(index.inbox);
        index.damage.into_iter().for_each(|it| draft.note(&format!("peer {:.8}", friend.id), it));
    }
    draft.own_records.extend(ask_own::<Option<_>>(client, Collect::Lineage).await?);
    draft.finish(game.id(), sources[0].world, snapshots)?;
    Ok(Collected { asked, inboxes, running, shortfalls, false_copies })
}

struct Collection<'a> {
    game: &'static dyn Game,
    client: &'a Client,
    sources: &'a [Source],
    /// It has the chunks and the records that friends have given.
    draft: Draft,
    snapshots: Vec<Snapshot>,
    /// Those that are known to be in a source or in the draft.
    chunks: BTreeSet<ChunkRef>,
    listings: Vec<(Contact, Index)>,
    shortfalls: BTreeMap<PeerId, Shortfall>,
    /// How far the cells that still run had got, after the friends had listed their copies.
    running: BTreeMap<CellId, Tip>,
}

impl Collection<'_> {
    fn at_hand(&self) -> impl Iterator<Item = &Snapshot> {
        self.sources.iter().flat_map(|it| &it.snapshots).chain(&self.snapshots)
    }

    /// A successor that rests on one backup takes only its friends' records.
    fn wants_copies(&self) -> bool {
        self.sources.iter().all(|it| it.dated.is_none())
    }

    /// The listing's newest copy of each cell, where that is newer than any at hand.
    fn news_in(&self, listing: &Index) -> BTreeMap<CellId, Age> {
        newer_than(self.at_hand(), listing).into_iter().filter(|_| self.wants_copies()).collect()
    }

    async fn take_the_newest(&mut self, friends: &[Contact]) -> Result<()> {
        let client = self.client;
        let list = async |contact| (contact, Friend::new(client, contact).listing().await);
        for (contact, listing) in future::join_all(friends.iter().map(|&it| list(it))).await {
            self.take_listed(contact, listing).await?;
            // Its offer may have run out while it waited for its turn.
            if self.shortfalls.get(&contact.id) == Some(&Shortfall::Changed) {
                self.shortfalls.remove(&contact.id);
                self.listings.retain(|(it, _)| it.id != contact.id);
                self.take_listed(contact, list(contact).await.1).await?;
            }
        }
        Ok(())
    }

    async fn take_listed(&mut self, contact: Contact, listing: Result<Index, Shortfall>) -> Result<()> {
        match listing {
            Ok(listing) => {
                self.take(contact, &listing, self.news_in(&listing).into_iter().collect()).await?;
                self.listings.push((contact, listing));
            }
            Err(why) => _ = self.shortfalls.insert(contact.id, why),
        }
        Ok(())
    }

    /// They replace the friends' copies that claim as much or more. With one friend, it `searches` for none: he has given all.
    async fn take_what_runs(&mut self, searches: bool) -> Result<()> {
        let status = self.client.status().await?;
        let current = status.hosted.iter().filter(|it| it.coordinator.is_some() && it.voters.contains(&status.peer));
        let mut settled = BTreeSet::from_iter(current.map(|it| it.cell));
        settled.retain(|&cell| self.snapshots.iter().all(|it| it.cell != cell));
        // A parent's copy may name further cells.
        loop {
            let survey = Survey::of(self.game, self.sources[0].world, self.at_hand())?;
            let cells = &BTreeSet::from_iter(self.at_hand().map(|it| it.cell).chain(survey.missing())) - &settled;
            if cells.is_empty() {
                return Ok(());
            }
            settled.extend(&cells);
            let mut copies = super::running::copies_of(self.client, cells, searches).await;
            copies.retain(|_, copy| Survey::of(self.game, self.sources[0].world, [&*copy]).is_ok());
            self.running.extend(copies.iter().map(|(&cell, copy)| (cell, copy.tip())));
            self.snapshots.retain(|it| copies.get(&it.cell).is_none_or(|sure| it.tip() < sure.tip()));
            self.snapshots.extend(copies.into_values());
        }
    }

    /// Those of the running cells that no friend had.
    async fn take_chunks_from_groups(&mut self) -> Result<()> {
        let confirmed = self.snapshots.iter().filter(|it| self.running.get(&it.cell) == Some(&it.tip()));
        let mut lacking = Vec::new();
        for (cell, chunk) in confirmed.flat_map(|it| it.chunks().into_iter().map(|chunk| (it.cell, chunk))) {
            if !self.chunks.contains(&chunk) && super::refound::find(self.sources, chunk.hash)?.is_none() {
                self.chunks.insert(chunk);
                lacking.push((cell, chunk));
            }
        }
        let answers = Default::default();
        let mut chunks = pin!(super::cut::fetch(self.client, lacking, &answers));
        while let Some((chunk, contents)) = chunks.try_next().await? {
            if let Some(contents) = contents {
                self.draft.add(chunk, &contents)?;
            }
        }
        Ok(())
    }

    fn false_copies(&self) -> BTreeMap<PeerId, BTreeSet<CellId>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (friend, listing) in &self.listings {
            for (cell, (epoch, end, _)) in listing.copies() {
                if self.running.get(&cell).is_some_and(|&tip| (epoch, end) > tip) {
                    all.entry(friend.id).or_default().insert(cell);
                }
            }
        }
        all
    }

    /// If the newest copies do not fit each other, older ones may move the cut on. And an earlier friend may have a later one's
    /// chunks.
    async fn take_what_may_fit(&mut self) -> Result<()> {
        let listings = std::mem::take(&mut self.listings);
        for (contact, listing) in &listings {
            let survey = Survey::of_fitting(self.game, self.sources[0].world, self.at_hand())?;
            let is_beyond_the_cut = survey.is_beyond_the_cut();
            let known = BTreeSet::from_iter(self.at_hand().map(|it| (it.cell, it.tip())));
            let is_new = |&(cell, (epoch, end, _)): &(_, Age)| {
                is_beyond_the_cut(cell, end)
                    && !known.contains(&(cell, (epoch, end)))
                    && self.running.get(&cell).is_none_or(|&tip| (epoch, end) < tip)
            };
            let wanted = listing.copies().into_iter().filter(is_new).collect();
            if !self.shortfalls.contains_key(&contact.id) {
                self.take(*contact, listing, wanted).await?;
            }
        }
        self.listings = listings;
        Ok(())
    }

    /// These copies, and the records and chunks that are lacking. It fails only for this machine's own reasons.
    async fn take(&mut self, contact: Contact, listing: &Index, wanted: BTreeSet<(CellId, Age)>) -> Result<()> {
        let friend = Friend::new(self.client, contact);
        let taking = async {
            self.take_copies(&friend, listing, wanted).await?;
            self.take_records(&friend, listing).await?;
            if self.wants_copies() { self.take_chunks(&friend).await } else { Ok(()) }
        };
        if let Err(error) = taking.await {
            self.shortfalls.insert(contact.id, error.downcast()?);
        }
        Ok(())
    }

    async fn take_copies(
        &mut self,
        friend: &Friend<'_>,
        listing: &Index,
        wanted: BTreeSet<(CellId, Age)>,
    ) -> Result<()> {
        let mut copies = pin!(friend.copies(listing, wanted));
        while let Some(copy) = copies.try_next().await? {
            let snapshot = decode(&copy.ok_or(Shortfall::Changed)?)?;
            Survey::of(self.game, self.sources[0].world, [&snapshot]).map_err(|_| Shortfall::Changed)?;
            self.snapshots.push(snapshot);
        }
        Ok(())
    }

    async fn take_records(&mut self, friend: &Friend<'_>, listing: &Index) -> Result<()> {
        let known = self.sources.iter().flat_map(|it| &it.own_records).chain(&self.draft.own_records);
        let known = BTreeSet::from_iter(known.map(|(key, value)| (*key, Hash::of(value))));
        let lacking = listing.records.iter().filter(|(key, name)| !known.contains(&(*key, name.hash)));
        let keys = BTreeMap::from_iter(lacking.map(|&(key, name)| (name, key)));
        let mut records = pin!(friend.fetch(keys.keys().copied().collect()));
        while let Some((name, value)) = records.try_next().await? {
            let (value, date) = (value.ok_or(Shortfall::Changed)?, UNIX_EPOCH.elapsed().unwrap_or_default());
            self.draft.own_records.extend(Sharing::Public.select(&[as_received((keys[&name], value), date)]));
        }
        Ok(())
    }

    async fn take_chunks(&mut self, friend: &Friend<'_>) -> Result<()> {
        let mut lacking = BTreeSet::new();
        for chunk in &BTreeSet::from_iter(self.at_hand().flat_map(Snapshot::chunks)) - &self.chunks {
            let is_at_hand = super::refound::find(self.sources, chunk.hash)?.is_some();
            (if is_at_hand { &mut self.chunks } else { &mut lacking }).insert(chunk);
        }
        let mut chunks = pin!(friend.fetch(lacking));
        while let Some((chunk, contents)) = chunks.try_next().await? {
            if let Some(contents) = contents {
                self.draft.add(chunk, &contents)?;
                self.chunks.insert(chunk);
            }
        }
        Ok(())
    }

    fn shortfalls(&self) -> BTreeMap<PeerId, (Shortfall, BTreeSet<CellId>)> {
        let mut all =
            BTreeMap::from_iter(self.shortfalls.iter().map(|(&friend, &why)| (friend, (why, BTreeSet::new()))));
        for (contact, listing) in &self.listings {
            if let Some((_, cells)) = all.get_mut(&contact.id) {
                cells.extend(self.news_in(listing).into_keys());
            }
        }
        all
    }
}

/// The copies in a listing that are newer than any of the `known` ones, each cell's newest last.
fn newer_than<'a>(known: impl Iterator<Item = &'a Snapshot>, listing: &Index) -> BTreeSet<(CellId, Age)> {
    let newest = BTreeMap::from_iter(BTreeSet::from_iter(known.map(|it| (it.cell, it.age()))));
    listing.copies().into_iter().filter(|(cell, age)| newest.get(cell) < Some(age)).collect()
}
