//! Bringing a cell up to the base rules and the world's latest order. That heads the next entry, so it costs no trip, and nothing at all
//! in a cell that sleeps.
//!
//! The root's log also puts new orders in sequence: it takes one only on top of the order that it was signed on. The
//! signer's side is in `peer/signing.rs`.

use group::Standing;
use protocol::Tag;
use wire::{Contact, Order, Rank, RulesId};

use super::{Awaited, Coordinator, Desk, Question};
use crate::cell::{Command, tree};
use crate::message::Answer;

pub(super) struct OrderQuestion {
    serial: Tag,
    last: Rank,
    next: Option<Box<Order>>,
    /// An entry of this coordinator has been applied, so no order of an earlier one can lie unseen in the log.
    is_log_known: bool,
}

/// An order that is committed spreads even if its signer has gone.
pub(super) fn spread_applied_order(desk: &mut Desk) {
    let is_news = desk.state.id() == tree::ROOT && desk.state.rank().adds_to(desk.env.net.orders.rank());
    if let Some(order) = desk.state.order().filter(|_| is_news) {
        desk.env.take_order(order.clone());
    }
}

impl Coordinator {
    pub(super) fn on_order(&mut self, desk: &Desk, from: Contact, serial: Tag, last: Rank, next: Option<Box<Order>>) {
        let net = &desk.env.net;
        if self.cell == tree::ROOT && next.as_ref().is_none_or(|it| it.supersedes(last, &net.world)) {
            let question = OrderQuestion { serial, last, next, is_log_known: false };
            self.ask(net.now, from, Question::Order(Box::new(question)));
        }
    }

    pub(super) fn answer_order(&mut self, desk: &mut Desk, asker: Contact, mut question: Box<OrderQuestion>) {
        if !question.is_log_known && self.acceptable(desk, &question).is_some() {
            question.is_log_known = true;
            return self.ask(desk.env.net.now, asker, Question::Order(question));
        }
        let rank = desk.state.rank();
        let order = desk.state.order().filter(|_| rank != question.last).cloned();
        desk.env.net.answer(&asker, self.cell, Answer::Order(question.serial, Box::new((rank, order))));
    }

    /// The order that is offered, if no other has come since the one that it was signed on.
    fn acceptable<'a>(&self, desk: &Desk, question: &'a OrderQuestion) -> Option<&'a Order> {
        let highest = desk.env.net.orders.rank().max(self.proposed_order);
        let follows = question.last == desk.state.rank() && question.last >= highest;
        question.next.as_deref().filter(|next| follows && can_run(desk, next.rules(), 0))
    }

    fn offered_order(&self, desk: &Desk) -> Option<&Order> {
        self.questions.iter().find_map(|asked| match asked {
            (_, Question::Order(it), Awaited::Commands(_)) if it.is_log_known => self.acceptable(desk, it),
            _ => None,
        })
    }

    /// What this peer's latest order makes of the cell's own, whose terms may be later than those beside a pending takeover.
    fn due_order(&self, desk: &Desk) -> Option<Order> {
        let orders = &desk.env.net.orders;
        let latest = orders.latest().filter(|_| orders.rank() > desk.state.rank())?;
        let due = desk.state.order().map_or_else(|| latest.clone(), |own| own.joined(latest));
        (can_run(desk, due.rules(), 0) && due.rank() > self.proposed_order).then_some(due)
    }

    /// What must come before anything new is done.
    /// The base rules come first, so that no order's tables are taken up under earlier ones.
    pub(super) fn heading(&self, desk: &Desk) -> Vec<Command> {
        let (order, signed_on) = match self.due_order(desk) {
            Some(order) => (Some(order), None),
            None => (self.offered_order(desk).cloned(), Some(desk.state.rank())),
        };
        let rebase = desk.state.lacks_base().then(|| Command::Rebase(desk.env.game.base()));
        let switch = order.map(|it| Command::Switch { order: Box::new(it), signed_on: signed_on.map(Box::new) });
        rebase.into_iter().chain(switch).collect()
    }

    /// Whether an avatar of these rules will be able to land. A newborn's voters have yet to say what they run, and will have by then.
    pub(super) fn will_have(&self, desk: &Desk, rules: u16) -> bool {
        let ordered = desk.env.net.orders.latest().map(Order::rules);
        rules <= desk.state.rules_version().max(desk.env.game.base().version)
            || ordered.is_some_and(|it| rules <= it.version && can_run(desk, it, it.version))
    }
}

/// No cell goes back to earlier rules, since its avatars and things may need the later ones.
///
/// A voter that lacks the rules halts at the switch. So it takes a majority that has them, and either half of the rest
/// too, which is seven of nine, or all who are running. Meanwhile the membership controller replaces the others.
/// The seven must be running, or the majority might need one who halts. One that has not said what it runs is `presumed` to have those.
fn can_run(desk: &Desk, rules: RulesId, presumed: u16) -> bool {
    let goes_back = rules.version.max(desk.env.game.base().version) < desk.state.rules_version();
    if goes_back || desk.env.game.opens(rules).is_err() {
        return false;
    }
    if rules.version <= desk.state.rules_version().max(desk.env.game.base().version) {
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
