//! Load that can be checked afterwards: a player who keeps writing numbered words in the logbook of its cell.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use api::Outcome;
use rules::Action;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use wire::{CellId, Data};

use crate::Client;
use crate::world::{PATIENCE, eventually, within};

const PAUSE: Duration = Duration::from_millis(25);

/// Numbers every word, so that no two scribes write the same, even as one player in one logbook.
static WORDS: AtomicUsize = AtomicUsize::new(0);

pub struct Scribe {
    stop: Arc<AtomicBool>,
    saved: watch::Receiver<usize>,
    task: JoinHandle<Vec<(String, Outcome)>>,
}

impl Scribe {
    pub fn start(client: &Client) -> Self {
        let (client, stop, (count, saved)) = (client.clone(), Arc::new(AtomicBool::new(false)), watch::channel(0));
        let stopped = stop.clone();
        let task = tokio::spawn(async move {
            let mut record = Vec::new();
            while !stopped.load(Ordering::Relaxed) {
                let word = format!("<word {}>", WORDS.fetch_add(1, Ordering::Relaxed));
                let outcome = client.act_within(PATIENCE, Action::Write { data: Data(word.clone().into()) }).await;
                count.send_modify(|count| *count += usize::from(matches!(outcome, Outcome::Saved { .. })));
                record.push((word, outcome));
                tokio::time::sleep(PAUSE).await;
            }
            record
        });
        Self { stop, saved, task }
    }

    /// Waits until several more words have been saved.
    pub async fn progress(&mut self) {
        let target = *self.saved.borrow() + 10;
        within("writes to go on", self.saved.wait_for(|saved| *saved >= target)).await.unwrap();
    }

    /// Stops, and checks that the logbook has each saved word once, in order, and no refused one.
    pub async fn check(self, reader: &Client, cell: CellId) {
        self.stop.store(true, Ordering::Relaxed);
        let record = self.task.await.unwrap();
        let logbook = logbook(reader, cell).await;
        let logbook = String::from_utf8_lossy(&logbook);

        let mut last = None;
        for (word, outcome) in record {
            let places: Vec<_> = logbook.match_indices(&word).map(|(at, _)| Some(at)).collect();
            match (outcome, &places[..]) {
                (Outcome::Saved { .. }, &[place]) if place > last => last = place,
                (Outcome::Refused { .. }, []) => {}
                _ => panic!("{word} ended as {outcome:?}, and is in the logbook at {places:?}, after {last:?}"),
            }
        }
    }
}

/// A cell's sealed pages and its open one, end to end.
pub async fn logbook(reader: &Client, cell: CellId) -> Vec<u8> {
    let ledger = eventually("an audit", async || reader.audit(cell).await.ok()).await.ledger;
    let mut logbook = Vec::new();
    for page in ledger.pages {
        logbook.extend(eventually("a page", async || reader.read(cell, page.hash).await.ok()).await);
    }
    logbook.extend(ledger.open_page.0);
    logbook
}
