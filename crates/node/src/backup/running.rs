//! Taking, for a successor, the cells that still run from their groups, and not on one friend's word or from an old copy.
//!
//! Only a frozen cell can have saved something that just one host in reach has.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, future, stream};
use peer::backup::Snapshot;
use peer::succession::Collect;
use tokio::time::timeout;
use wire::{CellId, Contact};

use super::collect::ask_own;
use super::{ASKED_AT_ONCE, from_anywhere};
use crate::Client;

/// For a cell to be found, and to commit an entry.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A checkpoint may come between a copy and its digests.
const TRIES: usize = 3;
/// After so many cells in a row that nobody is known to host and that did not answer, the world is taken to have stopped.
const MAX_SILENT: usize = 2 * ASKED_AT_ONCE;

/// Those of the `cells` that have a coordinator and several hosts, each as two of those have it. Unless it `searches`, it asks
/// only the cells that the peer knows the way to.
pub async fn copies_of(client: &Client, cells: BTreeSet<CellId>, searches: bool) -> BTreeMap<CellId, Snapshot> {
    let silent = &Cell::new(0);
    let ask = async |cell| {
        let (voters, is_led): (Vec<Contact>, bool) = ask_own(client, Collect::Hosts(cell)).await.ok()?;
        let may_run =
            if voters.is_empty() { searches && silent.get() < MAX_SILENT } else { is_led && voters.len() > 1 };
        if !may_run {
            return None;
        }
        let copy = confirmed_copy(client, cell).await;
        silent.set(if copy.is_some() { 0 } else { silent.get() + 1 });
        Some((cell, copy?))
    };
    let asked = stream::iter(from_anywhere(Vec::from_iter(cells))).map(ask).buffer_unordered(ASKED_AT_ONCE);
    asked.filter_map(future::ready).collect().await
}

async fn confirmed_copy(client: &Client, cell: CellId) -> Option<Snapshot> {
    for _ in 0..TRIES {
        // Its coordinator answers only once a majority has shown that it still is that.
        let copy: Snapshot = wire::decode(&timeout(ANSWER_WITHIN, client.snapshot(cell)).await.ok()?.ok()?).ok()?;
        let digests = ask_own(client, Collect::Digests(cell, copy.stretch())).await.ok()?;
        if let Some(confirmed) = copy.confirmed_by(&digests).filter(|it| it.cell == cell && it.end() == copy.end()) {
            return Some(confirmed);
        }
    }
    None
}
