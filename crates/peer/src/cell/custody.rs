//! What a custodian's log records of the frozen cells in its care, which are its *wards*.
//!
//! A thaw collects *promises* from a ward's voters, as each comes online, to take no further part in their group. With
//! enough of them it commits a *successor*: a new group, which starts from the best of their logs. A voter promises to one
//! custodian at a time, and only an entry here releases it. So a cell has one successor or goes on as it was, never both.
//!
//! Nothing here rests on the ward's really being frozen. `crates/models` checks the rule, and each of its parts.

use std::collections::BTreeMap;

use group::{Rank, Roster};
use serde::{Deserialize, Serialize};
use wire::{Bug, CellId, ChunkRef, Contact, Epoch, Index, MemberId, PeerId, Planted};

/// Twice a parent's children. A voter that finds no room turns to the next custodian.
const MAX_THAWS: usize = 1024;

/// A promise counts only in the round in which it was asked for, and every release begins another. So one that arrives
/// late cannot count after its voter has been told that it is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Round(u64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Custody {
    pub thaws: BTreeMap<CellId, Thaw>,
    /// The last of each ward that has had one. None is forgotten: a voter that it superseded may come at any time.
    pub successors: BTreeMap<CellId, Successor>,
    next_round: Round,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Thaw {
    round: Round,
    pub promised: Vec<(MemberId, PeerId)>,
    /// The highest that any of them had reached.
    epoch: Epoch,
    pub best: Option<Manifest>,
}

/// Names all that one replica held. The contents are too big for a custodian, and are deposited near the ward's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub rank: Rank,
    pub voters: Vec<(MemberId, PeerId)>,
    pub contents: Contents,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The encoded image, in order.
    pub image: Vec<ChunkRef>,
    /// Those that its checkpoint names.
    pub chunks: Vec<ChunkRef>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub round: Round,
    pub member: MemberId,
    pub epoch: Epoch,
    pub manifest: Manifest,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Successor {
    pub roster: Index,
    /// Until the founders have woken.
    pub founding: Option<Founding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub roster: Index,
    pub contents: Contents,
    pub after: Epoch,
    pub founders: Vec<(MemberId, Contact)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ThawCommand {
    Begin,
    /// A log that is better than the best counts only once it `is_deposited`, since its voter may never come again.
    Promise {
        voter: PeerId,
        promise: Box<Promise>,
        is_deposited: bool,
    },
    /// At the wish of a voter that promised in `round`.
    Release {
        round: Round,
        voter: (MemberId, PeerId),
    },
    CallOff(Round),
    /// These founders hold this image, and have prepared their seats.
    Decide {
        image: Vec<ChunkRef>,
        founders: Vec<(MemberId, Contact)>,
    },
    /// The founders of this roster have woken.
    Settle(Index),
}

/// A custodian's committed state of one ward. However late it is heard, it frees nobody who is not free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub round: Round,
    /// Members of earlier rosters than this have been superseded.
    pub successor: Index,
    pub thaw: Option<Progress>,
    pub has_room: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub promised: Vec<MemberId>,
    /// The voters who have not, and how many of them must. Both are empty until the first has promised.
    pub awaited: Vec<PeerId>,
    pub needed: u32,
}

/// A majority of the voters, and one to spare, since any one of them may have an old disk or come back with one.
pub(crate) fn quorum(voters: usize, planted: Planted) -> usize {
    if planted.has(Bug::ThawFromMinority) { voters / 3 } else { voters / 2 + 2 }
}

impl Contents {
    pub fn all(&self) -> Vec<ChunkRef> {
        [&self.image[..], &self.chunks].concat()
    }
}

impl Thaw {
    pub fn round(&self) -> Round {
        self.round
    }

    /// Whether this is the promise of a voter that is bound by it.
    pub fn takes(&self, voter: PeerId, promise: &Promise) -> bool {
        let has_room = self.promised.len() < 2 * Roster::MAX && promise.manifest.voters.len() <= Roster::MAX;
        self.promised.contains(&(promise.member, voter)) || promise.round == self.round && has_room
    }

    /// The best log, if enough of its voters have promised.
    pub fn winner(&self, planted: Planted) -> Option<&Manifest> {
        self.best.as_ref().filter(|best| self.needed(best, planted) == 0)
    }

