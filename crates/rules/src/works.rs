//! What takes many hands or many evenings: buildings that grow by stages, and festivals.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{PlayerId, Tick};

use crate::{BuildingId, Item, Kind, Stage, View};

/// How far a building has grown, once anything has been given to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Work {
    pub building: BuildingId,
    /// How many stages are finished.
    pub stage: u8,
    /// Towards the next, in the order of what that wants.
    pub given: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Festival {
    /// The name of whoever called it.
    pub host: String,
    pub ends: Tick,
    /// Their key. Null if it was called before rules 18.
    pub player: Option<PlayerId>,
}

impl View {
    pub fn festival_at(&self, tick: Tick) -> Option<&Festival> {
        self.festival.as_ref().filter(|festival| tick < festival.ends)
    }

    /// Whether using such an item would do anything.
    pub(crate) fn has_use_for(&self, kind: Kind, tick: Tick) -> bool {
        self.catalog.kind(kind).wind > 0 || self.catalog.kind(kind).festive && self.festival_at(tick).is_none()
    }

    fn work(&self, building: BuildingId) -> Option<&Work> {
        self.works.iter().find(|work| work.building == building)
    }

    /// The stage that a building is at, unless it has none left.
    pub fn stage(&self, building: BuildingId) -> Option<&Stage> {
        let stages = &self.catalog.design(self.building(building)?.design).stages;
        stages.get(self.work(building).map_or(0, |work| work.stage.into()))
    }

    /// What that stage still lacks.
    pub fn wants(&self, building: BuildingId) -> impl Iterator<Item = (Kind, usize)> {
        let given = self.work(building).into_iter().flat_map(|work| &work.given).chain(std::iter::repeat(&0));
        let wants = self.stage(building).into_iter().flat_map(|stage| &stage.wants).zip(given);
        wants.map(|((kind, count), given)| (*kind, count.saturating_sub(*given).into())).filter(|(_, more)| *more > 0)
    }

    pub(crate) fn wanted(&self, building: BuildingId, kind: Kind) -> usize {
        self.wants(building).find(|(wanted, _)| *wanted == kind).map_or(0, |(_, count)| count)
    }

    /// Whether the Skyspire stands here, and is finished.
    pub fn has_fair_winds(&self) -> bool {
        self.buildings.iter().any(|it| self.catalog.design(it.design).shared && self.stage(it.id).is_none())
    }

    /// The items are all of one kind.
    pub(crate) fn give(&mut self, building: BuildingId, items: &[Item]) -> Option<()> {
        let (wants, kind) = (self.stage(building)?.wants.clone(), items.first()?.kind);
        let index = wants.iter().position(|(wanted, _)| *wanted == kind)?;
        if self.work(building).is_none() {
            self.works.push(Work { building, stage: 0, given: Vec::new() });
        }
        let work = self.works.iter_mut().find(|work| work.building == building)?;
        work.given.resize(wants.len(), 0);
        work.given[index] = work.given[index].saturating_add(items.len() as u16);
        self.finish_stage(building);
        Some(())
    }

    /// A patch may want no more than has been given.
    pub(crate) fn finish_stages(&mut self) {
        for building in Vec::from_iter(self.works.iter().map(|work| work.building)) {
            self.finish_stage(building);
        }
    }

    fn finish_stage(&mut self, building: BuildingId) {
        let lacks_nothing = self.stage(building).is_some() && self.wants(building).next().is_none();
        if let Some(work) = self.works.iter_mut().find(|work| work.building == building && lacks_nothing) {
            (work.stage, work.given) = (work.stage.saturating_add(1), Vec::new());
        }
    }
}
