//! Who votes. In a small world the votes follow the population down while there is still a majority, and up again.
//!
//! ```text
//! online    1   2                         3 to 8   9 or more
//! voters    1   the one who stays longer  all      9, and at least 5 whoever is suspected
//! ```
//!
//! A world is *small* while its coordinator knows of too few running peers to fill a group. Then there is nobody to
//! recruit, and a voter that is waited for only uses up the slack that the next departure needs. So it loses its vote,
//! even on suspicion. It stays a member: it keeps its copy while it is away, and only has to catch up when it is back.
//!
//! Two voters can spare neither, so of two the one that is expected to stay longer votes alone. Every group makes the
//! same choice, since it goes by a figure that is fixed for a peer's run. Equals both keep their votes.
//!
//! No branch of the invitation tree gets a majority while those outside it can outvote it: see [`Electorate`].
//!
//! A voter that a bug in the game has halted keeps its seat while its peer runs. Whoever took its place would halt too, and the
//! group would dwindle.
//!
//! All this is policy. Each step is one committed change of the configuration, so a wrong guess can cost time and
//! nothing else.

use std::cmp::{Ordering, Reverse};

use group::{Change, Group, Member, Standing};
use link::{Condition, Health};
use wire::PeerId;

use super::electorate::Electorate;
use super::leaving::{can_succeed, could_vote, is_shed_in_vain, needs_leavers, stayers};
use crate::net::{Net, age};
use crate::sizes::{FEWEST_VOTERS, GROUP_SIZE, SHED_FLOOR};

/// After a start, how long a member that has not been heard yet is waited for. The whole world may be starting.
const STARTING_UP: std::time::Duration = std::time::Duration::from_secs(20);
/// The absent are kept as long as the configuration has room for a recruit for every seat.
const MOST_MEMBERS: usize = group::Configuration::MAX - GROUP_SIZE;

pub(super) enum Loss {
    /// It may yet come back, so where there are recruits it is not shed from a small group until it has been replaced.
    Suspected,
    /// It has said so itself.
    Certain,
}

pub(super) fn loss(net: &Net, group: &Group, member: &Member) -> Option<Loss> {
    let peer = member.contact.id;
    if peer == net.me.id {
        return None;
    }
    let is_leaving = net.links.state(peer).1.is_leaving();
    let is_idle_learner = !member.voter && group.is_vacant(member.id);
    if has_lost_its_copy(group, member) || is_idle_learner || is_leaving || age::is_sidelined(net, group, member) {
        return Some(Loss::Certain);
    }
    let may_be_starting = || !net.links.heard(peer) && waits_for_starters(net, group);
    let down = net.standing(peer) == Standing::Down && !may_be_starting();
    (down || group.is_stuck(net.now, member.id)).then_some(Loss::Suspected)
}

fn has_lost_its_copy(group: &Group, member: &Member) -> bool {
    group.is_vacant(member.id) && !group.has_halted(member.id)
}

/// Whether it is neither lost nor halted.
pub(super) fn serves(net: &Net, group: &Group, member: &Member) -> bool {
    loss(net, group, member).is_none() && !group.is_vacant(member.id)
}

/// A small world does not: there a friend has its vote back in a second. But any world seems small while it starts, so
/// this one must have been so before.
fn waits_for_starters(net: &Net, group: &Group) -> bool {
    let was_small = || group.config().voters().count() < GROUP_SIZE || net.is_tiny_world();
    net.now - net.booted < STARTING_UP
        && !(net.is_small_world() && was_small())
        // Leavers would be gone before the wait is over, and the majority with them.
        && !needs_leavers(net, group)
}

/// Those who are too old are not staying. If votes were withheld on their account, there might never be enough others to replace them.
pub(super) fn electorate<'a>(net: &'a Net, group: &'a Group) -> Electorate<'a> {
    Electorate::new(net, group, |voter| !serves(net, group, voter) || net.is_too_old(voter.contact.id))
}

/// What to do about a member that is lost.
pub(in crate::host) fn shed(net: &Net, group: &Group) -> Option<Change> {
    shed_sparing(net, group, |_| false)
}

