//! What a host that says [goodbye](crate::net::Goodbye) still owes its groups.

use std::collections::BTreeMap;
use std::time::Duration;

use group::{Configuration, Group, Member, Standing};
use link::{Condition, Health};
use wire::{CellId, Contact, PeerId};

use super::housemates::peers_at_hand;
use crate::Note;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::net::age::is_sidelined;
use crate::net::{Net, Peers};
use crate::sizes::{FEWEST_VOTERS, GROUP_SIZE};

/// A coordinator that works its way through many cells is heard far more often.
const SILENT_AFTER: Duration = Duration::from_millis(250);

/// The other members that are staying.
pub(super) fn stayers<'a>(net: &'a Net, group: &'a Group) -> impl Iterator<Item = &'a Member> {
    let stays = |it: &&Member| net.standing(it.contact.id) == Standing::Up && could_vote(net, group, it);
    group.config().members.iter().filter(stays)
}

pub(super) fn could_vote(net: &Net, group: &Group, member: &Member) -> bool {
    !group.is_vacant(member.id) && !is_sidelined(net, group, member)
}

/// If nobody stays, the highest rank among the members' goodbyes. Whoever has quit last is to have the votes.
fn last_rank(net: &Net, group: &Group) -> Option<u8> {
    if net.goodbye.is_none() || stayers(net, group).next().is_some() {
        return None;
    }
    let leavers = group.config().members.iter().filter(|it| is_leaver(net, it) && could_vote(net, group, it));
    leavers.map(|it| net.goodbye_rank(it.contact.id)).max()
}

fn is_leaver(net: &Net, member: &Member) -> bool {
    member.contact.id == net.me.id || net.is_leaving(member.contact.id)
}

/// Whether this peer may give the member its vote or the lead: it is staying, or nobody is and it has quit last.
pub(in crate::host) fn can_succeed(net: &Net, group: &Group, member: &Member) -> bool {
    let peer = member.contact.id;
    net.standing(peer) == Standing::Up
        || net.quit_after_us(peer) && last_rank(net, group) == Some(net.goodbye_rank(peer))
}

/// Whether nobody stays, and an earlier leaver's vote has yet to pass to those who quit last. Both wait for that.
fn is_passing_to_the_last(net: &Net, group: &Group) -> bool {
    let Some(rank) = last_rank(net, group) else { return false };
    let config = group.config();
    let is_last = |it: &Member| is_leaver(net, it) && net.goodbye_rank(it.contact.id) == rank;
    let has_a_part = config.get(group.me()).is_some_and(|me| me.voter || is_last(me)) && !group.is_defunct();
    let others = Vec::from_iter(config.voters().filter(|it| !is_last(it)));
    has_a_part
        && others.iter().any(|it| is_leaver(net, it))
        && !is_shed_in_vain(config.voters().count(), others.len())
        && group.has_majority_up(&Peers { net, crowd: 0 })
}

/// An odd group that sheds just one voter needs as many as before, and has fewer to choose from.
pub(super) fn is_shed_in_vain(voters: usize, lost: usize) -> bool {
    lost == 1 && voters > 1 && voters % 2 == 1
}

/// Whether the stayers are no majority.
fn would_stop(net: &Net, group: &Group) -> bool {
    stayers(net, group).filter(|stayer| stayer.voter).count() < group.config().majority()
}

/// The voters that are staying, and have yet to show a leaver that they can vote. Only a coordinator hears unasked that one
/// has lost its replica.
fn unproven<'a>(net: &'a Net, replica: &'a Replica) -> impl Iterator<Item = &'a Member> {
    let is_unproven = |peer| net.goodbye.as_ref().is_some_and(|it| !it.seated.contains(&(replica.cell, peer)));
    stayers(net, &replica.group).filter(move |it| it.voter && is_unproven(it.contact.id))
}

/// Whether the rest of those who stay are no majority.
fn may_stop(net: &Net, replica @ Replica { group, .. }: &Replica) -> bool {
    stayers(net, group).filter(|it| it.voter).count() - unproven(net, replica).count() < group.config().majority()
}

