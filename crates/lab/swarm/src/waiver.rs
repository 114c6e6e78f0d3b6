//! What cannot be asked to recover: cells that the faults have put beyond help, and the players who depend on them.
//!
//! A cell is judged by its group as it was when each fault struck ([`Blows`]), so it is not excused by a configuration
//! that its peers went on to make. All is read from the peers' disks, so a player is not excused by its own failure to
//! find the way.

use std::collections::BTreeMap;
use std::fmt;

use api::{Reply, Request, Role, Status};
use peer::{genesis, stored};
use sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, MemberId, PeerId};

use crate::blows::Blows;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    MajorityLost,
    Rebooted,
    AwaitsOwner,
    AwaitsCustodian,
}

impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::MajorityLost => "the faults took its majority for good",
            Self::Rebooted => "the faults left a bare majority, and rebooted one of it",
            Self::AwaitsOwner => "a disk went back in time, and no voter can confirm it",
            Self::AwaitsCustodian => "its majority has promised to a custodian that is itself excused",
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waiver {
    /// Those that are promised to stay frozen.
    pub cells: BTreeMap<CellId, Excuse>,
    /// Those whose every way to their avatar leads through such a cell, or ends in one.
    pub players: Vec<PeerNo>,
    /// Started for the recovery, since the faults had left none.
    pub open_peer: Option<PeerNo>,
}

impl Waiver {
    pub(crate) fn of(sim: &mut Sim, blows: &Blows, players: &[PeerNo]) -> Self {
        let born: Vec<_> = cells(sim).collect();
        let mut cells: BTreeMap<_, _> =
            born.iter().filter_map(|&cell| Some((cell, excuse(sim, blows, cell)?))).collect();
        while let Some(&ward) = born.iter().find(|it| !cells.contains_key(it) && awaits_custodian(sim, **it, &cells)) {
            cells.insert(ward, Excuse::AwaitsCustodian);
        }
        let lost = Vec::from_iter(cells.keys().copied());
        let players = if lost.is_empty() { Vec::new() } else { dependants(sim, &lost, players) };
        Self { cells, players, open_peer: None }
    }
}

/// A peer has two ways to its avatar: from the cell that it remembers, and from the avatar's home. Each cell on the way
/// either has the avatar or says where it went. So do the survivors of a home that is lost.
fn dependants(sim: &Sim, lost: &[CellId], players: &[PeerNo]) -> Vec<PeerNo> {
    let world = sim.population().world();
    let leads_of = |cell| {
        let replicas = serving(sim, cell)
            .into_iter()
            .filter_map(|voter| stored::leads(&next::Next, world, &sim.shelf(voter, cell)));
        replicas.max_by_key(|(committed, _)| *committed).map(|(_, leads)| leads)
    };
    let leads: Vec<_> = (0..world.cells).map(CellId).map(leads_of).collect();
    // A home may hear where an avatar went before it has arrived, and only the cell that it left can deliver it.
    let outbound = |cell: &CellId| {
        let replicas = sim.peers().filter_map(|peer| stored::audit(&next::Next, world, &sim.shelf(peer, *cell)));
        replicas.max_by_key(|(committed, _)| *committed).map_or(Vec::new(), |(_, audit)| audit.outbound)
    };
    let undelivered: Vec<_> = lost.iter().flat_map(outbound).map(|it| it.player).collect();
    let is_dependant = |peer: &PeerNo| {
        let player = sim.id(*peer);
        let lead = |cell: CellId| leads[cell.0 as usize].as_ref()?(player);
        let way = |from| std::iter::successors(from, |cell| lead(*cell)).take(leads.len() + 1);
        let is_barred = |from| way(from).any(|cell| is_out_of_reach(sim, lost, cell));
        let arrives = |from| !is_barred(from) && way(from).any(|cell| lead(cell) == Some(cell));
        let has_landed = (0..world.cells).map(CellId).any(|cell| !lost.contains(&cell) && lead(cell) == Some(cell));
        let home = genesis::home_of(world, player);
        is_barred(Some(home)) && !arrives(lead(home)) && !arrives(sim.last_played_in(*peer))
            || undelivered.contains(&player) && !has_landed
    };
    players.iter().copied().filter(is_dependant).collect()
}

