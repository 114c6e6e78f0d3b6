/** The lie of the land. Mirrors `crates/rules/src/terrain.rs`. */

import { limits } from "./generated/rules";
import type { Brush, Dab, Patch, PatchId, View } from "./generated/types";
import { mix } from "./grid";

/** Grains along the side of a patch, and patches along the side of an island. */
export const PATCH_SIDE = limits.PATCH_STEPS * limits.GRAINS_A_STEP;
export const PATCHES_ACROSS = 256 / limits.PATCH_STEPS;
export const PATCH_BYTES = PATCH_SIDE * PATCH_SIDE * 3;
/** By their numbers in a patch. */
export const COLOURS = ["wild", "sand", "moss", "heather", "clay", "snow"] satisfies Brush[];

/** Its north-western grain. */
export function cornerOf(patch: PatchId): [number, number] {
  return [(patch % PATCHES_ACROSS) * PATCH_SIDE, Math.floor(patch / PATCHES_ACROSS) * PATCH_SIDE];
}

export function applyDab({ brush, size, at }: Dab, patch: PatchId, bytes: Uint8Array): void {
  const [[left, top], grains] = [cornerOf(patch), new DataView(bytes.buffer, bytes.byteOffset)];
  const [midX, midY, radius] = [at.x, at.y, size].map((steps) => steps * limits.GRAINS_A_STEP) as [
    number,
    number,
    number,
  ];
  const colour = (COLOURS as Brush[]).indexOf(brush);
  for (let y = Math.max(top, midY - radius); y < Math.min(top + PATCH_SIDE, midY + radius); y++) {
    for (let x = Math.max(left, midX - radius); x < Math.min(left + PATCH_SIDE, midX + radius); x++) {
      const weight = 256 - Math.floor((((x - midX) ** 2 + (y - midY) ** 2) * 256) / radius ** 2);
      if (weight <= 0) continue;
      const grain = ((y - top) * PATCH_SIDE + x - left) * 3;
      const [height, lift] = [grains.getInt16(grain, true), (weight * weight) >> 6];
      if (colour >= 0) {
        if (mix(x, y) % 96 < weight) bytes[grain + 2] = colour;
        continue;
      }
      const next = brush === "level" ? (height * (1024 - lift)) / 1024 : height + (brush === "raise" ? lift : -lift);
      grains.setInt16(grain, Math.max(-32768, Math.min(32767, Math.trunc(next))), true);
    }
  }
}

/** The patch that whoever shapes the ground should settle next, if any. */
export function unsettled({ terrain }: View): Patch | undefined {
  const longest = terrain.toSorted((a, b) => a.dabs.length - b.dabs.length).at(-1);
  const all = terrain.reduce((sum, { dabs }) => sum + dabs.length, 0);
  return longest && (longest.dabs.length >= limits.SETTLE_AT || all >= limits.MAX_UNSETTLED / 2) ? longest : undefined;
}

export function addDab(view: View, dab: Dab): void {
  const first = (at: number) => Math.floor(Math.max(0, at - dab.size) / limits.PATCH_STEPS);
  const last = (at: number) => Math.floor(Math.min(255, at + dab.size - 1) / limits.PATCH_STEPS);
  for (let row = first(dab.at.y); row <= last(dab.at.y); row++)
    for (let column = first(dab.at.x); column <= last(dab.at.x); column++)
      patchOf(view, row * PATCHES_ACROSS + column).dabs.push(dab);
}

/** It is added to the view if it is not there yet. */
export function patchOf({ terrain }: View, id: PatchId): Patch {
  const index = terrain.findLastIndex((patch) => patch.id < id) + 1;
  if (terrain[index]?.id !== id) terrain.splice(index, 0, { id, chunk: null, dabs: [] });
  return terrain[index]!;
}
