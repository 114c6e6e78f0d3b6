//! What a peer knows of who has been admitted: its own lineage, those that others have shown it, expulsions and bans.
//!
//! A lineage is some 200 bytes for each invite between its peer and the founder, so it is no part of the handshake. Most
//! connections carry one lookup, and a crowd's coordinator answers hundreds at once. A peer shows its lineage just ahead of
//! the first message that needs it, and again whenever it is asked.

pub(crate) mod bans;
mod expulsions;
#[cfg(test)]
pub(crate) mod family;
#[cfg(test)]
mod histories;
mod introductions;
mod standing;
mod tree;

use std::collections::BTreeSet;
use std::time::Duration;

use wire::{Bytes, Chain, Lineage, Map, PeerId, Screening, Staff, Time, World, decode};

pub(crate) use self::bans::Bans;
#[cfg(test)]
pub(crate) use self::expulsions::StoredExpulsions;
pub(crate) use self::expulsions::{Entrant, Expulsions, Scope};
pub(crate) use self::introductions::{INTRODUCED, Introductions};

/// As many as a peer can have links.
const MAX_ACQUAINTANCES: usize = 8192;
/// So many are never forgotten, so that among friends an absent one can be expelled without asking any cell.
const FEW: usize = 64;
/// Longer than a handshake and a round trip take.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Longer than the gap between two looks at an idle cell.
const WITHHELD: Duration = Duration::from_secs(15);
/// A member who has not shown its approval after so many has none. They are a second apart.
const APPROVAL_REQUESTS: u8 = 5;

#[derive(Default)]
pub(crate) struct Lineages {
    pub own: Option<Lineage>,
    pub expulsions: Expulsions,
    pub bans: Bans,
    pub introductions: Introductions,
    /// This peer's id, if that is not its player's key.
    pub as_visitor: Option<PeerId>,
    /// By peer. A visitor's lineage is under its player's key as well.
    others: Map<PeerId, Acquaintance>,
}

#[derive(Default)]
struct Acquaintance {
    lineage: Option<Lineage>,
    has_seen_ours: bool,
    /// It has restarted since it showed that lineage, and may have been admitted anew.
    may_have_another: bool,
    /// Nothing has happened with it since the last sweep.
    is_idle: bool,
    /// When the present run of asking began, and when it was last asked.
    asked: Option<(Time, Time)>,
    /// How often it has been asked for an approval that is still unknown here.
    unmet_requests: u8,
}

impl Lineages {
    /// From the peer's two records. A founder needs none, since the world names it.
    pub fn load(world: &World, me: PeerId, chain: Option<&Bytes>, expulsions: Option<&Bytes>) -> Self {
        let recorded = || decode::<Chain>(chain?).ok()?.verify(world).filter(|own| own.peer() == me);
        let expulsions = Expulsions::load(world, expulsions.and_then(|all| decode(all).ok()).unwrap_or_default());
        Self { own: Lineage::of_founder(world, me).or_else(recorded), expulsions, ..Self::default() }
    }

    pub fn of(&self, peer: PeerId) -> Option<&Lineage> {
        let own = self.own.as_ref().filter(|own| self.as_visitor.unwrap_or(own.peer()) == peer);
        own.or_else(|| self.others.get(&peer)?.lineage.as_ref())
    }

    /// Those of other players, one for each.
    pub fn known(&self) -> impl Iterator<Item = &Lineage> {
        self.by_peer().filter(|(peer, _)| !peer.is_visitor()).map(|(_, lineage)| lineage)
    }

    /// With the peers at which those players may be reached, visitors' too.
    pub fn by_peer(&self) -> impl Iterator<Item = (PeerId, &Lineage)> {
        self.others.iter().filter_map(|(&peer, it)| Some((peer, it.lineage.as_ref()?)))
    }

    pub fn is_admitted(&self, peer: PeerId) -> bool {
        self.of(peer).is_some_and(|lineage| !self.is_out(lineage) && !self.is_kept_waiting(lineage))
    }

    /// Its approval may only be unknown here, so it is not [out](Self::is_out). A peer that is not in yet knows no approvals,
    /// and must find its way by somebody.
    pub fn is_kept_waiting(&self, lineage: &Lineage) -> bool {
        self.waits(lineage) && self.own.as_ref().is_some_and(|own| own == lineage || !self.waits(own))
    }

    fn waits(&self, lineage: &Lineage) -> bool {
        self.bans.screening_of(lineage) == Screening::Approval
    }

    /// Whether it needs an approval, and has none to show. A peer always holds its own.
    pub fn is_unapproved(&self, peer: PeerId) -> bool {
        let was_asked = || self.others.get(&peer).is_some_and(|it| it.unmet_requests >= APPROVAL_REQUESTS);
        self.of(peer).is_some_and(|it| self.waits(it) && (self.own.as_ref() == Some(it) || was_asked()))
    }

