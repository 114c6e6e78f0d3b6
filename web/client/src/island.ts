/** Spots, walks and nodes. Mirrors `crates/rules/src/island.rs`, whole-number arithmetic and all. */

import { limits } from "./generated/rules";
import type { Node, Spot, Tick, Walk } from "./generated/types";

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
