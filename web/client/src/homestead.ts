/** An island of one's own. Mirrors `crates/rules/src/homestead.rs`. */

import { designInfo as info, kindInfo } from "./catalog";
import { limits } from "./generated/rules";
import type {
  BuildingId,
  Crop,
  Event,
  Item,
  Kind,
  PeerId,
  Shape,
  Slot,
  Spot,
  Tick,
  Tile,
  View,
} from "./generated/types";
import { isLand } from "./shore";
import type { Flat } from "./view";

/** The first rules that have a view's `finished`, and its `takings`. */
export const SAFE_PATCHES = 19;
const TAKINGS = 19;

const ACROSS = 256 / limits.TILE_STEPS;

export function middleOf(tile: Tile): Spot {
  const middle = (index: number) => (index + 0.5) * limits.TILE_STEPS;
  return { x: middle(tile % ACROSS), y: middle(Math.floor(tile / ACROSS)) };
}

/** Null unless the tile is land. */
export function tileUnder(shape: Shape, { x, y }: Spot): Tile | null {
  if (Math.min(x, y) < 0 || Math.max(x, y) >= 256) return null;
  const tile = Math.floor(y / limits.TILE_STEPS) * ACROSS + Math.floor(x / limits.TILE_STEPS);
  return isLand(shape, middleOf(tile)) ? tile : null;
}

export function isKeeper({ homestead }: View, player: PeerId): boolean {
  return !!homestead && [homestead.owner, ...homestead.friends].some((keeper) => keeper.player === player);
}

export function isWild({ homestead, present, buildings, terrain }: View): boolean {
  return !homestead && present === 1 && !terrain.length && buildings.every(({ design }) => info(design).rank === 0);
}

export function cropOf(view: View, building: BuildingId): Crop | undefined {
  return (view.homestead ?? view.remains)?.crops.find((crop) => crop.building === building);
}

export function priceOf(view: View, stall: BuildingId): Kind | undefined {
  return view.homestead?.prices.find((price) => price.stall === stall)?.kind;
}

/** How far time has gone for the crops. Nothing ripens once a homestead is abandoned. */
function season({ remains }: View, tick: Tick): Tick {
  return remains?.abandoned ?? tick;
}

/** How many items wait in a building at `tick`. */
export function ripe(view: View, building: BuildingId, tick: Tick): number {
  const since = season(view, tick) - (cropOf(view, building)?.ripe ?? Infinity);
  const made = since < 0 ? 0 : Math.floor(since / pace(view, building)) + 1;
  return Math.min(mostRipe(view, building), made + finished(view, building));
}

function mostRipe(view: View, building: BuildingId): number {
  return inputs(view, building) ?? limits.MAX_RIPE;
}

/** How many of them it made at an earlier pace. */
function finished(view: View, building: BuildingId): number {
  if (view.rules < SAFE_PATCHES) return 0;
  return Math.min(view.finished.filter((id) => id === building).length, mostRipe(view, building));
}

function setFinished(view: View, building: BuildingId, count: number): void {
  if (view.rules >= SAFE_PATCHES)
    view.finished = [...view.finished.filter((id) => id !== building), ...Array<BuildingId>(count).fill(building)];
}

/** How many inputs a building holds, if it is a workshop. */
function inputs({ buildings, rules }: View, building: BuildingId): number | undefined {
  const workshop = buildings.find(({ id, design }) => id === building && info(design).input);
  return workshop?.items.filter(({ kind }) => rules < SAFE_PATCHES || kind === info(workshop.design).input).length;
}

/** A workshop is about to get another input. The time that it has stood idle is lost. */
export function restock(view: View, building: BuildingId, tick: Tick): void {
  if (inputs(view, building) !== undefined) loseIdleTime(view, building, tick);
}

function loseIdleTime(view: View, building: BuildingId, tick: Tick): void {
  const [crop, done] = [cropOf(view, building), finished(view, building)];
  setFinished(view, building, done);
  const others = mostRipe(view, building) - done;
  if (crop) crop.ripe = Math.max(crop.ripe, season(view, tick) + pace(view, building) * (1 - others));
}

/** Across a patch, what was finished stays so, and what was begun takes no longer than it would have. */
export function keepingGrowth(view: View, tick: Tick, patch: () => void): void {
  const now = season(view, tick);
  const before = view.buildings.map(({ id }) => ({ id, former: pace(view, id), done: ripe(view, id, tick) }));
  patch();
  for (const { id, former, done } of before) {
    const [crop, ticks] = [cropOf(view, id), pace(view, id)];
    if (!crop || ticks === former) continue;
    const left = crop.ripe > now ? crop.ripe - now : former - ((now - crop.ripe) % former);
    crop.ripe = now + (done < mostRipe(view, id) ? Math.min(left, ticks) : ticks);
    setFinished(view, id, done);
  }
}

