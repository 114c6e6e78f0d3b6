//! A new world that is made of copies, for `driftmoor refound` and `new --from`, and the report of what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use game::Game;
use peer::Key;
use peer::backup::{InboxCopy, Losses, NewWorld, Restoration, Snapshot, Survey, Terms};
use peer::succession::{Inheritance, age_of, clocks_of, order_in};
use store::{Archive, Chunks, Damage, Marks, Profile, Restoring, Seed, Source};
use wire::{Admission, Bytes, CellId, ChunkRef, Contact, Hash, Identity, Order, PeerId, ProviderTable, Secrets, World};

use super::collect::Collected;
use super::some_of;
use super::sources::{self, Sources, check_rules, describe_halted, foundation};
use crate::random;
use crate::words::text::{Sheet, ago, plain, wrap};

pub const SHUT_OUT: &str = "this key has been expelled or is banned, so nobody would hear of its successor. `driftmoor new --from` makes a world of your own";
const NEWCOMER: &str = "This folder's key has no avatar in these copies, so you play as a newcomer. A backup holds nobody's \
    key. If you have played, your avatar waits here for the key that you had then.";
const SINCE: &str = "Whatever was played after that. A later copy of this folder has run, and only that or an absent \
    friend can show how much it was.";
const AFTER_THE_BACKUP: &str = "Whatever was played after the backup began. No other copy of any cell was used.";
const NO_INBOX: &str = "Reports in the moderators' inbox may be gone. Only `refound` keeps them, as far as the folder of one \
    who hosts them has them: no backup does, and friends send them only to the founder and the moderators.";
const FOLLOW: &str = "They are told when their peers next meet this one, and each may follow with their own avatar. Old \
    invites admit nobody new.";
const NO_EXPULSIONS: &str =
    "This backup does not say who was expelled. `driftmoor bans` lists them once a friend has followed.";
const NO_SANDBOX: &str =
    "these copies are of a world that is no sandbox, and their islands keep their rules. Leave out --sandbox";
const INVITE: &str = "Each needs a new invite, and keeps their avatar by joining with it in their old folder.";

/// The labels of those parts of a report that tell of a loss.
const LOSSES: [&str; 8] = ["Missing", "Set back", "Outdated", "Forked", "Doubled", "Damaged", "PARTIAL", "Not used"];
/// A cut that lies further back than both of these is a greater loss than a founder expects.
const LONG_SET_BACK: (Duration, u64) = (Duration::from_secs(3600), 1000);

/// A world with more cells than this, whose friends keep no copies, is founded on its backup alone.
pub(super) const MAX_MERGED_CELLS: usize = 2000;

/// What a founder agrees to do without.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Leeway {
    // Gains a world where a friend cannot be waited for, or a backup is not whole; there is nothing to measure. Off, since
    // what it leaves out is lost for good. Give it once you have read what is lacking. See journal/bug-307-slow-friend.md.
    /// Even if a backup is not whole, the world goes far back, or not all friends in reach have given all
    #[arg(long)]
    pub partial: bool,
    // Gains the play since a stale cut: 52% of its events against 1%, in one trial. Off, since half of the older things
    // were then lost. Give it if the copies that fit are much older than the newest. See journal/successor-is-one-cut.md.
    /// Take each cell's newest copy though they do not fit together, and empty the cells that are behind
    #[arg(long)]
    pub newest: bool,
    // Gains a founding that reads no chunk. Off, since all that friends have played after the backup is then lost, and a
    // large world is founded so anyway. Give it if nobody has more than the backup. See journal/backups-of-any-size.md.
    /// Take a folder's dated backup as it is, and make each cell of it only when that is needed, as for a large world
    #[arg(long, conflicts_with = "newest")]
    pub backup_only: bool,
}

/// Who belongs to the new world.
pub enum Members<'a> {
    /// Those of the old one, on the word of this one of them, who has this name. Its settings stay too, and its inbox,
    /// of which friends have given these copies.
    Kept(&'a Identity, &'a str, Box<Inheritance>, Vec<InboxCopy>),
    /// Only its founder. It admits keys as the old one did, unless it is `local`.
    New { local: bool, sandbox: bool, thaws: bool, providers: Option<ProviderTable> },
}

