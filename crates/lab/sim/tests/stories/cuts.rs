//! A backup is one cut of the world, whatever goes on meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use api::{Reply, Tag};
use driftmoor_sim::Sim;
use peer::Falsehood::ForgeCopy;
use peer::Note;
use peer::backup::{Losses, Restoration, Snapshot, Survey};
use peer::cuts::{Collection, Collector, Gaps, MemoryShelf, Question, Scope};
use peer::succession::Collect;
use rules::{Action, Driftmoor, ItemId};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Rng, Time, decode, decode_head, encode};

use crate::telling::{Telling, secs};

const ROOT: CellId = CellId(0);
/// Nothing here uses an item up.
const TRAVELLERS: &str = "players.mix = { gather = 0.15, trade = 0.05, cross = 0.8 }\nworld.cell_kb = 0";

/// What `driftmoor backup` does with its peer.
struct Backup {
    peer: PeerNo,
    collector: Collector,
    shelf: MemoryShelf,
    began: Time,
    open: BTreeMap<Tag, Question>,
    asked: Vec<Question>,
    replies_read: usize,
}

struct Saved {
    collection: Collection,
    shelf: MemoryShelf,
}

impl Saved {
    fn snapshots(&self) -> Vec<Snapshot> {
        self.collection.snapshots(&self.shelf).map(Result::unwrap).collect()
    }
}

impl Backup {
    fn begin(sim: &mut Sim, peer: PeerNo, earlier: &[Snapshot]) -> Self {
        sim.listen_to(peer);
        let (world, began) = (*sim.population().world(), sim.now());
        let collector =
            Collector::new(&Driftmoor, world, Scope::Images, Rng::with_seed(began.0 + u64::from(peer.0)), Vec::new());
        let replies_read = sim.transcript(peer).replies.len();
        Self {
            peer,
            collector,
            shelf: MemoryShelf::with(earlier),
            began,
            open: BTreeMap::new(),
            asked: Vec::new(),
            replies_read,
        }
    }

    /// Returns whether it has ended.
    fn tend(&mut self, sim: &mut Sim) -> bool {
        for (at, reply) in &sim.transcript(self.peer).replies[self.replies_read..] {
            self.replies_read += 1;
            let (tag, answer) = match reply {
                Reply::Read { tag, data } => (tag, Some(data.0.clone())),
                Reply::Error { tag: Some(tag), .. } => (tag, None),
                _ => continue,
            };
            if let Some(question) = self.open.remove(tag) {
                self.collector.on_answer(&mut self.shelf, question, answer, *at - self.began).unwrap();
            }
        }
        while let Some(question) = self.collector.next_question(&mut self.shelf).unwrap() {
            let tag = (1 << 30) + self.asked.len() as Tag;
            self.asked.push(question);
            self.open.insert(tag, question);
            sim.request(self.peer, question.request(tag));
        }
        self.open.is_empty()
    }

    /// The numbers that it has told cells.
    fn cuts(&self) -> usize {
        let number = |it: &Question| if let Question(Collect::Cut(_, cut)) = it { Some(*cut) } else { None };
        BTreeSet::from_iter(self.asked.iter().filter_map(number).filter(|it| *it != Default::default())).len()
    }

    /// Until only the root has been told.
    fn cut_the_root(&mut self, sim: &mut Sim) {
        sim.within(10, "the root is told", |sim| !self.tend(sim) && self.cuts() == 1);
        sim.run_for(secs(2));
    }

    #[track_caller]
    fn end(mut self, sim: &mut Sim, seconds: u64, cuts: usize) -> Saved {
        sim.within(seconds, "the backup ends", |sim| self.tend(sim));
        assert_eq!(self.cuts(), cuts, "cuts taken");
        Saved { collection: self.collector.finish(), shelf: self.shelf }
    }
}

fn travelling_world(peers: u32, actions_per_s: u32) -> Sim {
    let size = format!("peers.online = {peers}\nworld.cells_per_peer = 1\nplayers.actions_per_s = {actions_per_s}");
    let mut sim = Sim::story(&format!("{TRAVELLERS}\n{size}"));
    sim.run_for(secs(4));
    sim
}

fn quiet_world(keys: &str) -> Sim {
    let mut sim = Sim::story(&format!("world.cells_per_peer = 0.5\nworld.cell_kb = 0\n{keys}"));
    sim.run_for(secs(10));
    sim
}