fn shed_sparing(net: &Net, group: &Group, is_spared: impl Fn(&Member) -> bool) -> Option<Change> {
    let (config, is_small) = (group.config(), net.is_small_world());
    let voters = config.voters().count();
    let serving = config.voters().filter(|voter| serves(net, group, voter)).count();
    // Those who say goodbye still answer, and so can vote each other out. The silent go first, while that majority lasts.
    let is_leaving = |it: &Member| net.is_leaving(it.contact.id) && !group.is_vacant(it.id);
    let answering = serving + config.voters().filter(|voter| is_leaving(voter)).count();
    let needs_the_leavers = serving <= voters / 2 && answering > voters / 2;
    let awaits_a_program = |it: &Member| group.has_halted(it.id) && net.standing(it.contact.id) == Standing::Up;
    let keeps_its_copy = |member: &Member| {
        let is_of_no_use = has_lost_its_copy(group, member) || group.is_stuck(net.now, member.id);
        let is_wanted = is_small || serving < FEWEST_VOTERS;
        (is_wanted && !is_of_no_use || awaits_a_program(member) || age::keeps_its_log(net, group, member))
            && (member.voter || config.members.len() <= MOST_MEMBERS)
    };
    let (silent, leavers) =
        (config.members.iter().filter(|it| !is_leaving(it)), config.members.iter().filter(|it| is_leaving(it)));
    let lost = silent.chain(leavers).filter(|it| !is_spared(it)).find_map(|member| match loss(net, group, member)? {
        _ if !member.voter => Some(member).filter(|it| !keeps_its_copy(it)),
        Loss::Certain => {
            (answering - usize::from(is_leaving(member)) > (voters - 1) / 2 || voters > SHED_FLOOR).then_some(member)
        }
        // Four voters can spare no more than three can, so keeping the suspect would only use up the one.
        Loss::Suspected => (voters > SHED_FLOOR
            || voters == 4
            || needs_the_leavers
            || serving > voters / 2 && electorate(net, group).has_no_room()
            || is_small && serving > voters / 2 && !is_worth_waiting_for(net, group, member))
        .then(|| never_heard(net, group).unwrap_or(member)),
    });
    // The leavers could not hand their votes on beside it.
    let halted = || config.voters().find(|it| needs_the_leavers && group.is_vacant(it.id) && awaits_a_program(it));
    let lost = lost.or_else(halted)?;
    let change = if keeps_its_copy(lost) { Change::Demote(lost.id) } else { removal(group, lost) };
    electorate(net, group).demotion_before_shedding().or(Some(change))
}

/// The same by a coordinator that is leaving too. It sheds nobody who began to leave after it did, or at the same moment:
/// that would be to guess who comes back first.
pub(super) fn shed_before_leaving(net: &Net, group: &Group) -> Option<Change> {
    net.goodbye.as_ref()?;
    let is_later =
        |it: &Member| net.is_leaving(it.contact.id) && net.goodbye_rank(it.contact.id) >= net.goodbye_rank(net.me.id);
    let lost = Vec::from_iter(group.config().voters().filter(|it| !is_later(it) && loss(net, group, it).is_some()));
    let in_vain = lost.first().filter(|it| {
        let is_deserted = stayers(net, group).next().is_none();
        is_deserted && is_shed_in_vain(group.config().voters().count(), lost.len()) && !group.is_vacant(it.id)
    });
    shed_sparing(net, group, |it| is_later(it) || in_vain.is_some_and(|spared| spared.id == it.id))
}

/// A voter of an odd group first loses only its vote, since that can be undone if the rest turn out to need it.
fn removal(group: &Group, member: &Member) -> Change {
    let may_be_needed = member.voter && group.config().voters().count() % 2 == 1 && !has_lost_its_copy(group, member);
    if may_be_needed { Change::Demote(member.id) } else { Change::Remove(member.id) }
}

/// A group's own messages need no lineage, so its coordinator has to ask, and again after a member's restart.
pub(in crate::host) fn ask_lineages(net: &mut Net, group: &Group) {
    for Member { contact, .. } in &group.config().members {
        let is_unknown = net.lineage(contact.id).is_none() || net.lineages.may_have_another(contact.id);
        if is_unknown && net.standing(contact.id) == Standing::Up {
            net.ask_lineage(contact);
        }
    }
}

