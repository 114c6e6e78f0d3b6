/** Spots, walks and nodes. Mirrors `island.rs` and `site.rs` in `crates/rules/src`, whole-number arithmetic and all. */

import { designInfo, kindInfo } from "./catalog";
import { limits, MURAL_SPOT } from "./generated/rules";
import type { BuildingId, Design, Node, Shape, Spot, Tick, View, Walk } from "./generated/types";
import { mix } from "./grid";
import { ashore, distance, isLand, towards } from "./shore";

/** Parts of a tick in which regrowth is counted. */
const FINE = 1000;

export function isNight(tick: Tick): boolean {
  return tick % limits.DAY_TICKS >= limits.DAY_TICKS - limits.NIGHT_TICKS;
}

/** Where a node is to be gathered at `tick`. A creature moves on now and then, and hides outside its hours. */
export function spotOf({ kind, at }: Node, shape: Shape, tick: Tick): Spot | undefined {
  const { creature } = kindInfo(kind);
  if (!creature) return at;
  if (isNight(tick) !== (creature.hours === "night")) return;
  const luck = mix((at.x << 8) | at.y, Math.floor(tick / limits.ROAM_TICKS));
  const stray = (from: number, luck: number) => from + (luck % (2 * limits.ROAM_STEPS + 1)) - limits.ROAM_STEPS;
  return ashore(shape, { x: stray(at.x, luck), y: stray(at.y, luck >>> 16) });
}

export function walkEnds({ from, to, since }: Walk): Tick {
  return since + Math.ceil(distance(from, to) / limits.WALK_SPEED);
}

/** Whether a building at `at` would be on land and touch nothing, once the one that is `leaving` has gone. */
export function isClear(view: View, design: Design, at: Spot, leaving?: BuildingId): boolean {
  const sizeOf = (design: Design) => designInfo(design).size;
  const avoids = (other: Spot, size: number) => distance(at, other) >= size + sizeOf(design);
  return (
    isLand(view.shape, at) &&
    view.buildings.every((it) => it.id === leaving || avoids(it.at, sizeOf(it.design))) &&
    view.nodes.every((node) => kindInfo(node.kind).creature || avoids(node.at, limits.NODE_SIZE)) &&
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
