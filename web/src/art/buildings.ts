/** Buildings. A design that has no drawing here gets a tent of its own colour. */

import type { Design, Kind } from "@driftmoor/client";
import { flame, log } from "./flora";
import { item } from "./items";
import { blend, type Drawing, type Frame, hashOf, times } from "./pen";

export const BUILDING_FRAME: Frame = [-70, -165, 140, 185];

const [WOOD, DARK_WOOD, STONE, DARK_STONE, PLASTER, LIT] = [
  "#c08f58",
  "#7a5238",
  "#c3cbe2",
  "#8d98bd",
  "#fbf0d9",
  "#ffd96e",
];

const house =
  (roof: string): Drawing =>
  (p) => {
    p.shadow(46)
      .box(DARK_STONE, 16, -72, 10, 26)
      .fill(PLASTER, "M-36 0V-32L-15 -56L6 -32V5Z")
      .fill("#dcc9b0", "M6 5V-32L38 -36V-3Z");
    p.fill(roof, "M-15 -60L22 -64L44 -35L7 -28Z").line(blend(roof, "#22224a", 0.2), 1, "M-8 -49L29 -54M0 -39L37 -44");
    p.line(blend(roof, "#22224a", 0.3), 5, "M-40 -29L-15 -59L7 -29").fill(
      DARK_WOOD,
      "M-22 1.5V-16Q-15 -26 -8 -16V3.3Z",
    );
    p.glow(LIT, 22, -17, 18)
      .fill(LIT, "M15 -23L29 -25V-12L15 -10Z")
      .line(DARK_WOOD, 1.2, "M22 -24V-11")
      .disc(LIT, -15, -37, 4);
  };

const tower =
  (height: number): Drawing =>
  (p) => {
    p.shadow(32)
      .fill(STONE, `M-24 0L-16 ${-height}H16L24 0Q0 10 -24 0Z`)
      .fill(DARK_STONE, `M7 ${-height}H16L24 0Q18 3 10 4Z`);
    p.fill(DARK_WOOD, "M-9 4.5V-12Q-3 -21 3 -12V5Z")
      .box(LIT, -6, -height * 0.65, 6, 10, 3)
      .line("#8d98bd88", 1, "M-19 -24h8M-2 -29h7M-20 -10h6");
  };

/** With that many of its four stages finished. The next is in scaffolding. */
export const skyspire =
  (stages: number): Drawing =>
  (p) => {
    const top = [-8, -22, -92, -116, -116][stages]!;
    p.shadow(46).disc(DARK_STONE, 0, 0, 42, 14).disc(STONE, 0, -4, 42, 13);
    if (stages >= 1) p.fill(DARK_STONE, "M-30 -22V-6Q0 6 30 -6V-22Z").disc("#e2e7f5", 0, -22, 30, 9);
    if (stages >= 2) {
      p.fill(PLASTER, "M-19 -22L-11 -94H11L19 -22Q0 -14 -19 -22Z").fill("#dcc9b0", "M5 -94H11L19 -22L9 -19Z");
      p.line("#4a72b8", 5, "M-15 -42L13 -50M-12 -68L11 -75").fill(DARK_WOOD, "M-6 -18V-30Q-1 -37 4 -30V-18Z");
    }
    if (stages >= 3)
      p.box("#e0aa48", -19, -99, 38, 6, 3)
        .line("#e0aa48", 2.4, "M-13 -98V-118M13 -98V-118M0 -98V-118")
        .fill("#4a72b8", "M-18 -117L0 -150L18 -117Z");
    if (stages >= 4) return p.glow(LIT, 0, -108, 56, 0.95).at(0, -108, 0.6, item("skyheart"));
    p.line(DARK_WOOD, 2, `M-26 ${top + 4}v-44M26 ${top + 4}v-44M-31 ${top - 12}h62M-31 ${top - 32}h62`);
    p.line(WOOD, 1.4, `M-26 ${top - 12}l52 -20M-26 ${top - 32}l52 20`)
      .fill("#e0564a", `M26 ${top - 46}l14 4l-14 4Z`)
      .line(DARK_WOOD, 1.4, `M26 ${top - 46}v8`);
  };

