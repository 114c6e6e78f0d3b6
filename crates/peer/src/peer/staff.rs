//! Changing who runs the world: the moderators, the recovery key, and the founder's own key. Each change is an order.

use wire::{Charter, Identity, KeyText, Order, OrderTerms, PeerId};

use crate::Peer;
use crate::lineages::bans::{MAX_MODERATORS, prefix};

impl Peer {
    pub(super) fn is_moderator(&self) -> bool {
        self.env.net.lineages.bans.authority_of(&self.env.net.world, self.env.net.me.id).is_some()
    }

    pub(super) fn founder(&self) -> Option<PeerId> {
        let named = self.env.net.lineages.bans.staff().map(|it| it.founder);
        named.or_else(|| Some(self.lineage()?.founder().peer()))
    }

    pub(super) fn appoint(&mut self, player: PeerId) -> Result<(), String> {
        let mut terms = self.founders_terms()?;
        match &mut terms.charter.moderators {
            all if all.contains(&player) || player == self.env.net.me.id => return Ok(()),
            all if all.len() < MAX_MODERATORS => all.push(player),
            _ => return Err(format!("a world has at most {MAX_MODERATORS} moderators. Dismiss one first")),
        }
        self.decree(terms)
    }

    pub(super) fn dismiss(&mut self, player: PeerId, undo: bool) -> Result<(), String> {
        let mut terms = self.founders_terms()?;
        if terms.charter.moderators.extract_if(.., |it| *it == player).count() == 0 {
            return Err(format!("player {player:.8} is no moderator"));
        }
        let kept = self.env.net.lineages.bans.all().filter(|(.., by)| *by == player && !undo);
        self.rule(kept.map(|(key, ruling, _)| (key, ruling)).collect())?;
        self.decree(terms)
    }

    pub(super) fn draw_key(&mut self) -> KeyText {
        let words = [(); 4].map(|()| self.env.secrets.u64().to_le_bytes());
        KeyText::of(&Identity::from_secret(std::array::from_fn(|at| words.as_flattened()[at])))
    }

    pub(super) fn name_recovery_key(&mut self, key: &KeyText) -> Result<(), String> {
        let (mut terms, net, key) = (self.founders_terms()?, &self.env.net, key.public().map_err(|it| it.to_string())?);
        match terms.charter.recovery.as_ref().map(|it| it.key) {
            Some(named) if named == key => return Ok(()),
            Some(named) => return Err(format!("this world's recovery key is {named:.8}, and cannot be changed")),
            None if key == net.me.id => return Err("that is your own key. The recovery key must be another".into()),
            None => terms.charter.name_recovery_key(&net.world, &net.identity, key),
        }
        self.decree(terms)
    }

    /// The last founder's rulings end with its key, so this peer signs them anew.
    pub(super) fn take_over(&mut self, key: &KeyText, is_stolen: bool) -> Result<(), String> {
        let (net, recovery) = (&self.env.net, key.identity().map_err(|it| it.to_string())?);
        let named = net.orders.latest().and_then(|it| Some((it, it.terms.charter.recovery.as_ref()?.key)));
        let (last, named) = named.ok_or("this world has no recovery key, as far as this peer has heard")?;
        let (staff, bans) = (last.staff(), &net.lineages.bans);
        if named != recovery.id() {
            return Err(format!("that is key {:.8}, and this world's recovery key is {named:.8}", recovery.id()));
        } else if staff.founder == net.me.id {
            return Err(
                "you are the founder already. To replace your key, join with a new one, and take over there".into()
            );
        } else if !self.host.is_in_touch(net) && !is_stolen {
            return Err("this peer is not in touch with the world, and would undo the orders that it has missed. \
                        Try again once it plays"
                .into());
        } else if self.ban_sync.is_fetching() && !is_stolen {
            return Err(
                "this peer is still fetching the bans, and the rest would be lost. Try again in a minute".into()
            );
        }
        let mut terms = last.taken_over(&net.world, &recovery, net.me.id, is_stolen);
        // A thief may have ordered rules that no program has.
        if is_stolen && self.env.game.opens(terms.charter.rules).is_err() {
            terms.charter = Charter { rules: self.env.game.id(), download: String::new(), ..terms.charter };
        }
        let kept = bans.all().filter(|&(_, ruling, by)| by == staff.founder && (!is_stolen || ruling.until == 0));
        let thief =
            (is_stolen && staff.founder == staff.first_key).then(|| bans.next_ruling(prefix(staff.founder), u32::MAX));
        let rulings = kept.map(|(key, ruling, _)| (key, ruling)).chain(thief).collect();
        self.decree(terms)?;
        self.rule(rulings)
    }

    /// An order replaces all before it, so one that is signed in ignorance of the last would undo that.
    fn founders_terms(&self) -> Result<OrderTerms, String> {
        if self.founder() != Some(self.env.net.me.id) {
            Err("only the founder can name and dismiss moderators, or name a recovery key".into())
        } else if !self.host.is_in_touch(&self.env.net) {
            Err("this peer is not in touch with the world. Try again once it plays".into())
        } else {
            Ok(self.terms())
        }
    }

    fn decree(&mut self, terms: OrderTerms) -> Result<(), String> {
        let order = Order::sign(&self.env.net.identity, &self.env.net.world, self.env.net.orders.latest(), terms);
        let is_taken = order.is_some_and(|order| self.env.take_order(order));
        is_taken.then_some(()).ok_or_else(|| "the world's patches leave no room for that in its order".into())
    }
}
