/** What gathering and crafting take. Mirrors `crates/rules/src/labour.rs`. */

import { kindInfo } from "./catalog";
import { limits } from "./generated/rules";
import type { Breach, Kind, Node, Recipe, Satchel, Slot, Tick, View } from "./generated/types";
import { isKeeper } from "./homestead";
import { spotOf, walkEnds } from "./island";
import { distance } from "./shore";
import { festivalAt, stageOf } from "./works";

/** That of the best pick in a satchel, or zero. */
export function powerOf({ items }: Satchel): number {
  return Math.max(0, ...items.map(({ kind }) => kindInfo(kind).power));
}

/** The ticks that one item takes the avatar in `who`. */
export function effort(view: View, who: Slot, kind: Kind, power: number, tick: Tick): number {
  const brisk = (view.present > 1 && festivalAt(view, tick)) || isKeeper(view, view.avatars[who]?.player ?? "");
  return Math.floor((kindInfo(kind).takes * 4) / (4 + power) / (brisk ? 2 : 1));
}

/** The first tick at which that avatar may gather from `node` if it stays where its walk ends, or why it may not. */
export function workedAt(view: View, who: Slot, node: Node, power: number, tick: Tick): Tick | Breach {
  const [walk, spot] = [view.avatars[who]?.walk, spotOf(node, view.shape, tick)];
  if (view.sandbox) return 0;
  if (!walk) return "not_here";
  if (power < kindInfo(node.kind).hardness) return "needs_tool";
  if (!spot) return "hiding";
  if (distance(walk.to, spot) > limits.REACH) return "too_far";
  return walkEnds(walk) + effort(view, who, node.kind, power, tick);
}

export function isEquippedFor(view: View, { needs }: Recipe): boolean {
  return view.sandbox || !needs || view.buildings.some(({ id, design }) => design === needs && !stageOf(view, id));
}
