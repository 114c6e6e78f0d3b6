//! A takeover from when it is pending until it is settled. See [`wire::Order`].
//!
//! The heir may have missed orders, so its takeover changes only who may sign, and spreads at once. From then on the root
//! commits no order of the replaced key. Whenever the root answers, the heir signs the root's terms as its own.

use wire::{Order, RulesId};

use super::signing::Draft;
use crate::Peer;
use crate::cell::tree::ROOT;
use crate::message::CellRequest;

const OUTRANKED: &str = "you are not the founder: the recovery key has been used on another peer, of which this one had not \
                         heard. See `driftmoor bans`, and use it again";

impl Peer {
    /// Takes an order that any peer may have sent.
    ///
    /// A replaced key can go on signing, and date that as it likes. So while a takeover is pending, later terms from before
    /// it count only if the root has them. The root gets a release last, so that counts if this program has its rules.
    pub(super) fn on_told_order(&mut self, order: Order) {
        let (env, rank) = (&mut self.env, order.rank());
        let doubts = |own: &&Order| {
            let is_release = order.rules().version > own.rules().version && env.game.opens(order.rules()).is_ok();
            rank.as_signed() < own.rank() && !is_release
        };
        let Some(own) = env.net.orders.pending().filter(doubts) else {
            env.take_order(order);
            return;
        };
        env.take_order(own.with_takeover_of(&order));
        if rank.adds_to(env.net.orders.rank()) {
            let serial = *self.signer.catching_up.get_or_insert_with(|| env.net.rng.u32(..));
            env.request(ROOT, CellRequest::Order { serial, last: env.net.orders.rank(), next: None });
        }
    }

    pub(super) fn has_takeover_to_settle(&self) -> bool {
        self.env.net.orders.pending().is_some_and(|it| it.staff().founder == self.env.net.me.id)
    }

    /// Whether a takeover is pending over the order of a founder whose key is stolen.
    pub(super) fn is_replacing_a_thief(&self) -> bool {
        let net = &self.env.net;
        net.orders.pending().is_some_and(|it| net.lineages.bans.is_stolen(it.as_signed().staff().founder))
    }

    /// `None` if the takeover is settled already.
    pub(super) fn draft_settlement(&self) -> Result<Option<Draft>, String> {
        if self.has_takeover_to_settle() {
            self.decree(self.terms(), Vec::new())
        } else if self.founder() == Some(self.env.net.me.id) {
            Ok(None)
        } else {
            Err(OUTRANKED.into())
        }
    }

    /// A settlement under the root's rules, if a thief has ordered later ones that the root could never take up: this program
    /// lacks them, and so do most other peers. Such an order keeps everybody out of play.
    pub(super) fn settlement_without_thiefs_rules(&self, roots: RulesId) -> Result<Option<Order>, String> {
        let net = &self.env.net;
        let Some(pending) =
            net.orders.pending().filter(|_| self.has_takeover_to_settle() && self.is_replacing_a_thief())
        else {
            return Ok(None);
        };
        let (ordered, thief) = (pending.rules(), pending.as_signed().staff().founder);
        let others = net.present().into_iter().filter(|it| it.id != thief && it.id != net.me.id);
        let versions = Vec::from_iter(others.map(|it| net.vitals(it.id).rules).filter(|told| *told > 0));
        let able = versions.iter().filter(|told| **told >= ordered.version).count();
        let is_real = self.env.game.opens(ordered).is_ok() || able > 0 && 2 * able >= versions.len();
        if is_real || ordered == roots {
            return Ok(None);
        }
        let mut terms = self.terms();
        (terms.charter.rules, terms.charter.download) = (roots, String::new());
        self.sign_order(terms).map(Some)
    }
}
