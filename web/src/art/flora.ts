/** What grows and lies about: the pieces of which islands and nodes are made. */

import { blend, type Drawing } from "./pen";

const DUSK = "#22224a";

export const roundTree =
  (leaf: string, bark = "#7a5238"): Drawing =>
  (p) => {
    const [dark, light] = [blend(leaf, DUSK, 0.26), blend(leaf, "#fffbd0", 0.3)];
    p.shadow(30).fill(bark, "M-7 1Q-3 -16 -4 -42H4Q3 -16 8 1Z").line(bark, 3, "M0 -26L13 -42M0 -22L-12 -38");
    p.disc(dark, -20, -50, 19, 16).disc(dark, 21, -51, 20, 17).disc(dark, 1, -54, 24, 20);
    p.disc(leaf, -17, -60, 19, 16).disc(leaf, 15, -63, 20, 17).disc(leaf, -1, -74, 22, 19);
    p.disc(light, -9, -80, 12, 9).disc(light, -23, -64, 8, 6).disc(light, 11, -70, 6, 4);
  };

export const pine =
  (leaf: string, snow?: string): Drawing =>
  (p) => {
    p.shadow(24).box("#5d4032", -3.5, -18, 7, 19);
    for (const [y, scale] of [
      [-12, 1],
      [-34, 0.8],
      [-54, 0.6],
      [-71, 0.42],
    ] as const) {
      p.at(0, y, scale, () => {
        p.fill(leaf, "M0 -48Q-12 -18 -31 -2Q0 9 31 -2Q12 -18 0 -48Z");
        p.fill(blend(leaf, DUSK, 0.25), "M0 -48Q4 -18 5 3.4Q19 2.5 31 -2Q12 -18 0 -48Z");
        if (snow) p.fill(snow, "M0 -49Q-9 -24 -22 -11L-11 -14L-4 -8L4 -15L12 -10L20 -13Q9 -26 0 -49Z");
      });
    }
  };

export const willow =
  (leaf: string): Drawing =>
  (p) => {
    p.shadow(34)
      .fill("#55483f", "M-10 1Q0 -20 -6 -56H4Q8 -22 10 1Z")
      .disc(blend(leaf, DUSK, 0.3), 0, -58, 34, 24);
    p.disc(leaf, -2, -68, 32, 20).disc(blend(leaf, "#ffffff", 0.25), -10, -77, 16, 8);
    for (let x = -32; x <= 32; x += 8) {
      p.line(
        blend(leaf, x % 16 ? DUSK : "#ffffff", 0.12),
        5.5,
        `M${x * 0.8} -68Q${x * 1.2} -56 ${x * 1.15} ${-22 - Math.abs((x * 5) % 17)}`,
      );
    }
  };

export const snag: Drawing = (p) => {
  p.shadow(18).fill("#2d2230", "M-7 1L-3 -40L-1 -74L4 -38L8 1Z");
  p.line("#2d2230", 3.5, "M0 -30L-16 -46L-18 -62M1 -42L16 -56L24 -58M-16 -46L-27 -48M12 -53L13 -68");
  p.glow("#ff8a3c", 0, -12, 12).line("#ffb347", 1.5, "M-1 -4L1 -12L-1 -20");
};

export const rock =
  (stone: string): Drawing =>
  (p) => {
    p.shadow(22).fill(stone, "M-21 0L-18 -15L-6 -26L10 -23L21 -8L18 3L-4 6Z");
    p.fill(blend(stone, "#ffffff", 0.3), "M-18 -15L-6 -26L10 -23L2 -13Z");
    p.fill(blend(stone, DUSK, 0.28), "M10 -23L21 -8L18 3L-4 6L2 -13Z");
  };

export const spire =
  (stone: string, cap?: string): Drawing =>
  (p) => {
    p.shadow(32).fill(stone, "M-31 0L-22 -42L-13 -50L-5 -98L8 -88L17 -46L24 -38L32 0L2 8Z");
    p.fill(blend(stone, DUSK, 0.3), "M-5 -98L8 -88L17 -46L24 -38L32 0L2 8L5 -36L-1 -56Z");
    p.fill(blend(stone, "#ffffff", 0.2), "M-22 -42L-13 -50L-9 -26L-26 -8Z");
    if (cap) p.fill(cap, "M-5 -99L8.5 -88L13 -66L6 -72L1 -60L-4 -70L-11 -62Z");
  };

