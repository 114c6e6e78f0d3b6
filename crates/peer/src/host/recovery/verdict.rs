//! One verdict for the whole disk: what shows any replica to have gone back stops all that no other voter has confirmed.
//!
//! Evidence comes from [serials](crate::serials), from [polls](super::poll) and from the groups ([`Refutation`]), in any order. A replica that stays behind
//! is shown to be so at every start, while its neighbours may have been confirmed since. So the disk stores how far each has
//! been contradicted *at first hand*, and only what goes further is held against the rest.
//!
//! A replica that catches up can no longer be contradicted. So the disk also stores who has *objected*, and its owner's
//! word counts only once all of those are expelled. `crates/models` checks these rules.
//!
//! Where this replica is not the only voter, another folder of the same key may have stood in for it. Such evidence is only a
//! *charge* until a poll has ended, and is dropped if anybody shows that other folder's serial. A later state of this folder
//! would have told its own. Replicas without a mark are contested all the same, but their owner's word opens them.

use std::collections::{BTreeMap, BTreeSet};

use group::{Act, Doubt, Group, Refutation};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Index, PeerId, Version, decode, encode};

use super::poll::Polling;
use crate::disk::Record;
use crate::env::Env;
use crate::host::Host;
use crate::message::Serial;
use crate::serials::{Finding, MOST_OF_ONE_KEY};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// Of the unconfirmed replicas that have been contradicted at first hand.
    shortfalls: BTreeMap<CellId, Shortfall>,
    /// Unconfirmed seats that were taken back, perhaps from a stale member. What they lack says nothing of the disk.
    taken_back: BTreeSet<CellId>,
    /// Replicas that were contested until their owner's word, and have yet to open.
    vouched_for: BTreeSet<CellId>,
    /// They are kept for as long as any replica is stopped.
    objectors: BTreeSet<PeerId>,
    /// Lone voters that have opened in this run only because a poll found nothing.
    #[serde(skip)]
    unchallenged: BTreeSet<CellId>,
    /// Those that nothing but a later state of this folder can have gone on with.
    #[serde(skip)]
    alone_at_start: BTreeSet<CellId>,
    /// It has a record of its own.
    #[serde(skip)]
    charge: Option<Charge>,
    #[serde(skip)]
    knows_another_folder: bool,
    #[serde(skip)]
    has_changed: bool,
}

/// What some evidence comes to, if it is this folder's doing.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Charge {
    doubt: Doubt,
    objectors: BTreeSet<PeerId>,
    /// If not, it counts only against the replicas that it has stopped before.
    is_news: bool,
}

/// How far a cell is said to have got without its replica here.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shortfall {
    pub index: Index,
    pub version: Version,
}

impl Verdict {
    pub fn note_taken_back(&mut self, cell: CellId) {
        self.has_changed |= self.taken_back.insert(cell);
    }

    pub fn is_taken_back(&self, cell: CellId) -> bool {
        self.taken_back.contains(&cell)
    }

    pub fn note_unchallenged(&mut self, cell: CellId) {
        self.unchallenged.insert(cell);
    }

    pub(super) fn has_a_charge(&self) -> bool {
        self.charge.is_some()
    }

    /// The cell's replica has been confirmed, or is gone.
    pub fn acquit(&mut self, cell: CellId) {
        self.has_changed |=
            self.shortfalls.remove(&cell).is_some() | self.taken_back.remove(&cell) | self.vouched_for.remove(&cell);
    }

    /// Returns whether it goes further than what was known.
    fn extend(&mut self, cell: CellId, told: Shortfall) -> bool {
        let known = self.shortfalls.entry(cell).or_default();
        let both = Shortfall { index: known.index.max(told.index), version: known.version.max(told.version) };
        let is_news = std::mem::replace(known, both) != both;
        self.has_changed |= is_news;
        is_news
    }
}

impl Host {
    /// After the replicas.
    pub fn load_verdict(&mut self, verdict: Option<&Bytes>, charge: Option<&Bytes>) {
        self.verdict = verdict.and_then(|it| decode(it).ok()).unwrap_or_default();
        self.verdict.charge = charge.and_then(|it| decode(it).ok()).flatten();
        let alone = self.replicas.values().filter(|it| it.group.votes_alone() && it.group.may(Act::OpenAlone));
        self.verdict.alone_at_start = alone.map(|it| it.cell).collect();
        if self.verdict.has_a_charge() {
            self.polling.want();
        }
    }