/// A new world, and where its chunks are.
pub struct Refounding {
    new: NewWorld,
    sources: Sources,
    spares: Vec<ChunkRef>,
    /// With the first source, which stays in the same folder.
    shares_chunks: bool,
    pub providers: Option<ProviderTable>,
    /// The founder's own records, if the world has the old one's members.
    inherited: Option<Vec<(Key, Bytes)>>,
    /// Since the copies were last played in.
    age: Option<Duration>,
    /// The founder's folder is known to be an old copy.
    pub is_outdated: bool,
    /// `None` if no friend was to be asked.
    pub collected: Option<Collected>,
    clocks: (Key, Bytes),
    /// Whether it has the moderators' inbox, as of the newest copy of that cell.
    has_inbox: bool,
    pub is_rehearsal: bool,
}

/// `order` is the latest that the sources' records have. With the [spares](Restoring::spares) that it needs.
fn new_world(
    game: &'static dyn Game,
    sources: &[Source],
    order: Option<Order>,
    inbox: Option<CellId>,
    leeway: Leeway,
) -> Result<(NewWorld, Vec<ChunkRef>)> {
    let old = sources[0].world;
    if let Some(dated) = foundation(sources) {
        let restoration = Restoration::of(game, old, &dated.manifest.collection, dated);
        let order = restoration.order(order);
        check_rules(game, order.as_ref())?;
        let mut new = restoration.found(old.succeeded_by(random()), order, inbox)?;
        // To read all of a large one would take hours. That is worth it only if another backup can mend it.
        let has_a_second = sources.iter().filter(|it| it.dated.is_some()).count() > 1;
        let mut spares = BTreeMap::new();
        for (cell, hash) in dated.bad_chunks(has_a_second || dated.manifest.bytes <= super::command::MAX_FILE)? {
            if let Some(contents) = find(sources, hash)? {
                spares.insert(hash, contents.len() as u32);
            } else if new.lacking.insert((cell, hash)) {
                *new.losses.missing_chunks.entry(cell).or_default() += 1;
            }
        }
        return Ok((new, spares.into_iter().map(|(hash, len)| ChunkRef { hash, len }).collect()));
    }
    let snapshots: Vec<_> = sources.iter().flat_map(|source| &source.snapshots).collect();
    ensure!(!snapshots.is_empty(), "these hold no copy of any cell. Add the backups or folders of other friends");
    let mut at_hand = BTreeSet::new();
    for chunk in BTreeSet::from_iter(snapshots.iter().flat_map(|snapshot| snapshot.chunks())) {
        at_hand.extend(find(sources, chunk.hash)?.map(|_| chunk.hash));
    }
    let survey_of = if leeway.newest { Survey::of_newest } else { Survey::of_fitting };
    let survey = survey_of(game, old, snapshots)?.with_order(order);
    check_rules(game, survey.order().as_ref())?;
    let mut new = survey.refound(old.succeeded_by(random()), |hash| at_hand.contains(&hash));
    for source in sources {
        new.compare_with(&source.witnessed);
    }
    Ok((new, Vec::new()))
}

/// Durably gives a folder its first log, which proves itself current.
pub fn write_log(
    folder: &Path,
    identity: &Identity,
    profile: &Profile,
    mut records: Vec<(Key, Bytes)>,
    marks: &Marks,
) -> Result<()> {
    let (own, mark) = peer::genesis::first_records(u64::from_le_bytes(random()));
    records.extend(own);
    let seed = Seed { identity, profile, records, mark: Some((marks, mark)) };
    seed.write_log(folder).with_context(|| unwritable(folder))?;
    os::sync_tree(folder).with_context(|| unwritable(folder))
}

fn unwritable(folder: &Path) -> String {
    format!("cannot write the world into {}. Make room, and try again", folder.display())
}