/// Removes a member that is out or unapproved, and takes the vote of one that is [too old](age), as soon as the others can do
/// without it. Until then its vote counts, since a group cannot change without its majority.
pub(super) fn replace_unfit(net: &Net, group: &Group) -> Option<Change> {
    if !net.lineages.may_anybody_be_out() && net.orders.latest().is_none() {
        return None;
    }
    let is_unfit = |member: &Member| net.is_unfit(member.contact.id);
    let is_up = |member: &Member| net.standing(member.contact.id) == Standing::Up && serves(net, group, member);
    let voters = || group.config().voters();
    let (all, up) = (voters().count(), voters().filter(|it| is_up(it)).count());
    let remaining = voters().filter(|it| is_up(it) && !is_unfit(it)).count();
    let are_enough = remaining >= if net.is_small_world() { 1 } else { FEWEST_VOTERS };
    let leaves_a_majority = |it: &Member| up - usize::from(is_up(it)) > (all - 1) / 2;
    let can_go = |it: &&Member| match net.is_barred(it.contact.id) {
        true => !it.voter || are_enough && leaves_a_majority(it),
        false => it.voter && age::can_spare_a_voter(net, group) && leaves_a_majority(it),
    };
    let unfit = group.config().members.iter().filter(|it| is_unfit(it) && it.id != group.me());
    let member = unfit.filter(can_go).min_by_key(|it| is_up(it))?;
    let staying = Electorate::new(net, group, |voter| !is_up(voter) || is_unfit(voter));
    let change = if net.is_barred(member.contact.id) { removal(group, member) } else { Change::Demote(member.id) };
    staying.demotion_before_shedding().filter(|_| member.voter).or(Some(change))
}

/// A third voter that still runs, as with a full disk, if the other two are equals. They could spare neither as a pair.
fn is_worth_waiting_for(net: &Net, group: &Group, suspect: &Member) -> bool {
    let others: Vec<_> = group.config().voters().filter(|it| it.id != suspect.id && it.id != group.me()).collect();
    net.links.health(suspect.contact.id) != Health::Down
        && matches!(others[..], [other] if outstays(net, other.contact.id) == Some(Ordering::Equal))
}

/// A voter that has been down ever since we started. It is waited for only until another is suspected: that one has been
/// heard since, and is the likelier to come back.
fn never_heard<'a>(net: &Net, group: &'a Group) -> Option<&'a Member> {
    let is_unheard = |peer| peer != net.me.id && net.standing(peer) == Standing::Down && !net.links.heard(peer);
    group.config().voters().find(|voter| is_unheard(voter.contact.id))
}

/// Gives a vote to a learner that is ready for it, or takes one from a branch that has too many, or from a pair.
pub(super) fn share_out(net: &Net, group: &Group) -> Option<Change> {
    let is_ready = |member: &&Member| {
        !member.voter
            && could_vote(net, group, member)
            && can_succeed(net, group, member)
            && group.keeps_up(net.now, member.id)
    };
    let mut ready: Vec<_> = group.config().members.iter().filter(is_ready).collect();
    let electorate = electorate(net, group);
    // Who is withheld depends on who is counted, so one who would get no vote anyway counts even while it lags.
    let bystanders = electorate.bystanders();
    let counted = group.config().members.iter().filter(|it| ready.contains(it) || bystanders.contains(it));
    let withheld = electorate.withheld(&Vec::from_iter(counted));
    ready.retain(|learner| !withheld.contains(learner) && net.lineage(learner.contact.id).is_some());
    if ready.is_empty() && !withheld.is_empty() {
        return electorate.demotion(&withheld);
    }
    // Outsiders go first, or a branch would have the majority on the way.
    let is_alone = group.config().voters().count() == 1;
    let kin = |learner: &Member| Reverse(if is_alone { 0 } else { electorate.kin_of(learner.contact.id) });
    // A lone voter depends on the first whom it promotes, until the second. A death may not have been noticed yet.
    let next = match net.condition() {
        Condition::Well => ready.iter().max_by_key(|learner| (kin(learner), net.links.heard_at(learner.contact.id))),
        _ => ready.iter().max_by_key(|successor| net.vitals(successor.contact.id).stay),
    };
    let mut others = group.config().voters().filter(|voter| voter.id != group.me());
    match (next, others.next(), others.next()) {
        (Some(learner), None, _) if ready.len() == 1 && net.condition() == Condition::Well => {
            (outstays(net, learner.contact.id)? != Ordering::Less).then_some(Change::Promote(learner.id))
        }
        (Some(learner), ..) => Some(Change::Promote(learner.id)),
        (None, Some(other), None) => match outstays(net, other.contact.id)? {
            Ordering::Less => Some(Change::Demote(other.id)),
            Ordering::Greater => Some(Change::Demote(group.me())),
            Ordering::Equal => None,
        },
        (None, ..) => None,
    }
}

/// How its stay compares with ours, once it has said. Whoever has been expelled is about to go, whatever its habits.
fn outstays(net: &Net, peer: PeerId) -> Option<Ordering> {
    let stay = |peer, vitals: link::Vitals| (!net.is_barred(peer), vitals.stay);
    Some(stay(peer, net.links.vitals(peer)?).cmp(&stay(net.me.id, net.links.own_vitals())))
}
