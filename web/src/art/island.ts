/** An island, from its hanging roots of rock to the trees on its far shore. Its origin is the middle of its top. */

import { CENTRE, reach, type Shape, type Spot } from "@driftmoor/client";
import type { Look } from "./biomes";
import { flower, rock } from "./flora";
import {
  blend,
  blob,
  type Dice,
  dice,
  type Drawing,
  faint,
  type Frame,
  oneOf,
  oval,
  type Pen,
  type Point,
  polygon,
  times,
} from "./pen";

/** The ground is seen at a slant: a step east is this wide, and a step south only part of that. */
export const STEP = 8;
export const SLANT = 0.56;
/** Beyond where anybody can walk there is a verge, for scenery. */
const VERGE = 66;
export const ISLAND_FRAME: Frame = [-1120, -720, 2240, 1760];

type Rim = (angle: number) => number;

export function project({ x, y }: Spot): Point {
  return [(x - CENTRE.x) * STEP, (y - CENTRE.y) * STEP * SLANT];
}

export function unproject([x, y]: Point): Spot {
  return { x: CENTRE.x + x / STEP, y: CENTRE.y + y / STEP / SLANT };
}

/** Angles run clockwise from the east, so the near shore is the first half turn. */
function around(angle: number, radius: number): Point {
  return [Math.cos(angle) * radius, Math.sin(angle) * radius * SLANT];
}

export const island =
  (look: Look, seed: number, shape: Shape): Drawing =>
  (p) => {
    const roll = dice(seed);
    const waves = [11, 19].map((count) => ({ count, phase: roll(0, 7) }));
    const land = (angle: number) => reach(shape, Math.cos(angle) * 1000, Math.sin(angle) * 1000) * STEP;
    const rim: Rim = (angle) =>
      waves.reduce((r, { count, phase }) => r + Math.sin(angle * count + phase) * 7, land(angle) + VERGE);
    const shore = times(120, (index) => around((index / 60) * Math.PI, rim((index / 60) * Math.PI)));
    const fall = oneOf([0.62, 0.95, 2.15, 2.5], roll);
    p.at(0, 0, 1.6, () => underside(p, look, (angle) => rim(angle) / 1.6, roll));
    lip(p, look, shore, roll);
    p.within(blob(shore), () => ground(p, look, rim, roll));
    p.line(faint(blend(look.ground[0], "#ffffff", 0.4), 0.55), 2.5, blob(shore));
    for (const side of [0, 1, 2, 3]) p.at(...around((side * Math.PI) / 2, rim((side * Math.PI) / 2)), 1, jetty(side));
    waterfall(p, look, fall, rim(fall), roll);
    scenery(p, look, rim, fall, roll);
  };

/** Where a trail ends, on that side of the four. */
const jetty =
  (side: number): Drawing =>
  (p) => {
    const [width, height] = side % 2 ? [54, 56] : [100, 32];
    p.box("#5d4032", -width / 2, -height / 2, width, height + 7, 3);
    if (side % 2) times(7, (n) => p.box(n % 2 ? "#c08f58" : "#cf9f66", -width / 2, n * 8 - 28, width, 7));
    else times(9, (n) => p.box(n % 2 ? "#c08f58" : "#cf9f66", n * 11.2 - 50, -height / 2, 10, height));
    for (const x of [-width / 2, width / 2])
      for (const y of [-height / 2, height / 2]) p.line("#7a5238", 6, `M${x} ${y + 4}v-18`);
  };