impl Refounding {
    /// Writes nothing.
    pub fn of(game: &'static dyn Game, read: Sources, members: Members, leeway: Leeway) -> Result<Self> {
        let sources = &read.all;
        let snapshots: Vec<_> = sources.iter().flat_map(|source| &source.snapshots).collect();
        let (old, date) = (sources[0].world, UNIX_EPOCH.elapsed().unwrap_or_default());
        let records = Vec::from_iter(sources.iter().flat_map(|it| it.own_records.clone()));
        let inbox = if let Members::Kept(_, _, inheritance, _) = &members { inheritance.inbox_cell() } else { None };
        let (mut new, spares) = new_world(game, sources, order_in(&old, &records), inbox, leeway)?;
        let age = foundation(sources).map(|it| date.saturating_sub(it.manifest.date));
        let (age, clocks) = (age.or_else(|| age_of(&new, &records, date)), clocks_of(&new, &records, date));
        let mut has_inbox = false;
        let (inherited, providers) = match members {
            Members::Kept(founder, name, inheritance, mut inboxes) => {
                ensure!(!inheritance.is_out(), SHUT_OUT);
                if let Some(cell) = inbox {
                    inboxes.extend(InboxCopy::of(game, &old, cell, snapshots.iter().copied()));
                    has_inbox = new.keep_inbox(cell, &inboxes, &snapshots);
                }
                new.lists_details = true;
                (inheritance.found(&mut new, founder, name, date), None)
            }
            Members::New { local, sandbox, thaws, providers } => {
                ensure!(old.sandbox || !sandbox, NO_SANDBOX);
                let admission = if local { Admission::Relaxed } else { old.admission };
                new.world =
                    World { admission, thaws, providers: providers.as_ref().map(ProviderTable::hash), ..new.world };
                (None, providers)
            }
        };
        Ok(Self {
            new,
            sources: read,
            spares,
            shares_chunks: false,
            providers,
            inherited,
            age,
            clocks,
            has_inbox,
            is_outdated: false,
            is_rehearsal: false,
            collected: None,
        })
    }

    /// In sentences, what its founder must agree to first. `named` are the backups and folders that were given.
    pub fn objection(&self, named: &[PathBuf], leeway: Leeway) -> Option<String> {
        let NewWorld { losses, set_back_by, is_partial, .. } = &self.new;
        let left_out = self.sources.left_out_of(&self.new);
        let why = if leeway.partial {
            return None;
        } else if let Some(why) = &left_out {
            why
        } else if leeway.newest {
            return None;
        } else if *set_back_by > LONG_SET_BACK.0 && losses.set_back_cells.values().sum::<u64>() > LONG_SET_BACK.1 {
            "the last copies that fit together are much older than the newest. --newest would keep those, and empty the \
             cells that are behind."
        } else if self.sources.all.iter().any(|it| it.is_partial) {
            "that backup was not whole when it was made."
        } else if *is_partial && named.iter().any(|it| it.is_file() || Archive::is_at(it)) {
            "these copies are not a whole world."
        } else {
            return None;
        };
        let lacks = Vec::from_iter(sentences(losses, *set_back_by).into_iter().map(|(_, words)| words)).join(" ");
        Some(format!(
            "nothing was changed, since {why} {lacks} More friends' folders or a whole backup may have the rest."
        ))
    }

    /// For a world that no friend is to join.
    pub fn for_a_rehearsal(self) -> Self {
        Self { is_rehearsal: true, ..self }
    }

    pub fn world(&self) -> World {
        self.new.world
    }

    /// The same, once the folder's key is known.
    pub fn world_of(&self, founder: PeerId) -> World {
        if self.has_members() { self.new.world } else { self.new.world.founded_by(founder) }
    }

    /// Whether it has those of the old world.
    pub fn has_members(&self) -> bool {
        self.inherited.is_some()
    }

    /// Whether the copies show this key to have been in the old world.
    pub fn knows(&self, player: PeerId) -> bool {
        self.has_members() || self.new.avatars.contains_key(&player)
    }

