//! What a custodian's log records of the frozen cells in its care, which are its *wards*.
//!
//! A thaw collects *promises* from a ward's voters, as each comes online, to take no further part in their group. With
//! enough of them it commits a *successor*: a new group, which starts from the best of their logs. A voter promises to one
//! custodian at a time, and only an entry here releases it, but for the case below. So a cell has one successor or goes on as it was, never both.
//!
//! Two custodians may each hold too few promises. The later in line then *cedes* its own to the other: it commits that it
//! will never count or release them, and passes them on as if their voters had sent them in the other's current round.
//!
//! The promise of a peer that is not known to be a voter is only a *claim*. It binds that peer, and counts once it is believed.
//!
//! A voter of an even group may have *renounced* its promise (`group/src/renunciation.rs`). That counts for nothing beside any
//! promise or log that tells of it.
//!
//! Nothing here rests on the ward's really being frozen. `crates/models` checks the rule, and each of its parts.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use group::{Configuration, Rank};
use serde::{Deserialize, Serialize};
use wire::{Bug, Bytes, CellId, ChunkRef, Contact, Epoch, Hash, Index, MemberId, PeerId, Planted, encode};

/// Twice a parent's children. A voter that finds no room turns to the next custodian.
const MAX_THAWS: usize = 1024;
/// Promises in one thaw. Those of a ward's former members count for nothing, but must be held too.
const MAX_PROMISES: usize = 2 * Configuration::MAX;
/// Of one ward's promises, ever. A voter whose promise was ceded may come at any time, and must be told where it went.
const MAX_MOVES: usize = 4 * MAX_PROMISES;
/// In bytes, as rules 17 had it.
const MAX_CLOCK: usize = 4 << 10;

/// A promise counts only in the round in which it was asked for, and every release begins another. So one that arrives
/// late cannot count after its voter has been told that it is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Round(u64);

/// To whom a replica has promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bond {
    pub custodian: CellId,
    pub round: Round,
}

/// Names a member to anybody, without giving away its id, which only its group may know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Alias(u64);

