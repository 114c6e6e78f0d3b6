//! Tells the judge what the stage has set up and ordered, in the same words for both kinds of run.

use std::time::Duration;

use api::Dialect;
use judge::{BackedUp, CutKind, Expect, Happening, Judge, Mode, Recorder, RestoredCell, Setup};
use peer::backup::{Collection, Losses, Pieces, Restoration};
use wire::{CellId, ChunkRef, Map, PeerId, Time};

use crate::scenario::{Direction, Kind};
use crate::{BadScenario, Group, Groups, Order, PeerNo, Population, Scenario, Shape, StartingWorld};

/// Refuses an `[expect]` line on a figure that no report has.
pub(crate) fn check_figures(scenario: &Scenario) -> Result<(), BadScenario> {
    match scenario.expect.keys().find(|figure| !judge::is_figure(figure)) {
        Some(figure) => Err(BadScenario(format!("`expect` names `{figure}`, which is no figure of the report"))),
        None => Ok(()),
    }
}

/// `replay` is the command that runs this again. The caller may add the commit and its machine's share.
pub fn setup(scenario: &Scenario, name: &str, mode: Mode, replay: String) -> Setup {
    let expect =
        scenario.expect.iter().map(|(figure, bound)| Expect { figure: figure.clone(), min: bound.min, max: bound.max });
    Setup {
        scenario: name.into(),
        about: scenario.about.clone(),
        mode,
        seed: scenario.seed,
        peers: scenario.peers.online,
        cells: scenario.cells(),
        cell_kb: scenario.world.cell_kb.round() as u32,
        commit: String::new(),
        replay,
        timed: scenario.warmup.0..scenario.warmup.0 + scenario.duration.0,
        expect: expect.collect(),
        share: None,
    }
}

pub fn recorder(population: &Population, peer: PeerNo, id: PeerId) -> Recorder {
    let recorder = if population.is_always_on(peer) { Recorder::without_player(id) } else { Recorder::new(id) };
    let recorder = recorder.at_home_in(population.continent(peer).band.clone());
    if population.is_visitor(peer) { recorder.of_a_visitor() } else { recorder.behind(population.traits(peer).nat) }
}

pub fn seeded(world: &StartingWorld) -> impl Iterator<Item = Happening> {
    let cells = world.cells().iter();
    cells.map(|cell| Happening::Seeded { group: cell.group().into(), bytes: cell.bytes(), ledger: cell.ledger.clone() })
}

/// What the judge must hear of an order that is carried out `now`. What befalls one peer is told by its recorder.
pub fn happenings(order: &Order, now: Time, scenario: &Scenario, id: impl Fn(PeerNo) -> PeerId) -> Vec<Happening> {
    match order {
        Order::Began { event, crowd } => {
            let event = &scenario.events[*event];
            let stay = event.lasts.map_or(Duration::MAX, |lasts| lasts.0);
            let lasts = match event.kind {
                Kind::Logoff { over, .. } | Kind::Login { over, .. } | Kind::Upgrade { over, .. } => over.0,
                Kind::Crowd { over, .. } | Kind::Scatter { over, .. } => over.0.saturating_add(stay),
                Kind::Backup { .. } => Duration::ZERO,
                _ => stay,
            };
            let lasts = lasts.min(scenario.settles_at() - now);
            let mark = Happening::Mark { label: event.kind.name().into(), lasts };
            match (*crowd, &event.kind) {
                (Some(cell), Kind::Crowd { over, .. }) => {
                    vec![Happening::Crowd { cell, lasts }, Happening::Gathering { cell, over: over.0 }, mark]
                }
                _ => vec![mark],
            }
        }
        Order::Degraded(who) => who.iter().map(|&peer| Happening::Degraded(id(peer))).collect(),
        Order::Cut(cut) => {
            let kind = match cut.shape {
                _ if !cut.is_total() => CutKind::Partial,
                Shape::Partition(Direction::Both) => CutKind::Both,
                _ => CutKind::OneWay,
            };
            let together = cut.with_their_continent.iter().copied().map(&id).collect();
            vec![
                Happening::Cut { id: cut.id.0, who: cut.who().map(&id).collect(), kind },
                Happening::ContinentCut { id: cut.id.0, who: together },
            ]
        }
        Order::Condition { peer, conditions } => {
            vec![Happening::Line { peer: id(*peer), troubled: conditions.has_line_trouble() }]
        }
        Order::BackUp(_) => vec![Happening::BackupBegan],
        Order::Install(peer) => vec![Happening::Installed(id(*peer))],
        Order::Switch(_) => vec![Happening::Ordered { rules: next::RULES.version }],
        Order::Mend(cut) => vec![Happening::Healed { id: cut.0 }],
        _ => Vec::new(),
    }
}

