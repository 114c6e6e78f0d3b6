//! The restart rule: a disk cannot show that it is not an old backup, so the other voters must.
//!
//! An unconfirmed member neither votes nor acknowledges. It draws a new *incarnation* and asks the others for the tips
//! of their logs. Whatever it once helped to commit or elect is known to a majority, hence to one of any majority made
//! up of *other* voters. Once those have answered, it adopts the best log and the highest epoch among them.
//!
//! That leaves what was in flight. An acknowledgment from its former incarnation may sit at a coordinator, waiting for
//! a majority that none of the answers could know of yet. So each answerer records the new incarnation first, and every
//! message carries the incarnations that its sender knows. That majority would include an answerer, so the coordinator
//! hears of the new incarnation in time, and discards what the old one said. The same fences off a twin that runs under
//! the same key.
//!
//! That holds only if the others remember. One whose own disk is known to be a copy gives its log, but is no *witness*
//! until it has been confirmed itself.
//!
//! One that has merely rebooted is a witness, or no group would come back from a power cut. Where so many have that they may all
//! have forgotten an entry, the voters that are in reach get a [last call](last_call).
//!
//! A bare majority has too few others for that. There the disk's owner may give their word that it is no old copy, and the
//! member then counts itself among those who have answered. A true word is as good as a mark, and nothing can check it.
//!
//! A lone voter has no others at all, and the one other of an [unsettled](Configuration::unsettled) pair may not know
//! enough, unless the third voter that they had answers too. Such a member waits until its peer has *polled* everybody
//! whom it remembers. It then goes on only if nothing casts [`Doubt`] on its disk. Meanwhile it takes any later log
//! that a learner has.
//!
//! A mark shows that a disk is as its machine left it, not that no copy has run elsewhere. Among three voters the others'
//! incarnations tell. One or two may all be such originals, so they poll before they stand even with a mark. Without
//! one, either of two also polls before it is a witness for the other.
//!
//! A later entry shows nothing against a mark where the others could have committed it by themselves. The member then
//! *catches up*: it takes their log as an unconfirmed one does, but in the incarnation that it had, so that any copy's
//! is still the later. If a poll then finds nothing beyond that log, it counts itself. If one does, the mark is lost.
//!
//! One of two voters that a doubted twin unseats goes on if the other has logged nothing since, for then the twin has saved nothing.
//! A doubted disk's incarnation *leaps* ahead, so that an original which has only rebooted is sure to hear of it.
//! A change that would leave a member the only voter is dropped if the other confirms the member without it, since a twin may have it too.
//!
//! `crates/models` checks the rule, and that it fails without each of its parts.

mod answers;
mod doubt;
mod hearsay;
mod incarnations;
mod last_call;
mod pacing;
mod withholding;

use serde::{Deserialize, Serialize};
use wire::{Index, MemberId, PeerId, Time};

use self::answers::Answer;
pub use self::doubt::{Act, Doubt};
pub use self::hearsay::Refutation;
pub(crate) use self::incarnations::{Incarnations, PlacedIncarnation};
pub use self::last_call::Hearing;
use self::last_call::LastCall;
pub(crate) use self::pacing::NewsDebts;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::records::Repute;
use crate::{Configuration, Group};

pub(crate) struct Confirmation {
    pub since: Time,
    pub wake: Time,
    answers: Vec<Answer>,
    has_asked: bool,
    last_call: LastCall,
    /// Whose log we have asked for, and until when.
    fetching: Option<(MemberId, Time)>,
    doubt: Doubt,
    /// It is not written down, and lasts only until the next start.
    has_word: bool,
    /// The word was given while the disk was [`Doubt::Contested`].
    overrules_hearsay: bool,
    /// Where the log ended before it took anybody else's, if nothing beyond that could be committed without it.
    own_end: Option<Index>,
    /// The other voters have answered, and are too few, or too few of them are witnesses.
    needs_poll: bool,
    /// Only while nothing is known against the disk.
    mark: Option<CatchUp>,
    /// Where the log ended when a doubted twin took its seat as one of two, if nothing else is known against it.
    unseated_at: Option<Tip>,
}

