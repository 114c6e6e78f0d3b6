//! What a custodian's log records of the frozen cells in its care, which are its *wards*.
//!
//! A thaw collects *promises* from a ward's voters, as each comes online, to take no further part in their group. With
//! enough of them it commits a *successor*: a new group, which starts from the best of their logs. A voter promises to one
//! custodian at a time, and only an entry here releases it. So a cell has one successor or goes on as it was, never both.
//!
//! Two custodians may each hold too few promises. The later in line then *cedes* its own to the other: it commits that it
//! will never count or release them, and passes them on as if their voters had sent them in the other's current round.
//!
//! The promise of a peer that is not known to be a voter is only a *claim*. It binds that peer, and counts once it is believed.
//!
//! Nothing here rests on the ward's really being frozen. `crates/models` checks the rule, and each of its parts.

use std::collections::{BTreeMap, BTreeSet};

use group::{Rank, Roster};
use serde::{Deserialize, Serialize};
use wire::{Bug, CellId, ChunkRef, Contact, Epoch, Hash, Index, MemberId, PeerId, Planted, encode};

/// Twice a parent's children. A voter that finds no room turns to the next custodian.
const MAX_THAWS: usize = 1024;
/// Promises in one thaw. Those of a ward's former members count for nothing, but must be held too.
const MAX_PROMISES: usize = 2 * Roster::MAX;
/// Of one ward's promises, ever. A voter whose promise was ceded may come at any time, and must be told where it went.
const MAX_MOVES: usize = 4 * MAX_PROMISES;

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
    /// By a known voter. Until then it is reported to nobody, and is only a place for a claim.
    pub is_begun: bool,
    /// Its log has been deposited.
    pub claim: Option<Box<Claim>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub voter: Contact,
    pub promise: Promise,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Promiser {
    voter: (MemberId, PeerId),
    rank: Rank,
}

/// All that a thaw held when it was ceded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub to: Bond,
    promised: Vec<Promiser>,
    epoch: Epoch,
    best: Manifest,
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
    pub contents: Contents,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The encoded image, in order.
    pub image: Vec<ChunkRef>,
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
    /// These founders hold this image, and have prepared their seats.
    Decide {
        image: Vec<ChunkRef>,
        founders: Vec<(MemberId, Contact)>,
    },
    /// The founders of this roster have woken.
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
    /// Members of earlier rosters than this have been superseded.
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

