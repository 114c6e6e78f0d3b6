//! `driftmoor read` and `erase`: what players have left on any island, and a moderator's removing it.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use api::{Audit, NO_AVATAR};
use driftmoor::cli::complain;
use driftmoor::cli::players::{Digits, cells_that_list, is_listed, shown};
use driftmoor::cli::text::Sheet;
use rules::{Action, Breach, Erasure, plain_name, read_page};
use wire::{CellId, Data, Hash, PlayerId, Tick};

use crate::Client;
use crate::look::author;

/// How often a travelling avatar is followed to another cell.
const MAX_PURSUITS: usize = 8;

#[derive(clap::Subcommand)]
pub enum What {
    /// What a player has written on one page of the logbook
    Entry {
        /// Without it, an entry that has no key
        #[arg(value_name = "KEY", required_unless_present = "at")]
        player: Option<Digits>,
        /// Only the entry that `read` shows with this number [default: all of theirs on the page]
        #[arg(long, value_name = "N")]
        at: Option<u64>,
        /// Counted from 1 [default: the latest]
        #[arg(long, value_name = "N")]
        page: Option<usize>,
    },
    /// A player's name, and in the cell of their homestead its title too
    Name {
        #[arg(value_name = "KEY")]
        player: Digits,
    },
    /// All that a player has said
    Chat {
        #[arg(value_name = "KEY")]
        player: Digits,
    },
    /// The mural
    Mural,
}

/// Returns what to print.
pub async fn read(dir: &Path, cell: Option<u32>, number: Option<usize>) -> Result<String> {
    let client = Client::in_folder(dir).await?;
    let (audit, muted) = (audit(&client, cell).await?, client.moderate(None).await?.muted);
    let is_heard = |player: Option<PlayerId>| player.is_none_or(|it| !muted.contains(&it));
    let (view, mut sheet) = (&audit.view, Sheet::default());
    sheet.line(&format!("Cell {}", audit.cell));
    let home = view.homestead.as_ref();
    sheet.section("Title", home.map(|it| format!("{}: {}", author(Some(it.owner.player), &it.owner.name), it.title)));
    sheet.section("Here", view.figures().map(|(_, it)| author(Some(it.player), &it.name)));
    sheet.section("Mural", view.mural.map(|it| format!("by {}({} bytes)", author(view.painter, ""), it.len)));
    let chat = view.chat.iter().filter(|it| is_heard(it.player));
    sheet.section("Chat", chat.map(|it| format!("{}: {}", author(it.player, &it.name), it.text)));

    let (pages, (_, contents)) = (view.pages.len() + 1, page(&client, &audit, number).await?);
    sheet.line(&format!("Logbook, page {} of {pages}", number.unwrap_or(pages)));
    for entry in read_page(&contents.0)?.into_iter().filter(|it| is_heard(it.player)) {
        let text = String::from_utf8_lossy(&entry.data.0).replace(|c| !wire::printable(c), " ");
        sheet.line(&format!("  at {} {}: {text}", entry.tick.0, author(entry.player, &entry.by)));
    }
    Ok(sheet.0)
}

/// Returns what to print.
pub async fn erase(dir: &Path, named: Option<u32>, what: What) -> Result<String> {
    let client = Client::in_folder(dir).await?;
    let audit = audit(&client, named).await?;
    let (view, cell) = (&audit.view, audit.cell);
    let (sealed, contents) =
        page(&client, &audit, if let What::Entry { page, .. } = what { page } else { None }).await?;
    let key = async |digits: Digits| {
        let mut known = shown::<crate::Command>(dir, std::slice::from_ref(&digits)).await?;
        known.extend(view.figures().map(|(_, it)| it.player).chain(view.homestead.as_ref().map(|it| it.owner.player)));
        known.extend(view.chat.iter().filter_map(|it| it.player));
        known.extend(read_page(&contents.0)?.iter().filter_map(|it| it.player));
        digits.among(known)
    };
    let what = match what {
        What::Entry { player: None, at, .. } => Erasure::Entries { page: sealed, player: None, tick: at.map(Tick) },
        What::Entry { player: Some(player), at, .. } => {
            Erasure::Entries { page: sealed, player: Some(key(player).await?), tick: at.map(Tick) }
        }
        What::Mural => Erasure::Mural { hash: view.mural.with_context(|| format!("cell {cell} has no mural"))?.hash },
        What::Chat { player } => Erasure::Chat { player: key(player).await? },
        What::Name { player } => Erasure::Name { player: key(player).await? },
    };
    if let (Erasure::Name { player }, None) = (what, named) {
        let done = match erase_name(&client, player).await {
            Err(why) if why.to_string() == NO_AVATAR && is_listed(dir, player).await? => {
                "Erased from the inbox and the lists of invites. That key has no avatar yet.".into()
            }
            done => done?,
        };
        return erase_first_name(&client, dir, player).await.map(|()| done);
    }
    let old = sealed.map(|_| contents).unwrap_or_default();
    match client.intervene(cell, Action::Erase { what, old }).await? {
        None => Ok(format!("Erased, in cell {cell}.")),
        Some(why) => bail!("nothing was erased: {why}"),
    }
}

/// An erasure also succeeds in a cell that the avatar has just left, if something there has its name.
async fn erase_name(client: &Client, player: PlayerId) -> Result<String> {
    for _ in 0..MAX_PURSUITS {
        let cell = client.locate(player).await?;
        let breach = client.intervene(cell, erasure_of_name(player)).await?;
        if let Some(why) = breach.filter(|it| *it != Breach::Gone) {
            bail!("nothing was erased: {why}");
        }
        let Audit { view, ledger, .. } = client.audit(cell).await?;
        let is_named = view.figures().any(|(_, it)| it.player == player && it.name != plain_name(player));
        if breach.is_none() && ledger.avatars.contains(&player) && !is_named {
            return Ok(format!("Erased, in cell {cell}."));
        }
    }
    bail!("that player may still have the name, since the avatar keeps moving on. Try again, or ban the key first")
}

/// The one under which the player joined, which invites and the inbox keep.
async fn erase_first_name(client: &Client, dir: &Path, player: PlayerId) -> Result<()> {
    const LEFT: &str = "no avatar has that name now, but `invites` or `inbox` may still show it. Try again later";
    let (cells, is_complete) = cells_that_list(dir, &rules::Driftmoor, player).await.context(LEFT)?;
    for cell in cells {
        client.intervene(cell, erasure_of_name(player)).await.context(LEFT)?;
    }
    if !is_complete {
        complain("note: not all invites could be looked at, so `invites` may still show that name");
    }
    Ok(())
}

fn erasure_of_name(player: PlayerId) -> Action {
    Action::Erase { what: Erasure::Name { player }, old: Data::default() }
}

async fn audit(client: &Client, cell: Option<u32>) -> Result<Audit> {
    let cell = match cell {
        Some(cell) => CellId(cell),
        None => client.look().await?.cell,
    };
    Ok(client.audit(cell).await?)
}

/// With its hash, if it is sealed.
async fn page(client: &Client, audit: &Audit, number: Option<usize>) -> Result<(Option<Hash>, Data)> {
    let pages = audit.view.pages.len() + 1;
    let number = number.unwrap_or(pages);
    ensure!((1..=pages).contains(&number), "that logbook has pages 1 to {pages}");
    Ok(match audit.view.pages.get(number - 1) {
        Some(sealed) => (Some(sealed.hash), Data(client.read(audit.cell, sealed.hash).await?)),
        None => (None, audit.ledger.open_page.clone()),
    })
}