fn items_carried(sim: &Sim) -> BTreeSet<ItemId> {
    sim.players().filter_map(|it| sim.sight(it)).flat_map(|it| it.satchel.all().map(|item| item.id)).collect()
}

/// Its successor has every avatar once, and every item at most once and these at least, whether that is made at once or a
/// cell at a time.
#[track_caller]
fn assert_whole(sim: &Sim, saved: &Saved, due: &BTreeSet<ItemId>) {
    let world = *sim.population().world();
    let survey = Survey::of(&Driftmoor, world, &saved.snapshots()).unwrap();
    assert_eq!(survey.behind(), BTreeSet::new(), "cells that lack what others show");
    let successor = survey.refound(world.succeeded_by([0; 32]), |_| true);
    let restoration = Restoration::of(&Driftmoor, world, &saved.collection, &saved.shelf);
    assert_eq!([&successor.losses, &restoration.losses()], [&Losses::default(); 2]);
    let restored = restoration.cells().into_iter().map(|it| restoration.audits(it, successor.world).unwrap().1);
    assert_each_once(sim, restored, due);
    assert_each_once(sim, (0..world.cells).filter_map(|it| successor.audit(CellId(it))), due);
}

#[track_caller]
fn assert_each_once(sim: &Sim, audits: impl Iterator<Item = protocol::Audit>, due: &BTreeSet<ItemId>) {
    let (mut avatars, mut items) = (Vec::new(), Vec::new());
    for audit in audits {
        let ledger: rules::Ledger = decode(&audit.ledger).unwrap();
        assert!(audit.outbound.is_empty());
        avatars.extend(ledger.avatars);
        items.extend(ledger.items.iter().map(|(item, _)| item.id));
    }
    let (once, players) = (BTreeSet::from_iter(items.iter().copied()), sim.players().map(|it| sim.id(it)));
    assert_eq!((items.len() - once.len(), (due - &once).len()), (0, 0), "items twice, and items lost");
    assert_eq!(BTreeSet::from_iter(avatars.iter().copied()), players.collect());
    assert_eq!(avatars.len(), sim.players().count());
}

#[test]
fn a_backup_among_three_hundred_crossings_a_second_has_every_item_and_avatar_once() {
    let mut sim = travelling_world(200, 4);
    let crossings = |sim: &mut Sim| {
        let (mut last, mut count, end) = (BTreeMap::new(), 0, sim.now() + secs(1));
        sim.within(2, "a second passes", |sim| {
            let places = sim.players().filter_map(|it| Some((it, sim.cell_of(it)?)));
            count += places.filter(|&(it, cell)| last.insert(it, cell).is_some_and(|was| was != cell)).count();
            sim.now() >= end
        });
        count
    };
    let (rate, due) = (crossings(&mut sim), items_carried(&sim));
    assert!(rate >= 310 && due.len() > 200, "{rate} crossings a second, and {} items", due.len());
    let began = sim.now();
    let saved = Backup::begin(&mut sim, FOUNDER, &[]).end(&mut sim, 60, 1);
    println!("{rate} crossings a second, {} items, {:?}", due.len(), sim.now() - began);
    assert_eq!(saved.collection.gaps.clone(), Gaps::default());
    assert_whole(&sim, &saved, &due);
}

#[test]
fn so_have_three_backups_at_once_while_cells_are_born() {
    let mut sim = Sim::story(&format!(
        "{TRAVELLERS}\nworld.start = 'founded'\npeers.online = 12\nworld.cells_per_peer = 30\nplayers.actions_per_s = 2"
    ));
    sim.within(60, "all play", |sim| sim.players().all(|it| sim.is_in_play(it)));
    sim.run_for(secs(5));
    let mut backups = Vec::new();
    for peer in (0..3).map(PeerNo) {
        let (mut backup, due) = (Backup::begin(&mut sim, peer, &[]), items_carried(&sim));
        backup.cut_the_root(&mut sim);
        backups.push((backup, due));
    }
    for (backup, due) in backups {
        let saved = backup.end(&mut sim, 60, 1);
        assert_whole(&sim, &saved, &due);
    }
    sim.assert_promises_kept();
}

