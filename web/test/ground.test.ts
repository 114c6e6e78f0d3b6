/** The ground that the page draws. */

import { applyDab, cornerOf, type Dab, limits, PATCH_BYTES } from "@driftmoor/client";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Game } from "../src/game/game";
import { Ground } from "../src/game/ground";

test("a new view may have other dabs on the same chunk, and those are drawn", () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [id, listeners] = [70, new Map<string, () => void>()];
  const [x, y] = cornerOf(id).map((grains) => grains / limits.GRAINS_A_STEP + 4);
  const dab = (brush: Dab["brush"]) => ({ brush, size: 4, at: { x, y } }) as Dab;
  const patch = { id, chunk: null, dabs: [dab("sand")] };
  const client = { on: (name: string, listener: () => void) => listeners.set(name, listener) };
  const ground = new Ground({ client, here: { x, y }, scene: { view: { terrain: [patch] } } } as unknown as Game);
  ground.follow();
  patch.dabs = [dab("raise")];
  listeners.get("view")?.();
  ground.follow();
  const raised = new Uint8Array(PATCH_BYTES);
  applyDab(dab("raise"), id, raised);
  expect(ground.grains(id)).toEqual(raised);
});