    /// The first source is the founder's folder, whose old world is now at `path`.
    pub fn succeeds(&mut self, path: &Path) {
        self.sources.all[0].has_moved_to(path);
        self.sources.all.iter_mut().for_each(|it| it.spares_have_moved_to(path));
        self.shares_chunks = true;
    }

    /// About how much it adds to the first source's folder.
    pub fn room_needed(&mut self, founder: Contact) -> Result<u64> {
        let (records, chunks) = self.new.records(founder, &mut Secrets::from_seed(&[]));
        let mut needed = records.iter().map(|(_, value)| value.len() as u64).sum();
        for chunk in chunks.iter().chain(&self.spares) {
            needed += self.sources.all[0].chunk(chunk.hash)?.map_or(peer::Limits::on_disk(chunk.len.into()), |_| 0);
        }
        Ok(needed)
    }

    fn copy_chunks(&self, chunks: impl IntoIterator<Item = ChunkRef>, store: &Chunks, folder: &Path) -> Result<()> {
        store.create_dir().with_context(|| unwritable(folder))?;
        for chunk in chunks {
            if self.shares_chunks && self.sources.all[0].share_chunk(chunk.hash, store) {
                continue;
            }
            let contents =
                self.new.chunk(chunk.hash).map_or_else(|| find(&self.sources.all, chunk.hash), |it| Ok(Some(it)))?;
            // A large backup's chunks have not been read before. The peer's `status` tells of this one.
            if contents.is_none() && foundation(&self.sources.all).is_some() && !self.spares.contains(&chunk) {
                continue;
            }
            let contents = contents.context("a copy has changed while it was read. Stop its peer, and try again")?;
            store.seed(chunk.hash, &contents).with_context(|| unwritable(folder))?;
        }
        Ok(())
    }

