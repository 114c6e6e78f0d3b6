//! Promises 1 and 2 for one cell: every version means one thing to everybody, and an acknowledged one stays.
//!
//! Eight bytes are kept for each version for the whole run, so an account is checked however late it comes.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Committed, Position};
use wire::{ActionId, CellId, Map, Version};

use crate::at::{At, Who};
use crate::census::QUIET;
use crate::tally::{Tally, fingerprint};
use crate::violation::{Kind, Violation};

/// Versions in one allocation. Most cells see only a few dozen.
const PAGE: u64 = 16;
/// How long acknowledgments are kept in full. After that only the highest is, which proves as much against any view
/// that took less long than this to arrive.
const KEEP_ACKS: Duration = Duration::from_secs(30);

/// Fingerprints of one version. Zero means that nobody has said.
#[derive(Clone, Copy, Default)]
struct Line {
    event: u32,
    /// Of the player and the action that it answers, or of there being none.
    deed: u32,
}

#[derive(Clone, Copy)]
struct Ack {
    at: At,
    who: Who,
    id: ActionId,
}

/// A view that was not marked stale.
struct Claim {
    asked: At,
    at: At,
    who: Who,
    version: Version,
}

/// How an account of an event compares with those before it.
#[derive(PartialEq, Eq)]
pub(super) enum Account {
    First,
    Agrees,
    Differs,
}

#[derive(Default)]
pub(super) struct History {
    lines: Map<u64, [Line; PAGE as usize]>,
    acks: BTreeMap<Version, Ack>,
    newest_shown: Option<(Version, At, Who)>,
    /// These wait for the end of the round, when all earlier acknowledgments are in.
    claims: Vec<Claim>,
    audit: Option<(At, Version)>,
}

impl History {
    pub fn compare(&mut self, cell: CellId, committed: &Committed, tally: &mut Tally) -> Account {
        let print = print_of(committed);
        match &mut self.line(committed.version).event {
            known @ 0 => {
                *known = print;
                tally.digest((cell, print));
                Account::First
            }
            known if *known == print => Account::Agrees,
            _ => Account::Differs,
        }
    }

    pub fn shown(&mut self, at: At, who: Who, version: Version) {
        if self.newest_shown.is_none_or(|(newest, first, _)| (version, first) > (newest, at)) {
            self.newest_shown = Some((version, at, who));
        }
    }

    pub fn acknowledged(&mut self, at: At, who: Who, id: ActionId, event: Position, tally: &mut Tally) {
        let fact = || format!("{who} was told that action {id} is saved as version {}", event.version);
        self.attribute(at, event, Some((who, id)), fact, tally);
        let first = self.acks.entry(event.version).or_insert(Ack { at, who, id });
        first.at = first.at.min(at);
    }

    /// Somebody says, in the words of `fact`, that this event answers this `deed`, or none.
    pub fn attribute(
        &mut self,
        at: At,
        event: Position,
        deed: Option<(Who, ActionId)>,
        fact: impl Fn() -> String,
        tally: &mut Tally,
    ) {
        let (print, known) = (short(fingerprint(deed)), &mut self.line(event.version).deed);
        if *known == 0 {
            *known = print;
        } else if *known != print {
            let what = "an acknowledged action's place in the history went to something else";
            let violation = Violation::new(Kind::LostAck, event.cell, what).given(at, fact());
            tally.violated(match self.acks.get(&event.version) {
                Some(ack) => violation.given(ack.at, ack.fact(event.version)),
                None => violation.given(At(0), format!("version {} was earlier given to another", event.version)),
            });
        }
    }

    pub fn claims_current(&mut self, asked: At, at: At, who: Who, version: Version) {
        self.claims.push(Claim { asked, at, who, version });
    }

    pub fn audited(&mut self, at: At, version: Version) {
        self.audit = Some((at, version));
    }

    pub fn settle(&mut self, cell: CellId, now: At, tally: &mut Tally) {
        for Claim { asked, at, who, version } in std::mem::take(&mut self.claims) {
            if let Some((saved, ack)) = self.acknowledged_beyond(version, asked) {
                let violation = Violation::new(Kind::UnmarkedStale, cell, "an unmarked view lacks a saved action")
                    .given(ack.at, ack.fact(saved))
                    .given(asked, format!("{who} asked for a view"))
                    .given(at, format!("{who} was shown version {version}, unmarked"));
                tally.violated(violation);
            }
        }
        if let Some((at, version)) = self.audit.take() {
            self.check_audit(cell, at, version, tally);
        }
        while self.acks.values().nth(1).is_some_and(|second| second.at + KEEP_ACKS < now) {
            self.acks.pop_first();
        }
    }

    fn check_audit(&self, cell: CellId, at: At, version: Version, tally: &mut Tally) {
        let audited = format!("the audit found the cell at version {version}");
        if let Some((saved, ack)) = self.acknowledged_beyond(version, at - QUIET) {
            let violation = Violation::new(Kind::LostAck, cell, "the final audit lacks a saved action");
            tally.violated(violation.given(ack.at, ack.fact(saved)).given(at, audited));
        } else if let Some((shown, then, who)) = self.newest_shown.filter(|new| new.0 > version && new.1 < at - QUIET) {
            let violation = Violation::new(Kind::WentBackward, cell, "the final audit lacks events that were shown");
            tally.violated(violation.given(then, format!("{who} was shown version {shown}")).given(at, audited));
        }
    }

    fn acknowledged_beyond(&self, version: Version, before: At) -> Option<(Version, Ack)> {
        self.acks.range(version.next()..).find(|(_, ack)| ack.at < before).map(|(saved, ack)| (*saved, *ack))
    }

    fn line(&mut self, version: Version) -> &mut Line {
        &mut self.lines.entry(version.0 / PAGE).or_default()[(version.0 % PAGE) as usize]
    }
}

impl Ack {
    fn fact(&self, version: Version) -> String {
        format!("{} was told that action {} is saved as version {version}", self.who, self.id)
    }
}

pub(crate) fn print_of(committed: &Committed) -> u32 {
    short(fingerprint(&wire::encode(committed)[..]))
}

fn short(fingerprint: u64) -> u32 {
    (fingerprint as u32).max(1)
}