/// Of a member that is catching up.
#[derive(Clone, Copy)]
struct CatchUp {
    /// It has the best log of a majority that includes itself.
    is_level: bool,
    /// The poll that is under way has shown an entry that it lacked.
    was_behind: bool,
}

/// What an unconfirmed member says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskClaim {
    Unproven,
    /// By it, the member counts itself.
    OwnersWord,
    /// It is no witness.
    Doubted,
}

impl Confirmation {
    pub fn hurry(&mut self) {
        self.wake = self.since;
    }

    fn is_said_current(&self) -> bool {
        self.has_word && self.doubt == Doubt::Unproven
    }
}

impl Group {
    /// Stops acting as a member, and begins a new incarnation.
    pub(crate) fn unconfirm(&mut self, now: Time) {
        self.withdraw(now, None);
        self.begin_incarnation();
    }

    /// The same for one that has a mark, and so keeps its incarnation.
    pub(crate) fn catch_up(&mut self, now: Time) {
        self.withdraw(now, Some(CatchUp { is_level: false, was_behind: false }));
    }

    fn withdraw(&mut self, now: Time, mark: Option<CatchUp>) {
        let is_needed = self.configs().iter().all(|config| config.has_needed(self.me));
        let own_end = self.own_end().or(is_needed.then(|| self.node.last_index()));
        self.awaits_poll = false;
        self.renunciation.iter_mut().for_each(|it| it.begin_anew());
        self.step_down();
        self.node.set_leader(None);
        // What Raft has yet to say would go out under the new incarnation.
        self.node.drop_unsent();
        self.track_role(now);
        let since = self.adrift_since().unwrap_or(now);
        let confirmation = Confirmation {
            since,
            wake: now,
            answers: Vec::new(),
            has_asked: false,
            last_call: LastCall::default(),
            fetching: None,
            doubt: Doubt::Unproven,
            has_word: false,
            overrules_hearsay: false,
            own_end,
            needs_poll: false,
            mark,
            unseated_at: None,
        };
        self.phase = Phase::Unconfirmed(Box::new(confirmation));
    }

    pub(crate) fn has_owners_word(&self) -> bool {
        matches!(&self.phase, Phase::Unconfirmed(confirmation) if confirmation.is_said_current())
    }

    /// `None` once the member is confirmed.
    pub(crate) fn disk_claim(&self) -> Option<DiskClaim> {
        self.doubt().map(|doubt| match doubt {
            _ if self.has_owners_word() => DiskClaim::OwnersWord,
            Doubt::Unproven => DiskClaim::Unproven,
            Doubt::Contested | Doubt::Copied | Doubt::Outdated => DiskClaim::Doubted,
        })
    }

    fn confirm(&self) -> Body {
        Body::Confirm { disk: self.disk_claim().unwrap_or(DiskClaim::Unproven) }
    }

    /// Takes evidence against the disk. Unless it is hearsay, it stands until the member is confirmed.
    pub fn doubt_disk(&mut self, doubt: Doubt) {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        let is_first_doubt = confirmation.doubt == Doubt::Unproven && doubt > Doubt::Unproven;
        confirmation.doubt = confirmation.doubt.max(doubt);
        confirmation.unseated_at.take_if(|_| doubt > Doubt::Unproven);
        if doubt > Doubt::Unproven && confirmation.mark.take().is_some() {
            // Those who have answered have yet to record the new incarnation.
            confirmation.answers.clear();
            confirmation.hurry();
            self.begin_incarnation();
            self.leap_ahead();
        } else if is_first_doubt && !confirmation.has_asked && confirmation.answers.is_empty() {
            self.leap_ahead();
        }
    }

    /// `None` once the member is confirmed.
    pub fn doubt(&self) -> Option<Doubt> {
        if let Phase::Unconfirmed(confirmation) = &self.phase { Some(confirmation.doubt) } else { None }
    }

    /// Whether it waits for [`on_polled`](Self::on_polled). If so, and if its disk is current, nobody knows of a
    /// committed entry beyond its log.
    pub fn needs_poll(&self) -> bool {
        self.awaits_poll || matches!(&self.phase, Phase::Unconfirmed(it) if it.needs_poll || it.mark.is_some())
    }

