/** The time that the page shows on other islands. */

import { type Scene, TICKS_PER_SECOND } from "@driftmoor/client";
import { expect, onTestFinished, test, vi } from "vitest";
import { Afar } from "../src/game/afar";
import type { Game } from "../src/game/game";

const glimpse = (version: number, tick: number) => async () => ({ cell: 1, version, tick, view: {} }) as Scene;

test.each([
  ["fails", () => Promise.reject(new Error("its hosts do not answer"))],
  ["is older than the last", glimpse(4, 90)],
  ["is of an empty island, whose last entry is as old as ever", glimpse(5, 100)],
])("a neighbour's time does not go back when a glimpse %s", async (_, second) => {
  vi.useFakeTimers({ toFake: ["performance", "setInterval"] });
  vi.stubGlobal("document", { hidden: true });
  onTestFinished(() => void (vi.useRealTimers(), vi.unstubAllGlobals()));
  const peek = vi.fn().mockImplementationOnce(glimpse(5, 100)).mockImplementation(second);
  const afar = new Afar({ scene: { cell: 0 }, client: { peek } } as unknown as Game);
  await afar.look(1, 8000);
  vi.advanceTimersByTime(9000);
  await afar.look(1, 8000);
  expect(afar.of(1)?.tick).toBe(100 + 9 * TICKS_PER_SECOND);
  await afar.look(1, 8000);
  expect(peek).toHaveBeenCalledTimes(2);
});

test.each([
  [0, false],
  [1, true],
])("with %i on a neighbour whose last entry was during a festival, that is shown: %s", async (present, isShown) => {
  vi.useFakeTimers({ toFake: ["performance", "setInterval"] });
  onTestFinished(() => void vi.useRealTimers());
  const peek = async () => ({ cell: 1, version: 5, tick: 100, view: { present, festival: { ends: 6000 } } });
  const afar = new Afar({ scene: { cell: 0 }, client: { peek } } as unknown as Game);
  await afar.look(1, 8000);
  expect(afar.isFestive(1)).toBe(isShown);
});
