//! Keeping every branch to a minority of the votes when too few peers outside it are online to fill a whole group.
//!
//! ```text
//! online outside the branch    5 or more   4       3       2       1 or none
//! their votes + its votes      5 + 4       4 + 3   3 + 2   2 + 1   no limit
//! ```
//!
//! The group still has nine members and nine copies. Those who are withheld a vote are learners, so votes can follow comings and
//! goings within a round trip or two.

use std::cmp::Reverse;

use wire::{Branch, Map};

/// The smallest group in which nobody has half of the votes.
pub const FEWEST: usize = 3;

/// The branches that one peer is in, the widest first.
type Branches = [Branch];

/// The places in `members` of those who should not vote. Of equals, the later goes.
///
/// `others` gives the other peers that are online and could take a seat. It is called only if some branch has too many.
pub fn withheld(members: &[Vec<Branch>], others: impl FnOnce() -> Vec<Vec<Branch>>) -> Vec<usize> {
    let (mut voting, mut withheld) = (Vec::from_iter(0..members.len()), Vec::new());
    let of = |places: &[usize]| places.iter().map(|&at| &members[at][..]).collect::<Vec<_>>();
    if lead(&of(&voting), |_| true) < 0 {
        return withheld;
    }
    let others = others();
    let held = outnumberable(&members.iter().chain(&others).map(Vec::as_slice).collect::<Vec<_>>());
    let is_held = |branch: &Branch| held.contains(branch);
    // The last of a branch keeps its vote beside one outsider, since the next outsider is on its way.
    while voting.len() >= FEWEST {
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

fn sizes(peers: &[&Branches]) -> Map<Branch, usize> {
    let mut sizes = Map::default();
    peers.iter().copied().flatten().for_each(|&branch| *sizes.entry(branch).or_default() += 1);
    sizes
}

/// The branches that can all be minorities at once: three of these peers share none of them. Where two cannot both be, the
/// larger is, since somebody who wants the votes starts many peers.
fn outnumberable(online: &[&Branches]) -> Vec<Branch> {
    let mut largest_first = Vec::from_iter(sizes(online));
    largest_first.sort_unstable_by_key(|&(branch, size)| (Reverse(size), branch));
    let mut held = Vec::new();
    for (branch, _) in largest_first {
        held.push(branch);
        let mut camps = Vec::new();
        for camp in online.iter().map(|branches| branches.iter().find(|it| held.contains(it))) {
            if camps.len() < FEWEST && (camp.is_none() || !camps.contains(&camp)) {
                camps.push(camp);
            }
        }
        held.truncate(held.len() - usize::from(camps.len() < FEWEST));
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

    fn voters(members: &str, others: &str) -> String {
        let withheld = withheld(&peers(members), || peers(others));
        let voters = members.split(' ').enumerate().filter(|(at, _)| !withheld.contains(at));
        voters.map(|(_, name)| name).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_branch_has_one_vote_fewer_than_those_outside_it() {
        assert_eq!(voters(". a b c d g g g g", "g g"), ". a b c d g g g g");
        assert_eq!(voters(". a b c g g g g g", "g g"), ". a b c g g g");
        assert_eq!(voters("g g g g g g g a b", "g g"), "g a b");
    }

    #[test]
    fn a_branch_that_nobody_can_outvote_is_left_alone_but_those_within_it_are_not() {
        assert_eq!(voters(". x x x x x", "x x"), ". x x x x x");
        assert_eq!(voters(". x xg xg xg xg", "xg"), ". x xg");
        assert_eq!(voters("x x xg xgh xgh xg", ""), "x x xg");
    }

    #[test]
    fn an_outsider_that_has_no_seat_yet_counts() {
        assert_eq!(voters("a g g g", "b"), "a g");
        assert_eq!(voters("a g g g", "g"), "a g g g");
    }

    #[test]
    fn of_two_branches_that_share_a_world_the_larger_is_the_minority() {
        assert_eq!(voters("x x g g g g g g g", "g g"), "x x g");
        assert_eq!(voters(". x x g g g g g g", "g g"), ". x x g g");
        assert_eq!(voters("x x x x g g g g g", ". g"), "x x x x g g g g");
    }

    #[test]
    fn the_narrowest_branch_with_a_majority_is_the_one_to_name() {
        assert_eq!(dominant(&peers("x xg xg xgh .")), peers("g")[0].first().copied());
        assert_eq!(dominant(&peers("x x g g")), None);
    }
}
