//! Questions that the lab itself puts to peers, through their client API: invites, and the final audit.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use api::{Reply, Request};
use client::Address;
use judge::{Happening, Judge};
use rayon::prelude::*;
use stage::{Page, Scenario, StartingWorld, dice};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use wire::{CellId, Hash, Invite, Time};

use crate::Connection;
use crate::net::Plan;
use crate::seat::{Seat, Venue};

/// The whole audit may take this long: enough to read a large cell from one slow uplink twice over.
pub const AUDIT_TIME: Duration = Duration::from_secs(90);
/// After this long a question is put to another peer. A peer gives up sooner by itself.
const PATIENCE: Duration = Duration::from_secs(20);
/// So many peers must fail before a question counts as unanswered.
const ATTEMPTS: usize = 3;
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(1);
/// Each machine reads this many cells in full.
const CELLS_READ: usize = 16;
/// A machine that has been silent for this long when the audit begins cannot be counted on to do its share.
const LOST_AFTER: Duration = Duration::from_secs(5);
/// Cells that each peer audits at once.
const AUDITS_A_PEER: usize = 2;
/// An audit wakes a cell and costs a lookup's handshakes, and a busy machine drowns if all come at once. They are begun
/// this far apart, or closer if the last would otherwise have less than half of the time.
const AUDIT_GAP: Duration = Duration::from_millis(20);
/// The schedule stands still while a peer is asked for a long invite, which it can give without asking anyone.
const INVITE_PATIENCE: Duration = Duration::from_millis(250);

pub async fn invite(folder: &Path) -> Option<Invite> {
    let options = api::InviteOptions { long: Some(true), ..Default::default() };
    match timeout(INVITE_PATIENCE, ask(folder, &Request::Invite { tag: 0, options })).await {
        Ok(Some(Reply::Invite { invite, .. })) => invite.parse().ok(),
        _ => None,
    }
}