/// Lost, or unborn beneath a cell that is.
fn is_out_of_reach(sim: &Sim, lost: &[CellId], cell: CellId) -> bool {
    let parent_to_be = genesis::parent(cell).filter(|_| sim.voters(cell).is_empty());
    lost.contains(&cell) || parent_to_be.is_some_and(|parent| is_out_of_reach(sim, lost, parent))
}

/// Those that have been born.
pub(crate) fn cells(sim: &Sim) -> impl Iterator<Item = CellId> {
    (0..sim.population().world().cells).map(CellId).filter(|cell| !sim.voters(*cell).is_empty())
}

/// Those of a cell's voters that are running with the replica that they were elected with.
pub(crate) fn serving(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    let votes = |(member, group): (MemberId, stored::Group)| group.voters.iter().any(|(voter, _)| *voter == member);
    let holds = |voter: &PeerNo| {
        let replica = sim.shelf(*voter, cell).iter().find_map(|(key, value)| stored::group(*key, value));
        // A backup may be of an earlier seat.
        replica.filter(|(member, _)| sim.seat(cell, *voter) == Some(*member)).is_some_and(votes)
    };
    sim.voters(cell).into_iter().filter(|voter| sim.is_running(*voter)).filter(holds).collect()
}

/// Each excuse needs both that the cell is in such a state now, and that a blow put it there.
fn excuse(sim: &mut Sim, blows: &Blows, cell: CellId) -> Option<Excuse> {
    let (voters, serving) = (sim.voters(cell), serving(sim, cell));
    let majority = voters.len() / 2 + 1;
    // One of two takes its seat back from the other.
    let is_running_pair = voters.len() == 2 && voters.iter().all(|voter| sim.is_running(*voter));
    if is_running_pair && matches!(serving[..], [other] if !blows.took_disk_of(other)) {
        return excuse_as_three(sim, blows, cell, serving[0]);
    }
    // A seat that was lost with its disk and filled again counts for nothing until the others confirm it. One other can.
    let is_refilled = |voter: &PeerNo| blows.took_disk_of(*voter) && stored::is_outdated(&sim.shelf(*voter, cell));
    let intact: Vec<_> = serving.iter().copied().filter(|voter| !is_refilled(voter)).collect();
    if intact.len() < majority && (voters.len() > 2 || serving.len() < majority) {
        let is_lost = blows.losses(sim, cell, &intact).ever_left(|left, all| left <= all / 2);
        if is_lost || serving.len() < majority {
            return is_lost.then_some(Excuse::MajorityLost).or_else(|| rebooted_ahead(sim, blows, cell, &serving));
        }
    }
    let losses = blows.losses(sim, cell, &serving);
    // Two of two need nobody else, unless they had agreed on a third: then they may be two of three.
    let counts_on_more = |voter: &PeerNo| {
        let is_gone = |peer| !serving.contains(&peer) && (!sim.is_running(peer) || sim.shelf(peer, cell).is_empty());
        stored::logged_group(&sim.shelf(*voter, cell)).is_some_and(|group| {
            group.voters.len() > serving.len()
                && group.voters.iter().any(|(_, id)| sim.owner_of(*id).is_some_and(is_gone))
        })
    };
    let is_bare = serving.len() == majority && (majority < voters.len() || serving.iter().all(counts_on_more));
    let is_known_copy = |voter: &PeerNo| stored::is_no_witness(&sim.shelf(*voter, cell));
    // The other of a settled pair has all that the two of them committed, unless it has agreed to give up its vote.
    let may_be_alone = |voter: &PeerNo| {
        let logged = |peer: &PeerNo| stored::logged_group(&sim.shelf(*peer, cell));
        let is_left_alone = |group: stored::Group| matches!(group.voters[..], [(_, last)] if last == sim.id(*voter));
        blows.took_disk_of(*voter)
            && is_known_copy(voter)
            && voters.iter().all(|it| logged(it).is_some_and(is_left_alone))
    };
    // What two who were just three may lack, the third has.
    let is_sound = |third: PeerNo| sim.is_running(third) && !blows.took_disk_of(third);
    let lacks_third = |voter: &PeerNo| {
        let shelf = sim.shelf(*voter, cell);
        !stored::is_settled_pair(&shelf)
            && !stored::demoted(&shelf).is_some_and(|third| sim.owner_of(third).is_some_and(is_sound))
    };
    let has_no_witness = match voters.len() {
        1 => true,
        2 if blows.took_both_disks(cell, [voters[0], voters[1]]) && intact.iter().all(is_known_copy) => true,
        2 => voters.iter().all(lacks_third) || voters.iter().any(may_be_alone),
        _ => false,
    };
    let waits = serving.iter().find_map(|&voter| {
        let status = (is_bare || has_no_witness).then(|| unconfirmed(sim, voter, cell))??;
        if is_bare && losses.rebooted_one_of_a_bare_majority(voter) {
            return Some(Excuse::Rebooted);
        }
        let set_back = DiskFate::sets_back;
        let is_alone = has_no_witness && status.restored.is_some();
        let was_few = losses.ever_left_with(voter, set_back, |_, all| all <= 2)
            || voters.len() == 2 && losses.ever_left_with(voter, set_back, |left, all| all == 3 && left < all);
        (is_alone && was_few).then_some(Excuse::AwaitsOwner)
    });
    waits.or_else(|| lacks_witnesses(sim, blows, cell, &serving).then_some(Excuse::MajorityLost))
}

