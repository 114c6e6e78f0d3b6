/** The tiles of a homestead. Those of one surface run together, and their outer corners are rounded. */

import { limits, middleOf, type Surface, type Tile } from "@driftmoor/client";
import { flower } from "./flora";
import { project, SLANT } from "./island";
import { type Dice, dice, type Drawing, type Frame, oneOf, type Pen, times } from "./pen";

export const PAVING_FRAME: Frame = [-1030, -580, 2060, 1160];
const WIDTH = project({ x: 128 + limits.TILE_STEPS, y: 128 })[0];
const HEIGHT = WIDTH * SLANT;

/** An edge, a ground, and what is drawn on each tile around its middle. */
const looks: Record<Surface, [string, string, (p: Pen, roll: Dice) => unknown]> = {
  earth: [
    "#96744a",
    "#c9a570",
    (p, roll) => times(3, () => p.disc("#a8855599", roll(-13, 13), roll(-6, 6), roll(1.5, 3), 1.2)),
  ],
  cobbles: [
    "#6f7899",
    "#8d98bd",
    (p, roll) =>
      times(6, (n) =>
        p.disc(
          oneOf(["#c3cbe2", "#b2bbd8", "#d5dbee"], roll),
          (n % 3) * 10.6 - 10.6,
          n < 3 ? -4.5 : 4.5,
          roll(4.2, 5),
          roll(3.2, 3.9),
        ),
      ),
  ],
  boards: [
    "#5d4032",
    "#7a5238",
    (p, roll) => times(3, (n) => p.box(oneOf(["#c08f58", "#cf9f66", "#b5834e"], roll), -15.7, n * 6 - 8.5, 31.4, 5.1)),
  ],
  lawn: ["#3f8f4a", "#6fc95e", (p) => p.box("#86da70", -16, -9, 16, 18, 0)],
  blossom: [
    "#357d48",
    "#4f9d5a",
    (p, roll) =>
      times(7, () =>
        p.at(
          roll(-13, 13),
          roll(-7, 6),
          roll(0.35, 0.55),
          flower(oneOf(["#ff9ec4", "#fff3b0", "#ffffff", "#c4a8ff"], roll)),
        ),
      ),
  ],
  pond: ["#e0d2a0", "#5fbfe8", (p, roll) => p.line("#c9f0ff", 1.3, `M${roll(-12, 2)} ${roll(-5, 5)}h${roll(5, 10)}`)],
};

export const paving =
  (tiles: (Surface | null | undefined)[]): Drawing =>
  (p) => {
    const each = (surface: Surface, draw: (tile: Tile) => unknown) =>
      tiles.forEach((it, tile) => it === surface && p.at(...project(middleOf(tile)), 1, () => draw(tile)));
    const slab = (ink: string, grow: number) =>
      p.box(ink, -WIDTH / 2 - grow, -HEIGHT / 2 - grow, WIDTH + 2 * grow, HEIGHT + 2 * grow, 2.4 * grow);
    for (const surface of new Set(tiles)) {
      if (!surface) continue;
      const [edge, ground, detail] = looks[surface] ?? looks.earth!;
      each(surface, () => slab(edge, 3));
      each(surface, () => slab(ground, 1.4));
      each(surface, (tile) => detail(p, dice(tile)));
    }
  };

/** Four tiles, and a frame that holds them. */
export function swatch(surface: Surface): [Frame, Drawing] {
  const tiles = Object.assign([], { 2015: surface, 2016: surface, 2079: surface, 2080: surface });
  return [[-38, -38, 76, 76], paving(tiles)];
}