/// Whether the group can commit only for as long as some goodbyes last.
pub(in crate::host) fn needs_leavers(net: &Net, group: &Group) -> bool {
    group.config().voters().any(|it| net.is_leaving(it.contact.id)) && would_stop(net, group)
}

/// Whether the votes may still be on their way to whoever quit last. That one stays until the others have heard so.
fn is_dwindling(net: &Net, group: &Group) -> bool {
    let leavers = group.config().members.iter().map(|it| it.contact.id).filter(|&it| net.is_leaving(it));
    let farthest = leavers.filter_map(|leaver| net.links.rtt(leaver)).max();
    net.goodbye
        .as_ref()
        .zip(farthest)
        .is_some_and(|(goodbye, round_trip)| goodbye.expects_a_change(net.now, round_trip))
}

/// Whether we have left the votes to two who are not quitting, of whom one may have died. The other needs us to undo that.
fn strands_a_pair(net: &Net, group: &Group) -> bool {
    let states = || group.config().voters().map(|it| net.links.state(it.contact.id));
    group.has_left_an_unsettled_pair()
        && states().all(|(_, condition)| !condition.is_leaving())
        && states().any(|(health, _)| health != Health::Up)
}

/// Whether the change that leaves the votes to two is logged, and its coordinator has fallen silent. If that one has died, the other needs us.
fn awaits_own_demotion(net: &Net, group: &Group) -> bool {
    let is_silent = |it: Contact| net.links.heard_at(it.id).is_some_and(|at| net.now - at > SILENT_AFTER);
    let leaves_us_out = |it: &Configuration| it.unsettled && it.demoted().is_some_and(|it| it.id == group.me());
    group.coordinator().is_some_and(is_silent) && group.proposed_configs().iter().any(leaves_us_out)
}

/// The peers that could be recruited, as far as this one knows.
fn neighbours(net: &Net, cell: CellId) -> impl Iterator<Item = Contact> {
    peers_at_hand(net, cell, GROUP_SIZE)
        .into_iter()
        .filter(|it| net.standing(it.id) == Standing::Up && !net.is_unfit(it.id))
}

/// A friend who has just been handed hundreds of cells may miss a probe, and still be staying.
fn has_suspect(net: &Net, group: &Group) -> bool {
    group.config().members.iter().any(|it| net.links.state(it.contact.id) == (Health::Suspect, Condition::Well))
}

/// Whether somebody is copying the cell, or has done so and is not yet a member.
fn has_recruit(Replica { controller, group, .. }: &Replica) -> bool {
    controller.as_ref().is_some_and(|controller| controller.members.recruiter.count() > 0 || group.is_admitting())
}

impl Host {
    /// Whether any group would miss this peer and has somebody else to go on with.
    pub fn is_needed(&self) -> bool {
        self.is_shared() || self.untold().next().is_some()
    }

    /// Whether anybody else has any of its cells, or is copying one.
    fn is_shared(&self) -> bool {
        self.replicas.values().any(|it| it.group.config().members.len() > 1 || has_recruit(it))
    }

    pub fn has_a_leaving_partner(&self, net: &Net) -> bool {
        self.partners(net, net.me.id).iter().any(|it| net.is_leaving(it.id))
    }

    /// Whether a group that can still change counts on our vote, and somebody is there to have it. Unless the goodbye
    /// `overlaps` another, only a group counts that would stop, and only a member or a recruit. A successor counts on
    /// our vote until it has heard that we have none, and is waited for unless it has quit too.
    pub fn is_handing_on(&self, net: &Net, overlaps: bool) -> bool {
        let has_quit = |successor: &Member| {
            matches!(net.links.state(successor.contact.id), (Health::Down, Condition::Leaving { .. }))
        };
        // A friend takes only a few cells at a time, and the rest have no recruit meanwhile.
        let is_filling = |net: &Net, cell| {
            net.goodbye.as_ref().is_some_and(|it| it.is_making_progress(net.now))
                && neighbours(net, cell).any(|it| net.links.partners().any(|partner| partner.id == it.id))
        };
        self.untold().any(|it| !it.group.config().voters().all(has_quit))
            || self.replicas.values().any(|it| strands_a_pair(net, &it.group) || is_passing_to_the_last(net, &it.group))
            || self.voting().any(|replica @ Replica { cell, group, .. }| {
                let has_successor =
                    stayers(net, group).next().is_some() || has_suspect(net, group) || has_recruit(replica);
                group.has_majority_up(&Peers { net, crowd: 0 })
                    && match overlaps {
                        _ if awaits_own_demotion(net, group) => true,
                        true => has_successor || is_dwindling(net, group) || neighbours(net, *cell).next().is_some(),
                        false if !has_successor => is_filling(net, *cell),
                        false => has_successor && may_stop(net, replica),
                    }
            })
    }