impl Alias {
    fn of(member: MemberId) -> Self {
        Self(Hash::of(&encode(&("driftmoor alias", member))).short())
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Custody {
    pub thaws: BTreeMap<CellId, Thaw>,
    /// The last of each ward that has had one. None is forgotten: a voter that it superseded may come at any time.
    pub successors: BTreeMap<CellId, Successor>,
    /// Ceded promises, until the other custodian has taken them or never will.
    pub parcels: BTreeMap<CellId, Parcel>,
    moves: BTreeMap<CellId, Vec<Move>>,
    next_round: Round,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Thaw {
    round: Round,
    pub promised: Vec<Promiser>,
    /// The highest that any of them had reached.
    epoch: Epoch,
    /// The best log, unless that was lost. Only the promises of those who had no better count for it.
    pub best: Option<Manifest>,
    latest: Electorate,
    /// By a known voter. Until then it is reported to nobody, and is only a place for a claim.
    pub is_begun: bool,
    /// Its log has been deposited.
    pub claim: Option<Box<Claim>>,
}

/// The latest configuration that any promiser had applied. The best log may be one change behind it, and then both need
/// a quorum.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Electorate {
    config: Index,
    voters: Vec<(MemberId, PeerId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub voter: Contact,
    pub promise: Promise,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Promiser {
    voter: (MemberId, PeerId),
    rank: Rank,
    renounced: Vec<(MemberId, u32)>,
}

/// All that a thaw held when it was ceded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub to: Bond,
    promised: Vec<Promiser>,
    epoch: Epoch,
    best: Manifest,
    latest: Electorate,
}

/// What a member promised here before this round, it has promised `to` another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    member: Alias,
    before: Round,
    to: Bond,
}

/// Names all that one replica held. The contents are too big for a custodian, and are deposited near the ward's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub rank: Rank,
    pub voters: Vec<(MemberId, PeerId)>,
    /// How often each member was known to have renounced a promise, if at all.
    pub renounced: Vec<(MemberId, u32)>,
    pub contents: Contents,
    /// The replica's [`Reading`](super::Reading). Earlier releases left it empty, or kept something else here.
    pub clock: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The encoded snapshot, in order.
    pub snapshot: Vec<ChunkRef>,
    /// Those that its checkpoint names or its entries make, but for the `gaps`. A better log's checkpoint may name the latter.
    pub chunks: Vec<ChunkRef>,
    /// Those that nobody who has promised has. A successor starts without them, and goes on asking for them.
    pub gaps: Vec<ChunkRef>,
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
    pub config: Index,
    /// Until the founders have woken.
    pub founding: Option<Founding>,
    /// That of the best log, for as long.
    pub clock: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub config: Index,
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
    /// The best log is lost, and this one has been deposited. It takes its place only if that ends the thaw, since the
    /// best may yet be found.
    FallBack(Box<Manifest>),
    Cede(Bond),
    /// From a custodian that has ceded these.
    Adopt(Box<Parcel>),
    /// The parcel for this round need not be sent again.
    Delivered(Bond),
    /// At the wish of a voter that promised in `round`.
    Release {
        round: Round,
        voter: (MemberId, PeerId),
    },
    CallOff(Round),
    /// These founders hold this snapshot, and have prepared their seats.
    Decide {
        snapshot: Vec<ChunkRef>,
        founders: Vec<(MemberId, Contact)>,
    },
    /// The founders of this configuration have woken.
    Settle(Index),
    /// It changes nothing. Whoever acknowledges it is not bound by a promise of its own.
    Muster,
    /// Makes a place for a claim.
    Open,
    Claim(Box<Claim>),
    /// This peer's claim counts as its promise.
    Believe(PeerId),
    /// The log of this peer's claim is lost.
    Discard(PeerId),
    /// The best log has been deposited again, with fewer gaps.
    Fill(Box<Contents>),
}

/// A custodian's committed state of one ward. However late it is heard, it frees nobody who is not free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub round: Round,
    /// Members of earlier configurations than this have been superseded.
    pub successor: Index,
    pub thaw: Option<Progress>,
    /// Whose claim is kept.
    pub claimant: Option<PeerId>,
    pub moves: Vec<Move>,
    pub has_room: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub promised: Vec<Alias>,
    /// The voters who have not, and how many of them must. Both are empty until the first has promised.
    pub awaited: Vec<PeerId>,
    pub needed: u32,
}

/// A majority of the voters, and one to spare, since any one of them may have an old disk or come back with one.
pub(crate) fn quorum(voters: usize, planted: Planted) -> usize {
    if planted.has(Bug::ThawFromMinority) { voters / 3 } else { voters / 2 + 2 }
}

fn times_renounced(known: &[(MemberId, u32)], member: MemberId) -> u32 {
    known.iter().find(|&&(id, _)| id == member).map_or(0, |&(_, times)| times)
}

impl Contents {
    pub fn all(&self) -> Vec<ChunkRef> {
        [&self.snapshot[..], &self.chunks].concat()
    }

    /// These contents, with each gap filled that `other` has the chunk for.
    pub fn filled_from(&self, other: &Self) -> Self {
        let (mut filled, offered) = (self.clone(), BTreeSet::from_iter(&other.chunks));
        filled.chunks.extend(filled.gaps.extract_if(.., |gap| offered.contains(gap)));
        filled
    }
}

impl Manifest {
    /// This log, unless the other is better, with each gap filled that either has the chunk for.
    fn or_better(self, other: Self) -> Self {
        let (better, worse) = if self.rank >= other.rank { (self, other) } else { (other, self) };
        Self { contents: better.contents.filled_from(&worse.contents), ..better }
    }

    /// A voter that is named twice would count twice.
    fn is_sound(&self) -> bool {
        let peers = BTreeSet::from_iter(self.voters.iter().map(|&(_, peer)| peer));
        let is_small =
            self.voters.len().max(self.renounced.len()) <= Configuration::MAX && self.clock.len() <= MAX_CLOCK;
        is_small && peers.len() == self.voters.len()
    }

    pub fn has_renounced(&self, member: MemberId) -> bool {
        times_renounced(&self.renounced, member) > 0
    }
}

impl Claim {
    pub fn names(&self, other: &Self) -> bool {
        self.promise.manifest.voters.contains(&(other.promise.member, other.voter.id))
    }
}