    /// Durably writes the cells into a folder whose founding has begun, and returns the report for its founder.
    pub fn write(
        mut self,
        folder: &Path,
        identity: &Identity,
        profile: &Profile,
        founder: Contact,
        marks: &Marks,
    ) -> Result<String> {
        // No cell depends on the founder's key, which was not known until now.
        self.new.world = profile.world;
        let order = self.new.order(identity);
        let (mut records, chunks) = self.new.records(founder, &mut Secrets::from_seed(&random::<32>()));
        let unwritable = || unwritable(folder);
        self.copy_chunks(chunks, &Chunks::of(folder), folder)?;
        if !self.spares.is_empty() {
            self.copy_chunks(self.spares.iter().copied(), &Restoring::spares(folder), folder)?;
        }
        let rests_on = foundation(&self.sources.all);
        // The old world may go on making backups there. A disk that is only for reading takes no pin.
        let pin = rests_on.filter(|_| !self.is_rehearsal).map(|dated| Archive::pin(&dated.path));
        if let Some(dated) = rests_on {
            ensure!(
                dated.path.exists(),
                "{} has just been replaced by a later backup. Try again",
                dated.path.display()
            );
            let terms = Terms { world: profile.world, order: order.clone(), keeps_guests: self.has_members() };
            let given_up = self.new.lacking.iter().map(|&(_, hash)| hash).collect();
            Restoring { path: dated.path.clone(), hash: dated.hash, terms, given_up }.write(folder)?;
            records.push(peer::genesis::dormant_record(&self.new));
        }
        os::sync_tree(folder).with_context(unwritable)?;
        let only_the_order = || order.iter().map(peer::genesis::order_record).collect();
        records.extend(self.inherited.clone().unwrap_or_else(only_the_order));
        records.push(self.clocks.clone());
        write_log(folder, identity, profile, records, marks)?;

        let (mut sheet, new, old) = (Sheet::default(), &self.new, self.sources.all[0].world.id());
        let size = format!("{} cells and {} avatars", new.cells(), new.avatars.len());
        let size = self.age.map_or(size.clone(), |age| format!("{size}, last played {}", ago(age.as_secs())));
        sheet.section("Founded", [format!("world {:.8} from the copies of world {old:.8}", new.world.id()), size]);
        describe(&new.losses, new.set_back_by, &mut sheet);
        describe_halted(&self.sources.halted, &mut sheet);
        sheet.section("PARTIAL", self.sources.dormant.iter().flat_map(|it| wrap(&format!("Of the old world, {it}"))));
        let passed_over = Vec::from_iter(self.sources.all.iter().flat_map(|it| sources::describe(&it.passed_over)));
        sheet.section("Not used", passed_over.iter().flat_map(|it| wrap(it)));
        if let Some(dated) = rests_on {
            let words = "as they are needed, and as friends follow. Keep it there, and this peer running, until `status` no \
                         longer names it.";
            let count = new.dormant_cells();
            sheet.section("Backup", wrap(&format!("{count} cells will be born from {} {words}", dated.path.display())));
        }
        let pinned = pin.map(|pin| match pin {
            Ok(marker) => format!("Later backups leave it there until you delete {}", marker.display()),
            Err(error) => {
                format!("Make no other backup in that folder meanwhile, since it could not be marked: {error}")
            }
        });
        sheet.section("", pinned.iter().flat_map(|it| wrap(it)));
        let lacks = self.collected.as_ref().and_then(Collected::lacks);
        sheet.section("PARTIAL", lacks.iter().flat_map(|it| wrap(it)));
        let damage = self.sources.all.iter().flat_map(|source| &source.damage);
        let snapshots = self.sources.all.iter().flat_map(|source| &source.snapshots);
        let is_whole = describe_damage(damage.clone(), snapshots, &mut sheet)
            && damage.map(|it| it.unreadable_bytes).all(|it| it == 0)
            && new.losses == Losses::default()
            && lacks.is_none()
            && passed_over.is_empty()
            && self.sources.halted.is_empty()
            && self.sources.dormant.is_none();
        let lost = self.is_outdated.then_some(SINCE).or(is_whole.then_some("nothing that the copies show"));
        let lost = rests_on.map(|_| AFTER_THE_BACKUP).or(lost);
        sheet.section("Lost", lost.into_iter().chain((!self.has_inbox).then_some(NO_INBOX)).flat_map(wrap));
        let words = "The old world had accepted a loss. If only some cells went back, an item that was used up may be \
                     there again, beside what was made of it. The copies cannot show that.";
        sheet.section("Note", wrap(words).into_iter().filter(|_| new.follows_a_loss));
        let words = format!(
            "The last events of cells {} may never have been saved. No copy shows whether they were, so they are kept.",
            some_of(new.unsure_cells.iter())
        );
        sheet.section("Unsure", wrap(&words).into_iter().filter(|_| !new.unsure_cells.is_empty()));
        match new.avatars.get(&identity.id()) {
            Some(cell) => sheet.section("Avatars", [format!("Yours is in cell {cell}.")]),
            None => sheet.section("No avatar", wrap(NEWCOMER)),
        }
        let friends = match self.inherited {
            Some(_) if self.sources.all.iter().all(|it| it.own_records.is_empty()) => {
                format!("{FOLLOW} {NO_EXPULSIONS}")
            }
            Some(_) => FOLLOW.into(),
            None if self.is_rehearsal => "None can join a rehearsal.".into(),
            None => INVITE.into(),
        };
        sheet.section("Friends", wrap(&friends));
        let copies =
            self.collected.as_ref().filter(|_| rests_on.is_none()).map(|it| describe_copies(it, self.is_outdated));
        sheet.section("Copies", copies.iter().flat_map(|it| wrap(it)));
        Ok(sheet.0)
    }
}

fn describe_copies(collected: &Collected, is_outdated: bool) -> String {
    let friends: String = match collected.asked {
        0 => "No friend was in reach.".into(),
        asked if collected.lacks().is_none() => format!("It has the later copies of every friend in reach: {asked}."),
        asked => format!("Of {asked} friends in reach, not all gave all that they have."),
    };
    let later = " If absent friends have played on without you, that is lost.";
    friends + &collected.left_out() + if is_outdated { "" } else { later }
}