/// The `last` of a pair may never have heard that three had become two. If only wiped disks knew, it is judged as one of three.
fn excuse_as_three(sim: &mut Sim, blows: &Blows, cell: CellId, last: PeerNo) -> Option<Excuse> {
    let group_of = |peer| Some(sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value))?.1);
    let three = group_of(last)?;
    let others = three.voters.iter().filter_map(|(_, id)| sim.owner_of(*id)).filter(|voter| *voter != last);
    let (wiped, kept): (Vec<_>, Vec<_>) = others.partition(|it| group_of(*it).is_none());
    match (&wiped[..], &kept[..]) {
        (&[one, other], []) => blows.took_both_disks(cell, [one, other]).then_some(Excuse::MajorityLost),
        (&[wiped], &[third]) if blows.took_disk_of(wiped) && group_of(third) == Some(three) => {
            let waits =
                |voter| blows.rebooted_around_wipe_of(cell, voter, wiped) && unconfirmed(sim, voter, cell).is_some();
            [last, third].into_iter().any(waits).then_some(Excuse::Rebooted)
        }
        _ => None,
    }
}

/// An old disk brings back its seat, but not what it had promised. Among three or more it takes a majority of voters whose
/// disks are not known to be copies to confirm it, even in an even group, which may just have been an odd one.
fn lacks_witnesses(sim: &Sim, blows: &Blows, cell: CellId, serving: &[PeerNo]) -> bool {
    let (copies, witnesses): (Vec<_>, Vec<_>) =
        serving.iter().partition(|voter| stored::is_no_witness(&sim.shelf(**voter, cell)));
    let voters = sim.voters(cell).len();
    voters > 2 && witnesses.len() <= voters / 2 && blows.left_too_few_witnesses(sim, cell, &witnesses, &copies)
}

