/** Spots, walks and nodes. Mirrors `island.rs` and `site.rs` in `crates/rules/src`, whole-number arithmetic and all. */

import { catalog, limits, MURAL_SPOT } from "./generated/rules";
import type { BuildingId, Design, Node, Spot, Tick, View, Walk } from "./generated/types";

export const CENTRE: Spot = { x: 128, y: 128 };
/** Parts of a tick in which regrowth is counted. */
const FINE = 1000;

export function distance(a: Spot, b: Spot): number {
  return Math.floor(Math.sqrt((a.x - b.x) ** 2 + (a.y - b.y) ** 2));
}

/** This spot, or if it is in the open sky, the shore on the way to it. */
export function ashore(spot: Spot): Spot {
  const far = distance(CENTRE, spot);
  return far <= limits.ISLAND_RADIUS ? spot : towards(CENTRE, spot, limits.ISLAND_RADIUS, far + 1);
}

/** Whether a building at `at` would touch nothing, once the one that is `leaving` has gone. */
export function isClear(view: View, design: Design, at: Spot, leaving?: BuildingId): boolean {
  const sizeOf = (design: Design) => catalog.designs.find(({ id }) => id === design)!.size;
  const avoids = (other: Spot, size: number) => distance(at, other) >= size + sizeOf(design);
  return (
    view.buildings.every((it) => it.id === leaving || avoids(it.at, sizeOf(it.design))) &&
    view.nodes.every((node) => avoids(node.at, limits.NODE_SIZE)) &&
    avoids(MURAL_SPOT, limits.MURAL_SIZE)
  );
}

export function walkerAt({ from, to, since }: Walk, tick: Tick): Spot {
  const [walked, length] = [Math.max(0, tick - since) * limits.WALK_SPEED, distance(from, to)];
  return walked >= length ? to : towards(from, to, walked, length);
}

/** How many items a node would yield at `tick`, with `present` avatars on the island. */
export function stock(node: Node, tick: Tick, present: number): number {
  const missing = Math.max(0, node.full_at - tick * FINE);
  return Math.floor(Math.max(0, limits.REGROW_TICKS * FINE - missing) / regrowthOfOne(present));
}

export function deplete(node: Node, tick: Tick, present: number): void {
  node.full_at = Math.max(node.full_at, tick * FINE) + regrowthOfOne(present);
}

function regrowthOfOne(present: number): number {
  return Math.max(1, Math.floor((limits.REGROW_TICKS * FINE) / limits.YIELD_PER_AVATAR / Math.max(1, present)));
}

function towards(from: Spot, goal: Spot, part: number, whole: number): Spot {
  const along = (a: number, b: number) => a + Math.trunc(((b - a) * part) / whole);
  return { x: along(from.x, goal.x), y: along(from.y, goal.y) };
}
