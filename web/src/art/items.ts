/** Items, and the nodes that they are gathered from. A kind that has no drawing here gets a parcel of its own colour. */

import type { Kind } from "@driftmoor/client";
import { bush, crystals, flame, flower, log, mushroom, puff, reeds, rock, shard } from "./flora";
import { blend, type Drawing, type Frame, hashOf, oval, polygon, times } from "./pen";

export const ITEM_FRAME: Frame = [-20, -20, 40, 40];
export const NODE_FRAME: Frame = [-48, -76, 96, 96];

const BRASS = "#e0aa48";
const star = (points: number, outer: number, inner: number) =>
  polygon(
    times(points * 2, (index) => {
      const [angle, radius] = [(index * Math.PI) / points, index % 2 ? inner : outer];
      return [Math.sin(angle) * radius, -Math.cos(angle) * radius];
    }),
  );
const berry: Drawing = (p) => p.disc("#f2762e", 0, 0, 7).disc("#ffa63d", -1, -1, 5.4).disc("#fff0b8", -2.4, -2.6, 1.8);

const spark: Drawing = (p) => p.fill("#fff7d0", star(4, 4.5, 1.3));

const pick =
  (metal: string, edge: string): Drawing =>
  (p) =>
    p
      .line("#a37a55", 4, "M-13 15L8 -8")
      .fill(metal, "M-12 -14Q12 -20 17 10Q8 -8 -12 -14Z")
      .line(edge, 1.6, "M-10 -14Q11 -18 16 6")
      .disc(metal, 7, -8, 4.6);
const bottle =
  (air: string): Drawing =>
  (p) =>
    p
      .disc("#c4ecffcc", 0, 5, 12.5)
      .box("#c4ecffcc", -4, -13, 8, 9)
      .box("#a37a55", -5, -17, 10, 5)
      .disc(air, 0, 5, 10)
      .line("#ffffff", 1.8, "M-7 3H3a3 3 0 1 0 -3 -4M-6 8H4a2.4 2.4 0 1 1 -2 4");

/** Each is cut to its own number of sides, so that colour is not all that tells them apart. */
const GEMS: Record<Kind, [string, number]> = {
  sunstone: ["#ffc233", 8],
  jade: ["#3fd08a", 6],
  opal: ["#b58aff", 3],
  sapphire: ["#4a9cff", 4],
  ruby: ["#ff4f66", 5],
  moonstone: ["#dfe6ff", 14],
};
const gem =
  ([colour, sides]: [string, number]): Drawing =>
  (p) =>
    p
      .glow(colour, 0, 0, 20, 0.6)
      .fill(blend(colour, "#22224a", 0.3), star(sides, 17, 17 * Math.cos(Math.PI / sides)))
      .fill(colour, star(sides, 12, 12 * Math.cos(Math.PI / sides)))
      .fill(blend(colour, "#ffffff", 0.5), star(sides, 6.5, 6.5 * Math.cos(Math.PI / sides)))
      .at(7, -8, 1.1, spark);

/** What is only ever on a button. */
const emblems: Record<string, Drawing> = {
  letter: (p) =>
    p.box("#fbf0d9", -16, -11, 32, 23, 3).line("#c9b48f", 1.6, "M-15 -10L0 3L15 -10").disc("#e0564a", 0, 3, 4),
  spade: (p) =>
    p
      .line("#a37a55", 3.6, "M12 -13L-2 2M8 -17L16 -9")
      .fill("#b2bbd8", "M-6 -4L4 6Q-4 17 -16 16Q-17 4 -6 -4Z")
      .line("#e2e7f5", 1.4, "M-2 2L-9 9"),
  wind: (p) => p.line("#bfe6ff", 3.2, "M-16 -4H5a5.5 5.5 0 1 0 -5 -8M-13 3H11a5 5 0 1 1 -5 7M-16 10H-4"),
};

