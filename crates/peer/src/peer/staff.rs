//! Changing who runs the world: the moderators, the recovery key, and the founder's own key. Each change is an order.

use std::collections::BTreeSet;

use protocol::{Reply, Tag};
use wire::{KeyText, Order, OrderTerms, PeerId};

use super::signing::Draft;
use crate::lineages::bans::{MAX_MODERATORS, prefix};
use crate::message::{KeyPrefix, Ruling};
use crate::succession::can_take_over;
use crate::{ClientId, Peer};

const FOUNDER_ALREADY: &str =
    "you are the founder already. To replace your key, join with a new one, and take over there";
const NOT_AS_STOLEN: &str = "nothing was done: you have taken over without --stolen, which made the replaced key's bans your \
                             own. See `driftmoor bans`, and use `unban` and `ban`";

pub(super) enum StaffChange {
    Appoint(PeerId),
    Dismiss {
        player: PeerId,
        undo: bool,
    },
    NameRecoveryKey(KeyText),
    TakeOver {
        key: KeyText,
        is_stolen: bool,
    },
    DisownFirstKey(KeyText),
    /// The last order of the world that this one succeeds, where this key had taken over.
    RenewTakeover(Box<Order>),
}

impl StaffChange {
    /// A signer's rulings end with its office, so the founder signs anew those that are to stay.
    pub fn adopts_rulings(&self) -> bool {
        matches!(self, Self::Dismiss { undo: false, .. } | Self::TakeOver { .. } | Self::RenewTakeover(_))
    }
}

/// `None` if all is so already.
type Drafted = Result<Option<Draft>, String>;

impl Peer {
    pub(super) fn is_moderator(&self) -> bool {
        self.env.net.lineages.bans.authority_of(&self.env.net.world, self.env.net.me.id).is_some()
    }

    pub(super) fn founder(&self) -> Option<PeerId> {
        let named = self.env.net.lineages.bans.staff().map(|it| it.founder);
        named.or_else(|| Some(self.lineage()?.founder().peer()))
    }

    /// It is still above everybody, the new founder included.
    pub(super) fn is_replaced_first_key(&self) -> bool {
        let net = &self.env.net;
        net.lineages.bans.staff().is_some_and(|it| it.first_key == net.me.id && it.founder != net.me.id)
    }

    pub(super) fn refuse_replaced(&mut self, client: ClientId, tag: Tag) {
        let message = "this key founded the world, but the recovery key has replaced it. Ask the founder".into();
        self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
    }

    pub(super) fn draft_staff_change(&self, change: &StaffChange) -> Drafted {
        match *change {
            StaffChange::TakeOver { ref key, is_stolen } => self.take_over(key, is_stolen),
            StaffChange::DisownFirstKey(ref key) => self.disown_first_key(key),
            StaffChange::RenewTakeover(ref old) => self.renew_takeover(old),
            _ if self.founder() != Some(self.env.net.me.id) => {
                Err("only the founder can name and dismiss moderators, or name a recovery key".into())
            }
            StaffChange::Appoint(player) => self.appoint(player),
            StaffChange::Dismiss { player, undo } => self.dismiss(player, undo),
            StaffChange::NameRecoveryKey(ref key) => self.name_recovery_key(key),
        }
    }

    fn appoint(&self, player: PeerId) -> Drafted {
        let mut terms = self.terms();
        match &mut terms.charter.moderators {
            all if all.contains(&player) || player == self.env.net.me.id => return Ok(None),
            all if all.len() < MAX_MODERATORS => all.push(player),
            _ => return Err(format!("a world has at most {MAX_MODERATORS} moderators. Dismiss one first")),
        }
        self.decree(terms, Vec::new())
    }

    fn dismiss(&self, player: PeerId, undo: bool) -> Drafted {
        let (mut terms, bans) = (self.terms(), &self.env.net.lineages.bans);
        if terms.charter.moderators.extract_if(.., |it| *it == player).count() == 0 {
            return Err(format!("player {player:.8} is no moderator"));
        }
        let rulings = if undo { vec![bans.undo(player)] } else { bans.adopt(&[player], self.env.net.me.id, |_| true) };
        self.decree(terms, rulings)
    }

    pub(super) fn draw_key(&mut self) -> KeyText {
        let words = [(); 4].map(|()| self.env.secrets.u64().to_le_bytes());
        KeyText::of(&wire::Identity::from_secret(std::array::from_fn(|at| words.as_flattened()[at])))
    }

    fn name_recovery_key(&self, key: &KeyText) -> Drafted {
        let (mut terms, net, key) = (self.terms(), &self.env.net, key.public().map_err(|it| it.to_string())?);
        match terms.charter.recovery.as_ref().map(|it| it.key) {
            Some(named) if named == key => return Ok(None),
            Some(named) => return Err(format!("this world's recovery key is {named:.8}, and cannot be changed")),
            None if key == net.me.id => return Err("that is your own key. The recovery key must be another".into()),
            None => terms.charter.name_recovery_key(&net.world, &net.identity, key),
        }
        self.decree(terms, Vec::new())
    }