#[test]
fn images_outlast_restarts_and_the_loss_of_most_who_took_them() {
    let mut sim = travelling_world(20, 1);
    let (mut backup, due) = (Backup::begin(&mut sim, FOUNDER, &[]), items_carried(&sim));
    backup.cut_the_root(&mut sim);
    backup.tend(&mut sim);
    sim.run_for(secs(5));
    let others = sim.all_but(&[FOUNDER]);
    for &peer in &others {
        sim.crash(peer, DiskFate::Kept);
        sim.restart(peer);
    }
    for pair in others[..10].chunks(2) {
        sim.run_for(secs(15));
        pair.iter().for_each(|&peer| sim.leave(peer));
    }
    sim.run_for(secs(10));
    let saved = backup.end(&mut sim, 60, 1);
    assert_eq!(saved.collection.gaps.clone(), Gaps::default());
    assert_whole(&sim, &saved, &due);
}

#[test]
fn a_backup_whose_images_have_been_pushed_out_takes_another_cut() {
    let mut sim = travelling_world(10, 2);
    let (mut backup, due) = (Backup::begin(&mut sim, FOUNDER, &[]), items_carried(&sim));
    backup.cut_the_root(&mut sim);
    for peer in (1..=5).map(PeerNo) {
        Backup::begin(&mut sim, peer, &[]).end(&mut sim, 30, 1);
        sim.run_for(secs(2));
    }
    let saved = backup.end(&mut sim, 30, 2);
    assert_whole(&sim, &saved, &due);
}

#[test]
fn a_number_that_a_member_has_made_up_leaves_no_backup_stale_and_none_impossible() {
    let mut sim = quiet_world("peers.online = 10");
    let player = sim.players().find(|&it| sim.cell_of(it) != Some(ROOT)).unwrap();
    let cell = sim.cell_of(player).unwrap();
    for number in [1 << 30, u64::MAX] {
        let question = Question(Collect::Cut(cell, decode(&encode(&number)).unwrap()));
        sim.ask(player, |tag| question.request(tag));
    }
    sim.saves(player, Action::Gather { node: None });
    sim.run_for(secs(5));
    let due = items_carried(&sim);
    let saved = Backup::begin(&mut sim, FOUNDER, &[]).end(&mut sim, 30, 2);
    assert!(!due.is_empty());
    assert_whole(&sim, &saved, &due);
}

#[test]
fn a_coordinator_cannot_put_an_image_of_its_own_into_a_backup() {
    let (mut sim, friend, cell, liar) = crate::lying_voters::at_play();
    // How far into the log the image is that the friend's peer believes. The forged one is at its start.
    let believed = |sim: &mut Sim, number: u64| {
        let question = Question(Collect::Cut(cell, decode(&encode(&number)).unwrap()));
        let Reply::Read { data, .. } = sim.ask(friend, |tag| question.request(tag)) else { return None };
        let ((_kind, _after, _upto, _epoch, index), _) = decode_head::<(u8, u64, u64, u64, u64)>(&data.0).unwrap();
        Some(index)
    };
    sim.have_lie(liar, &[ForgeCopy]);
    let shown = believed(&mut sim, 1);
    assert!(sim.notes().iter().any(|(.., note)| *note == Note::Lied { cell, lie: ForgeCopy }));
    // Only a later coordinator can have given a true one.
    assert!(shown.is_none() || shown > Some(0) && sim.coordinator(cell) != Some(liar), "{shown:?}");
    sim.have_lie(liar, &[]);
    assert!(believed(&mut sim, 2) > Some(0));
}

#[test]
fn a_second_backup_fetches_only_the_cells_that_have_changed() {
    let mut sim = quiet_world("peers.online = 10");
    let first = Backup::begin(&mut sim, FOUNDER, &[]).end(&mut sim, 30, 1);
    let played_in = BTreeSet::from_iter(sim.players().filter_map(|it| sim.cell_of(it)));
    sim.saves(FOUNDER, Action::Gather { node: None });
    let mut second = Backup::begin(&mut sim, PeerNo(1), &first.snapshots());
    sim.within(30, "the backup ends", |sim| second.tend(sim));
    let cell_of = |it: &Question| if let Question(Collect::Fetch(cell, _)) = it { Some(*cell) } else { None };
    let fetched = BTreeSet::from_iter(second.asked.iter().filter_map(cell_of));
    assert!(
        played_in.len() > 1 && fetched.len() == 1 && fetched.first().copied() == sim.cell_of(FOUNDER),
        "{fetched:?}"
    );
    let second = second.end(&mut sim, 1, 1);
    assert_whole(&sim, &second, &items_carried(&sim));
}