/// A peer that has only just started may not listen yet.
pub async fn publish(folder: std::path::PathBuf, order: Request) {
    for _ in 0..ATTEMPTS {
        if let Ok(Some(_)) = timeout(PATIENCE, ask(&folder, &order)).await {
            return;
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

/// One cell to audit. If its contents are to be read, these are the chunks that were put there.
pub struct Inquiry {
    pub cell: CellId,
    pub seeded: Option<Vec<Hash>>,
}

/// This machine's share of the cells.
pub fn of_seeded(world: &StartingWorld, seed: u64, plan: &Plan) -> Vec<Inquiry> {
    let cells = (0..world.cells().len() as u32).map(CellId).filter(|cell| plan.audits(*cell));
    let hashes = |cell: CellId| world.cells()[cell.0 as usize].chunks.iter().map(|(chunk, _)| chunk.hash).collect();
    inquiries(cells.collect(), seed, hashes)
}

/// This machine's share of the seeded cells that lost machines were to audit.
pub fn of_lost_machines(venue: &Venue, judge: &mut Judge) -> Vec<Inquiry> {
    let (population, now) = (&venue.population, venue.clock.now());
    let lost = venue.network.silent_since(Time(now.0.saturating_sub(LOST_AFTER.as_micros() as u64)));
    let cells = (0..population.scenario().cells()).into_par_iter().map(CellId);
    let inherited = cells.filter(|cell| venue.network.plan().inherits(*cell, &lost));
    let named: Vec<_> = inherited.map(|cell| (cell, Page::logbook(population, cell))).collect();
    let inquire = |(cell, pages)| {
        judge.observe(now, Happening::PagesNamed(cell, pages));
        Inquiry { cell, seeded: None }
    };
    named.into_iter().map(inquire).collect()
}

/// The cells that have ever been on this machine's disks. No machine knows of all that were born, so several may audit one.
pub fn of_founded(judge: &Judge, scenario: &Scenario) -> Vec<Inquiry> {
    let born = (0..scenario.cells()).map(CellId).filter(|cell| !judge.voters(*cell).is_empty());
    inquiries(born.collect(), scenario.seed, |_| Vec::new())
}

/// Those that are read in full come first, since they take longest.
fn inquiries(mut cells: Vec<CellId>, seed: u64, seeded: impl Fn(CellId) -> Vec<Hash>) -> Vec<Inquiry> {
    cells.sort_by_key(|cell| dice::hash(seed, "read back", &[cell.0.into()]));
    let inquiry = |(rank, cell)| Inquiry { cell, seeded: (rank < CELLS_READ).then(|| seeded(cell)) };
    cells.into_iter().enumerate().map(inquiry).collect()
}

/// Audits the cells through this machine's running peers.
/// Each finding has the time at which it was asked for: it need not include what happened later.
pub async fn audit(inquiries: Vec<Inquiry>, venue: Arc<Venue>) -> Vec<(Time, Happening)> {
    let (clock, mut seats) = (venue.clock, venue.running_peers());
    // The others may be unable to read what they are sent.
    let is_upgraded = |seat: &Arc<Seat>| venue.upgraded.read().contains(&seat.no);
    if seats.iter().any(is_upgraded) {
        seats.retain(is_upgraded);
    }
    let most_at_once = (seats.len() * AUDITS_A_PEER).max(1);
    let auditors = Arc::new(Auditors { venue, seats, deadline: Instant::now() + AUDIT_TIME });
    let (mut asking, mut found) = (JoinSet::new(), Vec::new());
    let (began, gap) = (Instant::now(), AUDIT_GAP.min(AUDIT_TIME / 2 / inquiries.len().max(1) as u32));
    for (turn, inquiry) in inquiries.into_iter().enumerate() {
        sleep_until(began + gap * turn as u32).await;
        if asking.len() >= most_at_once {
            found.extend(asking.join_next().await.map(|done| done.expect("an audit does not panic")));
        }
        let (asked, examined) = (clock.now(), auditors.clone().examine(turn, inquiry));
        asking.spawn(async move { examined.await.into_iter().map(move |finding| (asked, finding)) });
    }
    found.extend(asking.join_all().await);
    found.into_iter().flatten().collect()
}

struct Auditors {
    venue: Arc<Venue>,
    seats: Vec<Arc<Seat>>,
    deadline: Instant,
}

impl Auditors {
    async fn examine(self: Arc<Self>, turn: usize, Inquiry { cell, seeded }: Inquiry) -> Vec<Happening> {
        let Some(Reply::Audit { audit, .. }) = self.ask(turn, Request::Audit { tag: 0, cell }).await else {
            return vec![Happening::AuditFailed(cell)];
        };
        let listed =
            audit.view.pages.iter().chain(&audit.view.mural).chain(&audit.ledger.terrain).map(|chunk| chunk.hash);
        let mut hashes: Vec<_> = seeded.map(|seeded| seeded.into_iter().chain(listed).collect()).unwrap_or_default();
        hashes.sort();
        hashes.dedup();
        let pages = read_back(cell, hashes, |request| self.ask(turn, request)).await;
        [Happening::Audited(audit)].into_iter().chain(pages).collect()
    }

    /// The first answer that is not an error, from the peer whose turn it is or from those after it.
    async fn ask(&self, turn: usize, request: Request) -> Option<Reply> {
        let seats = self.seats.iter().cycle().skip(turn % self.seats.len().max(1));
        for seat in seats.take(ATTEMPTS).take_while(|_| Instant::now() < self.deadline) {
            let patience = self.deadline.min(Instant::now() + PATIENCE);
            let why = match timeout_at(patience, ask(&seat.places.folder, &request)).await {
                Ok(Some(Reply::Error { message, .. })) => message,
                Ok(Some(reply)) => return Some(reply),
                Ok(None) => "no connection".into(),
                Err(_) => "no answer in time".into(),
            };
            self.venue.log.write(self.venue.clock.now(), seat.no, &format!("{request:?} failed: {why}"));
            sleep(BETWEEN_ATTEMPTS).await;
        }
        None
    }
}

/// A finding for every page. One that does not come counts as lost, even if only for want of time.
async fn read_back<F>(cell: CellId, hashes: Vec<Hash>, ask: impl Fn(Request) -> F) -> Vec<Happening>
where
    F: Future<Output = Option<Reply>>,
{
    let mut found = Vec::new();
    for hash in hashes {
        let reply = ask(Request::Read { tag: 0, cell, hash }).await;
        let intact = matches!(reply, Some(Reply::Read { data, .. }) if Hash::of(&data.0) == hash);
        found.push(Happening::PageRead { cell, hash, intact });
    }
    found
}

/// A connection that has not subscribed hears nothing but its answers.
async fn ask(folder: &Path, request: &Request) -> Option<Reply> {
    let mut connection = Connection::open(&Address::in_folder(folder).ok()?).await.ok()?;
    connection.requests.send(request).await.ok()?;
    connection.replies.recv().await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pages_that_come_changed_or_are_left_when_the_answers_stop_count_as_lost() {
        let hashes = ["first", "second", "third", "fourth"].map(|page| Hash::of(page.as_bytes()));
        let first_page = || serde_json::from_str(r#"{"type":"read","tag":0,"data":"Zmlyc3Q="}"#).unwrap();
        let ask = |request| async move {
            matches!(request, Request::Read { hash, .. } if hashes[..2].contains(&hash)).then(first_page)
        };
        let found = read_back(CellId(0), hashes.into(), ask).await;
        let lost: Vec<_> = found.iter().map(|it| matches!(it, Happening::PageRead { intact: false, .. })).collect();
        assert_eq!(lost, [false, true, true, true]);
    }
}
