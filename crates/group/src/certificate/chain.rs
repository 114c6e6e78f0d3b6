//! The certificates that a replica keeps, to show to those who have been away.

use std::ops::Range;

use wire::{Bytes, Index, PeerId, decode, encode};

use super::proof::Step;
use super::{CheckpointCertificate, Link, Proof, Standpoint};
use crate::records::{CHECKPOINT_CERTIFICATE, LINKS, UNSIGNED, link_slot};
use crate::{Configuration, Group, Output};

/// Some 64 links of a group of nine, which is two hours of churn, or 190 of a group of one or two.
const MAX_BYTES: usize = 24 << 10;
/// A group that has shrunk keeps its [credentials](Group::credentials) up to this, which is some hundred lone voters in a row.
const MAX_CREDENTIALS: usize = 96 << 10;
/// A skip names a whole configuration, which is as long as about so many links.
const WORTH_A_SKIP: usize = 6;
/// A majority of five voters.
const WELL_SIGNED: usize = 3;
/// Certified configurations that wait to be applied. A checkpoint is never so far behind.
const MAX_AHEAD: usize = 128;

#[derive(Clone, Default)]
pub(crate) struct CertificateLog {
    /// By index, each as it is on disk. The first names the configuration before it.
    links: Vec<(Index, Bytes)>,
    /// Those that are believed and not yet applied, in order.
    ahead: Vec<Configuration>,
    /// If the log was stored before there were certificates, those that were in it and so will never get one.
    unsigned: Option<Vec<Configuration>>,
    /// The checkpoint's, encoded, with its index.
    checkpoint: Option<(Index, Bytes)>,
}

impl Step {
    fn is_well_signed(&self) -> bool {
        self.link.signatures.of_voters(&self.before).count() >= WELL_SIGNED.max(self.before.majority())
    }
}

impl CertificateLog {
    /// `logged` are the applied configuration, and those that later entries would make.
    pub fn read(slots: &[(u64, &Bytes)], logged: &[Configuration]) -> Option<Self> {
        let record = |wanted| slots.iter().find(|(slot, _)| *slot == wanted).map(|(_, record)| (*record).clone());
        let links = slots.iter().filter(|(slot, _)| LINKS.contains(slot));
        let links = links.map(|(slot, link)| (Index(slot - LINKS.start), (*link).clone())).collect();
        let unsigned = record(UNSIGNED).map_or(Ok(Some(logged[1..].to_vec())), |it| decode(&it)).ok()?;
        let checkpoint =
            record(CHECKPOINT_CERTIFICATE).and_then(|it| Some((decode::<CheckpointCertificate>(&it).ok()?.index, it)));
        let mut chain = Self { links, ahead: Vec::new(), unsigned, checkpoint };
        if chain.last_link() > Some(logged[0].index) {
            chain.links_after(Index(0)).steps().into_iter().for_each(|step| chain.believe([step.before, step.after]));
            chain.on_applied(logged[0].index);
        }
        Some(chain)
    }

    pub fn slots(&self) -> impl Iterator<Item = (u64, Bytes)> {
        let checkpoint = self.checkpoint.iter().map(|(_, it)| (CHECKPOINT_CERTIFICATE, it.clone()));
        let links = self.links.iter().map(|(index, link)| (link_slot(*index), link.clone()));
        [(UNSIGNED, encode(&self.unsigned))].into_iter().chain(checkpoint).chain(links)
    }

    pub fn last_link(&self) -> Option<Index> {
        self.links.last().map(|&(index, _)| index)
    }

    pub fn on_applied(&mut self, config: Index) {
        self.ahead.retain(|it| it.index > config);
        self.ahead.shrink_to_fit();
    }

    pub fn is_unsigned(&self, config: &Configuration) -> bool {
        self.unsigned.iter().flatten().any(|it| it == config)
    }

    pub fn has_unsigned(&self, index: Index) -> bool {
        self.unsigned.iter().flatten().any(|it| it.index == index)
    }

    pub fn predates_certificates(&self) -> bool {
        self.unsigned.is_some()
    }

    /// Whether the log was stored before there were certificates, and has seen none since.
    pub fn is_yet_to_begin(&self) -> bool {
        self.lacks_first_checkpoint() && self.links.is_empty()
    }

    /// The same, but it may have seen those of changes.
    pub fn lacks_first_checkpoint(&self) -> bool {
        self.unsigned.is_some() && self.checkpoint.is_none()
    }

