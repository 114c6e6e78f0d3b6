//! Members whose programs lack the rules that have been ordered.
//!
//! Such a member is treated like an absent one, and never like one that was expelled: it loses only its vote, keeps its log
//! until a whole group has taken over, and has only to catch up once it has updated.
//!
//! Its vote goes only when three others can run the rules. Until then the group is *held back*: it stays under the old rules
//! (`coordinator/switch.rs`), and its old members serve as before.

use group::{Group, Member, Standing};

use super::Net;
use crate::sizes::{FEWEST_VOTERS, GROUP_SIZE};

/// The voters that run, and have the rules.
fn able_voters(net: &Net, group: &Group) -> usize {
    let is_able = |voter: &&Member| {
        net.standing(voter.contact.id) == Standing::Up
            && !net.is_too_old(voter.contact.id)
            && !group.is_vacant(voter.id)
    };
    group.config().voters().filter(is_able).count()
}

/// One that has halted at the switch is vacant, and holds nothing back.
pub(crate) fn is_held_back(net: &Net, group: &Group) -> bool {
    group.config().voters().any(|voter| net.is_too_old(voter.contact.id) && !group.is_vacant(voter.id))
        && able_voters(net, group) < FEWEST_VOTERS
}

/// A learner that gets no vote until it has updated.
pub(crate) fn is_sidelined(net: &Net, group: &Group, member: &Member) -> bool {
    let is_needed = || is_held_back(net, group) && group.config().voters().count() < GROUP_SIZE;
    !member.voter && net.is_too_old(member.contact.id) && !is_needed()
}

/// Whether the group can do without the vote of one that is too old.
pub(crate) fn can_spare_a_voter(net: &Net, group: &Group) -> bool {
    able_voters(net, group) >= FEWEST_VOTERS || group.config().voters().count() > GROUP_SIZE
}

/// Whether it stays a member, although it is of no use now. One that has halted may say so before it has said what it runs.
pub(crate) fn keeps_its_log(net: &Net, group: &Group, member: &Member) -> bool {
    let peer = member.contact.id;
    let may_have_halted =
        group.is_vacant(member.id) && net.orders.latest().is_some() && net.links.vitals(peer).is_none();
    (net.is_too_old(peer) || may_have_halted) && able_voters(net, group) < GROUP_SIZE
}
