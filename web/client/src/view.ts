/** How an event changes the public picture of a cell. Mirrors `crates/rules/src/view.rs`. */

import { adoptCatalog, kindInfo } from "./catalog";
import { limits } from "./generated/rules";
import type { ChunkRef, Erasure, Event, Figure, Item, Offer, PeerId, Slot, Spot, Tick, View } from "./generated/types";
import { changeHomestead, dropTakings, keepingGrowth, restock, SAFE_PATCHES, setBuildings, upgrade } from "./homestead";
import { deplete, spotOf, walkerAt } from "./island";
import { ashore } from "./shore";
import { addDab, patchOf } from "./terrain";
import { finishStage, give } from "./works";

/** `{ said: { text } }` as `{ type: "said", text }`, which a `switch` can tell apart. */
export type Flat<T> = T extends unknown ? { [K in keyof T]: { type: K } & T[K] }[keyof T] : never;

/** Flattens an event or an action. */
export function flat<T extends object>(variant: T): Flat<T> {
  const [type, fields] = Object.entries(variant)[0]!;
  return { type, ...fields };
}

/** The present avatar that an event is about, whether or not it acted. */
export function subject(event: Flat<Event>): Slot | null {
  if ("who" in event) return event.who;
  return "slot" in event ? event.slot : null;
}

/** The key that goes with what an avatar says or writes. Rules 17 kept none. */
function author(view: View, slot: Slot): View["painter"] {
  return view.rules > 17 ? (view.avatars[slot]?.player ?? null) : null;
}

function renameKeeper(view: View, slot: Slot, name: string): void {
  const keepers = view.homestead ? [view.homestead.owner, ...view.homestead.friends] : [];
  for (const keeper of keepers) if (keeper.player === author(view, slot)) keeper.name = name;
}

/** The items that leave the actor's satchel. */
export function partedWith(event: Flat<Event>): Item[] {
  if ("used" in event) return event.used;
  if (event.type === "dropped" || event.type === "put" || event.type === "planted" || event.type === "used")
    return [event.item];
  if (event.type === "bought") return [event.gave];
  return event.type === "traded" ? event.gave : [];
}

export function slotOf(view: View, player: PeerId): Slot | null {
  const slot = view.avatars.findIndex((figure) => figure?.player === player);
  return slot < 0 ? null : slot;
}

/** The offer of the avatar in `slot`, if it stands at `tick`. */
export function offerOf(view: View, slot: Slot, tick: Tick): Offer | null {
  const offer = view.avatars[slot]?.offer;
  return offer && tick < offer.lapses ? offer : null;
}

function patch(view: View, tick: Tick, catalog: View["catalog"]): void {
  adoptCatalog(view.catalog);
  view.catalog = catalog;
  if (view.rules < SAFE_PATCHES) return;
  keepingGrowth(view, tick, () => adoptCatalog(catalog));
  view.works.forEach((work) => finishStage(view, work));
}

/** Brings a view up to date with the cell's next event. What makes no sense in this view is passed over. */
export function applyToView(view: View, tick: Tick, event: Flat<Event>): void {
  if ("rules" in event) upgrade(view, event.rules);
  if (event.type === "patched") patch(view, tick, event.catalog);
  if (event.type === "erased") erase(view, flat(event.what), event.rest);
  adoptCatalog(view.catalog);
  const slot = subject(event);
  if (slot === null) return;
  const goal = change(view, slot, tick, event);
  const figure = view.avatars[slot];
  if (!figure) return;
  if (goal) figure.walk = { from: walkerAt(figure.walk, tick), to: goal, since: tick };
  const { offer } = figure;
  const spent = (item: Item) => partedWith(event).some(({ id }) => id === item.id);
  if (offer && (tick >= offer.lapses || offer.give.some(spent))) figure.offer = null;
}