/// The sentences in a founder's report that say what was lost.
pub fn losses_in(report: &str) -> Vec<String> {
    let mut sections = Vec::<(&str, String)>::new();
    let rows = report.lines().skip_while(|row| !row.starts_with("Founded")).take_while(|row| !row.is_empty());
    for (label, words) in rows.filter_map(|row| row.split_at_checked(Sheet::INDENT)) {
        match sections.last_mut().filter(|_| label.trim().is_empty()) {
            Some((_, earlier)) => earlier.extend([" ", words]),
            None => sections.push((label.trim(), words.into())),
        }
    }
    let losses = sections.into_iter().filter(|(label, _)| LOSSES.contains(label));
    losses.map(|(_, words)| words).collect()
}

pub fn find(sources: &[Source], hash: Hash) -> Result<Option<Bytes>> {
    Ok(sources.iter().find_map(|source| source.chunk(hash).transpose()).transpose()?)
}

/// Returns whether the copies have every entry of which a damaged log has any trace.
pub fn describe_damage<'a>(
    damage: impl IntoIterator<Item = &'a Damage>,
    snapshots: impl Iterator<Item = &'a Snapshot> + Clone,
    sheet: &mut Sheet,
) -> bool {
    let tip = |cell| snapshots.clone().filter(|it| it.cell == cell).map(Snapshot::tip).max().unwrap_or_default();
    let mut is_whole = true;
    for Damage { log, unreadable_bytes, reached } in damage {
        let lacking = reached.iter().map(|(&cell, it)| (cell, it.beyond(tip(cell)))).filter(|&(_, count)| count > 0);
        let lacking: Vec<_> = lacking.map(|(cell, count)| format!("{count} of cell {cell}")).collect();
        let gone = match lacking.is_empty() {
            true => "Every entry that the rest of it mentions is kept.".into(),
            false => format!("The last entries are in no copy, and are lost: {}.", some_of(lacking.iter())),
        };
        let words = "If they were the last that was written of a cell, that is lost without a trace.";
        sheet.section(
            "Damaged",
            wrap(&format!(
                "{unreadable_bytes} bytes of {} cannot be read. {gone} {words}",
                plain(&log.to_string_lossy())
            )),
        );
        is_whole &= lacking.is_empty();
    }
    is_whole
}

pub fn describe(losses: &Losses, set_back_by: Duration, sheet: &mut Sheet) {
    for (label, words) in sentences(losses, set_back_by) {
        sheet.section(label, wrap(&words));
    }
}