impl Parcel {
    /// Whether, by this report of the custodian that it is for, it has been adopted or never will be.
    pub fn is_delivered(&self, report: &Report) -> bool {
        report.round > self.to.round || self.promised.iter().all(|it| report.holds(it.voter.0))
    }
}

impl Thaw {
    fn new(round: Round, is_begun: bool) -> Self {
        Self {
            round,
            promised: Vec::new(),
            epoch: Epoch(0),
            best: None,
            latest: Electorate::default(),
            is_begun,
            claim: None,
        }
    }

    pub fn would_keep(&self, claim: &Claim) -> bool {
        let Claim { voter, promise } = claim;
        let is_better = self.claim.as_ref().is_none_or(|kept| promise.manifest.rank > kept.promise.manifest.rank);
        is_better && claim.names(claim) && !self.knows(voter.id) && self.takes(voter.id, promise)
    }

    pub fn has_only_the_claim_of(&self, peer: PeerId) -> bool {
        !self.is_begun && self.claim.as_ref().is_some_and(|claim| claim.voter.id == peer)
    }

    fn take_claim(&mut self, voter: PeerId) -> Option<Box<Claim>> {
        self.claim.take_if(|claim| claim.voter.id == voter)
    }

    pub fn round(&self) -> Round {
        self.round
    }

    pub fn holds(&self, voter: (MemberId, PeerId)) -> bool {
        self.promised.iter().any(|it| it.voter == voter)
    }

    /// Whether it holds this very promise, and not only one that the voter has renounced since.
    pub fn has(&self, voter: PeerId, Promise { member, manifest, .. }: &Promise) -> bool {
        let is_current =
            |it: &Promiser| times_renounced(&it.renounced, *member) >= times_renounced(&manifest.renounced, *member);
        self.promised.iter().any(|it| it.voter == (*member, voter) && is_current(it))
    }

    /// Whether this is the promise of a voter that is bound by it.
    pub fn takes(&self, voter: PeerId, promise: &Promise) -> bool {
        let is_timely = promise.round == self.round && self.promised.len() < MAX_PROMISES;
        promise.manifest.is_sound() && (self.holds((promise.member, voter)) || is_timely)
    }

    /// The best log, if enough of its voters have promised.
    pub fn winner(&self, planted: Planted) -> Option<&Manifest> {
        self.best.as_ref().filter(|best| self.is_enough_for(best, planted))
    }

    pub fn is_enough_for(&self, log: &Manifest, planted: Planted) -> bool {
        self.needed(log, planted) == 0
    }

    /// The voters whose promises do not count for this log, and how many of them must. They have given none, or have renounced
    /// it, or had more than it has.
    fn awaited(&self, log: &Manifest, planted: Planted) -> (Vec<PeerId>, usize) {
        let stands = |Promiser { voter: (member, _), renounced, .. }: &Promiser| {
            let mut known = self.promised.iter().map(|it| &it.renounced).chain([&log.renounced]);
            known.all(|known| times_renounced(known, *member) <= times_renounced(renounced, *member))
        };
        let counts = |voter| self.promised.iter().any(|it| it.voter == voter && it.rank <= log.rank && stands(it));
        let among = |voters: &[(MemberId, PeerId)]| {
            let awaited = Vec::from_iter(voters.iter().filter(|&&voter| !counts(voter)).map(|&(_, peer)| peer));
            let needed = quorum(voters.len(), planted).saturating_sub(voters.len() - awaited.len());
            (awaited, needed)
        };
        match among(&log.voters) {
            (_, 0) if self.latest.config > log.rank.config => among(&self.latest.voters),
            by_the_log => by_the_log,
        }
    }

    fn needed(&self, log: &Manifest, planted: Planted) -> usize {
        self.awaited(log, planted).1
    }

    /// Whether the peer has promised, or is a voter by the best log.
    pub fn knows(&self, peer: PeerId) -> bool {
        let voters = self.best.iter().flat_map(|best| &best.voters);
        self.promised.iter().map(|it| &it.voter).chain(voters).any(|&(_, voter)| voter == peer)
    }

