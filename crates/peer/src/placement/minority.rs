//! Keeping every branch to a minority of the votes when too few peers outside it are online to fill a whole group.
//!
//! ```text
//! members outside the branch   5 or more   4       3       2 or fewer
//! their votes + its votes      5 + 4       4 + 3   3 + 2   no limit
//! ```
//!
//! The group still has nine members and nine copies. Those who are withheld a vote are learners, so votes can follow comings and
//! goings within a round trip or two.
//!
//! Twelve friends who came by one invite look just like one guest with twelve peers. So a group is never made so small for the
//! sake of a branch that one household could stop it, and nobody loses a vote for an outsider that is not there to use its own.

use std::cmp::Reverse;

use wire::{Branch, Map};

/// Votes are never withheld below this many voters, of whom any two may fail.
pub const FEWEST: usize = 5;

/// The branches that one peer is in, the widest first.
type Branches = [Branch];

/// The places in `members` of those who should not vote. Of equals, the later goes. `online` gives the branches of all who run.
pub fn withheld(members: &[Vec<Branch>], online: impl FnOnce() -> Vec<Vec<Branch>>) -> Vec<usize> {
    let (mut voting, mut withheld) = (Vec::from_iter(0..members.len()), Vec::new());
    let of = |places: &[usize]| places.iter().map(|&at| &members[at][..]).collect::<Vec<_>>();
    if lead(&of(&voting), |_| true) < 0 {
        return withheld;
    }
    let held = outnumberable(&of(&voting), &online());
    let is_held = |branch: &Branch| held.contains(branch);
    while voting.len() > FEWEST {
        let (before, sizes) = (lead(&of(&voting), is_held), sizes(&of(&voting)));
        let is_over = |it: &&Branch| is_held(it) && (voting.len()..2 * voting.len()).contains(&(2 * sizes[it]));
        let Some(last) = (0..voting.len()).max_by_key(|&at| members[voting[at]].iter().filter(is_over).count()) else {
            break;
        };
        let member = voting.remove(last);
        // Two branches may have half each.
        if before < 0 || lead(&of(&voting), is_held) > before {
            break;
        }
        withheld.push(member);
    }
    withheld
}

/// The narrowest branch that has a majority of these.
pub fn dominant(voters: &[Vec<Branch>]) -> Option<Branch> {
    let sizes = sizes(&voters.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let depths = voters.iter().flat_map(|branches| branches.iter().enumerate());
    depths.filter(|(_, branch)| 2 * sizes[branch] > voters.len()).max().map(|(_, branch)| *branch)
}

/// By how many the largest branch that `counts` outnumbers the rest. One that has them all is beyond help.
fn lead(peers: &[&Branches], counts: impl Fn(&Branch) -> bool) -> isize {
    let sizes = sizes(peers).into_iter().filter(|(branch, size)| *size < peers.len() && counts(branch));
    sizes.map(|(_, size)| 2 * size as isize - peers.len() as isize).max().unwrap_or(isize::MIN)
}

pub(super) fn sizes(peers: &[&Branches]) -> Map<Branch, usize> {
    let mut sizes = Map::default();
    peers.iter().copied().flatten().for_each(|&branch| *sizes.entry(branch).or_default() += 1);
    sizes
}

/// The branches that can all be minorities at once, in a group of [`FEWEST`] of these peers. Where two cannot both be, the
/// one with more peers online is, since somebody who wants the votes starts many. Which has more seats would be no guide:
/// that is chance, and would always pick the one that then has to give up votes.
fn outnumberable(peers: &[&Branches], online: &[Vec<Branch>]) -> Vec<Branch> {
    let online = sizes(&online.iter().map(Vec::as_slice).collect::<Vec<_>>());
    // One that is a minority already counts for a fifth more, so that two of about one size do not take turns.
    let weight = |branch, seats: usize| {
        online.get(&branch).map_or(seats, |size| seats.max(*size)) * if 2 * seats < peers.len() { 6 } else { 5 }
    };
    let mut largest_first = Vec::from_iter(sizes(peers));
    largest_first.sort_by_cached_key(|&(branch, seats)| (Reverse((weight(branch, seats), seats)), branch));
    let mut held = Vec::new();
    for (branch, _) in largest_first {
        held.push(branch);
        let camps: Vec<_> = peers.iter().map(|branches| branches.iter().find(|it| held.contains(it))).collect();
        let kin_before = |at: usize| camps[..at].iter().filter(|camp| **camp == camps[at]).count();
        let could_vote = (0..camps.len()).filter(|&at| camps[at].is_none() || kin_before(at) < FEWEST / 2).count();
        held.truncate(held.len() - usize::from(could_vote < FEWEST));
    }
    held
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a branch, the widest first. The founder is `.`.
    fn peers(names: &str) -> Vec<Vec<Branch>> {
        let branches =
            |name: &str| name.bytes().filter(|it| *it != b'.').map(|it| Branch(wire::Hash([it; 32]))).collect();
        names.split_whitespace().map(branches).collect()
    }

    fn voters(members: &str) -> String {
        voters_beside(members, "")
    }

    fn voters_beside(members: &str, others: &str) -> String {
        let withheld = withheld(&peers(members), || [peers(members), peers(others)].concat());
        let voters = members.split(' ').enumerate().filter(|(at, _)| !withheld.contains(at));
        voters.map(|(_, name)| name).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_branch_has_one_vote_fewer_than_those_outside_it() {
        assert_eq!(voters(". a b c d g g g g"), ". a b c d g g g g");
        assert_eq!(voters(". a b c g g g g g"), ". a b c g g g");
        assert_eq!(voters("g g g g g g a b c"), "g g a b c");
    }

    #[test]
    fn a_branch_that_nobody_can_outvote_is_left_alone_but_those_within_it_are_not() {
        assert_eq!(voters(". x x x x x"), ". x x x x x");
        assert_eq!(voters(". x x xg xg xg xg"), ". x x xg xg");
        assert_eq!(voters("x x x xg xgh xgh xg"), "x x x xg xgh");
    }

    #[test]
    fn no_vote_is_withheld_below_five_voters_nor_for_fewer_than_three_outsiders() {
        for members in ["a g g g", "a b g g", "a b g g g", "a b g g g g g g g", ". x xg xg xg xg"] {
            assert_eq!(voters(members), members);
        }
        assert_eq!(voters(". a ab abc abcd abcde abcdef abcdefg abcdefgh"), ". a ab abc abcd");
    }

    #[test]
    fn of_two_branches_that_share_a_world_the_larger_is_the_minority() {
        assert_eq!(voters("x x x g g g g g g"), "x x x g g");
        assert_eq!(voters(". x x g g g g g g"), ". x x g g");
        assert_eq!(voters("x x x x g g g g g"), "x x x x g g g");
    }

    #[test]
    fn that_is_the_larger_in_the_world_and_of_near_equals_the_one_that_is_a_minority_already() {
        let members = "x x x x g g g g g";
        assert_eq!(voters_beside(members, "x x x x x x"), members);
        assert_eq!(voters_beside(members, "x x x x x x g g g g g g"), members);
        assert_eq!(voters_beside(members, "x g g g g g"), "x x x x g g g");
    }

    #[test]
    fn the_narrowest_branch_with_a_majority_is_the_one_to_name() {
        assert_eq!(dominant(&peers("x xg xg xgh .")), peers("g")[0].first().copied());
        assert_eq!(dominant(&peers("x x g g")), None);
    }
}