    /// A fellow member that seems to be away may only have been listening to another machine with our key.
    pub fn call_the_absent(&self, net: &mut Net) {
        for partner in self.partners(net, net.me.id) {
            (net.standing(partner.id) != Standing::Up).then(|| net.check(partner));
        }
    }

    pub fn ask_who_is_seated(&mut self, net: &mut Net) {
        if net.goodbye.as_ref().is_none_or(|goodbye| !goodbye.is_time_to_ask(net.now)) {
            return;
        }
        // One that has answered may have died since, and among few the usual pings would show that only after the goodbye.
        let small = self.voting().map(|it| it.group.config()).filter(|it| it.voters().count() <= FEWEST_VOTERS);
        let voters = small.flat_map(|it| it.voters());
        for voter in BTreeMap::from_iter(voters.map(|it| (it.contact.id, it.contact))).into_values() {
            net.check(voter);
        }
        let in_doubt = self.voting().filter(|it| may_stop(net, it) && !would_stop(net, &it.group));
        let voters = in_doubt.flat_map(|replica| unproven(net, replica).map(|voter| (replica.cell, voter.id)));
        for (cell, voter) in Vec::from_iter(voters) {
            self.touch(cell).into_iter().for_each(|replica| replica.group.ask_if_seated(voter));
        }
    }

    pub(in crate::host) fn note_who_is_seated(
        &self,
        net: &mut Net,
        from: PeerId,
        cell: CellId,
        message: &group::Message,
    ) {
        let Some(goodbye) = net.goodbye.as_mut().filter(|_| self.has_member(cell, from)) else { return };
        match message.is_of_a_seated_member() {
            true => goodbye.seated.insert((cell, from)),
            false => goodbye.seated.remove(&(cell, from)),
        };
    }

    /// A neighbour that shares no group with us has not said so if it is leaving too.
    pub fn check_neighbours(&self, net: &mut Net) {
        let deserted = self.voting().filter(|replica| stayers(net, &replica.group).next().is_none());
        let neighbours: Vec<_> = deserted.flat_map(|replica| neighbours(net, replica.cell)).collect();
        neighbours.into_iter().for_each(|neighbour| net.check(neighbour));
    }

    /// The word on the cells that will wait for this peer or another that has left, if there are any.
    pub fn kept_votes(&self, net: &Net) -> Option<Note> {
        let is_shared = self.is_shared() || !net.overlay.contacts().is_empty();
        let waits = |it: &&Replica| is_shared && may_stop(net, it);
        let stranded = self.replicas.values().map(|it| &**it).filter(|it| strands_a_pair(net, &it.group));
        let mut cells = self.voting().filter(waits).chain(self.untold()).chain(stranded).map(|replica| replica.cell);
        Some(Note::KeptVotes { cell: cells.next()?, others: cells.count() as u32 })
    }

    /// The voters of all the groups in which this peer votes. A goodbye makes progress while they get fewer.
    pub fn votes(&self) -> usize {
        self.voting().map(|it| it.group.config().voters().count()).sum()
    }

    fn untold(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().map(|replica| &**replica).filter(|replica| replica.group.owes_notice_to_successor())
    }

    fn voting(&self) -> impl Iterator<Item = &Replica> {
        let votes = |group: &Group| group.config().get(group.me()).is_some_and(|me| me.voter) && !group.is_defunct();
        self.replicas.values().map(|replica| &**replica).filter(move |replica| votes(&replica.group))
    }
}