/// Each with its label.
fn sentences(losses: &Losses, set_back_by: Duration) -> Vec<(&'static str, String)> {
    let Losses {
        missing_cells,
        set_back_cells,
        behind_cells,
        seen_events,
        set_back_avatars,
        emptied_cells,
        emptied_avatars,
        missing_avatars,
        forked_cells,
        doubled_avatars,
        doubled_items,
        missing_chunks,
    } = losses;
    let players = |players: &BTreeSet<_>| some_of(players.iter().map(|player: &wire::PlayerId| format!("{player:.8}")));
    let events =
        |cells: &BTreeMap<_, u64>| some_of(cells.iter().map(|(cell, count)| format!("{count} of cell {cell}")));
    let mut all = Vec::new();
    let mut say = |label, count: usize, words: String| all.extend((count > 0).then_some((label, words)));
    say(
        "Missing",
        missing_cells.len(),
        format!("Cells {} are in no copy, and begin again.", some_of(missing_cells.iter())),
    );
    say(
        "Missing",
        missing_avatars.len(),
        format!("Avatars {} are in no copy, and begin again.", players(missing_avatars)),
    );
    let (count, cells) = (missing_chunks.values().sum(), some_of(missing_chunks.keys()));
    say("Missing", count, format!("{count} chunks of cells {cells} are in no copy."));
    let words = "Events that had been saved, and shown to a player, are in no copy";
    say("Missing", seen_events.len(), format!("{words}: at least {}.", events(seen_events)));
    let words = format!(
        "So that all copies fit together, cells go back by up to {} s, and give up their last events: {}. They keep their \
         logbooks, murals, chat and letters.",
        set_back_by.as_secs().max(1),
        events(set_back_cells)
    );
    say("Set back", set_back_cells.len(), words);
    let words = "are back where they were before their last voyages, with what they had then.";
    say("Set back", set_back_avatars.len(), format!("Avatars {} {words}", players(set_back_avatars)));
    let words = "are older than the others' copies. What was played there since is in no copy.";
    say("Outdated", behind_cells.len(), format!("The copies of cells {} {words}", some_of(behind_cells.iter())));
    let words = "may be older than the others' copies. What could be carried away from them may be elsewhere by now, so \
                 it is dropped. A newer backup or folder would keep it.";
    say("Outdated", emptied_cells.len(), format!("The copies of cells {} {words}", some_of(emptied_cells.iter())));
    say("Outdated", emptied_avatars.len(), format!("Avatars {} come back empty-handed.", players(emptied_avatars)));
    let words = "have had two histories. One is kept, and the other counts as an accepted loss: what was saved only in that \
                 is gone.";
    say("Forked", forked_cells.len(), format!("Cells {} {words}", some_of(forked_cells.iter())));
    let words = "have had a second copy since a loss was accepted. A new world has only the one that is played, and not \
                 what the other carries.";
    say("Doubled", doubled_avatars.len(), format!("Avatars {} {words}", players(doubled_avatars)));
    let words = "A new world has each only once, so one may be gone from a satchel, a chest or the ground.";
    say(
        "Doubled",
        *doubled_items,
        format!("An accepted loss had left second copies of items: {doubled_items}. {words}"),
    );
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_launcher_finds_every_loss_in_a_report_and_nothing_else() {
        let report = |losses: Losses| {
            let mut sheet = Sheet::default();
            sheet.section("Founded", ["world 1234".into(), "2 cells".into()]);
            describe(&losses, Duration::ZERO, &mut sheet);
            sheet.section("No avatar", wrap(NEWCOMER));
            losses_in(&format!("{}\nPeer 5678 is hosting world 1234.", sheet.0))
        };
        assert_eq!(report(Losses::default()), [""; 0]);
        let cells = BTreeSet::from([wire::CellId(7)]);
        let said = report(Losses { missing_cells: cells.clone(), emptied_cells: cells, ..Losses::default() });
        assert_eq!((said.len(), &*said[0]), (2, "Cells 7 are in no copy, and begin again."));
        assert!(said[1].starts_with("The copies of cells 7") && said[1].ends_with("would keep it."), "{said:?}");
    }

    #[test]
    fn a_longer_copy_of_an_earlier_epoch_does_not_hide_what_a_damaged_log_has_lost() {
        let cell = wire::CellId(7);
        let copy = |epoch, index| -> Snapshot {
            let first =
                group::LogSnapshot::first(group::Configuration::of_voters(&[]), Bytes::new(), Default::default())
                    .checkpoint;
            let checkpoint = group::Checkpoint { epoch: wire::Epoch(epoch), index: wire::Index(index), ..first };
            wire::decode(&wire::encode(&(cell, checkpoint, Vec::<group::Entry>::new(), 0usize, None::<()>))).unwrap()
        };
        let entry = group::Entry { epoch: wire::Epoch(2), payload: group::Payload::Data(Bytes::new()) };
        let trace = [(group::records::SPARE.end + 12, (0, wire::encode(&entry)))];
        let reached = [(cell, group::records::Fragments(trace.into()).reached().unwrap())].into();
        let damage = Damage { log: "log".into(), unreadable_bytes: 1, reached };
        let is_whole = |copies: &[Snapshot]| describe_damage([&damage], copies.iter(), &mut Sheet::default());
        assert!(is_whole(&[copy(1, 30), copy(2, 12)]));
        assert!(!is_whole(&[copy(1, 30), copy(2, 10)]));
        assert!(!is_whole(&[copy(1, 30)]));
        assert!(is_whole(&[copy(3, 10)]), "a later coordinator has all that was saved");
    }
}
