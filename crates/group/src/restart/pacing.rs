//! Limiting how often one member's news of incarnations is taken. Each piece costs a write, and none can be checked.

use std::time::Duration;

use wire::{MemberId, PeerId, Time};

use crate::{Group, Message};

const COST: Duration = Duration::from_secs(1);
/// Enough to hear from one member that every voter has rebooted and been confirmed.
const CREDIT: Duration = Duration::from_secs(20);

/// When each sender's news will be paid for. All who are outside the configuration count as one.
#[derive(Default)]
pub(crate) struct NewsDebts(Vec<(Option<MemberId>, Time)>);

impl Group {
    /// Learns the incarnations that a message carries, and says whether it counts. One from a sender who is too far in
    /// debt is dropped whole, as if it had been lost.
    pub(crate) fn take_incarnations(&mut self, now: Time, teller: PeerId, message: &Message) -> bool {
        self.news_debts.0.retain(|&(_, paid_at)| now < paid_at);
        let sender = self.config().get(message.from).map(|it| it.id);
        let paid_at = self.news_debts.0.iter().find(|(it, _)| *it == sender).map_or(now, |&(_, at)| at);
        if paid_at - now > CREDIT {
            return false;
        }
        let before = self.incarnations.clone();
        let is_current = self.reconcile_incarnations(now, teller, message);
        if self.incarnations != before {
            self.news_debts.0.retain(|(it, _)| *it != sender);
            self.news_debts.0.push((sender, paid_at + COST));
        }
        is_current
    }
}