/// A group that has too few voters left may have logged the change back to one of which a bare majority is left.
fn rebooted_ahead(sim: &mut Sim, blows: &Blows, cell: CellId, serving: &[PeerNo]) -> Option<Excuse> {
    let logged = serving.iter().filter_map(|voter| stored::logged_group(&sim.shelf(*voter, cell)));
    let voters = logged.max_by_key(|group| group.index)?.voters;
    let holder = |&(seat, id): &(MemberId, PeerId)| {
        let peer = sim.owner_of(id)?;
        let (member, _) = sim.shelf(peer, cell).iter().find_map(|(key, value)| stored::group(*key, value))?;
        (member == seat && sim.is_running(peer)).then_some(peer)
    };
    let left: Vec<_> = voters.iter().filter_map(holder).collect();
    let losses = blows.losses(sim, cell, &left);
    let waits =
        |voter: &PeerNo| losses.rebooted_one_of_a_bare_majority(*voter) && unconfirmed(sim, *voter, cell).is_some();
    (left.len() == voters.len() / 2 + 1 && left.iter().any(waits)).then_some(Excuse::Rebooted)
}

/// Whether its majority needs voters that only an excused cell can release. Among friends that is no excuse.
fn awaits_custodian(sim: &Sim, cell: CellId, excused: &BTreeMap<CellId, Excuse>) -> bool {
    if !sim.population().world().thaws && sim.peers().count() < peer::LARGE_WORLD / 2 {
        return false;
    }
    let is_held =
        |voter: &PeerNo| stored::custodian(&sim.shelf(*voter, cell)).is_some_and(|it| excused.contains_key(&it));
    let (majority, serving) = (sim.voters(cell).len() / 2 + 1, serving(sim, cell));
    serving.len() >= majority && serving.iter().filter(|voter| !is_held(voter)).count() < majority
}