export const shard =
  (colour: string): Drawing =>
  (p) => {
    p.fill(colour, "M-6 0L-8 -26L0 -38L8 -26L6 0L0 3Z").fill(blend(colour, DUSK, 0.25), "M0 -38L8 -26L6 0L0 3L1 -24Z");
    p.fill(blend(colour, "#ffffff", 0.6), "M0 -38L-8 -26L-4 -10L1 -24Z");
  };

export const crystals =
  (colour: string): Drawing =>
  (p) => {
    p.glow(colour, 0, -16, 34, 0.45).at(-8, 0, 0.7, shard(colour), -0.5).at(9, 0, 0.8, shard(colour), 0.45);
    p.at(0, 2, 1.1, shard(colour));
  };

export const bush =
  (leaf: string): Drawing =>
  (p) => {
    const dark = blend(leaf, DUSK, 0.22);
    p.shadow(22)
      .disc(dark, -11, -7, 11, 9)
      .disc(dark, 11, -7, 12, 9)
      .disc(dark, 0, -6, 12, 9)
      .disc(leaf, -1, -15, 14, 12);
    p.disc(leaf, -12, -11, 9, 8).disc(blend(leaf, "#fffbd0", 0.3), -5, -20, 7, 5);
  };

export const mushroom =
  (cap: string): Drawing =>
  (p) => {
    p.glow(cap, 0, -18, 26, 0.5).fill("#f3ecdc", "M-4 1Q-2 -8 -3 -16H3Q3 -8 5 1Z");
    p.fill(cap, "M-15 -14Q-13 -30 0 -30T15 -14Q0 -9 -15 -14Z");
    p.disc("#ffffffcc", -6, -22, 2.6, 2).disc("#ffffffcc", 4, -25, 2, 1.5).disc("#ffffffcc", 8, -17, 2.2, 1.6);
  };

export const reeds: Drawing = (p) => {
  for (const [x, y] of [
    [-10, -30],
    [0, -42],
    [10, -34],
  ] as const) {
    p.line("#5fa055", 2, `M${x / 3} 0Q${x / 2} -16 ${x} ${y - 5}`).line(
      "#8a5632",
      5,
      `M${x * 0.85} ${y + 8}L${x} ${y}`,
    );
  }
  p.fill("#78b257", "M-2 0Q-8 -16 -19 -20Q-9 -10 -6 0ZM2 0Q8 -14 19 -17Q9 -9 7 0Z");
};

export const flower =
  (petal: string): Drawing =>
  (p) => {
    for (let turn = 0; turn < 5; turn++) p.disc(petal, Math.sin(turn * 1.257) * 4, -Math.cos(turn * 1.257) * 4, 3.1);
    p.disc("#ffe27a", 0, 0, 2);
  };

export const puff: Drawing = (p) => {
  p.disc("#c9d3f0", -8, 3, 8, 7)
    .disc("#c9d3f0", 7, 3, 9, 7)
    .disc("#ffffff", -8, 0, 7.5, 7)
    .disc("#ffffff", 8, 0, 7.5, 7);
  p.disc("#ffffff", 0, -4, 9).line("#c9d3f0", 1.2, "M-4 -2q3 -5 7 0q-1 4 -4 2");
};

export const log: Drawing = (p) => {
  p.line("#a37a55", 4, "M-2 -2L-7 -10").box("#c39a6f", -16, -5, 31, 10, 4).box("#a37a55", -15, 1, 30, 4, 2);
  p.line("#8d6647", 1, "M-11 -1.5H-2M2 0H8").disc("#f0d9b0", 14, 0, 3.6, 5).disc("#c39a6f", 14, 0, 1.4, 2.2);
};

export const flame: Drawing = (p) => {
  p.glow("#ff9a3c", 0, -10, 26).fill("#ff6b35", "M0 1C-14 0 -11 -13 -5 -18C-5 -13 -2 -14 1 -27C6 -18 17 -2 0 1Z");
  p.fill("#ffd45e", "M0 0C-8 -1 -4 -9 1 -14C3 -9 9 -1 0 0Z");
};