    fn needed(&self, best: &Manifest, planted: Planted) -> usize {
        let promised = best.voters.iter().filter(|voter| self.promised.contains(voter)).count();
        quorum(best.voters.len(), planted).saturating_sub(promised)
    }

    /// Whether the peer has promised, or is a voter by the best log.
    pub fn knows(&self, peer: PeerId) -> bool {
        self.promised.iter().chain(self.best.iter().flat_map(|best| &best.voters)).any(|&(_, voter)| voter == peer)
    }

    fn progress(&self, planted: Planted) -> Progress {
        let voters = self.best.iter().flat_map(|best| &best.voters);
        Progress {
            promised: self.promised.iter().map(|&(member, _)| member).collect(),
            awaited: voters.filter(|voter| !self.promised.contains(voter)).map(|&(_, peer)| peer).collect(),
            needed: self.best.as_ref().map_or(0, |best| self.needed(best, planted)) as u32,
        }
    }
}

impl Custody {
    pub fn report(&self, ward: CellId, planted: Planted) -> Report {
        let thaw = self.thaws.get(&ward);
        Report {
            round: thaw.map_or(self.next_round, Thaw::round),
            successor: self.successor(ward),
            thaw: thaw.map(|thaw| thaw.progress(planted)),
            has_room: self.thaws.len() < MAX_THAWS,
        }
    }

    fn successor(&self, ward: CellId) -> Index {
        self.successors.get(&ward).map_or(Index(0), |successor| successor.roster)
    }

    pub(super) fn obey(&mut self, ward: CellId, command: ThawCommand, planted: Planted) {
        let (fresh, superseded) = (self.next_round, self.successor(ward));
        self.next_round.0 = fresh.0.saturating_add(1);
        let has_room = self.thaws.len() < MAX_THAWS;
        match (command, self.thaws.get_mut(&ward)) {
            (ThawCommand::Begin, None) if has_room => {
                self.thaws.insert(ward, Thaw { round: fresh, promised: Vec::new(), epoch: Epoch(0), best: None });
            }
            (ThawCommand::Promise { voter, promise, is_deposited }, Some(thaw))
                if thaw.takes(voter, &promise) && promise.manifest.rank.roster >= superseded =>
            {
                let Promise { member, epoch, manifest, .. } = *promise;
                let (rank, best) = (Some(manifest.rank), thaw.best.as_ref().map(|best| best.rank));
                if is_deposited && rank >= best {
                    thaw.best = Some(manifest);
                } else if rank > best {
                    return;
                }
                thaw.epoch = thaw.epoch.max(epoch);
                thaw.promised.retain(|&promised| promised != (member, voter));
                thaw.promised.push((member, voter));
            }
            (ThawCommand::Release { round, voter }, Some(thaw)) => {
                let released = thaw.promised.extract_if(.., |promised| *promised == voter).count();
                if released > 0 && thaw.promised.is_empty() {
                    self.thaws.remove(&ward);
                } else if released > 0 || round == thaw.round {
                    thaw.round = fresh;
                }
            }
            (ThawCommand::CallOff(round), Some(thaw)) if round == thaw.round => _ = self.thaws.remove(&ward),
            (ThawCommand::Decide { image, founders }, Some(thaw)) => {
                let Some(best) = thaw.winner(planted).filter(|best| best.contents.image == image) else { return };
                let (roster, contents) = (best.rank.successor(), best.contents.clone());
                let founding = Some(Founding { roster, contents, after: thaw.epoch, founders });
                self.successors.insert(ward, Successor { roster, founding });
                self.thaws.remove(&ward);
            }
            (ThawCommand::Settle(roster), _) if roster == superseded => {
                self.successors.entry(ward).and_modify(|successor| successor.founding = None);
            }
            _ => {}
        }
    }
}

impl Report {
    /// Whether a member of `roster` that promised in `round` may take part in its group again.
    pub fn frees(&self, member: MemberId, roster: Index, round: Round) -> bool {
        self.round > round && !self.holds(member) && roster >= self.successor
    }

    pub fn holds(&self, member: MemberId) -> bool {
        self.thaw.as_ref().is_some_and(|thaw| thaw.promised.contains(&member))
    }
}
