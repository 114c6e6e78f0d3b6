/** Buildings. A design that has no drawing here gets a tent of its own colour. */

import type { Design } from "@driftmoor/client";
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
};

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
