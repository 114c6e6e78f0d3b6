/** What one player carries. Mirrors `crates/rules/src/avatar.rs`. */

import { catalog, kindInfo } from "./catalog";
import { limits } from "./generated/rules";
import type { Cost, Event, Feat, Item, Kind, Recipe, Satchel, Slot, Tick } from "./generated/types";
import { type Flat, partedWith, subject } from "./view";

export function recipeFor(kind: Kind): Recipe | undefined {
  return catalog.recipes.find((recipe) => recipe.makes === kind);
}

/** Each is named after the event that shows it. */
const FEATS: readonly string[] = [
  "gathered",
  "crafted",
  "traded",
  "built",
  "departed",
  "claimed",
  "planted",
  "harvested",
  "priced",
  "used",
  "gave",
  "sculpted",
] satisfies Feat[];

/** Keeps the satchel of the avatar in slot `me` current, until that avatar has left or departed. */
export function applyToSatchel(satchel: Satchel, me: Slot, tick: Tick, event: Flat<Event>): void {
  const swap = (lost: Item[], gained: Item[]) => {
    satchel.items = [...satchel.items.filter((item) => !lost.some(({ id }) => id === item.id)), ...gained];
  };
  const partner = event.type === "traded" && event.with === me;
  if (subject(event) !== me && !partner) return;
  if (FEATS.includes(event.type) && !satchel.feats.includes(event.type as Feat)) satchel.feats.push(event.type as Feat);
  if (partner) return swap(event.got, event.gave);
  switch (event.type) {
    case "gathered":
    case "picked_up":
    case "took":
    case "harvested":
      return swap([], [event.item]);
    case "craft_begun":
      satchel.crafts.push({ item: event.item, ready: tick + (recipeFor(event.item.kind)?.ticks ?? 0) });
      return swap(event.used, []);
    case "crafted":
      satchel.crafts = satchel.crafts.filter(({ item }) => item.id !== event.item.id);
      return swap([], [event.item]);
    case "traded":
      return swap(event.gave, event.got);
    case "bought":
      return swap([event.gave], [event.got]);
    case "used":
      satchel.wind = Math.min(limits.MAX_WIND, satchel.wind + kindInfo(event.item.kind).wind);
      return swap([event.item], []);
    case "claimed":
      return void (satchel.home = event.cell);
    case "abandoned":
      return void (satchel.home = event.home);
    case "left":
    case "departed": {
      const finished = satchel.crafts.splice(0).map(({ item }) => item);
      return swap([], finished);
    }
    default:
      return swap(partedWith(event), []);
  }
}

export function count(items: Item[], kind: Kind): number {
  return items.filter((item) => item.kind === kind).length;
}

/** The items that the rules would take for a cost: the oldest of each kind, then whatever there is most of, but no pick. */
export function pick(items: Item[], { kinds, any }: Cost): Item[] | null {
  const rest = [...items];
  const plentiful = () =>
    catalog.kinds
      .filter(({ power }) => !power)
      .reduce((most, kind) => (count(rest, kind.id) > count(rest, most.id) ? kind : most));
  const picked = [];
  while (picked.length < kinds.length + any) {
    const kind: Kind = kinds[picked.length] ?? plentiful().id;
    const index = rest.findIndex((item) => item.kind === kind);
    if (index < 0) return null;
    picked.push(...rest.splice(index, 1));
  }
  return picked;
}