const items: Record<Kind, Drawing> = {
  driftwood: (p) => p.at(0, 1, 1.05, log, -0.5),
  floatstone: (p) =>
    p
      .fill("#a9b4cf", "M-14 -5L-6 -14L9 -13L15 -3L2 16L-8 7Z")
      .fill("#d5ddf0", "M-14 -5L-6 -14L9 -13L15 -3L0 0Z")
      .fill("#7884ab", "M15 -3L2 16L0 0Z")
      .line("#8ff5ff", 1.6, "M-7 1L-3 4L-2 9"),
  skyflax: (p) =>
    p
      .line("#58a55c", 2, "M0 17Q-1 4 -9 -3M0 17Q2 4 10 -1M0 17V-9")
      .at(-9, -3, 0.95, flower("#6aa5ff"))
      .at(10, -1, 0.9, flower("#6aa5ff"))
      .at(0, -10, 1.1, flower("#8fc0ff")),
  sunberry: (p) =>
    p
      .fill("#58a55c", "M0 -6Q2 -19 14 -15Q11 -5 0 -6Z")
      .at(-7, 6, 1.05, berry)
      .at(7, 7, 1.05, berry)
      .at(-1, -3, 1.05, berry),
  amber: (p) =>
    p
      .fill("#e08a1e", "M0 -17C5 -8 13 -2 12 6C10 19 -10 19 -12 6C-13 -2 -5 -8 0 -17Z")
      .fill("#ffbe45", "M-1 -11C3 -4 8 0 7 6C5 14 -8 13 -9 5C-9 0 -4 -5 -1 -11Z")
      .line("#fff2c4", 2, "M-5 5Q-5 1 -2 -2"),
  glowcap: (p) => p.within(oval(0, 0, 20), () => p.at(0, 15, 1.05, mushroom("#4fe0d0"))),
  copper: (p) =>
    p
      .within("M-20 -20H20V12H-20Z", () => p.at(0, 7, 0.8, rock("#d9834e")))
      .disc("#58c9a5", -8, 2, 3.6, 2.6)
      .disc("#58c9a5", 7, -3, 2.4),
  stormglass: (p) => p.at(-5, 14, 0.88, shard("#a083ff"), 0.3).fill("#fff59a", "M3 -9L-4 2H0L-2 10L5 -2H1Z"),
  rime: (p) =>
    times(6, (turn) =>
      p.at(0, 0, 1, () => p.line("#b5ecff", 2.6, "M0 0V-16M-5 -13L0 -8L5 -13"), (turn * Math.PI) / 3),
    ) && p.fill("#ffffff", star(6, 7, 4)),
  cloudwool: (p) => p.at(0, 1, 1.1, puff),
  ember: (p) =>
    p
      .within(oval(0, 0, 20), () => p.at(0, 10, 1, flame))
      .fill("#4a2c35", "M-11 9L-5 5L6 5L12 10L6 16H-6Z")
      .line("#ff8a3c", 1.4, "M-4 9L0 12L5 9"),
  star_iron: (p) =>
    p
      .fill("#56608f", star(5, 18, 10))
      .fill("#8e9bd0", star(5, 13, 6.5))
      .fill("#fff7d0", star(4, 6, 1.6)),
  reed: (p) => p.at(0, 18, 0.76, reeds),
  pearl: (p) =>
    p
      .fill("#b58fd0", "M-17 2Q0 -2 17 2Q12 16 0 16T-17 2Z")
      .disc("#d9d0ee", 0, -2, 10)
      .disc("#fbf6ff", -1, -3, 8.4)
      .disc("#ffffff", -4, -6, 2.6),
  plank: (p) =>
    p.at(
      0,
      0,
      1,
      () =>
        p.box("#a8733f", -17, -4, 34, 11).box("#e5b677", -17, -7, 34, 10).line("#c48f52", 1, "M-12 -4H3M-2 -0.5H12"),
      -0.5,
    ),
  brick: (p) =>
    p
      .fill("#d8dff2", "M-16 -4L2 -12L16 -6L-2 3Z")
      .fill("#a3aed0", "M-16 -4L-2 3V14L-16 7Z")
      .fill("#7884ab", "M-2 3L16 -6V5L-2 14Z"),
  rope: (p) =>
    [5, 0, -5].map((y) => p.line("#9c7a48", 5.5, oval(0, y, 12, 6.5)).line("#e5c88c", 3.4, oval(0, y, 12, 6.5))) &&
    p.line("#e5c88c", 3.4, "M11 7Q17 11 13 16"),
  tart: (p) =>
    p
      .fill("#c48a48", "M-17 0H17L12 12H-12Z")
      .disc("#f0c987", 0, 0, 17, 8)
      .disc("#f2762e", 0, -1, 13, 5.5)
      .at(-5, -3, 0.55, berry)
      .at(5, -2, 0.55, berry)
      .at(0, -6, 0.55, berry),
  lantern: (p) =>
    p
      .glow("#ffd45e", 0, 2, 19)
      .line("#6b4a35", 2, oval(0, -13, 4))
      .box("#ffe28a", -8, -6, 16, 18, 4)
      .disc("#ffffff", 0, 3, 3.4, 4.6)
      .fill("#6b4a35", "M-10 -5L-5 -11H5L10 -5ZM-9 11H9V15H-9Z"),
  coil: (p) =>
    p
      .box("#56608f", -9, 11, 18, 5)
      .box("#7884ab", -2.5, -8, 5, 20)
      .line("#e58f55", 3, "M-8 8L8 5M-8 3L8 0M-8 -2L8 -5")
      .glow("#a083ff", 0, -10, 10, 0.9)
      .disc("#d9ccff", 0, -11, 5),
  cloak: (p) =>
    p
      .fill("#5f96dc", "M-6 -12H6Q14 0 16 14Q0 19 -16 14Q-14 0 -6 -12Z")
      .fill("#35599c", "M0 -8L5 16H-5Z")
      .line("#ffffff", 5.5, "M-7 -12Q0 -5 7 -12")
      .disc(BRASS, 0, -7, 2.2),
  gear: (p) =>
    times(8, (turn) => p.at(0, 0, 1, () => p.box("#8e9bd0", -3.4, -17, 6.8, 8), (turn * Math.PI) / 4)) &&
    p
      .disc("#8e9bd0", 0, 0, 12.5)
      .disc("#56608f", 0, 0, 8.5)
      .fill("#ffc061", star(5, 7, 3)),
  chime: (p) =>
    p
      .line("#e5c88c", 1, "M0 -18L-10 -10V0M0 -18V0M0 -18L10 -10V0")
      .line("#a37a55", 3, "M-13 -10H13")
      .line("#9fd07a", 4.4, "M-10 -3V8M0 -3V7M10 -3V13")
      .disc("#fbf6ff", 0, 14, 3.6),
  sailcloth: (p) =>
    p
      .fill("#f7f1e0", "M-10 -16Q14 -8 16 12Q2 8 -10 12Z")
      .fill("#6aa5ff", "M-10 -2Q3 -4 12 0L14 5Q2 1 -10 4Z")
      .line("#a37a55", 2.6, "M-11 -17V17"),
  lens: (p) =>
    p
      .line("#8a5632", 5, "M7 7L15 15")
      .disc("#c4ecff", -3, -3, 12)
      .line(BRASS, 3, oval(-3, -3, 12))
      .line("#ffffff", 2, "M-10 -3Q-9 -9 -3 -10"),
  kite: (p) =>
    p
      .line("#e5c88c", 1.4, "M-5 9Q-6 18 -16 15")
      .fill("#f0605a", "M9 -17L15 -1L-5 9L-8 -11Z")
      .fill("#ffd45e", "M9 -17L15 -1L4 -6ZM-5 9L-8 -11L4 -6Z"),
  compass: (p) =>
    p
      .disc(BRASS, 0, 0, 16)
      .disc("#f7f1e0", 0, 0, 12.5)
      .fill("#f0605a", "M7 -9L3 2L-3 -2Z")
      .fill("#56608f", "M-7 9L3 2L-3 -2Z"),
  skyheart: (p) =>
    p
      .glow("#ffd45e", 0, 0, 20, 0.9)
      .fill("#ff8f7a", "M0 14C-24 -2 -9 -20 0 -7C9 -20 24 -2 0 14Z")
      .fill("#fff7d0", star(4, 8, 2.2)),
  moonsilk: (p) =>
    p
      .glow("#c4d8ff", 0, 0, 20)
      .box("#dfe8ff", -10, -12, 20, 24, 4)
      .line("#9db4f0", 1.4, "M-10 -6L10 -8M-10 0L10 -2M-10 6L10 4")
      .line("#a37a55", 4, "M-12 -13H12M-12 13H12")
      .line("#dfe8ff", 1.6, "M10 6Q19 8 16 17"),
  sunmelon: (p) =>
    p
      .disc("#e8862a", 0, 3, 16, 14)
      .disc("#ffc247", -1, 2, 14, 12)
      .line("#f08f2e", 2, "M0 -10V16M-5 -9Q-14 3 -6 15M5 -9Q14 3 6 15")
      .fill("#58a55c", "M0 -10Q2 -20 13 -16Q10 -8 0 -10Z"),
  starcap: (p) =>
    p
      .box("#e9e2f7", -4, 0, 8, 16, 3)
      .fill("#5a4bc4", "M-17 3Q-15 -16 0 -16T17 3Q0 8 -17 3Z")
      .at(-7, -4, 1, spark)
      .at(3, -9, 0.8, spark)
      .at(9, -2, 0.7, spark),
  songwood: (p) =>
    p
      .at(
        0,
        0,
        1,
        () =>
          p
            .box("#3f8f6a", -18, -5, 36, 10, 5)
            .box("#7fd0a0", -17, -5, 34, 5, 3)
            .disc("#24594a", -7, 0, 2)
            .disc("#24594a", 1, 0, 2)
            .disc("#24594a", 9, 0, 2),
        -0.7,
      )
      .disc("#ffe28a", -11, -7, 3.2, 2.6)
      .line("#ffe28a", 1.6, "M-8.4 -7V-17L-3 -14"),
  cloudflour: (p) =>
    p
      .fill("#d9b98a", "M-10 -7H10Q18 8 13 16H-13Q-18 8 -10 -7Z")
      .at(0, -9, 0.75, puff)
      .line("#a37a55", 2.4, "M-11 -3H11")
      .disc("#fbf0d9", 0, 7, 5),
  spice: (p) =>
    p
      .fill("#e0482f", "M-15 3Q-13 -12 -4 -11Q4 -10 6 3Z")
      .fill("#f5a623", "M-2 3Q1 -8 7 -8Q14 -7 15 3Z")
      .disc("#ffd9a0", -7, -5, 1)
      .disc("#ffd9a0", -2, -6, 1)
      .fill("#b5793f", "M-17 1H17Q16 13 7 14V17H-7V14Q-16 13 -17 1Z")
      .line(BRASS, 1.8, "M-14 7H14"),
  stardust: (p) =>
    p
      .glow("#ffe28a", 0, 5, 18)
      .disc("#c4ecffaa", 0, 5, 12)
      .box("#c4ecffaa", -4, -13, 8, 9)
      .box("#a37a55", -5, -17, 10, 5)
      .fill("#ffd45e", "M-11 7Q0 2 11 7A11.5 11.5 0 0 1 -11 7Z")
      .at(-2, 0, 1, spark)
      .at(14, -10, 0.9, spark),
  feast: (p) =>
    p
      .disc("#c3cbe2", 0, 11, 19, 6)
      .box("#f0c987", -14, -1, 28, 12, 3)
      .box("#ffb3a0", -9, -10, 18, 10, 3)
      .line("#fff7e0", 3, "M-13 0H13M-8 -9H8")
      .at(0, -14, 0.3, item("sunmelon")),
  aurora: (p) =>
    p
      .fill(p.fade(-16, 16, "#7dffc4", "#6fb8ff", "#d68aff"), "M-17 -10Q-8 -19 0 -11T17 -13V10Q8 19 0 11T-17 13Z")
      .line("#ffffff88", 1.4, "M-9 -12V8M0 -9V9M9 -6V13"),
  stone_pick: pick("#a9b4cf", "#e2e7f5"),
  copper_pick: pick("#d9834e", "#ffc9a0"),
  star_pick: (p) => p.glow("#b5c4ff", 4, -4, 16, 0.7).at(0, 0, 1, pick("#7f8fe0", "#fff7d0")).at(7, -8, 1.2, spark),
  down: (p) =>
    p
      .fill("#ffe9f0", "M-11 12Q-16 -12 15 -16Q16 10 -11 12Z")
      .line("#e8a8c0", 1.5, "M-15 16Q-2 2 10 -11M-4 4L-6 -5M1 -1L9 1"),
  mothdust: (p) =>
    p
      .glow("#c9ff8a", 0, 4, 19)
      .fill("#c4ee7a", "M-15 13Q-3 8 0 -3Q4 8 15 13Q0 17 -15 13Z")
      .at(-9, -5, 1.1, spark)
      .at(8, -9, 1.4, spark),
  breeze: bottle("#7fc8f0"),
  gale: bottle("#5a4bc4"),
  fireworks: (p) =>
    p
      .line("#a37a55", 2, "M-15 17L0 0")
      .at(
        2,
        -2,
        1,
        () => p.box("#f0605a", -5.5, -7, 11, 17).box("#fbf0d9", -5.5, -1, 11, 4).fill("#ffd45e", "M-8 -7L0 -19L8 -7Z"),
        0.72,
      )
      .at(-12, 4, 1, spark),
  ...Object.fromEntries(Object.entries(GEMS).map(([kind, cut]) => [kind, gem(cut)])),
  ...emblems,
  harp: (p) =>
    p
      .line("#fff0b8", 1, "M-5 -11V10M1 -8V6M7 -9V0")
      .line("#5a4bc4", 4, "M-11 -15V15Q10 10 15 -13Q4 -3 -11 -15Z")
      .at(-11, -15, 1.2, spark),
};