    /// Of an unconfirmed member that its group needs. If its disk is current, no later entry is committed, whatever log it has
    /// taken meanwhile.
    pub fn own_end(&self) -> Option<Index> {
        if let Phase::Unconfirmed(confirmation) = &self.phase { confirmation.own_end } else { None }
    }

    /// Whether it is unconfirmed for want of a mark, and nothing is known against its disk.
    pub fn has_only_rebooted(&self) -> bool {
        self.repute() == Repute::Unconfirmed(Doubt::Unproven)
    }

    pub fn votes_alone(&self) -> bool {
        self.configs().iter().all(|config| config.has_only(self.me))
    }

    /// For a replica that has just been read from disk. It has no effect where the others could go on without it.
    pub fn await_poll(&mut self) {
        let (configs, is_needed) = (self.configs(), |config: &Configuration| config.depends_on(self.me));
        self.awaits_poll = match self.doubt() {
            None => configs.iter().any(is_needed),
            // One of an unsettled pair polls once it has its answers.
            Some(_) => configs[0].voters().count() == 2 && configs.iter().all(|it| is_needed(it) && !it.unsettled),
        };
        // A lone voter needs no answers, so it need not wait for its turn to ask for them.
        if self.votes_alone()
            && let Phase::Unconfirmed(confirmation) = &mut self.phase
        {
            confirmation.needs_poll = true;
        }
    }

    /// Somebody tells of an entry beyond this log. Returns whether the disk is old if that is true. If not, the others may
    /// have committed it by themselves, and only this replica has to hear from them.
    pub fn on_later_entry(&mut self, now: Time) -> bool {
        let is_catching_up = matches!(&self.phase, Phase::Unconfirmed(it) if it.mark.is_some() && !it.needs_poll);
        let has_yet_to_hear = self.awaits_poll || is_catching_up;
        // A demoted third may not know that it is, and go on with the other at any time.
        let may_be_passed =
            |config: &Configuration| config.unsettled && (has_yet_to_hear || config.demoted().is_some());
        let is_old =
            self.own_end().is_some() || self.configs().iter().all(|it| it.depends_on(self.me) && !may_be_passed(it));
        if !is_old && self.awaits_poll && self.doubt().is_none() {
            self.catch_up(now);
        }
        if let Phase::Unconfirmed(confirmation) = &mut self.phase
            && let Some(mark) = confirmation.mark.as_mut().filter(|_| !is_old && !confirmation.needs_poll)
        {
            mark.was_behind = true;
            if mark.is_level {
                self.unconfirm(now);
            }
        } else {
            self.doubt_disk(Doubt::Contested);
            self.discount_mark(now);
        }
        self.seek_proof_of_age(None);
        is_old
    }

    /// A later copy of the disk may have run, so a replica that has yet to take part must be confirmed first.
    pub fn discount_mark(&mut self, now: Time) {
        if self.awaits_poll && self.doubt().is_none() {
            self.unconfirm(now);
        }
    }

    /// The same for one that went on because a poll had found nothing, unless it has other voters by now.
    pub fn stop_if_alone(&mut self, now: Time) {
        if self.doubt().is_none() && self.config().has_only(self.me) {
            self.unconfirm(now);
        }
    }

    /// Everybody in reach has been asked, and whatever they knew has been passed to [`doubt_disk`](Self::doubt_disk).
    pub fn on_polled(&mut self, now: Time) {
        self.awaits_poll = false;
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        let was_behind = confirmation.mark.as_mut().is_some_and(|mark| std::mem::take(&mut mark.was_behind));
        self.weigh_answers(now, !was_behind);
    }

    /// `peer` is polling, with a log that is behind ours. If it is a member, this shows it whom to catch up from.
    pub fn call_back(&mut self, peer: PeerId) {
        if let Some(member) = self.config().on_peer(peer) {
            self.tell(member.id, Body::ProbeCoordinator { committed: self.committed() });
        }
    }

    pub(crate) fn repute(&self) -> Repute {
        match &self.phase {
            Phase::Unconfirmed(confirmation) if confirmation.mark.is_some() => Repute::CatchingUp,
            Phase::Unconfirmed(it) => {
                it.unseated_at.map_or(Repute::Unconfirmed(it.doubt), |at| Repute::Unseated(it.doubt, at))
            }
            _ => Repute::Confirmed,
        }
    }
}
