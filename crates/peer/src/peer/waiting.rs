//! Why the player cannot act, and why cells save nothing, as far as this peer knows.

use std::cmp::Reverse;

use protocol::{Cause, Reply, Tag, Thaw, Waiting};
use wire::{CellId, Index, PeerId, Time};

use crate::cell::{Progress, tree};
use crate::friends::is_online;
use crate::message::Stall;
use crate::player::Hold;
use crate::{ClientId, Peer};

/// A person can act on no more. The player's own comes first.
const MAX_TOLD: usize = 8;
/// Beyond this, a `status` is answered with what is known already.
const MAX_STATUS_ASKERS: usize = 64;

/// A client whose `status` waits for other members to say why a cell has stalled.
pub(super) struct StatusAsker {
    client: ClientId,
    tag: Tag,
    pub due: Time,
}

impl Peer {
    pub(super) fn on_status(&mut self, client: ClientId, tag: Tag) {
        let due = self.host.ask_why_stalled(&mut self.env.net);
        self.watch_awaited();
        match due.filter(|_| self.status_askers.len() < MAX_STATUS_ASKERS) {
            Some(due) => self.status_askers.push(StatusAsker { client, tag, due }),
            None => self.tell_status(client, tag),
        }
    }

    pub(super) fn tend_status_askers(&mut self) {
        let now = self.env.net.now;
        for StatusAsker { client, tag, .. } in Vec::from_iter(self.status_askers.extract_if(.., |it| now >= it.due)) {
            self.tell_status(client, tag);
        }
    }

    fn tell_status(&mut self, client: ClientId, tag: Tag) {
        let status = Box::new(self.status());
        self.env.net.reply(client, Reply::Status { tag, status });
    }

    /// Cells that wait for the same peers are told of together.
    pub(super) fn waiting(&self) -> Vec<Waiting> {
        let (net, own) = (&self.env.net, self.stall_of_player());
        let own_cell = own.as_ref().map(|(cell, _)| *cell);
        let hosted = self
            .host
            .stalls(net)
            .filter(|(cell, stall)| Some(*cell) != own_cell && !self.has_gone_on(*cell, stall.config));
        let missed = self.stall_of_destination().filter(|(cell, _)| Some(*cell) != own_cell);
        let mut all = Vec::<Waiting>::new();
        for (cell, Stall { cause, needed, absent, .. }) in own.into_iter().chain(missed).chain(hosted) {
            let (cause, needed, absent, thaw) = match self.host.progress(net, cell) {
                Some((custodian, Progress { promised, awaited, needed })) => {
                    let cause = if *needed > 0 { Cause::Voters } else { Cause::Promised };
                    (cause, *needed, awaited.clone(), Some(Thaw { custodian, promised: promised.len() as u32 }))
                }
                None if matches!(cause, Cause::Unknown | Cause::Queued | Cause::Lost)
                    && self.may_wait_for_a_fork(cell) =>
                {
                    (Cause::TwoHistories, 0, Vec::new(), None)
                }
                None if cause == Cause::Unknown && self.is_isolated(cell) => (Cause::Isolated, 0, absent, None),
                None => (cause, needed, absent, None),
            };
            let mut absent: Vec<_> = absent.into_iter().map(|peer| self.friends.get(peer)).collect();
            absent.sort_by_key(|friend| (Reverse(friend.last_seen), friend.peer));
            let is_alike = |it: &Waiting| (it.cause, it.needed, &it.absent, it.thaw) == (cause, needed, &absent, thaw);
            match all.iter().position(is_alike) {
                Some(at) => all[at].cells.push(cell),
                None if all.len() == MAX_TOLD => {}
                None => {
                    let stops_play = Some(cell) == own_cell;
                    all.push(Waiting { cells: vec![cell], stops_play, cause, needed, absent, thaw })
                }
            }
        }
        all
    }

    /// Whether something may turn out to be stalled within [`OVERDUE`](crate::sizes::OVERDUE).
    pub(super) fn is_unsettled(&self) -> bool {
        self.player.hold(&self.env).is_some()
            || self.host.adrift().any(|(cell, config)| !self.has_gone_on(cell, config))
    }

    /// Has the custodians asked about the cell that the player waits for, which this peer need not host.
    pub(super) fn watch_awaited(&mut self) {
        self.stall_of_player().inspect(|(cell, _)| self.host.watch_thaw(self.env.net.now, *cell));
    }