export function item(kind: Kind): Drawing {
  const parcel: Drawing = (p) =>
    p
      .box(`hsl(${hashOf(kind) % 360} 60% 62%)`, -13, -11, 26, 24, 4)
      .line("#fff7e0", 2.6, "M0 -11V13M-12 1H12M-6 -16L0 -11L6 -16");
  return items[kind] ?? parcel;
}

/** A base that is always there, and what is gone from it while it is bare. */
const nodes: Record<Kind, [Drawing, Drawing]> = {
  ...Object.fromEntries(
    Object.entries(GEMS).map(([kind, [colour]]): [Kind, [Drawing, Drawing]] => [
      kind,
      [
        (p) => p.at(0, 0, 1.75, rock("#4f4a6e")).line(colour, 2, "M-22 -6L-10 -18L2 -14L12 -30"),
        (p) => p.at(-13, -22, 0.66, item(kind)).at(7, -42, 0.8, item(kind)).at(19, -10, 0.6, item(kind)),
      ],
    ]),
  ),
  down: [
    (p) =>
      p
        .shadow(17)
        .line("#f5923e", 2.6, "M-5 -4V0h3M5 -4V0h3")
        .fill("#f5c4d4", "M-14 -18L-26 -27L-22 -13Z")
        .disc("#e8a8c0", 0, -18, 17.5, 16)
        .disc("#fff0f5", 1, -19, 16, 14.5)
        .disc("#f9d2df", -5, -15, 8, 5.5)
        .disc("#2a2238", 8, -23, 1.9, 2.3)
        .disc("#ff7a7a55", 7, -17, 3, 2)
        .fill("#f5923e", "M14 -22L23 -18L14 -15Z"),
    (p) => p.at(-1, -39, 0.5, item("down"), -0.7).at(6, -38, 0.4, item("down")),
  ],
  mothdust: [
    (p) =>
      p
        .shadow(10)
        .fill("#e4ffb0", "M0 -38Q-28 -62 -24 -36Q-20 -18 0 -34Q20 -18 24 -36Q28 -62 0 -38Z")
        .disc("#9fd07a", -14, -41, 3.6)
        .disc("#9fd07a", 14, -41, 3.6)
        .line("#6b5a8a", 5, "M0 -43V-30")
        .line("#6b5a8a", 1.2, "M0 -44L-5 -53M0 -44L5 -53"),
    (p) => p.glow("#eaff9a", 0, -30, 28, 0.7).disc("#fffbd0", 0, -26, 4),
  ],
  driftwood: [
    (p) => p.shadow(32).disc("#8d664755", 0, 0, 28, 10),
    (p) => p.at(-8, -5, 1.35, log, 0.1).at(9, -2, 1.25, log, -0.15).at(0, -17, 1.3, log, -0.22),
  ],
  floatstone: [
    (p) => p.at(0, 0, 0.85, rock("#9aa5c4")),
    (p) =>
      p
        .glow("#8ff5ff", 0, -28, 28, 0.5)
        .at(0, -45, 1.15, item("floatstone"))
        .at(-25, -27, 0.5, item("floatstone"))
        .at(25, -32, 0.42, item("floatstone")),
  ],
  skyflax: [
    (p) => p.at(0, 0, 0.8, bush("#4f9d5a")),
    (p) =>
      p.at(-17, -17, 1, item("skyflax"), -0.3).at(17, -17, 1, item("skyflax"), 0.3).at(0, -27, 1.3, item("skyflax")),
  ],
  sunberry: [
    (p) => p.at(0, 0, 1.5, bush("#3f9450")),
    (p) =>
      [
        [-20, -14],
        [-6, -29],
        [10, -24],
        [21, -10],
        [-2, -11],
      ].map(([x, y]) => p.at(x!, y!, 0.78, berry)),
  ],
  amber: [
    (p) =>
      p
        .shadow(26)
        .fill("#7a5238", "M-24 2Q-13 -6 -14 -36H14Q13 -6 25 2Q0 9 -24 2Z")
        .disc("#d9b27c", 0, -36, 14, 6)
        .line("#a37a55", 1, oval(0, -36, 7, 3)),
    (p) => p.glow("#ffbe45", 0, -16, 32, 0.5).at(-7, -19, 0.66, item("amber")).at(10, -9, 0.55, item("amber")),
  ],
  glowcap: [
    (p) => p.shadow(28).disc("#24594a", 0, 0, 25, 9),
    (p) =>
      p.at(0, -1, 1.5, mushroom("#4fe0d0")).at(-19, 4, 0.85, mushroom("#6fd0ff")).at(19, 5, 0.7, mushroom("#4fe0d0")),
  ],
  copper: [
    (p) => p.at(0, 0, 1.5, rock("#6f6b8a")),
    (p) => p.at(-12, -18, 0.75, item("copper")).at(8, -31, 0.65, item("copper")).at(15, -6, 0.7, item("copper")),
  ],
  stormglass: [(p) => p.at(0, 2, 0.9, rock("#55517a")), (p) => p.at(0, -6, 1.25, crystals("#a083ff"))],
  rime: [(p) => p.shadow(26).disc("#a9cdf0", 0, 0, 24, 9), (p) => p.at(0, 0, 1.3, crystals("#6fd0ff"))],
  cloudwool: [
    (p) => p.at(0, 0, 1.15, rock("#7d92c4")),
    (p) => p.at(0, -36, 1.4, puff).at(-22, -14, 0.8, puff).at(22, -17, 0.7, puff),
  ],
  ember: [
    (p) => p.shadow(28).disc("#2d2230", 0, -2, 26, 12).disc("#a8402a", 0, -4, 17, 7),
    (p) => p.at(0, -3, 1.6, flame).at(-15, 0, 0.7, flame).at(16, 0, 0.8, flame),
  ],
  star_iron: [
    (p) => p.disc("#a87a6e", 0, 0, 31, 13).disc("#2d2230", 0, 1, 24, 9),
    (p) => p.glow("#b5c4ff", 0, -16, 36).at(0, -17, 1.3, item("star_iron"), 0.3),
  ],
  reed: [
    (p) => p.disc("#3f8478", 0, 1, 32, 13).disc("#b4e4f7", 0, 0, 29, 11),
    (p) => p.at(-14, 0, 1, reeds).at(14, 1, 0.95, reeds).at(0, 4, 1.3, reeds),
  ],
  pearl: [
    (p) =>
      p
        .disc("#3f8478", 0, 1, 32, 13)
        .disc("#b4e4f7", 0, 0, 29, 11)
        .fill("#d9b5ea", "M-17 -8Q-26 -38 0 -40T17 -8Z")
        .line("#b58fd0", 1.4, "M0 -10V-37M-5 -10L-13 -32M5 -10L13 -32"),
    (p) => p.glow("#ffffff", 0, -14, 26).at(0, -12, 1.15, item("pearl")),
  ],
};

export function node(kind: Kind, stocked: boolean): Drawing {
  const [base, crop] = nodes[kind] ?? [rock("#9aa5c4"), (p) => p.at(0, -36, 1.1, item(kind))];
  return (p) => p.at(0, 0, 1, base).at(0, 0, 1, stocked ? crop : () => {});
}
