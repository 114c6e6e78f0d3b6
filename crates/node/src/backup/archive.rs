//! `driftmoor backup FOLDER`: one more dated backup in an [`Archive`].

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use game::Game;
use peer::backup::{Extent, Losses, Restoration};
use peer::cuts::{Collector, Progress, Scope};
use peer::succession::{clocks_record, merge_backed_up};
use store::{Archive, Cradle, Dated, Manifest};
use wire::Rng;

use super::save::{are_lost, describe_gaps, latest_standings, open_folder, remind_of_the_key, waiting_cells};
use super::some_of;
use super::sources::{describe_halted, stop_at_panics};
use crate::Client;
use crate::words::text::{Sheet, bytes, wrap};

/// Returns the report, and whether the backup is whole.
pub async fn renew(
    game: &'static dyn Game,
    client: &Client,
    dir: &Path,
    to: &Path,
    keep: NonZeroUsize,
    show: impl FnMut(Progress),
) -> Result<(Sheet, bool)> {
    let mut folder = open_folder(game, dir)?;
    let mut halted = BTreeSet::from_iter(stop_at_panics(game, &mut folder).iter().map(|it| it.cell));
    let to = &Archive::place_of(to, dir, &folder.world);
    let (world, archive) = (folder.world, Archive::lock(to, &folder.world)?);
    let catalog = archive.catalog()?;
    let earlier = catalog.backups.first().map(|it| Dated::open(&it.path, game)).transpose()?;
    let rng = Rng::with_seed(u64::from_le_bytes(crate::random()));
    let mut collector = Collector::new(game, world, Scope::Everything, rng, std::mem::take(&mut folder.snapshots));
    collector.pass_over(waiting_cells(client).await?);
    // If the backup that this world rests on is away, the dormant cells that do not answer are reported as missing.
    let cradle = Cradle::open(dir, None, game).ok().flatten();
    let unborn = cradle.as_ref().map(|it| it.unborn(game));
    let mut filling = archive.begin(&catalog, earlier.as_ref())?;
    filling.unborn = unborn.as_ref();
    let unfinished =
        || format!("the backup is unfinished. What it has fetched stays in {}, for the next", to.display());
    let (collection, progress) =
        super::cut::collect(client, collector, &mut filling, show).await.with_context(unfinished)?;

    let (standings, now) = (latest_standings(client).await, SystemTime::now());
    let date = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    folder.own_records.push(clocks_record(date, collection.ticks()));
    folder.own_records.extend(cradle.iter().map(|it| it.clocks(|cell| !collection.has_image_of(cell))));
    folder.own_records.extend(standings.iter().flatten().cloned());
    let before = earlier.as_ref().map(|it| &it.manifest);
    let own_records = merge_backed_up(&world, &folder.own_records, before.map_or(&[], |it| &it.own_records));
    let (extent, cells, mut behind) = (Extent::of(&collection), collection.tips().len(), BTreeSet::new());
    for other in &catalog.backups {
        let gone_back = extent.gone_back_from(&other.extent);
        ensure!(
            gone_back.is_empty(),
            "no backup was saved, since {} has play in cells {} that the world no longer has, as after its disk was restored. \
             `refound --from` that goes back to it. If the world is to stay as it is, go on in another folder of backups",
            other.path.display(),
            some_of(gone_back.iter())
        );
        behind.extend(extent.behind(&other.extent));
    }
    halted.retain(|&cell| !collection.has_image_of(cell));
    let losses = Restoration::of(game, world, &collection, &filling).losses();
    let lacking = collection.lacking_chunks.iter().flat_map(|(&cell, all)| all.iter().map(move |&it| (cell, it)));
    let lacking = Vec::from_iter(lacking);
    let was_told = |&(cell, chunk): &_| catalog.backups.iter().any(|it| it.extent.lacks_chunk(cell, chunk));
    let is_whole = standings.is_some()
        && collection.gaps.lacking.is_empty()
        && behind.is_empty()
        && halted.is_empty()
        && losses == Losses { missing_chunks: losses.missing_chunks.clone(), ..Losses::default() }
        && lacking.iter().all(was_told)
        && are_lost(client, lacking.iter().map(|&(cell, it)| (cell, it.hash)).collect(), &collection.gaps).await;
    let (gaps, avatars) = (collection.gaps.clone(), collection.avatars());
    let manifest = Manifest {
        rules: game.id(),
        world,
        date,
        is_whole,
        bytes: progress.bytes,
        fetched: progress.fetched,
        own_records,
        collection,
    };
    let name = humantime::format_rfc3339_seconds(now).to_string().replace(':', "-");
    let saved = filling.finish(&manifest, &name).with_context(unfinished)?;
    let damaged = catalog.damaged.clone();
    drop((manifest, earlier, catalog));

    let mut sheet = Sheet::default();
    let (size, fetched) = (bytes(progress.bytes), bytes(progress.fetched));
    let size = format!("{cells} cells and {avatars} avatars, in {size}, of which {fetched} was fetched");
    sheet.section("Saved", [format!("world {:.8} in {}", world.id(), saved.display()), size]);
    remind_of_the_key(dir, &mut sheet);
    describe_gaps(&gaps, standings.is_some(), &mut sheet);
    describe_halted(&halted, &mut sheet);
    if !behind.is_empty() {
        let words = "than this one. If that is to stay so, go on in another folder.";
        sheet.section(
            "PARTIAL",
            wrap(&format!("An earlier backup has more of cells {} {words}", some_of(behind.iter()))),
        );
    }
    super::refound::describe(&losses, Duration::ZERO, &mut sheet);
    for path in damaged {
        let words = match path.exists() {
            true => format!("An earlier backup is damaged: {}", path.display()),
            false => format!("An earlier backup was damaged, and is now {}", Archive::set_aside_as(&path).display()),
        };
        sheet.section("Note", wrap(&words));
    }
    match archive.prune(&saved, keep.get()) {
        Ok(irreplaceable) => {
            sheet.section("Kept", [format!("backups in that folder: {}", Archive::list(to).len())]);
            for path in irreplaceable {
                sheet.section(
                    "",
                    wrap(&format!("{} stays, since it may have play that no later one has.", path.display())),
                );
            }
        }
        Err(error) => {
            sheet.section("Note", wrap(&format!("Chunks that are no longer needed were not deleted: {error}")))
        }
    }
    Ok((sheet, is_whole))
}