const designs: Record<Design, Drawing> = {
  cairn: (p) =>
    p
      .shadow(15)
      .disc(DARK_STONE, 0, -4, 13, 6.5)
      .disc("#aab3d0", 1, -12, 10, 5)
      .disc(STONE, -1, -19, 7, 4)
      .disc("#e2e7f5", 0, -25, 4.4, 3),
  signpost: (p) =>
    p
      .shadow(11)
      .box(DARK_WOOD, -2.5, -46, 5, 47)
      .fill("#e5b677", "M-13 -43H14L21 -37L14 -31H-13Z")
      .fill(WOOD, "M13 -27H-13L-20 -21L-13 -16H13Z")
      .line(DARK_WOOD, 1.2, "M-8 -37H10M-10 -21.5H7"),
  campfire: (p) => {
    p.glow("#ffb347", 0, -6, 26, 0.5);
    times(9, (index) =>
      p.disc(index % 2 ? STONE : DARK_STONE, Math.cos(index * 0.7) * 17, Math.sin(index * 0.7) * 7.5, 5, 3.6),
    );
    p.at(0, -2, 0.7, log, 0.3).at(0, -2, 0.7, log, -0.3).at(0, -3, 1.05, flame);
  },
  chest: (p) =>
    p
      .shadow(22)
      .box("#96622f", -18, -17, 36, 19, 2)
      .fill(WOOD, "M-18 -15Q-18 -29 -9 -29H9Q18 -29 18 -15Z")
      .line("#f0c45e", 2.6, "M-11 -28V1M11 -28V1")
      .line("#5d4032", 1.4, "M-18 -15H18")
      .box("#ffe28a", -3.5, -19, 7, 9, 2),
  shrine: (p) =>
    p
      .shadow(30)
      .disc(DARK_STONE, 0, 0, 27, 9)
      .disc(STONE, 0, -2, 27, 8)
      .line("#d9533a", 5, "M-15 -3L-13 -48M15 -3L13 -48M-20 -38H20")
      .line("#3d3350", 6, "M-26 -53Q0 -46 26 -53")
      .at(0, -24, 0.66, item("chime")),
  lamp: (p) =>
    p
      .shadow(11)
      .disc("#ffd96e33", 10, 0, 30, 12)
      .line("#3d3350", 3.6, "M0 0V-56Q0 -66 13 -62")
      .glow(LIT, 13, -48, 32)
      .at(13, -48, 0.72, item("lantern")),
  cottage: house("#d9654a"),
  inn: (p) =>
    p
      .at(22, -8, 0.95, house("#4a72b8"))
      .at(-12, 3, 1.2, house("#5a86d0"))
      .line(DARK_WOOD, 2, "M-55 -34H-68")
      .at(-61, -26, 0.42, item("tart")),
  windmill: (p) => {
    p.at(0, 0, 1, tower(70)).fill("#d9654a", "M-21 -68L0 -95L21 -68Q0 -62 -21 -68Z");
    times(4, (turn) =>
      p.at(
        0,
        -72,
        1,
        () =>
          p.box(PLASTER, 1, -54, 14, 40).line(WOOD, 1, "M1 -44h14M1 -34h14M1 -24h14").line(DARK_WOOD, 2.6, "M0 0V-55"),
        0.5 + (turn * Math.PI) / 2,
      ),
    );
    p.disc(DARK_WOOD, 0, -72, 4.5);
  },
  dock: (p) => {
    p.shadow(44)
      .line(DARK_WOOD, 4, "M-36 0V-18M-10 6V-12M36 -4V-22")
      .fill(WOOD, "M-42 -12L8 -26L44 -16L-8 -1Z")
      .line(DARK_WOOD, 1, "M-30 -15L4 -5M-17 -19L17 -8M-4 -22L30 -12");
    p.line("#e5c88c", 1.2, "M36 -22L20 -44M-12 -50L-18 -76M18 -50L24 -76").fill(
      DARK_WOOD,
      "M-20 -52H27Q20 -38 3 -38T-20 -52Z",
    );
    p.disc("#f0605a", 3, -88, 38, 20).disc(PLASTER, 3, -88, 38, 11).disc("#f0605a", 3, -88, 38, 4);
  },
  observatory: (p) =>
    p
      .at(0, 0, 1.3, tower(40))
      .line("#e0aa48", 9, "M4 -66L34 -92")
      .line("#fff0b8", 11, "M33 -91L35 -93")
      .fill("#58b5a5", "M-27 -50Q-26 -82 0 -82T27 -50Q0 -42 -27 -50Z")
      .fill("#2f6f78", "M4 -82Q16 -72 15 -47L7 -46Q9 -68 4 -82Z"),
  beacon: (p) =>
    p
      .at(0, 0, 1.15, tower(88))
      .box("#e0aa48", -25, -106, 50, 7, 3)
      .glow(LIT, 0, -122, 43, 0.95)
      .at(0, -123, 1.05, item("skyheart"))
      .line("#e0aa48", 3, "M-20 -104Q-27 -134 0 -150Q27 -134 20 -104"),
  garden: (p) =>
    p
      .shadow(36)
      .box(DARK_WOOD, -32, -12, 64, 26, 4)
      .box(WOOD, -32, -18, 64, 27, 4)
      .box("#5b3d2e", -28, -15, 56, 21, 3)
      .line("#7a5238", 2.4, "M-24 -9H24M-24 1H24"),
  stall: (p) => {
    p.shadow(40)
      .line(DARK_WOOD, 4, "M-29 2V-56M29 2V-56")
      .box(DARK_WOOD, -31, -18, 62, 22, 2)
      .box(WOOD, -34, -22, 68, 8, 2)
      .line("#5d4032", 1, "M-16 -13V3M0 -13V3M16 -13V3");
    times(6, (stripe) => {
      const [top, bottom] = [stripe * 10 - 30, stripe * 12.6 - 37.8];
      p.fill(stripe % 2 ? PLASTER : "#e0564a", `M${top} -70h10L${bottom + 12.6} -52q-6.3 9 -12.6 0Z`);
    });
  },
  workbench: (p) =>
    p
      .shadow(34)
      .line(DARK_WOOD, 5, "M-24 1V-20M24 1V-20M-24 -7H24")
      .box(DARK_WOOD, -32, -25, 64, 8, 2)
      .box("#e5b677", -32, -31, 64, 9, 2)
      .at(-14, -38, 0.6, item("gear"))
      .at(13, -38, 0.7, item("stone_pick"), 0.5),
  forge: (p) =>
    p
      .shadow(40)
      .fill("#56608f", "M-32 2V-30L-16 -48L-12 -86H6L10 -48L26 -30V2Q-3 9 -32 2Z")
      .fill("#414a75", "M0 -86H6L10 -48L26 -30V2L12 5V-30L2 -46Z")
      .fill("#2d2230", "M-21 4V-16Q-8 -34 5 -16V5Z")
      .glow("#ff8a3c", -8, -8, 30, 0.8)
      .at(-8, 2, 0.9, flame)
      .at(-3, -58, 0.36, item("star_iron"))
      .fill("#3d3350", "M22 -12H50L42 -5H38V3H44V7H26V3H31V-5Z"),
  storehouse: (p) =>
    p
      .shadow(50)
      .fill("#b5523c", "M-40 2V-36L-24 -58H24L40 -36V2Q0 8 -40 2Z")
      .line("#5d4032", 7, "M-43 -33L-25 -60H25L43 -33")
      .box("#8a3c2e", -17, -31, 34, 35)
      .line(PLASTER, 2.4, "M-17 4V-31H17V4M-17 -31L17 4M17 -31L-17 4")
      .disc(LIT, 0, -45, 5),
  sawmill: (p) =>
    p
      .shadow(42)
      .line(DARK_WOOD, 4.5, "M-32 1V-50M32 1V-50")
      .fill("#58a08f", "M-41 -46L-30 -66H30L41 -46Z")
      .at(8, -24, 0.95, item("gear"))
      .box(WOOD, -36, -19, 72, 9, 2)
      .at(-14, -25, 1, log)
      .at(20, 1, 0.7, item("plank"), 0.5),
  kiln: (p) =>
    p
      .shadow(34)
      .box(DARK_STONE, -6, -60, 12, 18)
      .fill("#c9825a", "M-29 1Q-30 -48 0 -48T29 1Q0 9 -29 1Z")
      .line("#a8623f", 1.2, "M-27 -14Q0 -8 27 -14M-21 -32Q0 -27 21 -32M-9 -29V-44M12 -12V-29")
      .fill("#2d2230", "M-11 5V-8Q0 -22 11 -8V5Z")
      .at(0, 4, 0.65, flame),
  skyspire: (p) => skyspire(4)(p),
  world_tree: (p) => {
    p.shadow(58)
      .glow("#b5ffd9", 0, -98, 66, 0.7)
      .fill(DARK_WOOD, "M-40 6Q-12 -6 -13 -50L-34 -86H34L13 -50Q12 -6 42 6Q16 2 8 11Q-10 2 -40 6Z")
      .line(WOOD, 2.4, "M-14 0Q-2 -20 -6 -62");
    const crown = [
      [-36, -88, 27],
      [36, -88, 27],
      [0, -92, 30],
      [-21, -118, 28],
      [22, -120, 28],
      [0, -134, 24],
    ] as const;
    for (const [x, y, size] of crown) p.disc("#2f9e8a", x, y, size, size * 0.85);
    for (const [x, y, size] of crown) p.disc("#7fe6b4", x - 4, y - 6, size * 0.68, size * 0.52);
    times(11, (index) => {
      const [x, y] = [Math.cos(index * 2.4) * 15 * index ** 0.5, Math.sin(index * 2.4) * 11 * index ** 0.5 - 106];
      p.glow(LIT, x, y, 9, 0.9).disc("#fff7d0", x, y, 2.6);
    });
  },
};