    /// Whether the cell is known to have a later configuration and a coordinator, so that only our replica is left
    /// behind.
    fn has_gone_on(&self, cell: CellId, config: Index) -> bool {
        let hint = self.env.routes.hint(cell).filter(|hint| hint.config > config);
        hint.and_then(|hint| hint.coordinator).is_some_and(|it| is_online(&self.env.net, it.id))
    }

    fn stall_of_player(&self) -> Option<(CellId, Stall)> {
        let Hold { cell, barred, is_unanswered, is_overdue, ways, remembered } = self.player.hold(&self.env)?;
        if let Some(cause) = barred {
            return Some((cell, Stall::of(cause)));
        }
        let own = is_unanswered.then(|| self.stall_on_the_way_to(cell, remembered)).flatten();
        if !is_overdue || own.as_ref().is_some_and(|(_, stall)| stall.cause != Cause::Unknown) {
            return own;
        }
        let other = ways.iter().find_map(|&way| self.stall_on_the_way_to(way, &[]));
        other.or(own).or(Some((cell, Stall::of(Cause::Unknown))))
    }

    /// Whether the cell is hosted only by others, of whom nobody is heard.
    fn is_isolated(&self, cell: CellId) -> bool {
        let net = &self.env.net;
        let known = net.overlay.closest(overlay::Key::of_peer(net.me.id), net.overlay.len());
        self.host.hint(net, cell).is_none() && !known.iter().any(|it| is_online(net, it.id))
    }

    /// An alarm stays until the peer stops, also for the history that goes on.
    fn may_wait_for_a_fork(&self, cell: CellId) -> bool {
        self.env.has_forked(cell) && !self.host.is_led(cell)
    }

    /// A cell that the player could not sail to, and that nobody has handed back since a loss.
    fn stall_of_destination(&self) -> Option<(CellId, Stall)> {
        let (net, cell) = (&self.env.net, self.player.unreached()?);
        let is_led = self.env.routes.coordinator(cell).is_some_and(|it| is_online(net, it.id));
        let is_missed = !is_led && self.host.has_missed(&self.env, cell);
        Some(cell).zip(is_missed.then(|| self.guess(self.friends.absent(net))).flatten())
    }

    /// That of the cell, or else of the ancestor that would have to give birth to it.
    fn stall_on_the_way_to(&self, awaited: CellId, remembered: &[PeerId]) -> Option<(CellId, Stall)> {
        let (net, routes) = (&self.env.net, &self.env.routes);
        for cell in std::iter::successors(Some(awaited), |&cell| tree::parent(cell)) {
            let (own, hint) = (self.host.hint(net, cell), routes.hint(cell).filter(|hint| !hint.voters.is_empty()));
            let latest = own.iter().chain(hint).map(|hint| hint.config).max();
            let accounts = routes.stall(net.now, cell).cloned().into_iter().chain(self.host.stall(net, cell));
            let best = accounts.filter(|it| Some(it.config) >= latest).max_by_key(Stall::weight);
            let stall = match hint {
                _ if best.is_some() || own.is_some_and(|own| Some(own.config) == latest) => best,
                Some(hint) if hint.coordinator.is_some_and(|it| is_online(net, it.id)) && !hint.is_stranded() => None,
                Some(hint) => self.guess(hint.voters.iter().map(|voter| voter.id).collect()),
                // We have no replica, so if we were among them we have given up that seat.
                None if cell == awaited && !remembered.is_empty() => {
                    self.guess(remembered.iter().copied().filter(|&it| it != net.me.id).collect())
                }
                None => continue,
            };
            return Some(cell).zip(stall);
        }
        None
    }

    /// No member has said what the cell lacks. Its votes may since have gone to any one of those that it is known to have had.
    fn guess(&self, voters: Vec<PeerId>) -> Option<Stall> {
        let absent: Vec<_> = voters.iter().copied().filter(|&voter| !is_online(&self.env.net, voter)).collect();
        let stall = Stall { needed: absent.len() as u32, absent, ..Stall::of(Cause::FormerVoters) };
        (stall.needed > 0 && 2 * stall.absent.len() >= voters.len()).then_some(stall)
    }
}
