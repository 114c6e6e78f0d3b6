//! A cell's committed side of moderation: interventions in any cell, and in one of them the moderators' inbox.
//!
//! The cell's own last order says who is a moderator, so every replica judges a signature alike.

use game::Breach;
use protocol::{Inbox, MAX_REPORT, Newcomer, PlayerReport};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Identity, PlayerId, Signature, World, encode, printable};

use super::{Filing, MAX_LABEL, Setting, State};

const SIGNED: &str = "driftmoor moderation";
/// Each of the two lists is then about 300 KB of the cell's checkpoint.
const MAX_REPORTS: usize = 512;
const MAX_NEWCOMERS: usize = 4096;
/// Open at once, so that it takes a hundred keys to fill the inbox.
const MAX_REPORTS_OF_ONE: usize = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Matter {
    /// It is open to every player.
    Report {
        player: PlayerId,
        cell: Option<CellId>,
        text: String,
    },
    /// Takes these out of the inbox.
    Resolve {
        reports: Vec<u32>,
        newcomers: Vec<PlayerId>,
    },
    Intervene(Bytes),
    /// For the root to hold. Anybody may file an expulsion, and a moderator keys and its own pages.
    File(Vec<Filing>),
    /// An intervention that erases this player's name. The cell's invites and inbox lose it too.
    EraseName(Bytes, PlayerId),
}

