/** What can be seen of other islands: the four neighbours, and the one with the Skyspire. */

import {
  type CellId,
  DIRECTIONS,
  festivalAt,
  hearth,
  neighbour,
  type Scene,
  TICKS_PER_SECOND,
  type View,
} from "@driftmoor/client";
import type { Game } from "./game";
import { islandName } from "./names";

/** For a neighbour with people on it, for one without, and for one that nobody seems ever to have entered. */
const [LIVELY_MS, QUIET_MS, UNBORN_MS] = [2500, 8000, 45_000];
/** By when somebody who has set off has landed. */
const CROSSING_MS = 2000;
/** A crowd looks, between all of it, only as often as this many players would. */
const ONLOOKERS = 8;
/** A whole world looks at this one island. */
const HEARTH_MS = 600_000;
/** For an island that an open window is about. */
const SHOWN_MS = 10_000;

interface Glimpse {
  scene?: Scene;
  /** When that scene came. */
  heard?: number;
  /** When the last question ended, with an answer or without. */
  tried: number;
  asking: boolean;
}

export class Afar {
  private readonly seen = new Map<CellId, Glimpse>();

  constructor(private readonly game: Game) {
    setInterval(() => this.lookAround(), 500);
  }

  /** Somebody has set off for that island, which may be the first that anybody has. */
  expect(cell: CellId): void {
    setTimeout(() => this.seen.get(cell)?.scene ?? this.seen.delete(cell), CROSSING_MS);
  }

  /** The player's own island, which must not fall back to an earlier glimpse once they have left it. */
  keep(scene: Scene): void {
    const known = this.seen.get(scene.cell) ?? { asking: false };
    this.seen.set(scene.cell, Object.assign(known, { scene, heard: performance.now(), tried: performance.now() }));
  }

  /** The island as it was last seen, and its time, run on since. */
  of(cell: CellId): { view: View; tick: number } | undefined {
    const { game } = this;
    if (cell === game.scene.cell) return { view: game.scene.view, tick: game.tick };
    const { scene, heard = 0 } = this.seen.get(cell) ?? {};
    return scene && { view: scene.view, tick: scene.tick + ((performance.now() - heard) / 1000) * TICKS_PER_SECOND };
  }

  /** What its owner calls it, if it is known to be a homestead. */
  titleOf(cell: CellId): string {
    return this.of(cell)?.view.homestead?.title ?? islandName(this.game.world, cell);
  }

  /** Whether a festival is on there. An empty island's time is not known from afar, and nobody is there to celebrate. */
  isFestive(cell: CellId): boolean {
    const seen = this.of(cell);
    return !!seen?.view.present && !!festivalAt(seen.view, seen.tick);
  }

  /** Asks again, unless the last answer is younger than `ageMs`. */
  async look(cell: CellId, ageMs = SHOWN_MS): Promise<void> {
    const known = this.seen.get(cell) ?? { tried: -Infinity, asking: false };
    if (known.asking || performance.now() - known.tried < ageMs || cell === this.game.scene.cell) return;
    this.seen.set(cell, Object.assign(known, { asking: true }));
    const scene = await this.game.client.peek(cell).catch(() => undefined);
    Object.assign(known, { asking: false, tried: performance.now() });
    // The player may have been there while the answer was on its way.
    if (!scene || scene.version < (known.scene?.version ?? 0)) return;
    // An island that nobody is on commits nothing, so its glimpses go on giving the time of its last entry.
    const tick = Math.max(scene.tick, this.of(cell)?.tick ?? 0);
    Object.assign(known, { scene: { ...scene, tick }, heard: known.tried });
  }

  private lookAround(): void {
    const { world, scene, client } = this.game;
    if (document.hidden || !client.connected) return;
    for (const direction of DIRECTIONS) {
      const cell = neighbour(world, scene.cell, direction);
      if (cell === null) continue;
      const seen = this.of(cell);
      const every = !seen ? UNBORN_MS : seen.view.present ? LIVELY_MS : QUIET_MS;
      this.look(cell, every * Math.max(1, scene.view.present / ONLOOKERS));
    }
    if (!world.sandbox) this.look(hearth(world), HEARTH_MS);
  }
}
