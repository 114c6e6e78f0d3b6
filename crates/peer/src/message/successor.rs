//! The news that a world has a successor.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{CellId, Chain, Contact, Hash, Identity, Lineage, Signature, Version, World, encode};

const PURPOSE: &str = "driftmoor successor";
/// An inventory's lower keys are a count of reports, or what an earlier release listed and nothing reads.
const FIRST_HASHED: u64 = 1 << 41;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SuccessorTalk {
    Notice(Box<Notice>),
    /// It has arrived, whether or not it was believed.
    Heard,
}

impl SuccessorTalk {
    /// Whether its sender is a peer of the successor, and does not merely pass the news on.
    pub fn is_first_hand(&self, sender: wire::PeerId) -> bool {
        matches!(self, Self::Notice(notice) if notice.contacts.first().is_some_and(|it| it.id == sender))
    }
}

/// Anybody may pass it on, since all but the addresses is signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub news: News,
    signature: Signature,
    /// Peers of the successor.
    pub contacts: Vec<Contact>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct News {
    pub successor: World,
    /// Who founded it, by their lineage.
    pub founder: Chain,
    pub name: String,
    /// When it was founded, and when its copies were last played in, in seconds since 1970.
    pub date: u64,
    pub last_played: Option<u64>,
    /// A large world has none.
    pub inventory: Option<Inventory>,
}

/// What a successor has of the old world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub cells: BTreeMap<CellId, Version>,
    pub emptied_cells: BTreeSet<CellId>,
    /// By the beginning of its key, whether each avatar has kept its things. Each [`Detail`] is here too.
    pub avatars: BTreeMap<u64, bool>,
}

/// What no cell's version shows.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Detail {
    /// It has this letter to this reader.
    Letter(wire::PlayerId, Hash),
    LacksChunks(CellId),
    /// The number of the last report that its inbox has had. An inventory without this may not list all of the others.
    LastReport(u32),
}

impl Detail {
    fn key(self) -> u64 {
        match self {
            Self::LastReport(number) => number.into(),
            _ => Hash::of(&encode(&self)).short(),
        }
    }
}

impl Notice {
    /// More than the inventory of the largest world that has one.
    pub const MAX_LEN: usize = 200 << 10;

    /// For the peers of `ancestor`.
    pub fn sign(founder: &Identity, ancestor: &World, news: News) -> Self {
        Self { signature: founder.sign(PURPOSE, &encode(&(ancestor.id(), &news))), news, contacts: Vec::new() }
    }

    /// The founder's lineage, if it has signed this for `world`, and the successor has that world's members.
    pub fn verify(&self, world: &World) -> Option<Lineage> {
        let News { successor, founder, .. } = &self.news;
        let lineage = founder.verify(world)?;
        let like_ours = World {
            generation: successor.generation,
            providers: successor.providers,
            ancestor: successor.ancestor,
            ..world.succeeded_by(successor.secret)
        };
        let succeeds = successor.generation > world.generation
            && successor.ancestor.is_some()
            && *successor == like_ours.with_members_of(&lineage);
        let is_signed = || founder.peer().signed(PURPOSE, &encode(&(world.id(), &self.news)), &self.signature);
        (succeeds && is_signed()).then_some(lineage)
    }
}

impl Inventory {
    /// What is left of it in the successor's own successor.
    pub fn and_then(mut self, next: &Self) -> Self {
        let chunks = self.cells.keys().map(|&cell| Detail::LacksChunks(cell)).filter(|&it| self.has(it));
        let last_report = next.last_report().min(self.last_report());
        let details = Vec::from_iter(chunks.chain(last_report.map(Detail::LastReport)));
        self.cells.retain(|cell, _| next.cells.contains_key(cell));
        self.emptied_cells.extend(&next.emptied_cells);
        let fate = |(&key, &is_whole)| (key, is_whole && self.avatars.get(&key) != Some(&false));
        Self { avatars: next.avatars.range(FIRST_HASHED..).map(fate).collect(), ..self }.with(details)
    }

    pub fn with(mut self, details: impl IntoIterator<Item = Detail>) -> Self {
        self.avatars.extend(details.into_iter().map(|it| (it.key(), true)));
        self
    }

    pub fn has(&self, detail: Detail) -> bool {
        self.avatars.contains_key(&detail.key())
    }

    pub fn last_report(&self) -> Option<u32> {
        u32::try_from(*self.avatars.keys().next()?).ok()
    }

    pub fn key_of(player: wire::PlayerId) -> u64 {
        Hash(player.0).short()
    }
}

#[test]
fn a_second_successor_still_lacks_what_the_first_did() {
    let (cell, letter) = (CellId(1), Detail::Letter(wire::PeerId([1; 32]), Hash([2; 32])));
    let bare = Inventory { cells: [(cell, Version(1))].into(), emptied_cells: [].into(), avatars: [].into() };
    let first = bare.clone().with([Detail::LacksChunks(cell), Detail::LastReport(2), letter]);
    let next = bare.clone().with([Detail::LastReport(0), letter]);
    let both = first.clone().and_then(&next);
    assert!(both.has(Detail::LacksChunks(cell)) && both.has(letter));
    assert_eq!([both, next.and_then(&first)].map(|it| it.last_report()), [Some(0); 2]);
    assert_eq!([first.clone().and_then(&bare), bare.and_then(&first)].map(|it| it.last_report()), [None; 2]);
}
