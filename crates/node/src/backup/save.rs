//! `driftmoor backup FILE`.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::{TryStreamExt, future};
use game::Game;
use peer::Key;
use peer::backup::{Losses, NewWorld, Snapshot, Survey, UnreadableCell, going_back};
use peer::cuts::{Collector, Gaps, MemoryShelf, Scope};
use peer::succession::{Collect, Standings, clocks_record, merge_backed_up};
use store::{Draft, Folder, Source};
use wire::{Bytes, CellId, Contact, Hash, Rng};

use super::collect::ask_own;
use super::progress::Meter;
use super::sources::{describe_halted, dormant_cells, stop_at_panics};
use super::{newest, some_of};
use crate::Client;
use crate::words::output::print;
use crate::words::reader::Reader;
use crate::words::text::{Sheet, bytes, wrap};

/// Long enough for a peer that has just started to hear from those who are online.
const SECOND_LOOK: Duration = Duration::from_secs(3);
/// Backups that have removed each other's drafts wait for a random share of this, so as not to end together again.
const MAX_BACK_OFF: Duration = Duration::from_millis(500);
const MAX_COLLISIONS: u32 = 10;
/// Time for the peer to fetch 100,000 bans.
const CATCH_UP: Duration = Duration::from_secs(90);
const GLANCE: Duration = Duration::from_millis(50);

/// Fails if a running world could not give all that it has saved, though the file is written with all that there is.
pub async fn save(game: &'static dyn Game, dir: &Path, file: &Path) -> Result<ExitCode> {
    among_rivals(|| try_to_save(game, dir, file)).await
}

async fn among_rivals<T, F: Future<Output = Result<T>>>(mut save: impl FnMut() -> F) -> Result<T> {
    let (mut was_overtaken, mut collisions) = (false, 0);
    loop {
        let ended = save().await;
        match ended.as_ref().err().and_then(|error| error.downcast_ref()) {
            // The other backup may have begun before this one, and so lack something.
            Some(store::Error::Overtaken(_)) if !was_overtaken => was_overtaken = true,
            Some(store::Error::DraftRemoved(_)) if collisions < MAX_COLLISIONS => {
                collisions += 1;
                let share = u32::from(RandomState::new().hash_one(()) as u8);
                tokio::time::sleep(MAX_BACK_OFF * share / u32::from(u8::MAX)).await;
            }
            _ => return ended,
        }
    }
}

