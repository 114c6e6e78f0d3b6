//! `driftmoor backup`: choosing between one file and a folder of dated backups, and checking either.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use game::Game;
use peer::backup::{Losses, MAX_COPIED_CELLS, Restoration, Survey, UnreadableCell};
use peer::succession::order_in;
use store::{Archive, Choice, Dated, Source};

use super::progress::Meter;
use super::sources::{check_rules, describe_halted, stop_at_panics};
use super::{archive, save, some_of};
use crate::Client;
use crate::words::output::print;
use crate::words::text::{Sheet, bytes, wrap};

/// A world of more is not saved in one file, which could not be resumed, and would be written anew each time.
pub(super) const MAX_FILE: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct Backup {
    /// A small world's is one file. A large world's is a folder of dated backups, as is any that exists or ends in a slash
    path: PathBuf,
    /// How many whole backups that folder keeps. They share what has not changed [default: as many as it has, or 1]
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    // Gains a backup that can be sent as it is; there is nothing to measure. Off, since a file is held in memory but for
    // its chunks, and cannot be resumed. The launcher gives it for a download. See journal/backups-of-any-size.md.
    /// Save one file, however large the world is
    #[arg(long, conflicts_with = "keep")]
    one_file: bool,
    /// Save nothing, but read every byte of the backups that are there, and name what is damaged
    #[arg(long, conflicts_with_all = ["keep", "one_file"])]
    check: bool,
}

impl Backup {
    pub async fn run(self, game: &'static dyn Game, dir: &Path) -> Result<ExitCode> {
        let ended = crate::reports::waiting::blame_age(dir, self.carry_out(game, dir).await).await;
        let is_unreadable = |it: &anyhow::Error| {
            it.is::<UnreadableCell>() || matches!(it.downcast_ref(), Some(store::Error::Unreadable(_)))
        };
        // A stopped peer cannot say that it is too old, but its folder has the order.
        if ended.as_ref().is_err_and(is_unreadable)
            && let Ok(folder) = Source::salvage(dir, game)
        {
            check_rules(game, order_in(&folder.world, &folder.own_records).as_ref())?;
        }
        ended
    }