/** A garden's plants, of which `ripe` bear. */
export const plants =
  (kind: Kind, ripe: number): Drawing =>
  (p) =>
    times(6, (index) =>
      p.at((index % 3) * 18 - 18, index < 3 ? -9 : 2, 1, () => {
        p.fill("#6fcf6a", "M0 0Q-10 -2 -8 -11Q-1 -9 0 0Q1 -11 8 -13Q10 -3 0 0Z");
        if (5 - index < ripe) p.at(0, -10, 0.46, item(kind));
      }),
    );

/** Something that lies on a stall's counter. */
export const ware =
  (kind: Kind): Drawing =>
  (p) =>
    p.at(0, -29, 0.48, item(kind));

export function building(design: Design): Drawing {
  const tent: Drawing = (p) =>
    p
      .shadow(34)
      .fill(`hsl(${hashOf(design) % 360} 55% 60%)`, "M-32 2L0 -48L32 2Q0 9 -32 2Z")
      .fill("#3d3350", "M-9 5L0 -26L9 5Z");
  return designs[design] ?? tent;
}

/** Where a mural's picture goes on its stand. */
export const MURAL_PICTURE: Frame = [-48, -84, 96, 60];

export const muralStand: Drawing = (p) => {
  const [x, y, width, height] = MURAL_PICTURE;
  p.shadow(52)
    .line(DARK_WOOD, 6, "M-42 0V-88M42 0V-88")
    .box(WOOD, x - 5, y - 5, width + 10, height + 10, 3)
    .box(PLASTER, ...MURAL_PICTURE);
  p.fill("#b5523c", "M-62 -87L-52 -100H52L62 -87Z").line("#d9c7a5", 3, "M-26 -44Q-14 -74 -4 -54T26 -62");
};