async fn try_to_save(game: &'static dyn Game, dir: &Path, file: &Path) -> Result<ExitCode> {
    store::read_profile(dir, game)?.with_context(|| crate::words::reader::no_world(dir))?;
    let mut folder = open_folder(game, dir)?;
    let mut halted = stop_at_panics(game, &mut folder);
    let (world, mut snapshots) = (folder.world, std::mem::take(&mut folder.snapshots));
    let mut draft = Draft::create(file)?;
    let mut earlier = draft.predecessor(game)?;
    if let Some(earlier) = earlier.as_mut().filter(|it| it.world == world) {
        halted.extend(stop_at_panics(game, earlier));
    }
    let is_alike = earlier.as_ref().is_none_or(|earlier| earlier.world == world);
    ensure!(is_alike, "{} is a backup of another world, so it was not replaced. Choose another name", file.display());
    let log = dir.join(store::LOG_FILE);
    ensure!(
        folder.damage.iter().all(|it| it.log != log) || earlier.as_ref().is_none_or(|it| !it.damage.is_empty()),
        "{} is damaged, so {} was not replaced. Choose another name, to save all that can be read",
        log.display(),
        file.display()
    );
    let client = match Client::in_folder(dir).await {
        Err(
            client::Error::NoPeer(_) | client::Error::NotRunning(_) | client::Error::BadToken | client::Error::TimedOut,
        ) => None,
        connected => Some(connected?),
    };
    let is_stopped = client.is_none() && !Folder::is_in_use(dir);

    let (mut gaps, mut meter, mut progress) = (Gaps::default(), Meter::start(), Default::default());
    if let Some(client) = &client {
        let rng = Rng::with_seed(u64::from_le_bytes(crate::random()));
        let mut collector = Collector::new(game, world, Scope::Images, rng, snapshots.clone());
        collector.pass_over(waiting_cells(client).await?);
        let mut shelf = MemoryShelf::with(earlier.as_ref().map_or(&[], |it| &it.snapshots));
        let collection;
        (collection, progress) = super::cut::collect(client, collector, &mut shelf, |it| meter.show(it)).await?;
        gaps = collection.gaps.clone();
        let date = UNIX_EPOCH.elapsed().unwrap_or_default();
        folder.own_records.push(clocks_record(date, collection.ticks()));
        // An avatar that is missing from the newest copies may be in an older one.
        snapshots.retain(|it| !gaps.lacking.is_empty() && collection.has_image_of(it.cell));
        snapshots.extend(collection.snapshots(&shelf).collect::<Result<Vec<_>, _>>()?);
    }
    // A running world has given birth to its dormant cells by now, unless it is frozen.
    let survey = Survey::of(game, world, &snapshots)?;
    let ((dormant, _), unborn) = (dormant_cells(game, &survey, [dir].into_iter(), None), survey.dormant());
    drop(survey);
    snapshots.extend(dormant.iter().flat_map(|it| &it.snapshots).filter(|it| unborn.contains(&it.cell)).cloned());
    folder.own_records.extend(dormant.iter().flat_map(|it| it.own_records.clone()));
    let silent = &gaps.lacking | &gaps.frozen;
    // By now it has met the cells' hosts.
    let standings = match &client {
        Some(client) => latest_standings(client).await,
        None => None,
    };
    let records = [&folder.own_records, standings.as_deref().unwrap_or_default()].concat();
    draft.own_records = merge_backed_up(&world, &records, earlier.as_ref().map_or(&[], |it| &it.own_records));
    ensure!(
        !snapshots.is_empty(),
        "{} holds no copy of any cell. Run the peer while a friend is online",
        dir.display()
    );

    if let Some(earlier) = &earlier {
        let back = going_back(game, world, &earlier.snapshots, &snapshots)?;
        ensure!(
            back.is_empty(),
            "{} has more of cells {} than this peer can give, so it was not replaced. Try again when the peer runs and \
             friends are online, or choose another name",
            file.display(),
            some_of(back.iter())
        );
    }

    let before = earlier.as_ref().map(|earlier| world_of(game, earlier)).transpose()?;
    ensure!(
        gaps.lacking.is_empty() || before.as_ref().is_none_or(|it| it.losses != Losses::default()),
        "cells {} did not answer, so {} was not replaced. Try again when more friends are online, or choose another name, \
         to save all that can be had",
        some_of(gaps.lacking.iter()),
        file.display()
    );
    let uncut = Survey::of_fitting(game, world, &snapshots)?.refound(world.succeeded_by([0; 32]), |_| true);
    // Older copies may have what has been erased since, and are of use only if the newest do not fit.
    if uncut.losses == Losses::default() {
        snapshots = newest(snapshots).into_values().collect();
    }
    let snapshots = each_of(snapshots, |it| it.without_the_erased(game, &world))?;
    let chunks: BTreeMap<_, _> =
        snapshots.iter().flat_map(|it| it.chunks().into_iter().map(|chunk| (chunk, it.cell))).collect();
    let (mut saved, mut elsewhere) = (BTreeSet::new(), Vec::new());
    for (chunk, cell) in chunks {
        let sources = [Some(&folder), earlier.as_ref(), dormant.as_ref()];
        let kept = sources.into_iter().flatten().find_map(|source| source.chunk(chunk.hash).transpose()).transpose()?;
        match kept.or_else(|| uncut.chunk(chunk.hash)).or_else(|| before.as_ref()?.chunk(chunk.hash)) {
            Some(contents) => draft.add(chunk, &contents).map(|()| _ = saved.insert(chunk.hash))?,
            None => elsewhere.extend((!gaps.lacking.contains(&cell)).then_some((cell, chunk))),
        }
    }
    if let Some(client) = &client {
        let answers = Default::default();
        let mut reads = std::pin::pin!(super::cut::fetch(client, elsewhere, &answers));
        while let Some((chunk, contents)) = reads.try_next().await? {
            if let Some(contents) = contents {
                draft.add(chunk, &contents)?;
                saved.insert(chunk.hash);
                progress.bytes += u64::from(chunk.len);
                progress.fetched += u64::from(chunk.len);
                meter.show(progress);
            }
        }
    }
    drop(meter);

    // What a world made of it would be.
    let trial =
        Survey::of_fitting(game, world, &snapshots)?.refound(world.succeeded_by([0; 32]), |hash| saved.contains(&hash));
    let was_told = trial.lacking.iter().all(|it| before.as_ref().is_some_and(|before| before.lacking.contains(it)));
    if let Some((earlier, before)) = earlier.zip(before) {
        // Even of a chunk that was made later, the earlier file may have the beginning: a page that was still open.
        let lacking = trial.lacking.difference(&before.lacking).map(|&(cell, _)| cell);
        let at_risk = BTreeSet::from_iter(lacking.filter(|&cell| earlier.snapshots.iter().any(|it| it.cell == cell)));
        ensure!(
            at_risk.is_empty(),
            "this peer cannot give some chunks of cells {}, and {} may be all that is left of them, so it was not \
             replaced. Try again when the peer runs and friends are online, or keep it and choose another name",
            some_of(at_risk.iter()),
            file.display()
        );
    }
    let mut damage = Sheet::default();
    let has_all_entries = super::refound::describe_damage(&folder.damage, snapshots.iter(), &mut damage);
    // Only the cells themselves can say that nothing was lost without a trace.
    let damage_matters = !has_all_entries || client.is_none() || !silent.is_empty();
    folder.damage.into_iter().filter(|_| damage_matters).for_each(|it| draft.note("the backed-up folder", it));
    // For a mended release. One that could not be rid of what was erased stays out.
    let mut halted = newest(halted);
    halted.retain(|&cell, copy| snapshots.iter().all(|it| it.cell != cell || it.tip() < copy.tip()));
    let halted_cells = BTreeSet::from_iter(halted.keys().copied());
    let snapshots = snapshots
        .into_iter()
        .chain(halted.into_values().filter_map(|it| it.without_the_erased(game, &world)))
        .collect();
    let len = draft.finish(game.id(), world, snapshots)?;
    let mut sheet = Sheet::default();
    let size = format!("{} cells and {} avatars, in {}", trial.cells(), trial.avatars.len(), bytes(len));
    sheet.section("Saved", [format!("world {:.8} in {}", world.id(), file.display()), size]);
    remind_of_the_key(dir, &mut sheet);
    if is_stopped {
        sheet.section("Note", wrap("The peer is not running, so this is the world as it last saw it."));
    } else if client.is_none() {
        let words = "The folder is in use, but its peer cannot be reached from here, so the backup has only what that \
                     last saw. If it is starting or stopping, try again. If it runs in a container, make the backup there.";
        sheet.section("PARTIAL", wrap(words));
    }
    describe_gaps(&gaps, client.is_none() || standings.is_some(), &mut sheet);
    describe_halted(&halted_cells, &mut sheet);
    super::refound::describe(&trial.losses, trial.set_back_by, &mut sheet);
    if damage_matters {
        sheet.0 += &damage.0;
    }
    print(&sheet.0);
    // No later backup would do better for those.
    let (doubled_avatars, missing_chunks) = Default::default();
    let is_whole = match &client {
        Some(client) if standings.is_some() && gaps.lacking.is_empty() && halted_cells.is_empty() => {
            Losses { doubled_avatars, doubled_items: 0, missing_chunks, ..trial.losses } == Losses::default()
                && was_told
                && are_lost(client, trial.lacking, &gaps).await
        }
        _ => false,
    };
    Ok(if is_whole || is_stopped { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Whether the world itself has lost these chunks: their cells run, and each voter in reach says that it has none.
/// The first backup that lacks one is partial all the same, so that its owner hears of it.
pub(super) async fn are_lost(client: &Client, chunks: BTreeSet<(CellId, Hash)>, gaps: &Gaps) -> bool {
    for (cell, hash) in chunks {
        let (voters, is_led): (Vec<Contact>, bool) = ask_own(client, Collect::Hosts(cell)).await.unwrap_or_default();
        let lacks = async |voter| {
            client.collect(wire::encode(&Collect::Chunk(voter, hash))).await.is_ok_and(|it| it.is_empty())
        };
        if !is_led
            || gaps.frozen.contains(&cell)
            || future::join_all(voters.into_iter().map(lacks)).await.contains(&false)
        {
            return false;
        }
    }
    true
}

pub(super) fn remind_of_the_key(dir: &Path, sheet: &mut Sheet) {
    let show = Reader::of(dir).run("key export --anyway", "press “Show my secret key”");
    let words =
        format!("It is not in the backup, and nothing else opens your avatar. To keep a copy of it too, {show}.");
    sheet.section("Your key", wrap(&words));
}

pub(super) fn describe_gaps(gaps: &Gaps, has_standings: bool, sheet: &mut Sheet) {
    if !gaps.frozen.is_empty() {
        let words = "are frozen, so the backup has the best copies that their hosts could give. No other cell shows \
                     anything that those lack.";
        sheet.section("Note", wrap(&format!("Cells {} {words}", some_of(gaps.frozen.iter()))));
    }
    if !gaps.lacking.is_empty() {
        let words = "did not answer, so the backup has only the best copies of them that could be had. Try again when \
                     more friends are online.";
        sheet.section("PARTIAL", wrap(&format!("Cells {} {words}", some_of(gaps.lacking.iter()))));
    }
    if !has_standings {
        let words = "The peer could not make sure that it has the latest order, bans and expulsions. Try again when more \
                     friends are online. If it is of an earlier release, restart it with this one.";
        sheet.section("PARTIAL", wrap(words));
    }
}

/// `change` gives `None` for one that it cannot read.
pub(super) fn each_of(
    snapshots: Vec<Snapshot>,
    change: impl Fn(Snapshot) -> Option<Snapshot>,
) -> Result<Vec<Snapshot>, UnreadableCell> {
    snapshots.into_iter().map(|it| (UnreadableCell(it.cell), it)).map(|(error, it)| change(it).ok_or(error)).collect()
}

/// With the remains of its damaged logs, but for what has since been given up.
pub(super) fn open_folder(game: &'static dyn Game, dir: &Path) -> Result<Source> {
    let mut folder = Source::salvage(dir, game)?;
    let sound = folder.sound_snapshots;
    if folder.snapshots.len() > sound {
        let survey = Survey::of(game, folder.world, &folder.snapshots)?;
        for given_up in folder.snapshots.extract_if(sound.., |it| survey.has_left_behind(it)) {
            folder.damage.iter_mut().for_each(|damage| _ = damage.reached.remove(&given_up.cell));
        }
    }
    Ok(folder)
}

/// What a world made of an earlier backup would be.
fn world_of(game: &'static dyn Game, backup: &Source) -> Result<NewWorld> {
    let survey = Survey::of_fitting(game, backup.world, &backup.snapshots)?;
    Ok(survey.refound(backup.world.succeeded_by([0; 32]), |hash| matches!(backup.chunk(hash), Ok(Some(_)))))
}

/// The records of the order, the bans and the expulsions, once the peer has all that those in reach have.
pub(super) async fn latest_standings(client: &Client) -> Option<Vec<(Key, Bytes)>> {
    let question = Collect::Standings(u64::from_le_bytes(crate::random()));
    let answer = async {
        loop {
            match ask_own(client, question).await.ok()? {
                Standings::Whole(records) => return Some(records),
                Standings::Unknown => return None,
                Standings::Pending => tokio::time::sleep(GLANCE).await,
            }
        }
    };
    tokio::time::timeout(CATCH_UP, answer).await.ok()?
}

/// To ask these would only be to wait for each question to time out.
pub(super) async fn waiting_cells(client: &Client) -> Result<BTreeSet<CellId>> {
    let look = async || {
        let status = client.status().await?;
        let frozen = status.hosted.iter().filter(|hosted| hosted.lacks_majority()).map(|hosted| hosted.cell);
        let deserted = status.waiting.into_iter().filter(|waiting| waiting.needed > 0);
        Ok(BTreeSet::from_iter(deserted.flat_map(|waiting| waiting.cells).chain(frozen)))
    };
    let first: Result<_> = look().await;
    if first?.is_empty() {
        return Ok(BTreeSet::new());
    }
    tokio::time::sleep(SECOND_LOOK).await;
    look().await
}

#[cfg(test)]
mod tests {
    use store::Error::{DraftRemoved, Overtaken};

    use super::*;

    async fn is_saved_after(failures: impl IntoIterator<Item = store::Error>) -> bool {
        let mut failures = failures.into_iter();
        among_rivals(|| std::future::ready(failures.next().map_or(Ok(()), |it| Err(it.into())))).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn backups_that_remove_each_others_drafts_go_on_until_one_is_saved() {
        let (removed, overtaken) = (|| DraftRemoved("file".into()), || Overtaken("file".into()));
        assert!(is_saved_after([removed(), removed(), overtaken(), removed()]).await);
        assert!(!is_saved_after([overtaken(), overtaken()]).await);
        assert!(!is_saved_after(std::iter::repeat_with(removed)).await);
    }
}