/** Makes the change that is particular to `event`, and says where it sends the avatar in `slot`, if anywhere. */
function change(view: View, slot: Slot, tick: Tick, event: Flat<Event>): Spot | undefined {
  const figure = view.avatars[slot];
  const after = (item: Item) => Number(item.id.split(".")[1]) + 1;
  switch (event.type) {
    case "walked":
      return ashore(view.shape, event.to);
    case "gathered": {
      view.serial = after(event.item);
      const node = view.nodes[event.node];
      if (node) deplete(node, tick, view.present);
      return node && spotOf(node, view.shape, tick);
    }
    case "craft_begun":
      view.serial = after(event.item);
      return;
    case "crafted":
    case "upgraded":
    case "patched":
    case "erased":
      return;
    case "built": {
      view.serial = event.building + 1;
      const standing = view.buildings.filter(({ id }) => id !== event.crumbled);
      setBuildings(view, [...standing, { id: event.building, design: event.design, at: event.at, items: [] }], tick);
      changeHomestead(view, slot, tick, event);
      if (event.sealed) view.pages.push(event.sealed);
      return event.at;
    }
    case "dropped":
      if (!figure) return;
      view.ground = view.ground.filter(({ item }) => item.id !== event.blown_away);
      view.ground.push({ item: event.item, at: walkerAt(figure.walk, tick) });
      return;
    case "picked_up": {
      const index = view.ground.findIndex(({ item }) => item.id === event.item.id);
      return index < 0 ? undefined : view.ground.splice(index, 1)[0]?.at;
    }
    case "put":
    case "took": {
      const chest = view.buildings.find(({ id }) => id === event.chest);
      if (!chest) return;
      if (event.type === "put") restock(view, chest.id, tick);
      else dropTakings(view, event.item);
      if (event.type === "put") chest.items.push(event.item);
      else chest.items = chest.items.filter(({ id }) => id !== event.item.id);
      return chest.at;
    }
    case "offered": {
      const { offer: id, to, give, want } = event;
      view.serial = id + 1;
      if (figure) figure.offer = { id, to, give, want, lapses: tick + limits.OFFER_TICKS };
      return;
    }
    case "traded": {
      const partner = view.avatars[event.with];
      if (!partner) return;
      partner.offer = null;
      return walkerAt(partner.walk, tick);
    }
    case "cancelled":
      if (figure) figure.offer = null;
      return;
    case "said":
      if (figure) {
        const line = { name: figure.name, text: event.text, player: author(view, slot) };
        view.chat = [...view.chat, line].slice(-limits.MAX_CHAT);
      }
      return;
    case "wrote":
      if (event.sealed) view.pages.push(event.sealed);
      return;
    case "painted":
      view.mural = event.mural;
      view.painter = author(view, slot);
      return;
    case "renamed":
      if (figure) figure.name = event.name;
      renameKeeper(view, slot, event.name);
      return;
    case "arrived":
    case "returned": {
      const { player, name, at } = event;
      seat(view, slot, { player, name, walk: { from: at, to: at, since: tick }, offer: null });
      renameKeeper(view, slot, name);
      return;
    }
    case "departed":
    case "left":
      vacate(view, slot);
      return;
    case "used":
      if (figure && kindInfo(event.item.kind).festive)
        view.festival = { host: figure.name, ends: tick + limits.FESTIVAL_TICKS, player: author(view, slot) };
      return;
    case "gave":
      give(view, event.building, event.used);
      return view.buildings.find(({ id }) => id === event.building)?.at;
    case "sculpted":
      for (const at of event.spots) addDab(view, { brush: event.brush, size: event.size, at });
      return;
    case "settled":
      Object.assign(patchOf(view, event.patch), { chunk: event.chunk, dabs: [] });
      return;
    case "claimed":
    case "abandoned":
    case "shared":
    case "unshared":
    case "moved":
    case "removed":
    case "paved":
    case "planted":
    case "harvested":
    case "priced":
    case "bought":
      return changeHomestead(view, slot, tick, event);
    default:
      // A new event does not compile until it is mirrored here.
      event satisfies never;
  }
}

/** What an erased name becomes. */
export const plainName = (player: string) => `Drifter ${player.slice(0, 4)}`;

/** Mirrors `crates/rules/src/erasure.rs`. */
function erase(view: View, what: Flat<Erasure>, rest: ChunkRef | null): void {
  if (what.type === "entries") {
    const at = view.pages.findIndex(({ hash }) => hash === what.page);
    if (at >= 0) view.pages.splice(at, 1, ...(rest ? [rest] : []));
  } else if (what.type === "mural") [view.mural, view.painter] = [null, null];
  else if (what.type === "chat") view.chat = view.chat.filter(({ player }) => player !== what.player);
  else {
    const [name, home] = [plainName(what.player), view.homestead];
    for (const named of [...view.avatars, ...view.chat, home?.owner, ...(home?.friends ?? [])])
      if (named?.player === what.player) named.name = name;
    if (view.festival?.player === what.player) view.festival.host = name;
    if (home?.owner.player === what.player) home.title = "Homestead";
  }
}

function seat(view: View, slot: Slot, figure: Figure): void {
  while (view.avatars.length <= slot) view.avatars.push(null);
  if (!view.avatars[slot]) view.present++;
  view.avatars[slot] = figure;
}

function vacate(view: View, slot: Slot): void {
  if (view.avatars[slot]) {
    view.avatars[slot] = null;
    view.present--;
  }
  for (const figure of view.avatars) if (figure?.offer?.to === slot) figure.offer = null;
  while (view.avatars.at(-1) === null) view.avatars.pop();
}