    /// Those who are to be asked for their approvals in this round of chores, of the peers that `matter`.
    pub fn ask_for_approvals(&mut self, matters: impl Fn(PeerId) -> bool) -> Vec<PeerId> {
        let waiting = BTreeSet::from_iter(self.known().filter(|it| self.waits(it)).map(Lineage::peer));
        let mut due = Vec::new();
        for (&peer, Acquaintance { unmet_requests, .. }) in &mut self.others {
            if !waiting.contains(&peer) {
                *unmet_requests = 0;
            } else if *unmet_requests < APPROVAL_REQUESTS && matters(peer) {
                *unmet_requests += 1;
                due.push(peer);
            }
        }
        due
    }

    pub fn screening_of(&self, peer: PeerId) -> Screening {
        self.of(peer).map_or(Screening::None, |it| self.bans.screening_of(it))
    }

    pub fn set_staff(&mut self, staff: Staff) {
        self.bans.set_staff(staff);
        self.disown_stolen_keys();
    }

    /// Returns whether that undoes any expulsion.
    pub fn disown_stolen_keys(&mut self) -> bool {
        let before = self.expulsions.digest();
        self.expulsions.set_disowned(self.bans.stolen_keys());
        self.expulsions.digest() != before
    }

    pub fn may_anybody_be_out(&self) -> bool {
        self.expulsions.digest().is_some() || !self.bans.is_empty()
    }

    /// False of a peer that has yet to show its lineage, unless it has long been asked to. Or an expelled member could keep
    /// its seat by saying nothing.
    pub fn is_expelled(&self, peer: PeerId) -> bool {
        let withholds =
            || self.others.get(&peer).and_then(|it| it.asked).is_some_and(|(from, to)| to - from >= WITHHELD);
        self.may_anybody_be_out() && self.of(peer).map_or_else(withholds, |lineage| self.is_out(lineage))
    }

    pub fn set_own(&mut self, lineage: Lineage) {
        if self.own.replace(lineage) != self.own {
            self.others.values_mut().for_each(|it| it.has_seen_ours = false);
        }
    }

    /// A key that has been invited twice has two, and the last that it showed counts.
    pub fn note(&mut self, lineage: Lineage) {
        let entry = self.entry(lineage.peer());
        (entry.lineage, entry.may_have_another) = (Some(lineage), false);
    }

    /// The same, whichever of its player's peers has shown it. A page's old lineage puts no installed peer out.
    pub fn note_from(&mut self, peer: PeerId, lineage: Lineage) {
        if peer.is_visitor() {
            self.entry(peer).lineage = Some(lineage.clone());
        }
        if !peer.is_visitor() || self.of(lineage.peer()).is_none_or(|known| self.is_out(known)) {
            self.note(lineage);
        }
    }

    /// Whether this peer has restarted, and has shown no lineage since.
    pub fn may_have_another(&self, peer: PeerId) -> bool {
        self.others.get(&peer).is_some_and(|it| it.may_have_another)
    }

    pub fn on_restart(&mut self, peer: PeerId) {
        self.others.entry(peer).and_modify(|it| (it.has_seen_ours, it.may_have_another) = (false, true));
    }

    /// Whether our lineage has yet to be sent to this peer. It is taken to be sent now.
    pub fn should_show(&mut self, to: PeerId) -> bool {
        self.own.is_some() && !std::mem::replace(&mut self.entry(to).has_seen_ours, true)
    }

    /// It has asked for our lineage.
    pub fn has_forgotten_ours(&mut self, peer: PeerId) {
        self.others.entry(peer).and_modify(|it| it.has_seen_ours = false);
    }

    /// Whether it is time to ask this peer for its lineage. It is taken to be asked now.
    pub fn should_ask(&mut self, now: Time, peer: PeerId) -> bool {
        let asked = &mut self.entry(peer).asked;
        let is_due = asked.is_none_or(|(_, last)| now - last >= ASK_AGAIN);
        if is_due {
            *asked = Some((asked.filter(|&(_, last)| now - last < WITHHELD).map_or(now, |(first, _)| first), now));
        }
        is_due
    }

    /// Forgets those with whom nothing has happened since the last call, unless they are still `in_touch`.
    pub fn sweep(&mut self, in_touch: impl Fn(PeerId) -> bool) {
        let stays = |peer, it: &mut Acquaintance| !std::mem::replace(&mut it.is_idle, true) || in_touch(peer);
        // A visitor's peer never comes back.
        self.others.retain(|&peer, it| !peer.is_visitor() || stays(peer, it));
        let visiting = BTreeSet::from_iter(self.by_peer().filter(|it| it.0.is_visitor()).map(|it| it.1.peer()));
        if self.others.keys().filter(|it| !it.is_visitor()).count() > FEW {
            self.others.retain(|&peer, it| peer.is_visitor() || stays(peer, it) || visiting.contains(&peer));
            self.others.shrink_to_fit();
        }
    }

    fn entry(&mut self, peer: PeerId) -> &mut Acquaintance {
        if self.others.len() >= MAX_ACQUAINTANCES && !self.others.contains_key(&peer) {
            // Anybody who is forgotten is asked again, so that costs only a round trip.
            self.others.retain(|_, it| it.lineage.is_some());
            if self.others.len() >= MAX_ACQUAINTANCES * 3 / 4 {
                self.others.clear();
            }
        }
        let entry = self.others.entry(peer).or_default();
        entry.is_idle = false;
        entry
    }
}
