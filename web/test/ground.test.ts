/** The ground that the page draws. */

import { applyDab, cornerOf, type Dab, limits, PATCH_BYTES, toData } from "@driftmoor/client";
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

test("a patch whose chunk was given up is blank again, and nothing is read for it", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const patch = { id: 70, chunk: { hash: "lost" } as { hash: string } | null, dabs: [] };
  const client = { on: () => {}, read: async () => toData(new Uint8Array(PATCH_BYTES).fill(1)) };
  const ground = new Ground({ client, here: { x: 0, y: 0 }, scene: { view: { terrain: [patch] } } } as unknown as Game);
  ground.follow();
  await vi.advanceTimersByTimeAsync(1);
  expect(ground.grains(70)?.[0]).toBe(1);
  patch.chunk = null;
  ground.follow();
  expect(ground.grains(70)).toEqual(new Uint8Array(PATCH_BYTES));
});