/// Signed for one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub matter: Matter,
    /// The same in every copy of one request.
    nonce: u64,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Declined {
    Breach(Breach),
    NoModerator,
    Malformed,
    InboxFull,
    TooManyReports,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredInbox {
    pub contents: Inbox,
    pub last_number: u32,
}

impl Submission {
    pub fn signed(sender: &Identity, world: &World, cell: CellId, matter: Matter, nonce: u64) -> Self {
        Self { signature: sender.sign(SIGNED, &encode(&(world, cell, &matter, nonce))), matter, nonce }
    }

    pub fn is_from(&self, sender: PlayerId, world: &World, cell: CellId) -> bool {
        sender.signed(SIGNED, &encode(&(world, cell, &self.matter, self.nonce)), &self.signature)
    }

    pub fn is_intervention(&self) -> bool {
        matches!(self.matter, Matter::Intervene(_) | Matter::EraseName(..))
    }

    /// Whether it is about the inbox, which is in no copy.
    pub fn is_private(&self) -> bool {
        matches!(self.matter, Matter::Report { .. } | Matter::Resolve { .. })
    }
}

impl StoredInbox {
    /// Whether this newcomer is listed. `None` if it could be.
    pub fn lists(&self, player: PlayerId) -> Option<bool> {
        let is_listed = self.contents.newcomers.iter().any(|it| it.player == player);
        (is_listed || self.contents.newcomers.len() >= MAX_NEWCOMERS).then_some(is_listed)
    }

    pub(super) fn list(&mut self, player: PlayerId, name: &str, since: u32) -> bool {
        self.lists(player).unwrap_or_else(|| {
            let name = name[..name.floor_char_boundary(MAX_LABEL)].replace(|c| !printable(c), "");
            self.contents.newcomers.push(Newcomer { player, name, since });
            true
        })
    }
}

impl State {
    pub fn is_moderator(&self, world: &World, key: PlayerId) -> bool {
        self.order().map_or_else(|| world.is_founder(key), |order| order.staff().includes(key))
    }

    /// What would come of a report or a filing that would change nothing. A repeat is one.
    pub fn foregone(&self, from: PlayerId, matter: &Matter) -> Option<Result<(), Declined>> {
        if let Matter::File(filings) = matter {
            return filings.iter().all(|it| self.additions.rulings.has(it)).then_some(Ok(()));
        }
        let (Matter::Report { player, text, .. }, reports) = (matter, &self.inbox.contents.reports) else {
            return None;
        };
        let own = || reports.iter().filter(|it| it.by == from);
        if text.len() > MAX_REPORT || !text.chars().all(printable) {
            Some(Err(Declined::Malformed))
        } else if own().any(|it| (&it.player, &it.text) == (player, text)) {
            Some(Ok(()))
        } else if own().count() >= MAX_REPORTS_OF_ONE {
            Some(Err(Declined::TooManyReports))
        } else {
            (reports.len() >= MAX_REPORTS).then_some(Err(Declined::InboxFull))
        }
    }

    pub(super) fn moderate(
        &mut self,
        setting: &mut Setting,
        by: PlayerId,
        date: u32,
        submission: Submission,
    ) -> Result<(), Declined> {
        if !submission.is_from(by, setting.world, self.id()) {
            return Err(Declined::Malformed);
        }
        match submission.matter {
            ref matter if let Some(result) = self.foregone(by, matter) => return result,
            Matter::Report { player, cell, text } => {
                let number = self.inbox.last_number.wrapping_add(1);
                self.inbox.contents.reports.push(PlayerReport { number, date, by, player, cell, text });
                self.inbox.last_number = number;
            }
            Matter::File(filings) => {
                let is_own = |it: &Filing| it.page().is_none_or(|page| page.by == by);
                let is_moderator = self.is_moderator(setting.world, by);
                if !filings.iter().all(|it| it.is_expulsion() || is_moderator && is_own(it)) {
                    return Err(Declined::NoModerator);
                }
                self.additions.rulings.take(by, filings);
            }
            _ if !self.is_moderator(setting.world, by) => return Err(Declined::NoModerator),
            Matter::Resolve { reports, newcomers } => {
                self.inbox.contents.reports.retain(|it| !reports.contains(&it.number));
                let newcomers = wire::Set::from_iter(newcomers);
                self.inbox.contents.newcomers.retain(|it| !newcomers.contains(&it.player));
            }
            Matter::Intervene(action) => return self.intervene(setting, by, &submission.signature, &action),
            Matter::EraseName(action, player) => {
                self.invites.erase_name(player);
                for newcomer in self.inbox.contents.newcomers.iter_mut().filter(|it| it.player == player) {
                    newcomer.name.clear();
                }
                return self.intervene(setting, by, &submission.signature, &action);
            }
        }
        Ok(())
    }

    fn intervene(
        &mut self,
        setting: &mut Setting,
        by: PlayerId,
        signature: &Signature,
        action: &[u8],
    ) -> Result<(), Declined> {
        let mut postmarks = std::mem::take(&mut self.postmarks);
        let intervene = || self.play(setting, None, |game, effects| game.intervene(action, effects)).err();
        let breach = postmarks.once_for(by, &encode(signature), intervene);
        self.postmarks = postmarks;
        breach.map_or(Ok(()), |it| Err(Declined::Breach(it)))
    }
}

#[cfg(test)]
mod tests {
    use wire::{Admission, Epoch, Order, OrderTerms, Planted};

    use super::super::{Applied, Instance, redact_checkpoint};
    use super::*;

    fn key(byte: u8) -> Identity {
        Identity::from_secret([byte; 32])
    }

    fn world() -> World {
        World { admission: Admission::Relaxed, ..World::new([1; 32], 2, 2) }.founded_by(key(0).id())
    }

    fn cell() -> State {
        State::new(Instance::create(&rules::Driftmoor, &world(), CellId(0)))
    }

    fn submit(state: &mut State, by: u8, (signer, cell): (u8, u32), matter: Matter) -> Result<(), Declined> {
        let (world, out) = (&world(), &mut Applied::default());
        let submission = Submission::signed(&key(signer), world, CellId(cell), matter, 0);
        state.moderate(
            &mut Setting { world, planted: Planted::default(), epoch: Epoch(1), out },
            key(by).id(),
            0,
            submission,
        )
    }

    fn appoint(state: &mut State, moderator: u8) {
        let mut terms = OrderTerms::first(rules::id());
        terms.charter.moderators.push(key(moderator).id());
        state.inherit_order(Order::sign(&key(0), &world(), None, terms));
    }

    #[test]
    fn a_replica_heeds_only_what_a_moderator_has_signed_for_its_own_cell() {
        let mut state = cell();
        appoint(&mut state, 1);
        let resolve =
            |(by, signed)| submit(&mut state, by, signed, Matter::Resolve { reports: vec![1], newcomers: Vec::new() });
        let results = [(1, (1, 0)), (2, (2, 0)), (1, (2, 0)), (1, (1, 1))].map(resolve);
        assert_eq!(results, [Ok(()), Err(Declined::NoModerator), Err(Declined::Malformed), Err(Declined::Malformed)]);
    }

    #[test]
    fn the_inbox_is_bounded_outlasts_a_checkpoint_and_is_in_no_copy() {
        let mut state = cell();
        let mut report = |by, number: usize| {
            let text = format!("{number:MAX_REPORT$}");
            submit(&mut state, by, (by, 0), Matter::Report { player: key(9).id(), cell: None, text })
        };
        assert!([0, 1, 2, 3, 4, 4].into_iter().all(|number| report(0, number).is_ok()));
        assert_eq!(report(0, 5), Err(Declined::TooManyReports));
        assert!((5..MAX_REPORTS).all(|number| report((number / 5) as u8, number).is_ok()));
        assert_eq!(report(200, 0), Err(Declined::InboxFull));
        let mut list =
            |number: &usize| state.inbox.list(wire::PeerId(wire::Hash::of(&encode(number)).0), &"é".repeat(99), 0);
        assert_eq!((0..5000).filter(&mut list).count(), MAX_NEWCOMERS);

        for _without_and_with_an_order in 0..2 {
            let (bytes, chunks) = state.checkpoint();
            assert!(bytes.len() < 700 << 10);
            let saved = group::LogSnapshot::first(group::Configuration::of_voters(&[]), bytes, chunks).checkpoint;
            let [copy, own] =
                [redact_checkpoint(&saved).unwrap(), saved].map(|it| State::load(&rules::Driftmoor, &it).unwrap());
            assert!(own.inbox == state.inbox && copy.inbox == StoredInbox::default());
            assert_eq!([own.rank(), copy.rank()], [state.rank(); 2]);
            appoint(&mut state, 1);
        }
    }
}