impl Contents {
    pub fn all(&self) -> Vec<ChunkRef> {
        [&self.image[..], &self.chunks].concat()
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
        self.voters.len() <= Roster::MAX && peers.len() == self.voters.len()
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
        Self { round, promised: Vec::new(), epoch: Epoch(0), best: None, is_begun, claim: None }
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

    /// The voters by this log whose promises do not count for it: they have given none, or had more than it has.
    fn awaited(&self, log: &Manifest) -> impl Iterator<Item = PeerId> {
        let counts = |voter| self.promised.iter().any(|it| it.voter == voter && it.rank <= log.rank);
        log.voters.iter().filter(move |&&voter| !counts(voter)).map(|&(_, peer)| peer)
    }

    fn needed(&self, log: &Manifest, planted: Planted) -> usize {
        quorum(log.voters.len(), planted).saturating_sub(log.voters.len() - self.awaited(log).count())
    }

    /// Whether the peer has promised, or is a voter by the best log.
    pub fn knows(&self, peer: PeerId) -> bool {
        let voters = self.best.iter().flat_map(|best| &best.voters);
        self.promised.iter().map(|it| &it.voter).chain(voters).any(|&(_, voter)| voter == peer)
    }

    fn hold(&mut self, promiser: Promiser) {
        self.promised.retain(|it| it.voter != promiser.voter);
        self.promised.push(promiser);
        self.take_claim(promiser.voter.1);
        self.is_begun = true;
    }

    fn progress(&self, planted: Planted) -> Progress {
        Progress {
            promised: self.promised.iter().map(|it| Alias::of(it.voter.0)).collect(),
            awaited: self.best.iter().flat_map(|best| self.awaited(best)).collect(),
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
        let Some(Thaw { promised, epoch, best: Some(best), .. }) = self.thaws.remove(&ward) else { return };
        let moves = self.moves.entry(ward).or_default();
        for member in promised.iter().map(|it| Alias::of(it.voter.0)) {
            moves.retain(|it| it.member != member);
            moves.push(Move { member, before: self.next_round, to });
        }
        self.parcels.insert(ward, Parcel { to, promised, epoch, best });
    }

    fn successor(&self, ward: CellId) -> Index {
        self.successors.get(&ward).map_or(Index(0), |successor| successor.roster)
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
                if thaw.would_keep(&claim) && claim.promise.manifest.rank.roster >= superseded =>
            {
                thaw.claim = Some(claim);
            }
            (ThawCommand::Believe(voter), Some(thaw)) => {
                let Some(claim) = thaw.take_claim(voter).filter(|_| thaw.promised.len() < MAX_PROMISES) else { return };
                let Promise { member, epoch, manifest, .. } = claim.promise;
                thaw.epoch = thaw.epoch.max(epoch);
                thaw.hold(Promiser { voter: (member, voter), rank: manifest.rank });
                thaw.best = thaw.best.take().into_iter().chain([manifest]).reduce(Manifest::or_better);
            }
            (ThawCommand::Discard(voter), Some(thaw)) => _ = thaw.take_claim(voter),
            (ThawCommand::Promise { voter, promise, is_deposited }, Some(thaw))
                if thaw.takes(voter, &promise) && promise.manifest.rank.roster >= superseded =>
            {
                let Promise { member, epoch, manifest, .. } = *promise;
                let (rank, best) = (manifest.rank, thaw.best.as_ref().map(|best| best.rank));
                if is_deposited && Some(rank) >= best {
                    thaw.best = Some(manifest);
                } else if Some(rank) > best {
                    return;
                }
                thaw.epoch = thaw.epoch.max(epoch);
                thaw.hold(Promiser { voter: (member, voter), rank });
            }
            (ThawCommand::Fill(contents), Some(Thaw { best: Some(best), .. })) => {
                best.contents = best.contents.filled_from(&contents)
            }
            (ThawCommand::FallBack(log), Some(thaw))
                if log.is_sound() && log.rank.roster >= superseded && thaw.is_enough_for(&log, planted) =>
            {
                thaw.best = Some(*log);
            }
            (ThawCommand::Cede(to), _) if may_cede => self.cede(ward, to),
            (ThawCommand::Adopt(parcel), Some(thaw))
                if parcel.to.round == thaw.round
                    && parcel.best.is_sound()
                    && parcel.best.rank.roster >= superseded
                    && parcel.promised.len() <= MAX_PROMISES =>
            {
                for promiser in parcel.promised.into_iter().filter(|it| it.rank.roster >= superseded) {
                    if thaw.promised.len() < MAX_PROMISES {
                        thaw.hold(promiser);
                    }
                }
                thaw.epoch = thaw.epoch.max(parcel.epoch);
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
    pub fn frees(&self, (member, peer): (MemberId, PeerId), roster: Index, round: Round) -> bool {
        let is_held = self.holds(member) || self.claimant == Some(peer);
        self.round > round && !is_held && roster >= self.successor && self.moved(member, round).is_none()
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

#[cfg(test)]
mod tests {
    use group::{ChunkList, Image};

    use super::*;

    const WARD: CellId = CellId(1);

    /// The custody after each of `promisers` has promised a log with these voters.
    fn after(voters: &[(MemberId, PeerId)], promisers: &[(MemberId, PeerId)]) -> Custody {
        let (mut custody, planted) = (Custody::default(), Planted::default());
        custody.obey(WARD, ThawCommand::Begin, planted);
        let rank = Image::first(Roster::of_voters(&[]), wire::Bytes::new(), ChunkList::default()).rank();
        let manifest = Manifest { rank, voters: voters.into(), contents: Contents::default() };
        for &(member, voter) in promisers {
            let promise = Box::new(Promise { round: Round(0), member, epoch: Epoch(1), manifest: manifest.clone() });
            custody.obey(WARD, ThawCommand::Promise { voter, promise, is_deposited: true }, planted);
        }
        custody
    }

    fn has_won(voters: &[(MemberId, PeerId)], promisers: &[(MemberId, PeerId)]) -> bool {
        after(voters, promisers).thaws[&WARD].winner(Planted::default()).is_some()
    }

    #[test]
    fn a_voter_that_is_named_twice_counts_for_nothing() {
        let three = [1, 2, 3].map(|n| (MemberId(n.into()), PeerId([n; 32])));
        assert!(has_won(&three, &three));
        assert!(!has_won(&[three[0]; 3], &three[..1]));
        let one_key = three.map(|(member, _)| (member, three[0].1));
        assert!(!has_won(&one_key, &one_key));
    }

    #[test]
    fn a_claim_binds_its_voter_through_later_rounds_and_counts_only_once_it_is_believed() {
        let three = [1, 2, 3].map(|n| (MemberId(n.into()), PeerId([n; 32])));
        let (mut custody, planted) = (after(&three[..2], &three[..2]), Planted::default());
        let manifest = Manifest { voters: three.into(), ..custody.thaws[&WARD].best.clone().unwrap() };
        let (roster, (member, peer)) = (manifest.rank.roster, three[2]);
        let promise = Promise { round: Round(0), member, epoch: Epoch(1), manifest };
        let claim = Claim { voter: Contact::new(peer, crate::cell::NOWHERE), promise };
        custody.obey(WARD, ThawCommand::Claim(Box::new(claim)), planted);
        for &voter in &three[..2] {
            custody.obey(WARD, ThawCommand::Release { round: Round(0), voter }, planted);
        }
        let report = custody.report(WARD, planted);
        assert_eq!(three.map(|voter| report.frees(voter, roster, Round(0))), [true, true, false]);
        assert!(!report.holds(member));
        custody.obey(WARD, ThawCommand::Believe(peer), planted);
        assert!(custody.report(WARD, planted).holds(member));
    }

    #[test]
    fn of_two_custodians_logs_each_fills_the_gaps_of_the_other() {
        let (voter, planted) = ((MemberId(1), PeerId([1; 32])), Planted::default());
        let [one, other] = ["one", "other"].map(|page| wire::Blob::Bytes(page.into()).name());
        let with = |has, lacks| Contents { image: Vec::new(), chunks: vec![has], gaps: vec![lacks] };
        let mut custody = after(&[voter], &[voter]);
        let thaw = custody.thaws.get_mut(&WARD).unwrap();
        let best = thaw.best.as_mut().unwrap();
        best.contents = with(one, other);
        let (to, best) =
            (Bond { custodian: CellId(0), round: thaw.round }, Manifest { contents: with(other, one), ..best.clone() });
        custody.obey(
            WARD,
            ThawCommand::Adopt(Box::new(Parcel { to, promised: Vec::new(), epoch: Epoch(1), best })),
            planted,
        );
        assert_eq!(custody.thaws[&WARD].best.as_ref().unwrap().contents.gaps, []);
    }

    #[test]
    fn a_report_shows_no_member_id() {
        let voter = (MemberId(0x1234_5678_9abc_def0), PeerId([1; 32]));
        let report = after(&[voter], &[voter]).report(WARD, Planted::default());
        assert!(report.holds(voter.0) && !encode(&report).windows(8).any(|it| *it == encode(&voter.0)[..]));
    }
}