/// The peer's status, if its replica of the cell is unconfirmed.
fn unconfirmed(sim: &mut Sim, peer: PeerNo, cell: CellId) -> Option<Box<Status>> {
    sim.listen_to(peer);
    let Reply::Status { status, .. } = sim.ask(peer, |tag| Request::Status { tag }) else { return None };
    status.hosted.iter().any(|hosted| hosted.cell == cell && hosted.role == Role::Unconfirmed).then_some(status)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stage::Order;
    use stage::scenario::Direction;

    use super::*;

    const CELL: CellId = CellId(0);
    const A_WHILE: Duration = Duration::from_secs(20);
    const TWO: [PeerNo; 2] = [PeerNo(0), PeerNo(1)];

    /// So many voters, of whom two have a backup.
    fn group_of(voters: usize) -> (Sim, Blows) {
        let mut sim = Sim::story(&format!("peers.online = {voters}\nworld.cells_per_peer = 0.2\nworld.cell_kb = 10"));
        sim.run_for(A_WHILE);
        assert_eq!(sim.voters(CELL).len(), voters);
        TWO.into_iter().for_each(|peer| sim.back_up(peer));
        (sim, Blows::default())
    }

    fn old_disk(peer: PeerNo) -> Order {
        Order::Crash { peer, disk: DiskFate::Old }
    }

    fn put_back(sim: &mut Sim, peer: PeerNo) {
        sim.crash_leaving(peer, DiskFate::Old, |_| peer::Guard { copied: true, ..Default::default() });
    }

    /// Once both have been started again, and wait in a group of four.
    fn excuse_of(sim: &mut Sim, blows: &Blows) -> Option<Excuse> {
        TWO.into_iter().for_each(|peer| sim.restart(peer));
        sim.run_for(A_WHILE);
        assert_eq!(serving(sim, CELL).len(), 4);
        assert!(TWO.into_iter().all(|peer| unconfirmed(sim, peer, CELL).is_some()));
        excuse(sim, blows, CELL)
    }

    #[test]
    fn an_old_disk_of_a_pair_is_excused_if_the_other_had_agreed_to_leave_it_alone() {
        for is_a_blow in [true, false] {
            let mut sim = Sim::story("peers.online = 2\npeers.always_on = 2\nworld.cells_per_peer = 0.5");
            sim.run_for(A_WHILE);
            let (last, mut blows) = (sim.coordinator(CELL).unwrap(), Blows::default());
            let leaver = PeerNo(1 - last.0);
            sim.back_up(last);
            blows.deal(&mut sim, Order::Terminate(leaver));
            let has_agreed = |_| {
                sim.run_for(Duration::from_millis(1));
                stored::logged_group(&sim.shelf(leaver, CELL)).unwrap().voters.len() == 1
            };
            assert!((0..2000).any(has_agreed), "the scene is not set");
            is_a_blow.then(|| blows.note(&sim, &old_disk(last)));
            put_back(&mut sim, last);
            sim.crash(leaver, DiskFate::Kept);
            TWO.into_iter().for_each(|peer| sim.restart(peer));
            sim.run_for(A_WHILE);
            assert!(unconfirmed(&mut sim, last, CELL).is_some() && !stored::is_outdated(&sim.shelf(last, CELL)));
            assert_eq!(excuse(&mut sim, &blows, CELL), is_a_blow.then_some(Excuse::AwaitsOwner));
        }
    }

    #[test]
    fn two_old_disks_of_four_are_excused_and_no_word_mends_them() {
        let (mut sim, mut blows) = group_of(4);
        for peer in TWO {
            blows.note(&sim, &old_disk(peer));
            put_back(&mut sim, peer);
        }
        assert_eq!(excuse_of(&mut sim, &blows), Some(Excuse::MajorityLost));
        sim.ask(TWO[0], |tag| Request::Vouch { tag, accept_loss: false });
        sim.run_for(A_WHILE);
        assert!(TWO.into_iter().all(|peer| unconfirmed(&mut sim, peer, CELL).is_some()));
    }

    #[test]
    fn but_not_if_a_fault_set_back_only_one() {
        let (mut sim, mut blows) = group_of(4);
        blows.note(&sim, &old_disk(TWO[0]));
        // The second as if by a bug of its own.
        TWO.into_iter().for_each(|peer| put_back(&mut sim, peer));
        assert_eq!(excuse_of(&mut sim, &blows), None);
    }

    #[test]
    fn nor_if_the_first_had_been_made_good() {
        let (mut sim, mut blows) = group_of(4);
        blows.note(&sim, &old_disk(TWO[0]));
        put_back(&mut sim, TWO[0]);
        sim.restart(TWO[0]);
        sim.run_for(A_WHILE);
        blows.note(&sim, &old_disk(TWO[1]));
        // The first as if by a bug of its own.
        TWO.into_iter().for_each(|peer| put_back(&mut sim, peer));
        assert_eq!(excuse_of(&mut sim, &blows), None);
    }

    #[test]
    fn nor_if_they_were_two_of_five_when_they_were_struck() {
        let (mut sim, mut blows) = group_of(5);
        TWO.into_iter().for_each(|peer| blows.note(&sim, &old_disk(peer)));
        // As if the group had counted on them in shedding a sound voter.
        sim.leave(PeerNo(4));
        TWO.into_iter().for_each(|peer| put_back(&mut sim, peer));
        assert_eq!(excuse_of(&mut sim, &blows), None);
    }

    #[test]
    fn nor_for_a_goodbye_that_handed_its_vote_on() {
        let (mut sim, mut blows) = group_of(4);
        blows.note(&sim, &old_disk(TWO[0]));
        blows.note(&sim, &Order::Terminate(PeerNo(3)));
        sim.leave(PeerNo(3));
        sim.join(PeerNo(2));
        sim.run_for(A_WHILE);
        // The second as if by a bug of its own.
        TWO.into_iter().for_each(|peer| put_back(&mut sim, peer));
        assert_eq!(excuse_of(&mut sim, &blows), None);
    }

    #[test]
    fn nor_if_one_is_not_known_to_be_a_copy_and_could_confirm_the_other() {
        let (mut sim, mut blows) = group_of(4);
        for (peer, copied) in TWO.into_iter().zip([true, false]) {
            blows.note(&sim, &old_disk(peer));
            sim.crash_leaving(peer, DiskFate::Old, |_| peer::Guard { copied, ..Default::default() });
        }
        // As if by a bug of their own, they hear from nobody again.
        TWO.into_iter().for_each(|peer| _ = sim.partition(&[peer], Direction::Both));
        assert_eq!(excuse_of(&mut sim, &blows), None);
    }
}
