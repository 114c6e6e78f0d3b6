/** The shaped ground, as one picture with a pixel to a grain. Only what has changed is coloured again. */

import { cornerOf, limits, PATCH_SIDE, PATCHES_ACROSS, type PatchId, reach } from "@driftmoor/client";
import { CanvasSource, Sprite, Texture } from "pixi.js";
import { lookOf } from "../art/biomes";
import { SLANT, STEP } from "../art/island";
import { clamp, times } from "../art/pen";
import { shader } from "../art/terrain";
import type { Game } from "../game/game";

const SIDE = PATCH_SIDE * PATCHES_ACROSS;
/** How far up the screen a terrace's face reaches, in grains. */
const FACE = 8;
/** The time that a frame may spend on it. */
const FRAME_MS = 12;

export class Landscape {
  private readonly ctx = Object.assign(document.createElement("canvas"), { width: SIDE, height: SIDE }).getContext(
    "2d",
  )!;
  private readonly source = new CanvasSource({ resource: this.ctx.canvas });
  private readonly heights = new Int16Array(SIDE * SIDE);
  private readonly dyes = new Uint8Array(SIDE * SIDE);
  private readonly stale = new Set<PatchId>();
  readonly sprite = new Sprite({
    texture: new Texture({ source: this.source }),
    anchor: 0.5,
    scale: { x: STEP / limits.GRAINS_A_STEP, y: (STEP * SLANT) / limits.GRAINS_A_STEP },
  });

  show({ ground, scene: { view } }: Game): void {
    this.sprite.visible = view.terrain.length > 0;
    for (const patch of ground.changed) {
      this.copy(patch, ground.grains(patch));
      // Their edges are shaded by this one's.
      for (const next of [0, 1, PATCHES_ACROSS]) if (patch + next < PATCHES_ACROSS ** 2) this.stale.add(patch + next);
    }
    ground.changed.clear();
    if (!this.stale.size) return;
    const shore = times(360, (turn) =>
      reach(view.shape, Math.cos((turn * Math.PI) / 180) * 1000, Math.sin((turn * Math.PI) / 180) * 1000),
    );
    const [shade, began] = [shader(lookOf(view.biome)), performance.now()];
    for (const patch of this.stale) {
      this.colour(patch, shade, shore);
      this.stale.delete(patch);
      if (performance.now() - began > FRAME_MS) break;
    }
    this.source.update();
  }

  private copy(patch: PatchId, grains?: Uint8Array): void {
    const [left, top] = cornerOf(patch);
    for (let grain = 0; grain < PATCH_SIDE ** 2; grain++) {
      const at = (top + Math.floor(grain / PATCH_SIDE)) * SIDE + left + (grain % PATCH_SIDE);
      this.heights[at] = grains ? grains[grain * 3]! | (grains[grain * 3 + 1]! << 8) : 0;
      this.dyes[at] = grains?.[grain * 3 + 2] ?? 0;
    }
  }

  private colour(patch: PatchId, shade: ReturnType<typeof shader>, shore: number[]): void {
    const [[left, top], image, { heights, dyes }] = [cornerOf(patch), new ImageData(PATCH_SIDE, PATCH_SIDE), this];
    for (let grain = 0; grain < PATCH_SIDE ** 2; grain++) {
      const [x, y] = [left + (grain % PATCH_SIDE), top + Math.floor(grain / PATCH_SIDE)];
      const at = y * SIDE + x;
      const north = heights[at - FACE * SIDE] ?? 0;
      if (!heights[at] && !north && !dyes[at]) continue;
      const [dx, dy] = [x - SIDE / 2, y - SIDE / 2];
      const inland =
        shore[Math.round((Math.atan2(dy, dx) * 180) / Math.PI + 360) % 360]! -
        Math.hypot(dx, dy) / limits.GRAINS_A_STEP;
      // It dies away before the trees on the verge.
      const share = clamp((inland + 1) / 5, 0, 1);
      shade(
        image.data,
        grain * 4,
        heights[at]! * share,
        north * share,
        (heights[at - SIDE] ?? 0) * share,
        (heights[at - 1] ?? 0) * share,
        dyes[at]!,
        Math.min(1, share * 3),
      );
    }
    this.ctx.putImageData(image, left, top);
  }
}
