//! A bot that plays well: it wastes no step, buys the best pick first, works its own land and sails when that is quicker.
//!
//! It plays on the rules' own cells, in their time. All the time that it spends counts as acting, but for sleeping until
//! something is ripe.

use std::collections::BTreeMap;

use rules::limits::{MAX_CRAFTS, MAX_WIND};
use rules::*;
use wire::{CellId, Data, PeerId, PlayerId, Tick, World};

/// From one action to the next: about a round trip.
const REACTION: u64 = 2;

pub struct Sky {
    pub world: World,
    cells: BTreeMap<CellId, Cell>,
}

#[derive(Clone, Copy)]
pub struct Player {
    pub key: PlayerId,
    pub home: CellId,
    at: CellId,
    now: Tick,
    /// In ticks.
    pub acted: u64,
    pub actions: u64,
}

/// A player, and the world that it is playing in.
pub struct Turn<'a> {
    pub sky: &'a mut Sky,
    pub me: &'a mut Player,
}

pub fn kind(id: &str) -> Kind {
    id.parse().unwrap()
}

impl Sky {
    pub fn new(seed: u64) -> Self {
        Self { world: World::new([0; 32], seed, 200_000), cells: BTreeMap::new() }
    }

    /// The island of that biome that is nearest to `to`, leaving out the hearth.
    pub fn nearest(&self, to: CellId, biome: Biome) -> CellId {
        let World { seed, width, .. } = self.world;
        let around = (-15..=15).flat_map(|y| (-15..=15).map(move |x| to.0.wrapping_add_signed(y * width as i32 + x)));
        let fitting = around.map(CellId).filter(|it| biome_of(seed, width, *it) == biome && *it != hearth(&self.world));
        fitting.min_by_key(|cell| leagues(&self.world, to, *cell)).unwrap()
    }

    /// A newcomer goes from the hearth to the nearest island of that biome, and claims it.
    pub fn settle(&mut self, biome: Biome) -> Player {
        let (key, at) = (PeerId(wire::Hash::of(biome.info().id.as_bytes()).0), hearth(&self.world));
        let mut me = Player { key, home: self.nearest(at, biome), at, now: Tick(0), acted: 0, actions: 0 };
        let mut turn = Turn { sky: self, me: &mut me };
        turn.cell().arrive(Avatar::new(key, ""), at, None, true, &mut Effects::default());
        turn.go(turn.me.home);
        turn.act(Action::Claim { title: "Home".into() });
        me
    }
}