    pub fn believe(&mut self, configs: impl IntoIterator<Item = Configuration>) {
        self.ahead.extend(configs);
        self.ahead.dedup_by_key(|it| it.index);
        self.ahead.drain(..self.ahead.len().saturating_sub(MAX_AHEAD));
    }

    /// Believes one that a skip has passed over, until the next start.
    fn believe_skipped(&mut self, config: Configuration) {
        if let Err(place) = self.ahead.binary_search_by_key(&config.index, |it| it.index)
            && place < self.ahead.len()
            && self.ahead.len() < MAX_AHEAD
        {
            self.ahead.insert(place, config);
        }
    }

    pub fn count_after(&self, config: Index) -> usize {
        self.links.len() - self.links.partition_point(|&(index, _)| index <= config)
    }

    pub fn links_after(&self, config: Index) -> Proof {
        let links = &self.links[self.links.len() - self.count_after(config)..];
        Proof(links.iter().filter_map(|(_, link)| decode(link).ok()).collect())
    }

    /// From the step that `start` picks, to the first that `is_last`.
    fn excerpt(&self, start: impl FnOnce(&[Step]) -> Option<usize>, is_last: impl Fn(&Step) -> bool) -> Option<Proof> {
        let mut steps = self.links_after(Index(0)).steps();
        steps.drain(..start(&steps)?);
        steps.truncate(steps.iter().position(is_last).map_or(steps.len(), |last| last + 1));
        let mut steps = steps.into_iter();
        Some(Proof([steps.next()?.into_first()].into_iter().chain(steps.map(|step| step.link)).collect()))
    }

    /// The last so many links, or all.
    pub fn latest(&self, count: usize) -> Proof {
        self.excerpt(|steps| Some(steps.len().saturating_sub(count)), |_| false).unwrap_or_default()
    }

    pub fn push(&mut self, Step { before, link, after }: Step, outputs: &mut Vec<Output>) {
        let follows_on = self.last_link() == Some(before.index);
        self.put(&Link { before: (!follows_on).then(|| before.clone()), ..link }, outputs);
        self.believe([before, after]);
        self.trim(outputs);
    }

    fn put(&mut self, link: &Link, outputs: &mut Vec<Output>) {
        let record = encode(link);
        outputs.push(Output::Put(link_slot(link.index), record.clone()));
        match self.links.binary_search_by_key(&link.index, |&(index, _)| index) {
            Ok(place) => self.links[place].1 = record,
            Err(place) => self.links.insert(place, (link.index, record)),
        }
    }

    /// Drops the oldest links, an eighth at a time, since the one that is then first has to be written again.
    fn trim(&mut self, outputs: &mut Vec<Output>) {
        let mut bytes: usize = self.links.iter().map(|(_, link)| link.len()).sum();
        if bytes <= MAX_BYTES + MAX_BYTES / 8 {
            return;
        }
        let steps = self.links_after(Index(0)).steps();
        let credentials = steps.iter().rfind(|step| step.is_well_signed()).map(|step| step.link.index);
        let kept_from = credentials.filter(|_| bytes <= MAX_CREDENTIALS).unwrap_or(Index(u64::MAX));
        if kept_from == self.links[0].0 {
            return;
        }
        self.links.retain(|(index, link)| {
            bytes -= link.len();
            bytes < MAX_BYTES || *index >= kept_from
        });
        let first = self.links[0].0;
        outputs.push(Output::Erase(LINKS.start..link_slot(first)));
        if let Some(step) = steps.into_iter().find(|step| step.link.index >= first) {
            self.put(&step.into_first(), outputs);
        }
    }

    pub fn of_checkpoint(&self, index: Index) -> Option<CheckpointCertificate> {
        self.checkpoint.as_ref().filter(|(certified, _)| *certified == index).and_then(|(_, it)| decode(it).ok())
    }

    pub fn set_checkpoint(&mut self, certificate: &CheckpointCertificate, outputs: &mut Vec<Output>) {
        let (_, record) = self.checkpoint.insert((certificate.index, encode(certificate)));
        outputs.push(Output::Put(CHECKPOINT_CERTIFICATE, record.clone()));
    }
}

impl Group {
    /// The last configuration that is known to be committed. It may be ahead of the log.
    pub fn certified(&self) -> &Configuration {
        self.chain.ahead.last().unwrap_or(self.config())
    }

    /// The applied configuration, and the certified ones after it.
    pub(crate) fn believed(&self) -> impl Iterator<Item = &Configuration> {
        [self.config()].into_iter().chain(&self.chain.ahead)
    }

    /// Whether `peer` votes in any of them.
    pub fn is_known_voter(&self, peer: PeerId) -> bool {
        self.believed().any(|config| config.on_peer(peer).is_some_and(|it| it.voter))
    }