#[test]
fn peers_that_keep_a_set_share_a_recent_cut_and_replace_an_old_one() {
    let mut sim = travelling_world(10, 1);
    let keep_a_set = |sim: &mut Sim, peer, cuts| {
        let mut backup = Backup::begin(sim, PeerNo(peer), &[]);
        backup.collector = backup.collector.in_the_background(secs(20));
        backup.end(sim, 30, cuts)
    };
    let due = items_carried(&sim);
    let first = keep_a_set(&mut sim, 0, 1);
    let second = keep_a_set(&mut sim, 1, 1);
    assert_eq!(first.collection.tips(), second.collection.tips());
    assert_whole(&sim, &second, &due);
    sim.run_for(secs(22));
    let due = items_carried(&sim);
    let third = keep_a_set(&mut sim, 2, 2);
    assert_whole(&sim, &third, &due);
}

#[test]
fn a_frozen_cell_costs_nothing_unless_others_show_what_its_copies_lack() {
    for is_behind in [false, true] {
        let mut sim = quiet_world("peers.online = 60");
        let journey = sim.journey();
        let (traveller, cell) = (journey.traveller, journey.from);
        let (voters, lost) = (sim.voters(cell), sim.majority_of(cell, &[traveller]));
        let survivors = Vec::from_iter(voters.iter().copied().filter(|it| !lost.contains(it)));
        sim.run_for(secs(5));
        if is_behind {
            survivors.iter().filter(|&&it| it != traveller).for_each(|&it| sim.pause(it));
            sim.saves(traveller, journey.crossing.clone());
            sim.within(5, "it has crossed", |sim| sim.cell_of(traveller) == Some(journey.to));
            survivors.iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
        }
        let due = items_carried(&sim);
        lost.iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
        survivors.iter().filter(|_| is_behind).for_each(|&it| sim.restart(it));
        sim.run_for(secs(5));
        let asker = sim.all_but(&voters)[0];
        let saved = Backup::begin(&mut sim, asker, &[]).end(&mut sim, 120, 1);
        let Gaps { frozen, lacking } = saved.collection.gaps.clone();
        if is_behind {
            assert!(lacking.contains(&cell), "{lacking:?}");
            let world = *sim.population().world();
            let restoration = Restoration::of(&Driftmoor, world, &saved.collection, &saved.shelf);
            let emptied = restoration.losses().emptied_cells;
            assert!(
                emptied.contains(&cell) && emptied.iter().all(|&it| !saved.collection.has_image_of(it)),
                "{emptied:?}"
            );
            let restored =
                restoration.cells().into_iter().map(|it| restoration.audits(it, world.succeeded_by([0; 32])));
            assert_each_once(&sim, restored.map(|it| it.unwrap().1), &BTreeSet::new());
        } else {
            assert!(frozen.contains(&cell) && lacking.is_empty(), "{frozen:?} {lacking:?}");
            assert_whole(&sim, &saved, &due);
        }
    }
}

#[test]
fn nor_does_a_frozen_root() {
    let mut sim = quiet_world("peers.online = 40");
    sim.saves(FOUNDER, Action::Gather { node: None });
    sim.run_for(secs(5));
    let (due, asker) = (items_carried(&sim), sim.all_but(&sim.voters(ROOT))[0]);
    sim.majority_of(ROOT, &[]).into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    sim.run_for(secs(5));
    let saved = Backup::begin(&mut sim, asker, &[]).end(&mut sim, 120, 1);
    let Gaps { frozen, lacking } = saved.collection.gaps.clone();
    assert!(frozen.contains(&ROOT) && lacking.is_empty(), "{frozen:?} {lacking:?}");
    assert_whole(&sim, &saved, &due);
}