impl Turn<'_> {
    fn cell(&mut self) -> &mut Cell {
        let (Sky { world, cells }, at) = (&mut *self.sky, self.me.at);
        let cell = cells.entry(at).or_insert_with(|| Cell::new(world, at));
        cell.advance(self.me.now, &mut Effects::default());
        self.me.now = cell.tick();
        cell
    }

    pub fn view(&mut self) -> &View {
        self.cell().as_view()
    }

    pub fn satchel(&mut self) -> Satchel {
        let key = self.me.key;
        self.cell().satchel(key).unwrap()
    }

    fn pass(&mut self, ticks: u64) {
        self.me.now.0 += ticks;
        self.me.acted += ticks;
    }

    /// Walks and works first, if the action takes that. A well-played action is never against the rules.
    pub fn act(&mut self, action: Action) -> Event {
        self.approach(&action);
        let (key, mut out) = (self.me.key, Effects::default());
        self.cell().act(key, &action, &mut out).unwrap_or_else(|why| panic!("{action:?}: {why}"));
        self.me.actions += 1;
        self.pass(REACTION);
        out.events.pop().unwrap().1
    }

    fn approach(&mut self, action: &Action) {
        loop {
            let (satchel, Player { key, now, .. }) = (self.satchel(), *self.me);
            match self.view().approach(key, &satchel, now, action) {
                Approach::Walk(to) => _ = self.act(Action::Walk { to }),
                Approach::Wait(0) => return,
                Approach::Wait(ticks) => self.pass(ticks),
            }
        }
    }

    /// Under sail if there is wind, or if it can be bottled here. Otherwise island by island.
    pub fn go(&mut self, to: CellId) {
        while self.me.at != to {
            let (world, Player { key, at: from, .. }) = (self.sky.world, *self.me);
            let fare = self.cell().fare(key, to);
            if u32::from(self.satchel().wind) < fare {
                self.bottle_wind(fare as u8);
            }
            let ahead = |side: &Direction| leagues(&world, neighbour(&world, from, *side).unwrap(), to);
            let mut action = Action::Sail { cell: to };
            if u32::from(self.satchel().wind) < fare {
                action = Action::Cross { direction: Direction::ALL.into_iter().min_by_key(ahead).unwrap() };
            }
            self.approach(&action);
            let (next, out) = (self.cell().destination(key, &action).unwrap().unwrap(), &mut Effects::default());
            let avatar = self.cell().depart(key, next, out).unwrap();
            (self.me.at, self.me.actions) = (next, self.me.actions + 1);
            self.pass(3 * REACTION);
            self.cell().arrive(avatar, from, None, true, out);
        }
    }

    /// As far as the daylight and the room in the satchel allow.
    pub fn bottle_wind(&mut self, leagues: u8) {
        while self.satchel().wind < leagues.min(MAX_WIND - 5)
            && self.satchel().room() >= 4
            && [0, 900].iter().all(|ticks| !is_night(Tick(self.me.now.0 + ticks)))
        {
            let more = self.satchel().count(kind("breeze")) + 1;
            self.get(kind("breeze"), more);
            let item = self.satchel().items.last().unwrap().id;
            self.act(Action::Use { item });
        }
    }

    /// Gathers, crafts or grows until it has that many.
    pub fn get(&mut self, wanted: Kind, count: usize) {
        while let missing @ 1.. = count.saturating_sub(self.satchel().count(wanted)) {
            match wanted.recipe() {
                Some(recipe) => self.craft(recipe, missing),
                None if wanted.info().takes > 0 => self.gather(wanted),
                None => self.harvest(wanted),
            }
        }
    }

    fn gather(&mut self, wanted: Kind) {
        if !self.view().nodes.iter().any(|node| node.kind == wanted) {
            let has = |biome: &Biome| biome.info().vein == wanted || biome.info().resources.contains(&wanted);
            self.go(self.sky.nearest(self.me.home, Biome::all().find(has).unwrap()));
        }
        loop {
            let (key, now, view) = (self.me.key, self.me.now, self.view());
            let here = view.figure(view.slot_of(key).unwrap()).unwrap().walk.to;
            let nodes = (0..).zip(&view.nodes).filter(|(_, it)| it.kind == wanted && it.stock(now, view.present) > 0);
            match nodes.min_by_key(|(_, node)| node.at.distance(here)) {
                Some((node, _)) => return drop(self.act(Action::Gather { node: Some(NodeId(node)) })),
                None => self.pass(REACTION),
            }
        }
    }

    /// As many as it has room to fetch the ingredients of, at one go.
    fn craft(&mut self, recipe: &Recipe, missing: usize) {
        let is_raw = recipe.cost.kinds.iter().all(|it| it.info().takes > 0);
        let batch = if is_raw { missing.min(self.satchel().room() / recipe.cost.count()).max(1) } else { 1 };
        self.collect(&recipe.cost.kinds.repeat(batch));
        if recipe.needs.is_some() {
            self.go(self.me.home);
        }
        for _ in 0..batch {
            while self.satchel().crafts.len() == MAX_CRAFTS {
                self.pass(1);
            }
            self.act(Action::Craft { kind: recipe.makes });
        }
        while !self.satchel().crafts.is_empty() {
            self.pass(1);
        }
    }

    /// What is crafted comes first, since it may use up the rest.
    fn collect(&mut self, kinds: &[Kind]) {
        let needed = |wanted: Kind| kinds.iter().filter(|it| **it == wanted).count();
        loop {
            let satchel = self.satchel();
            let lacking = kinds.iter().filter(|it| satchel.count(**it) < needed(**it));
            let Some(&next) = lacking.min_by_key(|it| it.recipe().is_none()) else { return };
            self.get(next, needed(next));
        }
    }

    pub fn build(&mut self, design: Design) -> BuildingId {
        self.collect(&design.info().cost.kinds);
        self.go(self.me.home);
        match self.act(Action::Build { design, at: None, inscription: Data::default() }) {
            Event::Built { building, .. } => building,
            other => unreachable!("{other:?}"),
        }
    }

    fn harvest(&mut self, wanted: Kind) {
        self.go(self.me.home);
        let crop = self.view().homestead.as_ref().unwrap().crops.iter().copied().find(|crop| crop.kind == wanted);
        if let Some(Crop { building, ripe, .. }) = crop {
            self.me.now = self.me.now.max(ripe);
            self.act(Action::Harvest { building });
        } else if let Some(maker) = Design::all().find(|design| design.info().yields == Some(wanted)) {
            self.build(maker);
        } else {
            let garden = self.view().buildings.iter().find(|it| it.design.info().is_garden()).map(|it| it.id);
            let garden = garden.unwrap_or_else(|| self.build("garden".parse().unwrap()));
            let seed = Kind::all().find(|seed| seed.info().grows == Some(wanted)).unwrap();
            self.get(seed, 1);
            self.go(self.me.home);
            let item = self.satchel().pick(rules::Overrides::NONE, &[seed], 0).unwrap()[0].id;
            self.act(Action::Plant { garden, item });
        }
    }
}