    pub fn on_serials_shown(&mut self, env: &mut Env, witness: PeerId, serials: &[Serial]) {
        for &serial in serials.iter().take(MOST_OF_ONE_KEY) {
            let against = |is_news| Charge { doubt: Doubt::Contested, objectors: [witness].into(), is_news };
            match env.serial.judge(&env.net, serial) {
                Finding::Later => {
                    tracing::info!(?witness, "a later state of this folder has run");
                    env.serial.take_a_new_id(&mut env.disk);
                    self.convict(env, against(true));
                    self.press_charge(env);
                }
                Finding::KnownLater if !self.verdict.objectors.is_empty() => self.convict(env, against(false)),
                Finding::OtherFolder => self.verdict.knows_another_folder = true,
                Finding::KnownLater | Finding::Nothing => {}
            }
        }
    }

    /// Takes what the cell's group has found out. That reaches the disk with the log that the group has taken for it.
    pub(in crate::host) fn hear_refutations(&mut self, env: &mut Env, cell: CellId, refutations: Vec<Refutation>) {
        let up_to = |index| Shortfall { index, ..Shortfall::default() };
        for refutation in refutations {
            tracing::debug!(%cell, ?refutation, "this disk seems to be old");
            match refutation {
                Refutation::Signature(index) => self.on_shortfall(env, cell, up_to(index), None),
                Refutation::Log(holder, index) => self.on_shortfall(env, cell, up_to(index), Some(holder)),
                Refutation::Incarnation(objector) => {
                    let objectors = objector.into_iter().collect();
                    self.charge(env, cell, Charge { doubt: Doubt::Contested, objectors, is_news: true })
                }
            }
        }
    }

    /// With no `objector`, the disk's own signature proves it.
    pub(super) fn on_shortfall(&mut self, env: &mut Env, cell: CellId, told: Shortfall, objector: Option<PeerId>) {
        if self.verdict.is_taken_back(cell) {
            return;
        }
        let doubt = if objector.is_some() { Doubt::Contested } else { Doubt::Outdated };
        let is_news = self.verdict.extend(cell, told);
        self.charge(env, cell, Charge { doubt, objectors: objector.into_iter().collect(), is_news });
    }

    fn charge(&mut self, env: &mut Env, cell: CellId, mut charge: Charge) {
        if self.verdict.alone_at_start.contains(&cell) || !self.verdict.objectors.is_empty() {
            return self.convict(env, charge);
        }
        let earlier = self.verdict.charge.take();
        if charge.is_news {
            self.touch_where(|it| it.group.has_only_rebooted(), |it| it.group.doubt_disk(Doubt::Contested));
            self.seats.revise_doubts(env, |held| held.max(Doubt::Contested));
            if earlier.as_ref().is_none_or(|it| !it.is_news) {
                self.polling.prolong();
            }
        }
        self.polling.want();
        if let Some(earlier) = &earlier {
            (charge.doubt, charge.is_news) = (charge.doubt.max(earlier.doubt), charge.is_news || earlier.is_news);
            charge.objectors.extend(&earlier.objectors);
        }
        // Old evidence comes again at each poll.
        if charge.is_news && earlier.as_ref() != Some(&charge) {
            env.disk.put_casually(Record::Charge, encode(&Some(&charge)));
            env.disk.hurry();
        }
        self.verdict.charge = Some(charge);
    }

    /// All who could show another folder's serial have had their time, or the disk has been found to be old anyway.
    pub(super) fn press_charge(&mut self, env: &mut Env) {
        let Some(charge) = self.verdict.charge.take() else { return };
        if charge.is_news {
            env.disk.put_casually(Record::Charge, encode(&None::<Charge>));
            self.verdict.has_changed = true;
        }
        if !self.verdict.knows_another_folder || !self.verdict.objectors.is_empty() {
            self.convict(env, charge);
        } else if charge.is_news {
            // The machine may have rebooted since the charge was made.
            self.touch_where(|it| it.group.has_only_rebooted(), |it| it.group.doubt_disk(Doubt::Contested));
        }
    }