/** Rings of facets that narrow to a point, lit from the left. */
function underside(p: Pen, look: Look, rim: Rim, roll: Dice): void {
  const [lit, dark] = look.stone;
  for (const side of [-1, 1, -1, 1, -1, 1]) {
    const [share, width] = [roll(0.22, 0.68), roll(45, 70)];
    const [x, top, tip] = [side * share * rim(side > 0 ? 0 : Math.PI), 40, 640 - share * 370 - roll(0, 50)];
    p.fill(
      blend(lit, dark, 0.62),
      polygon([
        [x - width, top],
        [x + width, top],
        [x + width * 0.3, tip - 50],
        [x * 0.96, tip],
        [x - width * 0.5, tip - 70],
      ]),
    );
    p.fill(
      blend(lit, dark, 0.85),
      polygon([
        [x, top],
        [x + width, top],
        [x + width * 0.3, tip - 50],
        [x * 0.96, tip],
      ]),
    );
  }
  const [across, lean] = [30, roll(-50, 50)];
  const rings = (
    [
      [0.99, 0],
      [0.96, 72],
      [0.8, 175],
      [0.58, 290],
      [0.33, 410],
      [0.02, 585],
    ] as const
  ).map(([size, depth], ring) =>
    times(across + 1, (index): Point => {
      const angle = ((index + (ring && index % across ? roll(-0.38, 0.38) : 0)) / across) * Math.PI;
      const [x, y] = around(angle, rim(angle) * size * (ring ? roll(0.95, 1.03) : 1));
      return [x + (lean * depth) / 585, y + depth + (ring ? roll(-20, 20) : 0)];
    }),
  );
  for (let ring = rings.length - 2; ring >= 0; ring--) {
    for (let index = 0; index < across; index++) {
      const [a, b, c, d] = [
        rings[ring]![index]!,
        rings[ring]![index + 1]!,
        rings[ring + 1]![index + 1]!,
        rings[ring + 1]![index]!,
      ];
      for (const facet of (index + ring) % 2
        ? [
            [a, b, c],
            [a, c, d],
          ]
        : [
            [a, b, d],
            [b, c, d],
          ]) {
        const ink = blend(lit, dark, 0.52 - (index / across) * 0.52 + ring * 0.13 + roll(-0.09, 0.11));
        p.fill(ink, polygon(facet)).line(ink, 1, polygon(facet));
      }
    }
  }
  for (const side of [-1, 1, -1, 1, -1]) {
    const x = roll(200, 380);
    p.at(side * x, 720 - x * 0.85 + roll(0, 50), roll(0.4, 1.1), () => {
      p.fill(blend(lit, dark, 0.3), "M-18 -6L-6 -14L14 -11L19 -2L3 26L-9 12Z").fill(
        blend(lit, dark, 0.7),
        "M19 -2L3 26L0 2Z",
      );
      p.fill(look.ground[1], "M-18 -6L-6 -14L14 -11L19 -2L0 2Z");
    });
  }
}

/** The turf that overhangs the near shore, and what trails from it. */
function lip(p: Pen, look: Look, shore: Point[], roll: Dice): void {
  const lowered = (by: () => number) => blob(shore.map(([x, y]) => [x, y + by()]));
  p.fill(
    faint(look.stone[1], 0.35),
    lowered(() => roll(26, 42)),
  );
  for (const [x, y] of times(52, () => oneOf(shore.slice(2, 58), roll))) {
    const length = roll(35, 125);
    p.line(look.vine, 2, `M${x} ${y}q${roll(-8, 8)} ${length / 2} 0 ${length}`);
    for (let down = 26; down < length; down += 9) p.disc(look.vine, x + roll(-4, 4), y + down, 4.4 - down / 55, 3);
  }
  p.fill(
    blend(look.ground[1], look.stone[1], 0.25),
    lowered(() => roll(9, 28)),
  );
}

function ground(p: Pen, look: Look, rim: Rim, roll: Dice): void {
  const [lit, shade] = look.ground;
  const anywhere = (least = 0, angle = roll(0, 2 * Math.PI)) =>
    around(angle, rim(angle) * Math.sqrt(roll(least / 3, 1)));
  const patch = ([x, y]: Point, size: number) =>
    blob(times(9, (index) => around(index * 0.698, size * roll(0.7, 1.2))).map(([dx, dy]) => [x + dx, y + dy]));
  p.box(p.fade(-560, 560, shade, blend(lit, shade, 0.3), blend(lit, shade, 0.45)), ...ISLAND_FRAME).glow(
    lit,
    -160,
    0,
    720,
    0.8,
  );
  times(130, (index) => p.fill(faint(index % 2 ? lit : shade, 0.24), patch(anywhere(), roll(35, 130))));

  // A trail leads from the middle to each landing.
  for (const angle of times(4, (index) => (index * Math.PI) / 2)) {
    const [bend, phase] = [roll(0.06, 0.12), roll(0, 7)];
    const length = Math.floor(rim(angle) / 10);
    const trail = times(length, (index) =>
      around(angle + Math.sin(index / 9 + phase) * bend * (1 - index / length), 40 + index * 10),
    );
    const path = trail.map(([x, y]) => oval(x, y, roll(15, 21), roll(9, 12))).join("");
    p.fill(faint(look.path, 0.6), path);
    for (const [x, y] of trail)
      p.disc(faint(look.stone[0], 0.35), x + roll(-13, 13), y + roll(-7, 7), roll(1.5, 4), roll(1, 2));
  }
  const paving = blend(look.path, "#ffffff", 0.3);
  p.disc(blend(look.path, shade, 0.35), 0, 3, 74, 74 * SLANT).disc(paving, 0, 0, 72, 72 * SLANT);
  const engraving = faint(look.stone[1], 0.16);
  p.line(engraving, 1.5, oval(0, 0, 56, 56 * SLANT));
  p.fill(engraving, polygon(times(16, (index) => around((index * Math.PI) / 8, index % 2 ? 11 : index % 4 ? 30 : 52))));

  times(1100, () =>
    p.line(faint(roll(0, 1) < 0.6 ? shade : lit, 0.75), 1.4, `M${anywhere(0.04)}m-3 -4l2 4l1 -6l1 6l2.5 -4`),
  );
  for (const [x, y] of times(70, () => anywhere(0.08))) {
    const bloom = flower(oneOf(look.flowers, roll));
    times(5, () => p.at(x + roll(-20, 20), y + roll(-10, 10), roll(0.25, 0.42), bloom));
  }
  times(40, () => p.at(...anywhere(0.1), roll(0.15, 0.36), rock(blend(look.stone[0], "#cccccc", 0.5))));
}