    /// Whether certificates show that the group has gone on without this member.
    pub fn is_dismissed(&self) -> bool {
        self.certified().get(self.me).is_none()
    }

    /// A newborn's needs no certificate, since no member is ever behind it.
    pub fn has_certified_checkpoint(&self) -> bool {
        let index = self.checkpoint().index;
        index == Index(1) || self.chain.checkpoint.as_ref().is_some_and(|(certified, _)| *certified == index)
    }

    pub fn standpoint(&self) -> Standpoint {
        Standpoint::of(self.me, self.certified())
    }

    /// What leads from there to our configuration, or to that member's removal. `None` if our chain does not reach so far back.
    pub fn proof_for(&self, from: &Standpoint) -> Option<Proof> {
        // A member that stays may need our checkpoint, and has to believe the configuration that signed it.
        let latest = self.certified().get(from.member).map_or(Index(u64::MAX), |_| self.checkpoint().index);
        let start = |steps: &[Step]| {
            let next = steps.iter().position(|step| step.before.index == from.config);
            let skip = steps.iter().rposition(|step| step.before.index <= latest && from.can_skip_to(step));
            let own = || steps.iter().position(|step| step.before.index > from.config && step.needed(from.member));
            skip.filter(|&skip| next.is_none_or(|next| next + WORTH_A_SKIP <= skip)).or(next).or_else(own)
        };
        Some(self.chain.excerpt(start, |step| step.after.get(from.member).is_none())?.for_one_at(from.config))
    }

    /// What leads to our configuration from the last that had five voters or so. It is for a host that our chain does not reach.
    pub fn credentials(&self) -> Option<Proof> {
        self.chain.excerpt(|steps| steps.iter().rposition(Step::is_well_signed), |_| false)
    }

    /// Believes as much of it as leads on from [`certified`](Self::certified). Anybody may bring it.
    pub fn take_proof(&mut self, proof: &Proof) {
        if proof.is_sound() {
            let steps = proof.follow(&self.signer, Some(self.me), self.certified());
            steps.into_iter().for_each(|step| self.extend_chain(step));
            self.seek_proof_of_age(None);
        }
    }

    /// Whether some configurations between the applied one and the certified one are not known.
    pub(super) fn has_skipped(&self) -> bool {
        self.skipped().next().is_some()
    }

    /// The stretches of the log in which those were made.
    fn skipped(&self) -> impl Iterator<Item = Range<Index>> {
        let mut last = self.config().index;
        self.chain.links_after(last).0.into_iter().filter_map(move |link| {
            let follows = std::mem::replace(&mut last, link.index);
            link.before.filter(|before| before.index != follows).map(|before| follows..before.index)
        })
    }

    /// The last certified configuration before an entry that has yet to be applied, unless a skip has passed over that entry.
    pub fn config_at(&self, index: Index) -> Option<&Configuration> {
        let last = self.believed().take_while(|it| it.index < index).last();
        last.filter(|_| index > self.certified().index || !self.skipped().any(|it| it.contains(&index)))
    }

    /// Takes what was asked for from the applied configuration on, since a skip had passed over the signers of a checkpoint.
    pub(super) fn take_skipped(&mut self, proof: &Proof) {
        let applied = self.config().index;
        if proof.is_sound() && self.has_skipped() {
            let steps = proof.follow(&self.signer, Some(self.me), self.config());
            let configs = steps.into_iter().flat_map(|step| [step.before, step.after]);
            configs.filter(|it| it.index > applied).for_each(|config| self.chain.believe_skipped(config));
        }
    }

    pub(super) fn extend_chain(&mut self, step: Step) {
        self.chain.push(step, &mut self.outputs);
        self.chain.on_applied(self.config().index);
        if !self.node.is_leader() {
            self.exchange.forget_all_but(self.node.leader());
        }
    }

    /// Keeps links from before those that we have. Nothing is believed on their strength, so they are not checked.
    pub(super) fn take_past(&mut self, proof: &Proof) {
        let (applied, first) = (self.config().index, self.chain.links.first().map(|&(index, _)| index));
        let is_past = |link: &Link| link.index <= applied && first.is_none_or(|first| link.index < first);
        if proof.0.first().is_some_and(|link| is_past(link) && link.before.is_some()) {
            proof
                .steps()
                .iter()
                .filter(|step| is_past(&step.link))
                .for_each(|step| self.chain.put(&step.link, &mut self.outputs));
            self.chain.trim(&mut self.outputs);
        }
    }
}