    fn convict(&mut self, env: &mut Env, Charge { doubt, objectors, is_news }: Charge) {
        for objector in objectors {
            self.verdict.has_changed |= self.verdict.objectors.insert(objector);
        }
        if is_news { self.discredit_disk(env, doubt) } else { self.uphold_verdict(doubt) }
    }

    /// Whatever it answers now, its objection stands.
    pub(super) fn on_poll_answered_by(&mut self, peer: PeerId) {
        if self.verdict.objectors.contains(&peer) {
            self.uphold_verdict(Doubt::Contested);
        }
    }

    /// A later copy of the folder has run, or is said to have.
    fn discredit_disk(&mut self, env: &mut Env, doubt: Doubt) {
        let now = env.net.now;
        for cell in std::mem::take(&mut self.verdict.unchallenged) {
            self.touch(cell).into_iter().for_each(|it| it.group.stop_if_alone(now));
        }
        self.touch_where(|it| it.group.needs_poll() && it.group.doubt().is_none(), |it| it.group.discount_mark(now));
        self.doubt_disk(doubt);
        self.seats.revise_doubts(env, |held| held.max(doubt));
    }

    /// What is known against one replica's disk is known against all.
    pub(in crate::host) fn doubt_disk(&mut self, doubt: Doubt) {
        let is_news = |group: &Group| group.doubt().is_some_and(|held| held < doubt) || group.is_only_unseated();
        self.touch_where(|it| is_news(&it.group), |it| it.group.doubt_disk(doubt));
    }

    /// The same for old evidence, which counts only against the replicas that it has stopped.
    fn uphold_verdict(&mut self, doubt: Doubt) {
        let is_milder = |cell: &CellId| self.replicas[cell].group.doubt() < Some(doubt);
        for cell in Vec::from_iter(self.stopped().filter(is_milder)) {
            self.touch(cell).into_iter().for_each(|it| it.group.doubt_disk(doubt));
        }
    }

    fn stopped(&self) -> impl Iterator<Item = CellId> {
        let (all, vouched_for) = (self.replicas.values(), &self.verdict.vouched_for);
        all.filter(|it| it.group.doubt() > Some(Doubt::Unproven) || vouched_for.contains(&it.cell)).map(|it| it.cell)
    }

    /// The owner says that the disk is current. Returns the cells that had use for that.
    pub fn take_owners_word(&mut self, env: &mut Env) -> Vec<CellId> {
        // A friend's evidence is no weaker once the friend has left.
        let stands = |objectors: &BTreeSet<PeerId>| objectors.iter().any(|&peer| !env.net.lineages.is_expelled(peer));
        let charge = self.verdict.charge.as_ref().filter(|_| !self.verdict.knows_another_folder);
        let is_refuted = stands(&self.verdict.objectors)
            || charge.is_some_and(|it| it.doubt == Doubt::Outdated || stands(&it.objectors));
        if !is_refuted {
            self.press_charge(env);
            self.seats.revise_doubts(env, |doubt| if doubt == Doubt::Contested { Doubt::Unproven } else { doubt });
        }
        let (mut cells, mut contested) = (Vec::new(), Vec::new());
        self.touch_where(
            |it| it.group.doubt().is_some_and(|doubt| doubt == Doubt::Unproven || !is_refuted),
            |it| {
                contested.extend((it.group.doubt() == Some(Doubt::Contested)).then_some(it.cell));
                cells.extend(it.group.take_owners_word().then_some(it.cell));
            },
        );
        if !contested.is_empty() {
            self.verdict.vouched_for.extend(contested);
            // The objectors get a whole poll in which to answer.
            (self.verdict.has_changed, self.polling) = (true, Polling::Wanted);
        }
        cells
    }

    pub(in crate::host) fn save_verdict(&mut self, env: &mut Env) {
        if !self.verdict.objectors.is_empty() && self.stopped().next().is_none() {
            (self.verdict.objectors, self.verdict.has_changed) = (BTreeSet::new(), true);
        }
        if std::mem::take(&mut self.verdict.has_changed) {
            env.disk.put_casually(Record::Verdict, encode(&self.verdict));
            env.disk.hurry();
        }
    }
}