/** A pool on the verge, which spills into the sky. */
function waterfall(p: Pen, look: Look, angle: number, rim: number, roll: Dice): void {
  const { water } = look;
  const [[px, py], [x, y]] = [around(angle, rim - 52), around(angle, rim)];
  const foam = blend(water, "#ffffff", 0.7);
  const pool = (grow: number) =>
    oval(px, py, 52 + grow, 23 + grow) + oval((px + x) / 2, (py + y) / 2, 27 + grow, 15 + grow);
  p.fill(blend(look.ground[1], look.stone[1], 0.3), pool(3))
    .fill(water, pool(0))
    .glow(water, x, y + 60, 90, 0.3);
  p.fill(
    p.fade(y, y + 360, water, faint(water, 0.8), faint(foam, 0)),
    `M${x - 21} ${y - 12}h42q5 60 10 370h-62q5 -310 10 -370Z`,
  );
  times(16, () =>
    p.line(
      p.fade(y, y + 330, faint(foam, 0.9), faint(foam, 0)),
      roll(1, 3),
      `M${x + roll(-19, 19)} ${y + roll(0, 190)}v${roll(30, 110)}`,
    ),
  );
  times(6, () => p.line(foam, 1.5, `M${px + roll(-36, 20)} ${py + roll(-13, 13)}h${roll(6, 18)}`));
  times(7, (index) => p.disc(foam, x - 18 + index * 6, y + roll(-1, 4), roll(3.5, 5.5), 3));
}

function scenery(p: Pen, look: Look, rim: Rim, fall: number, roll: Dice): void {
  const props = times(270, () => roll(0, 2 * Math.PI)).flatMap((angle) => {
    const offTrail = Math.abs(Math.sin(2 * angle)) > 0.12 && Math.abs(angle - fall) > 0.1;
    const tall = Math.sin(angle) < -0.1 && roll(0, 1) < 0.72;
    if (!offTrail || (!tall && roll(0, 1) < 0.45)) return [];
    const at = around(angle, rim(angle) - roll(14, 52));
    return [{ at, scale: tall ? roll(0.75, 1.3) : roll(0.5, 0.95), draw: oneOf(tall ? look.tall : look.low, roll) }];
  });
  for (const { at, scale, draw } of props.sort((a, b) => a.at[1] - b.at[1])) p.at(...at, scale, draw);
}

export const CLOUD_FRAME: Frame = [-260, -150, 520, 210];

/** White, to be tinted by the sky that it is in. */
export const cloud =
  (seed: number): Drawing =>
  (p) => {
    const roll = dice(seed);
    for (const [lift, shade] of [
      [22, "#e4e8f8"],
      [0, "#ffffff"],
    ] as const) {
      const billows = times(13, (index) => {
        const x = (index - 6) * 33 + roll(-10, 10);
        const size = (66 - Math.abs(x) * 0.22) * roll(0.65, 1.15);
        return oval(x, -size * 0.45 - lift * roll(0, 1), size, size * 0.86);
      });
      p.fill(p.fade(-100, 34, shade, shade, "#dfe2f6d0", "#d5d8f200"), billows.join(""));
    }
  };