/** What buyers have paid. Earlier rules know that only by its kind. */
export function takings(view: View, stall: BuildingId): Item[] {
  const isPaid = ({ id, kind }: Item) =>
    view.rules < TAKINGS ? kind === priceOf(view, stall) : view.takings.includes(id);
  return view.buildings.find(({ id }) => id === stall)?.items.filter(isPaid) ?? [];
}

export function dropTakings(view: View, item: Item | null): void {
  if (view.rules >= TAKINGS) view.takings = view.takings.filter((id) => id !== item?.id);
}

export function upgrade(view: View, rules: number): void {
  if (rules === TAKINGS) view.takings = view.buildings.flatMap(({ id }) => takings(view, id)).map(({ id }) => id);
  view.rules = rules;
}

/** The ticks that a building takes for each item. */
export function pace(view: View, building: BuildingId): number {
  const design = view.buildings.find(({ id }) => id === building)?.design;
  const every = (design && info(design).every) || Infinity;
  return Math.ceil(every / haste(view));
}

/** How many times as fast things are made. */
function haste({ buildings }: View): number {
  return buildings.some(({ design }) => info(design).hastens) ? 2 : 1;
}

/** Changes which buildings stand, and leaves each crop as far along as it was, though a beacon has come or gone. */
export function setBuildings(view: View, buildings: View["buildings"], tick: Tick): void {
  const [formerHaste, now] = [haste(view), season(view, tick)];
  for (const { id } of view.buildings.filter((it) => !buildings.includes(it))) setFinished(view, id, 0);
  view.buildings = buildings;
  for (const crop of (view.homestead ?? view.remains)?.crops ?? [])
    crop.ripe = Math.max(0, now + Math.ceil(((crop.ripe - now) * formerHaste) / haste(view)));
}

/** Does what an event does to a homestead, and says where it sends the avatar in `slot`, if anywhere. */
export function changeHomestead(view: View, slot: Slot, tick: Tick, event: Flat<Event>): Spot | undefined {
  const keeper = (wanted?: PeerId) => {
    const figure = view.avatars.find((figure) => figure && figure.player === wanted);
    return figure && { player: figure.player, name: figure.name };
  };
  const owner = event.type === "claimed" && keeper(view.avatars[slot]?.player);
  if (owner) {
    view.homestead ??= { title: "", owner, friends: [], tiles: view.remains?.tiles ?? [], crops: [], prices: [] };
    view.remains = null;
  }
  const building = (wanted: BuildingId) => view.buildings.find(({ id }) => id === wanted);
  if (event.type === "harvested") {
    view.serial = Number(event.item.id.split(".")[1]) + 1;
    loseIdleTime(view, event.building, tick);
    const [crop, done, maker] = [
      cropOf(view, event.building),
      finished(view, event.building),
      building(event.building),
    ];
    if (done) setFinished(view, event.building, done - 1);
    else if (crop) crop.ripe += pace(view, event.building);
    dropTakings(view, event.input);
    if (maker) maker.items = maker.items.filter(({ id }) => id !== event.input?.id);
    return maker?.at;
  }
  const home = view.homestead;
  if (!home) return;
  const sow = (building: BuildingId, kind: Kind | null | undefined, ticks = pace(view, building)) => {
    if (!kind) return;
    setFinished(view, building, 0);
    home.crops = [...home.crops.filter((it) => it.building !== building), { building, kind, ripe: tick + ticks }];
  };
  switch (event.type) {
    case "built":
      return void sow(event.building, info(event.design).yields);
    case "claimed":
      return void (home.title = event.title);
    case "abandoned":
      view.remains = { abandoned: tick, tiles: home.tiles, crops: home.crops };
      return void (view.homestead = null);
    case "shared": {
      const friend = keeper(event.player);
      return void (friend && home.friends.push(friend));
    }
    case "unshared":
      return void (home.friends = home.friends.filter(({ player }) => player !== event.player));
    case "moved": {
      const moved = building(event.building);
      return moved && (moved.at = event.to);
    }
    case "removed":
      setBuildings(
        view,
        view.buildings.filter(({ id }) => id !== event.building),
        tick,
      );
      view.works = view.works.filter(({ building }) => building !== event.building);
      home.crops = home.crops.filter(({ building }) => building !== event.building);
      return void (home.prices = home.prices.filter(({ stall }) => stall !== event.building));
    case "paved":
      for (const tile of event.tiles) {
        while (home.tiles.length <= tile) home.tiles.push(null);
        home.tiles[tile] = event.surface;
      }
      return;
    case "planted": {
      const { grows } = kindInfo(event.item.kind);
      sow(event.garden, grows, event.first ? limits.FIRST_FRUIT_TICKS : undefined);
      return building(event.garden)?.at;
    }
    case "priced":
      home.prices = home.prices.filter(({ stall }) => stall !== event.stall);
      return void (event.price && home.prices.push({ stall: event.stall, kind: event.price }));
    case "bought": {
      const stall = building(event.stall);
      if (view.rules >= TAKINGS) view.takings.push(event.gave.id);
      if (stall) stall.items = [...stall.items.filter(({ id }) => id !== event.got.id), event.gave];
      return stall?.at;
    }
  }
}