    fn accept(&mut self, voter: PeerId, Promise { member, epoch, manifest, .. }: &Promise) {
        self.epoch = self.epoch.max(*epoch);
        self.hear_of(Electorate { config: manifest.rank.config, voters: manifest.voters.clone() });
        self.hold(Promiser { voter: (*member, voter), rank: manifest.rank, renounced: manifest.renounced.clone() });
    }

    fn hear_of(&mut self, electorate: Electorate) {
        if electorate.config > self.latest.config && electorate.voters.len() <= Configuration::MAX {
            self.latest = electorate;
        }
    }

    fn hold(&mut self, promiser: Promiser) {
        self.promised.retain(|it| it.voter != promiser.voter);
        self.take_claim(promiser.voter.1);
        self.promised.push(promiser);
        self.is_begun = true;
    }

    fn progress(&self, planted: Planted) -> Progress {
        let (awaited, needed) = self.best.as_ref().map(|best| self.awaited(best, planted)).unwrap_or_default();
        Progress {
            promised: self.promised.iter().map(|it| Alias::of(it.voter.0)).collect(),
            awaited,
            needed: needed as u32,
        }
    }
}

impl Custody {
    pub fn report(&self, ward: CellId, planted: Planted) -> Report {
        let thaw = self.thaws.get(&ward);
        Report {
            round: thaw.map_or(self.next_round, Thaw::round),
            successor: self.successor(ward),
            thaw: thaw.filter(|thaw| thaw.is_begun).map(|thaw| thaw.progress(planted)),
            claimant: thaw.and_then(|thaw| Some(thaw.claim.as_ref()?.voter.id)),
            moves: self.moves.get(&ward).cloned().unwrap_or_default(),
            has_room: self.thaws.len() < MAX_THAWS,
        }
    }

    /// The wards that need something done.
    pub fn wards(&self) -> impl Iterator<Item = CellId> {
        let unwoken = self.successors.iter().filter(|(_, it)| it.founding.is_some()).map(|(ward, _)| ward);
        self.thaws.keys().chain(unwoken).chain(self.parcels.keys()).copied()
    }

    pub fn may_cede(&self, ward: CellId) -> bool {
        let moves = self.moves.get(&ward).map_or(0, Vec::len);
        let has_any = self.thaws.get(&ward).is_some_and(|thaw| thaw.best.is_some());
        has_any && !self.parcels.contains_key(&ward) && moves + MAX_PROMISES <= MAX_MOVES
    }

    fn cede(&mut self, ward: CellId, to: Bond) {
        let Some(Thaw { promised, epoch, best: Some(best), latest, .. }) = self.thaws.remove(&ward) else { return };
        let moves = self.moves.entry(ward).or_default();
        for member in promised.iter().map(|it| Alias::of(it.voter.0)) {
            moves.retain(|it| it.member != member);
            moves.push(Move { member, before: self.next_round, to });
        }
        self.parcels.insert(ward, Parcel { to, promised, epoch, best, latest });
    }

    fn successor(&self, ward: CellId) -> Index {
        self.successors.get(&ward).map_or(Index(0), |successor| successor.config)
    }