/// Founds a successor of a backup, a cell at a time. The backup has so many `bytes`, and has `fetched` so many.
pub fn backed_up(
    population: &Population,
    collection: &Collection,
    pieces: &impl Pieces,
    has_chunk: impl Fn(ChunkRef) -> bool,
    (bytes, fetched): (u64, u64),
) -> Happening {
    let (world, gaps) = (*population.world(), &collection.gaps);
    let restoration = Restoration::of(&next::Next, world, collection, pieces);
    // One that cannot be made has nothing, which the judge then misses.
    let restore = |cell| {
        let (old, new) = restoration.audits(cell, world.succeeded_by([0; 32])).ok()?;
        let (old, ledger) = (old.and_then(|it| next::Next::audit(it).ok()), next::Next::audit(new).ok()?.ledger);
        let (version, serial) = old.map(|it| (it.version, it.view.serial)).unwrap_or_default();
        let mut pages = ledger.pages.iter().chain(&ledger.mural).chain(&ledger.terrain);
        // A log has the pages that its entries have filled.
        let lacks_a_page = collection.has_image_of(cell) && !pages.all(|&page| has_chunk(page));
        let items = ledger.items.iter().map(|(item, _)| item.id).collect();
        Some(RestoredCell { version, serial, avatars: ledger.avatars, items, lacks_a_page })
    };
    Happening::BackedUp(Box::new(BackedUp {
        is_whole: gaps.lacking.is_empty() && restoration.losses() == Losses::default(),
        bytes,
        fetched,
        downlink_mbit: population.scenario().backup_mbit().unwrap_or_default(),
        missed: &gaps.frozen | &gaps.lacking,
        cells: restoration.cells().into_iter().map(|cell| (cell, restore(cell).unwrap_or_default())).collect(),
    }))
}

/// The groups as the judge has seen them, for the director to choose from.
pub struct JudgedGroups<'a> {
    pub judge: &'a Judge,
    pub numbers: &'a Map<PeerId, PeerNo>,
}

impl Groups for JudgedGroups<'_> {
    fn occupied(&self) -> Vec<CellId> {
        self.judge.cells_with_players()
    }

    fn group(&self, cell: CellId) -> Group {
        let number = |id| self.numbers.get(&id).copied();
        let voters = self.judge.voters(cell).into_iter().filter_map(number).collect();
        Group { coordinator: self.judge.coordinator(cell).and_then(number), voters }
    }
}

/// What a replica of one of Driftmoor's cells holds with all of its log, and where that ends.
pub fn logged_audit(
    world: &wire::World,
    shelf: &[(peer::Key, wire::Bytes)],
) -> Option<((wire::Epoch, wire::Index), api::Audit)> {
    let (end, audit) = peer::stored::logged_audit(&next::Next, world, shelf)?;
    Some((end, next::Next::audit(audit).ok()?))
}

/// What a replica of one of Driftmoor's cells holds, and how far its log is known to be committed.
pub fn audit(world: &wire::World, shelf: &[(peer::Key, wire::Bytes)]) -> Option<(wire::Index, api::Audit)> {
    let (index, audit) = peer::stored::audit(&next::Next, world, shelf)?;
    Some((index, next::Next::audit(audit).ok()?))
}
