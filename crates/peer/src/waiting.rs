//! For whom cells wait, as far as this peer knows.

use std::cmp::Reverse;

use protocol::{Thaw, Waiting};
use wire::{CellId, PeerId};

use crate::Peer;
use crate::cell::{Progress, tree};
use crate::friends::is_online;

/// A person can act on no more. The player's own comes first.
const MAX_TOLD: usize = 8;

/// A group that has no coordinator, and whether this peer's own vote counts in it just now.
pub(crate) struct Stalled {
    pub cell: CellId,
    pub voters: Vec<PeerId>,
    pub is_confirmed: bool,
    /// For longer than an election takes, so that a majority that is online is evidently not enough.
    pub is_overdue: bool,
}

impl Peer {
    /// Cells that wait for the same peers are told of together.
    pub(crate) fn waiting(&self) -> Vec<Waiting> {
        let (net, own) = (&self.env.net, self.awaited_by_player());
        let own_cell = own.as_ref().map(|own| own.cell);
        let hosted = self.host.stalled(net).filter(|stalled| Some(stalled.cell) != own_cell);
        let mut all = Vec::<Waiting>::new();
        for Stalled { cell, voters, is_confirmed, is_overdue } in own.into_iter().chain(hosted) {
            let (online, absent): (Vec<_>, Vec<_>) = voters.iter().partition(|&&voter| is_online(net, voter));
            let counted = online.iter().filter(|&&voter| is_confirmed || voter != net.me.id).count();
            let lacking = (voters.len() / 2 + 1).saturating_sub(counted);
            let needed = lacking.max(is_overdue.into()).min(absent.len()) as u32;
            let (needed, absent, thaw) = match self.host.progress(net.now, cell) {
                Some((custodian, Progress { promised, awaited, needed })) => {
                    (*needed, awaited.clone(), Some(Thaw { custodian, promised: promised.len() as u32 }))
                }
                None => (needed, absent, None),
            };
            let mut absent: Vec<_> = absent.into_iter().map(|peer| self.friends.get(peer)).collect();
            absent.sort_by_key(|friend| (Reverse(friend.last_seen), friend.peer));
            match all.iter().position(|told| told.needed == needed && told.absent == absent && told.thaw == thaw) {
                Some(at) => all[at].cells.push(cell),
                None if needed == 0 || all.len() == MAX_TOLD => {}
                None => {
                    all.push(Waiting { cells: vec![cell], stops_play: Some(cell) == own_cell, needed, absent, thaw })
                }
            }
        }
        all
    }

    /// Has the custodians asked about the cell that the player waits for, which this peer need not host.
    pub(crate) fn watch_awaited(&mut self) {
        self.awaited_by_player().inspect(|awaited| self.host.watch_thaw(self.env.net.now, awaited.cell));
    }

    /// The cell that the player cannot get into, or else the ancestor that would have to give birth to it.
    fn awaited_by_player(&self) -> Option<Stalled> {
        let (net, routes) = (&self.env.net, &self.env.routes);
        let (awaited, remembered) = self.player.awaited(&self.env)?;
        std::iter::successors(Some(awaited), |&cell| tree::parent(cell)).find_map(|cell| {
            let (own, told) = (self.host.hint(net, cell), routes.hint(cell).filter(|hint| !hint.voters.is_empty()));
            let voters = match (own, told) {
                (Some(own), told) if told.is_none_or(|told| told.roster <= own.roster) => {
                    return Some(self.host.stalled(net).find(|stalled| stalled.cell == cell));
                }
                (_, Some(told)) => told.voters.iter().map(|voter| voter.id).collect(),
                // We have no replica, so if we were among them we have given up that seat.
                (_, None) => {
                    remembered.filter(|_| cell == awaited)?.iter().copied().filter(|&it| it != net.me.id).collect()
                }
            };
            Some(Some(Stalled { cell, voters, is_confirmed: true, is_overdue: false }))
        })?
    }
}