    async fn carry_out(self, game: &'static dyn Game, dir: &Path) -> Result<ExitCode> {
        let (sheet, is_whole) = if self.check {
            check(game, &self.path)?
        } else if !self.one_file && self.is_for_a_folder(dir).await {
            let profile = store::read_profile(dir, game)?.with_context(|| crate::words::reader::no_world(dir))?;
            let advice =
                "a folder of backups is made through a running peer. Start it, or name a file, for what it last saw";
            let (client, mut meter) = (Client::in_folder(dir).await.context(advice)?, Meter::start());
            let kept = Archive::list(&Archive::place_of(&self.path, dir, &profile.world))
                .iter()
                .filter(|it| Archive::is_whole(it) && !Archive::is_pinned(it))
                .count();
            let keep = self.keep.or(NonZeroUsize::new(kept)).unwrap_or(NonZeroUsize::MIN);
            archive::renew(game, &client, dir, &self.path, keep, move |it| meter.show(it)).await?
        } else {
            return save::save(game, dir, &self.path).await;
        };
        print(&sheet.0);
        Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    async fn is_for_a_folder(&self, dir: &Path) -> bool {
        let ends_in_a_slash = self.path.to_string_lossy().ends_with(std::path::is_separator);
        if self.keep.is_some() || ends_in_a_slash || self.path.is_dir() {
            return true;
        }
        self.path.symlink_metadata().is_err() && is_large(dir).await.unwrap_or(false)
    }
}

/// Judged by the cells that the peer hosts, and by how many there are.
async fn is_large(dir: &Path) -> Result<bool> {
    let client = Client::in_folder(dir).await?;
    let status = client.status().await?;
    let (cells, hosted) = (count_cells(&client, &status).await?, status.hosted.len() as u64);
    Ok(cells > MAX_COPIED_CELLS as u64 || (status.chunk_bytes / hosted.max(1)).saturating_mul(cells) > MAX_FILE)
}

/// About how many the world has.
pub(super) async fn count_cells(client: &Client, status: &protocol::Status) -> Result<u64> {
    let hosted = status.hosted.len() as u64;
    let cells = if (status.contacts as usize) < peer::SMALL_WORLD {
        hosted.max(hosted * u64::from(status.contacts + 1) / peer::genesis::GROUP_SIZE as u64)
    } else {
        let overview = client.overview().await?;
        hosted.max(overview.working.saturating_add(overview.on_backup).into())
    };
    Ok(cells + u64::from(status.on_backup))
}

/// Returns the report, and whether all is sound. Of a folder's backups only the one that would be used need be whole.
fn check(game: &'static dyn Game, path: &Path) -> Result<(Sheet, bool)> {
    let mut sheet = Sheet::default();
    if !Archive::is_at(path) {
        ensure!(!path.is_dir(), "{} is no folder of backups. `driftmoor doctor` checks a data folder", path.display());
        let mut source = Source::open(path, game)?;
        describe_halted(&stop_at_panics(game, &mut source).iter().map(|it| it.cell).collect(), &mut sheet);
        let survey = Survey::of_fitting(game, source.world, &source.snapshots)?;
        let new = survey.refound(source.world.succeeded_by([0; 32]), |hash| matches!(source.chunk(hash), Ok(Some(_))));
        let size = format!("{} cells and {} avatars", new.cells(), new.avatars.len());
        sheet.section("Sound", [path.display().to_string(), size]);
        super::refound::describe(&new.losses, new.set_back_by, &mut sheet);
        return Ok((sheet, !new.is_partial && new.losses.missing_chunks.is_empty()));
    }
    let Choice { path: chosen, passed_over } = match Choice::of(path, None) {
        Err(store::Error::DamagedSource(path)) => Choice { path, passed_over: Vec::new() },
        choice => choice?,
    };
    // Each world's backups have chunks of their own.
    let mut verdicts = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut is_sound = Archive::is_whole(&chosen);
    let all = Archive::generations(path).flat_map(|it| Archive::list(&it));
    for backup in if path.is_dir() { all.collect() } else { vec![chosen] } {
        match check_dated(game, &backup, verdicts.entry(backup.with_file_name("")).or_default(), &mut sheet) {
            Ok(has_all_chunks) => is_sound &= has_all_chunks,
            Err(error) => {
                sheet.section("Damaged", wrap(&format!("{}: {error}", backup.display())));
                is_sound = false;
            }
        }
    }
    for label in Archive::generations(path).filter_map(|it| Archive::damaged_label(&it)) {
        let words = "does not name the world of the backups beside it. They can be restored all the same.";
        sheet.section("Damaged", wrap(&format!("{} {words}", label.display())));
        is_sound = false;
    }
    sheet.section("Note", super::sources::describe(&passed_over).iter().flat_map(|it| wrap(it)));
    Ok((sheet, is_sound))
}

/// `verdicts` has, by the beginning of its hash, whether each chunk that has been read is sound.
fn check_dated(
    game: &'static dyn Game,
    path: &Path,
    verdicts: &mut BTreeMap<u64, bool>,
    sheet: &mut Sheet,
) -> Result<bool> {
    let dated = Dated::open(path, game)?;
    dated.check_images()?;
    let (mut size, mut damaged) = (0, BTreeSet::new());
    dated.for_each_chunk(|cell, chunk| {
        size += u64::from(chunk.len);
        if !*verdicts.entry(chunk.hash.short()).or_insert_with(|| dated.chunk(chunk.hash).is_some()) {
            damaged.insert((cell, chunk.hash));
        }
    })?;
    let (world, collection) = (dated.manifest.world, &dated.manifest.collection);
    let size = format!(
        "{} cells and {} avatars, with chunks of {}",
        collection.tips().len(),
        collection.avatars(),
        bytes(size)
    );
    sheet.section(if damaged.is_empty() { "Sound" } else { "Damaged" }, [path.display().to_string(), size]);
    if !damaged.is_empty() {
        let names = some_of(damaged.iter().map(|(cell, hash)| format!("{hash:.16} of cell {cell}")));
        let words = "The next backup fetches those again that the world still has.";
        sheet.section("", wrap(&format!("{} chunks are damaged or missing: {names}. {words}", damaged.len())));
    }
    if !dated.manifest.is_whole {
        sheet.section("PARTIAL", wrap("It lacked something when it was made."));
        let losses: Losses = Restoration::of(game, world, collection, &dated).losses();
        super::refound::describe(&losses, Default::default(), sheet);
    }
    Ok(damaged.is_empty())
}