    /// `is_stolen` speaks of the key that this one replaces, or has replaced. So it means the same when it is given again.
    fn take_over(&self, key: &KeyText, is_stolen: bool) -> Drafted {
        let me = self.env.net.me.id;
        if let Some((last, staff)) = self.env.net.orders.latest().map(|it| (it, it.staff()))
            && staff.founder == me
        {
            let has_replaced_first_key = last.takeovers() == 1 && staff.first_key != me;
            if !is_stolen || !has_replaced_first_key || staff.is_first_key_stolen {
                if !last.has_pending_takeover() {
                    return Err(FOUNDER_ALREADY.into());
                }
                return if is_stolen && !self.is_replacing_a_thief() { Err(NOT_AS_STOLEN.into()) } else { Ok(None) };
            }
        }
        self.use_recovery_key(key, is_stolen)
    }

    fn disown_first_key(&self, key: &KeyText) -> Drafted {
        let net = &self.env.net;
        match net.lineages.bans.staff().filter(|it| it.founder == net.me.id && it.first_key != net.me.id) {
            None => Err("only a founder who has taken over can declare the first key stolen. Take over first".into()),
            Some(staff) => Ok(self.use_recovery_key(key, true)?.filter(|_| !staff.is_first_key_stolen)),
        }
    }

    fn renew_takeover(&self, old: &Order) -> Drafted {
        let (net, mut terms, staff) = (&self.env.net, self.terms(), old.staff());
        if !can_take_over(old, net.orders.latest()) {
            return Err("nothing was renewed: this world has had a takeover, or has another recovery key".into());
        }
        terms.charter.recovery = old.next_terms().charter.recovery;
        let order =
            Order::sign(&net.identity, &net.world, Some(old), terms).ok_or("that takeover does not count here")?;
        let (bans, first_key) = (&net.lineages.bans, prefix(staff.first_key));
        let mut rulings = self.rulings_in_place_of(staff.first_key, staff.is_first_key_stolen);
        if staff.is_first_key_stolen {
            rulings.push(bans.next_ruling(first_key, u32::MAX));
        }
        Ok(Some(Draft { order, changes: Vec::new(), rulings }))
    }

    fn rulings_in_place_of(&self, founder: PeerId, is_stolen: bool) -> Vec<(KeyPrefix, Ruling)> {
        let bans = &self.env.net.lineages.bans;
        // She may have gone before her copies of their rulings had spread.
        let outgoing = bans.outgoing().into_iter().filter(|_| !is_stolen && bans.lacks_copies());
        let signers = Vec::from_iter(outgoing.chain([founder]));
        let mut rulings = bans.adopt(&signers, self.env.net.me.id, |ruling| !is_stolen || ruling.bans_nobody());
        rulings.extend(is_stolen.then(|| bans.undo_bans(founder)));
        rulings
    }

    fn use_recovery_key(&self, key: &KeyText, is_stolen: bool) -> Drafted {
        let (net, recovery) = (&self.env.net, key.identity().map_err(|it| it.to_string())?);
        let named = net.orders.latest().and_then(|it| Some((it, it.terms.charter.recovery.as_ref()?.key)));
        let (last, named) = named.ok_or("this world has no recovery key, as far as this peer has heard")?;
        let (staff, bans, me) = (last.staff(), &net.lineages.bans, net.me.id);
        if named != recovery.id() {
            return Err(format!("that is key {:.8}, and this world's recovery key is {named:.8}", recovery.id()));
        }
        let (order, mut rulings) = (last.taken_over(&net.world, &recovery, me, is_stolen), Vec::new());
        if staff.founder != me {
            rulings = self.rulings_in_place_of(staff.founder, is_stolen);
            rulings.extend(bans.withdraw_marks(me, staff.founder, is_stolen));
        }
        // A plain takeover has adopted those bans, or their lifts.
        if is_stolen {
            let mut stolen = BTreeSet::from_iter(bans.stolen_keys().into_iter().filter(|_| staff.founder != me));
            stolen.insert(prefix(staff.founder));
            stolen.extend(order.staff().is_first_key_stolen.then_some(prefix(staff.first_key)));
            stolen.remove(&prefix(me));
            rulings.extend(stolen.into_iter().map(|key| bans.next_ruling(key, u32::MAX)));
        }
        Ok(Some(Draft { order, changes: Vec::new(), rulings }))
    }

    pub(super) fn decree(&self, terms: OrderTerms, rulings: Vec<(KeyPrefix, Ruling)>) -> Drafted {
        Ok(Some(Draft { order: self.sign_order(terms)?, changes: Vec::new(), rulings }))
    }
}