#[test]
fn a_backup_that_is_killed_goes_on_with_what_it_has_though_its_chunks_wait_long_for_a_thin_line() {
    let mut sim = Sim::story(
        "duration = '110s'\npeers.online = 20\nworld.cells_per_peer = 1\nworld.cell_kb = 600\n\
         event = [{ at = '10s', kind = 'backup', downlink_mbit = 2 }, \
         { at = '35s', kind = 'crash', who = { of = 'backup' }, for = '1s', disk = 'unsynced_lost' }]",
    );
    sim.play(|_| {});
    let report = sim.finish().unwrap();
    assert_eq!(report.violations(), []);
    let [count, copied_share] = ["backup.count", "backup.copied_share"].map(|figure| report.figure(figure));
    assert!(count == Some(1.0) && copied_share.is_some_and(|it| it < 0.9), "{count:?} {copied_share:?}");
}

#[test]
fn a_cell_that_is_lost_for_good_comes_from_the_last_backup_and_costs_no_later_play_elsewhere() {
    let mut sim = quiet_world("peers.online = 60");
    let journey = sim.journey();
    let (traveller, cell, world) = (journey.traveller, journey.from, *sim.population().world());
    let voters = sim.voters(cell);
    let asker = sim.all_but(&voters)[0];
    sim.saves(traveller, Action::Say { text: "before".into() });
    let first = Backup::begin(&mut sim, asker, &[]).end(&mut sim, 30, 1);
    sim.saves(traveller, Action::Gather { node: None });
    sim.saves(traveller, journey.crossing.clone());
    sim.within(5, "it has crossed", |sim| sim.cell_of(traveller) == Some(journey.to));
    sim.saves(traveller, Action::Gather { node: None });
    sim.run_for(secs(5));
    let due = items_carried(&sim);
    voters.iter().for_each(|&it| sim.crash(it, DiskFate::Empty));
    sim.run_for(secs(5));

    let second = Backup::begin(&mut sim, asker, &first.snapshots()).end(&mut sim, 180, 1);
    assert!(
        second.collection.gaps.lacking.contains(&cell) && second.collection.has_image_of(journey.to) && due.len() >= 2
    );
    let restoration = Restoration::of(&Driftmoor, world, &second.collection, &second.shelf);
    let restored = |cell| restoration.audits(cell, world.succeeded_by([0; 32])).unwrap().1;
    assert_each_once(&sim, restoration.cells().into_iter().map(restored), &due);
    let view: rules::View = decode(&restored(cell).view).unwrap();
    assert!(view.chat.iter().any(|line| line.text == "before"));
}

#[test]
fn a_frozen_cell_whose_last_voters_lag_does_not_go_back_behind_the_last_backup() {
    let mut sim = quiet_world("peers.online = 60");
    let journey = sim.journey();
    let (player, cell) = (journey.traveller, journey.from);
    let (voters, lost) = (sim.voters(cell), sim.majority_of(cell, &[player]));
    let (asker, mut laggards) = (sim.all_but(&[&voters[..], &[player]].concat())[0], voters.clone());
    laggards.retain(|it| !lost.contains(it) && *it != player);
    laggards.iter().for_each(|&it| sim.pause(it));
    sim.saves(player, Action::Gather { node: None });
    let first = Backup::begin(&mut sim, asker, &[]).end(&mut sim, 120, 1);
    let all = [&voters[..], &[player]].concat();
    all.iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
    laggards.iter().for_each(|&it| sim.restart(it));
    sim.run_for(secs(5));
    let second = Backup::begin(&mut sim, asker, &first.snapshots()).end(&mut sim, 180, 1);
    let [before, after] = [first, second].map(|it| it.collection.tips()[&cell]);
    assert!(after >= before, "{after:?} is before {before:?}");
}

#[test]
fn a_lone_voter_that_has_no_room_for_images_gives_its_logs_and_goes_on() {
    let mut sim = crate::small_worlds::founded(1, 1);
    sim.gets_through(10, FOUNDER);
    sim.limit(FOUNDER, peer::Limits { disk: Some(1), upload_kbit: None });
    let mut backup = Backup::begin(&mut sim, FOUNDER, &[]);
    sim.within(60, "the backup ends", |sim| backup.tend(sim));
    let collection = backup.collector.finish();
    assert!(!collection.has_image_of(ROOT) && collection.copies.iter().any(|it| it.cell == ROOT));
    assert!(collection.gaps.lacking.contains(&ROOT));
    sim.gets_through(10, FOUNDER);
}
