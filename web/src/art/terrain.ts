/** How shaped ground looks: terraces lit from the left, lakes in the hollows, and colours. It is laid over the island. */

import type { Look } from "./biomes";

/** By their numbers in a patch. The first is the island's own. */
export const DYES = [null, "#ecd9a0", "#3f8f55", "#a883cf", "#c47a52", "#f4f9ff"];
/** Heights from one terrace to the next, and down to a lake's surface. One dab is up to 1,024. */
const [TERRACE, LAKE] = [1500, -560];

const rgb = (colour: string) =>
  [1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16)) as [number, number, number];
const [WHITE, SHADOW, BEACH] = [rgb("#fffbe0"), rgb("#1b2a4a"), rgb("#e0d2a0")];

/** Gives the function that colours a grain, from its height, those of a grain well north of it and of the next to the north and the west, and its dye. */
export function shader(look: Look) {
  const [turf, water, cliff, dyes] = [
    rgb(look.ground[0]),
    rgb(look.water),
    rgb(look.stone[0]),
    DYES.map((dye) => dye && rgb(dye)),
  ];
  const level = (height: number) => Math.max(0, Math.floor(height / TERRACE + 0.7));
  return (
    out: Uint8ClampedArray,
    at: number,
    height: number,
    north: number,
    behind: number,
    west: number,
    dye: number,
    shown: number,
  ) => {
    let [r, g, b, a] = [0, 0, 0, 0];
    const lay = ([red, green, blue]: readonly [number, number, number], alpha: number) => {
      const keep = 1 - alpha;
      [r, g, b, a] = [r * keep + red * alpha, g * keep + green * alpha, b * keep + blue * alpha, a * keep + alpha];
    };
    const colour = dyes[dye];
    if (level(height) > 0) lay(turf, 0.85);
    if (colour) lay(colour, 0.88);
    if (height < LAKE) {
      lay(water, 1);
      lay(SHADOW, north >= LAKE ? 0.4 : Math.min(0.3, level(LAKE - height) * 0.1));
    } else if (height < LAKE * 0.55) {
      lay(BEACH, 0.9);
    } else if (level(north) > level(height)) {
      // The face of the terrace behind.
      lay(cliff, 1);
      lay(SHADOW, west > height ? 0.42 : 0.22);
    } else {
      lay(WHITE, Math.min(0.4, level(height) * 0.06));
      // A line sets each terrace off from what lies behind and beside it.
      lay(SHADOW, level(west) !== level(height) || level(behind) < level(height) ? 0.3 : 0);
    }
    [out[at], out[at + 1], out[at + 2], out[at + 3]] = [r / a, g / a, b / a, a * shown * 255];
  };
}
