//! Where a key stands: the one function of the expulsions, the rulings, the staff and the date that all else asks.

use protocol::Admission;
use wire::{Lineage, Screening};

use super::Lineages;

impl Lineages {
    /// Admitted, expelled, banned or unapproved.
    pub fn standing(&self, lineage: &Lineage) -> Admission {
        if let Some(by) = self.expulsions.expeller(lineage) {
            Admission::Expelled { by }
        } else if let Some((ruling, page)) = self.bans.ban_of(lineage) {
            Admission::Banned { by: page.by, until: ruling.end() }
        } else if self.bans.screening_of(lineage) == Screening::Approval {
            Admission::Unapproved
        } else {
            Admission::Admitted
        }
    }

    /// Expelled or banned. While a ban lasts, the rest of the peer treats the two alike.
    pub fn is_out(&self, lineage: &Lineage) -> bool {
        matches!(self.standing(lineage), Admission::Expelled { .. } | Admission::Banned { .. })
    }
}
