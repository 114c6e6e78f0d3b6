/** The rules keep a mural as plain bytes. This game reads them as rows of pixels, each a place in the palette. */

import { paint } from "./pen";

export const [MURAL_WIDTH, MURAL_HEIGHT] = [32, 20];
// prettier-ignore
export const PALETTE = [
  "#fbf0d9", "#2a2238", "#8d98bd", "#ffffff", "#ee5d5d", "#f5923e", "#ffd45e", "#9bd45e",
  "#35895a", "#4fe0d0", "#8fcdf5", "#3d72d9", "#8a6cf0", "#f7a8c6", "#c08f58", "#6b4630",
];

export function paintMural(pixels: Uint8Array, resolution: number): HTMLCanvasElement {
  return paint([0, 0, MURAL_WIDTH, MURAL_HEIGHT], resolution, (p) => {
    for (let at = 0; at < MURAL_WIDTH * MURAL_HEIGHT; at++) {
      p.box(PALETTE[(pixels[at] ?? 0) % PALETTE.length]!, at % MURAL_WIDTH, Math.floor(at / MURAL_WIDTH), 1, 1, 0);
    }
  });
}
