//! Bringing a cell up to the world's latest order. That heads the next entry, so it costs no trip, and nothing at all
//! in a cell that sleeps.

use group::Standing;
use wire::{Order, RulesId};

use super::{Coordinator, Desk};
use crate::cell::Command;

impl Coordinator {
    /// What must come before anything new is done.
    pub(super) fn heading(&self, desk: &Desk) -> Option<Command> {
        let orders = &desk.env.net.orders;
        let due = orders.latest().filter(|_| orders.rank() > desk.state.rank().max(self.proposed_order));
        if let Some(order) = due.filter(|order| can_run(desk, order.rules(), 0)) {
            return Some(Command::Switch(Box::new(order.clone())));
        }
        let next = desk.state.game.cell().next_rules();
        next.filter(|next| next.version <= desk.env.game.base().version).map(Command::Upgrade)
    }

    /// Whether an avatar of these rules will be able to land. A newborn's voters have yet to say what they run, and will have by then.
    pub(super) fn will_have(&self, desk: &Desk, rules: u16) -> bool {
        let ordered = desk.env.net.orders.latest().map(Order::rules);
        rules <= desk.state.ordered_rules()
            || ordered.is_some_and(|it| rules <= it.version && can_run(desk, it, it.version))
    }
}

/// A voter that lacks the rules halts at the switch. So it takes a majority that has them, and either half of the rest
/// too, which is seven of nine, or all who are running. Meanwhile the membership controller replaces the others.
/// The seven must be running, or the majority might need one who halts. One that has not said what it runs is `presumed` to have those.
fn can_run(desk: &Desk, rules: RulesId, presumed: u16) -> bool {
    if desk.env.game.opens(rules).is_err() {
        return false;
    }
    if rules.version <= desk.state.ordered_rules().max(desk.env.game.base().version) {
        return true;
    }
    let (net, config) = (&desk.env.net, desk.group.config());
    let latest_of = |voter| Some(net.vitals(voter).rules).filter(|told| *told > 0).unwrap_or(presumed);
    let (able, others): (Vec<_>, Vec<_>) =
        config.voters().map(|voter| voter.contact.id).partition(|voter| latest_of(*voter) >= rules.version);
    let is_everybody = others.iter().all(|voter| net.standing(*voter) == Standing::Down);
    if is_everybody {
        return able.len() >= config.majority();
    }
    let spare = (able.len() + others.len() - config.majority()).div_ceil(2);
    able.iter().filter(|voter| net.standing(**voter) == Standing::Up).count() >= config.majority() + spare
}