    pub(super) fn obey(&mut self, ward: CellId, command: ThawCommand, planted: Planted) {
        let (fresh, superseded) = (self.next_round, self.successor(ward));
        self.next_round.0 = fresh.0.saturating_add(1);
        let (has_room, may_cede) = (self.thaws.len() < MAX_THAWS, self.may_cede(ward));
        // Strangers must leave room for those who are known.
        let has_room_to_spare = self.thaws.len() < MAX_THAWS / 2;
        match (command, self.thaws.get_mut(&ward)) {
            (ThawCommand::Begin, None) if has_room => _ = self.thaws.insert(ward, Thaw::new(fresh, true)),
            (ThawCommand::Begin, Some(thaw)) => thaw.is_begun = true,
            (ThawCommand::Open, None) if has_room_to_spare => _ = self.thaws.insert(ward, Thaw::new(fresh, false)),
            (ThawCommand::Claim(claim), Some(thaw))
                if thaw.would_keep(&claim) && claim.promise.manifest.rank.config >= superseded =>
            {
                thaw.claim = Some(claim);
            }
            (ThawCommand::Believe(voter), Some(thaw)) => {
                let Some(claim) = thaw.take_claim(voter).filter(|_| thaw.promised.len() < MAX_PROMISES) else { return };
                thaw.accept(voter, &claim.promise);
                thaw.best = thaw.best.take().into_iter().chain([claim.promise.manifest]).reduce(Manifest::or_better);
            }
            (ThawCommand::Discard(voter), Some(thaw)) => _ = thaw.take_claim(voter),
            (ThawCommand::Promise { voter, promise, is_deposited }, Some(thaw))
                if thaw.takes(voter, &promise) && promise.manifest.rank.config >= superseded =>
            {
                let (rank, best) = (promise.manifest.rank, thaw.best.as_ref().map(|best| best.rank));
                if is_deposited && Some(rank) >= best {
                    thaw.best = Some(promise.manifest.clone());
                } else if Some(rank) > best {
                    return;
                }
                thaw.accept(voter, &promise);
            }
            (ThawCommand::Fill(contents), Some(Thaw { best: Some(best), .. })) => {
                best.contents = best.contents.filled_from(&contents)
            }
            (ThawCommand::FallBack(log), Some(thaw))
                if log.is_sound() && log.rank.config >= superseded && thaw.is_enough_for(&log, planted) =>
            {
                thaw.best = Some(*log);
            }
            (ThawCommand::Cede(to), _) if may_cede => self.cede(ward, to),
            (ThawCommand::Adopt(parcel), Some(thaw))
                if parcel.to.round == thaw.round
                    && parcel.best.is_sound()
                    && parcel.best.rank.config >= superseded
                    && parcel.promised.len() <= MAX_PROMISES =>
            {
                for promiser in parcel.promised.into_iter().filter(|it| it.rank.config >= superseded) {
                    if thaw.promised.len() < MAX_PROMISES {
                        thaw.hold(promiser);
                    }
                }
                thaw.epoch = thaw.epoch.max(parcel.epoch);
                thaw.hear_of(parcel.latest);
                thaw.best = [parcel.best].into_iter().chain(thaw.best.take()).reduce(Manifest::or_better);
            }
            (ThawCommand::Delivered(to), _) if self.parcels.get(&ward).is_some_and(|it| it.to == to) => {
                self.parcels.remove(&ward);
            }
            (ThawCommand::Release { round, voter }, Some(thaw)) => {
                let released = thaw.promised.extract_if(.., |it| it.voter == voter).count();
                let released = released + usize::from(thaw.take_claim(voter.1).is_some());
                if released > 0 && thaw.promised.is_empty() && thaw.claim.is_none() {
                    self.thaws.remove(&ward);
                } else if released > 0 || round == thaw.round {
                    thaw.round = fresh;
                }
            }
            (ThawCommand::CallOff(round), Some(thaw)) if round == thaw.round => _ = self.thaws.remove(&ward),
            (ThawCommand::Decide { snapshot, founders }, Some(thaw)) => {
                let Some(best) = thaw.winner(planted).filter(|best| best.contents.snapshot == snapshot) else { return };
                let (config, contents, clock) = (best.rank.successor(), best.contents.clone(), best.clock.clone());
                let founding = Some(Founding { config, contents, after: thaw.epoch, founders });
                self.successors.insert(ward, Successor { config, founding, clock });
                self.thaws.remove(&ward);
            }
            (ThawCommand::Settle(config), _) if config == superseded => {
                self.successors.entry(ward).and_modify(|it| (it.founding, it.clock) = Default::default());
            }
            _ => {}
        }
    }
}

impl Report {
    /// Whether a member of `config` that promised in `round` may take part in its group again.
    pub fn frees(&self, (member, peer): (MemberId, PeerId), config: Index, round: Round) -> bool {
        let is_held = self.holds(member) || self.claimant == Some(peer);
        self.round > round && !is_held && config >= self.successor && self.moved(member, round).is_none()
    }

    /// Where that promise has gone, if it has been ceded.
    pub fn moved(&self, member: MemberId, round: Round) -> Option<Bond> {
        let member = Alias::of(member);
        self.moves.iter().find(|it| it.member == member && round < it.before).map(|it| it.to)
    }

    pub fn holds(&self, member: MemberId) -> bool {
        self.thaw.as_ref().is_some_and(|thaw| thaw.promised.contains(&Alias::of(member)))
    }
}
