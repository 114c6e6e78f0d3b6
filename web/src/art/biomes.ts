/** How each biome looks. One that is in the catalog and not here looks like a meadow. */

import type { Biome } from "@driftmoor/client";
import { bush, crystals, mushroom, pine, reeds, rock, roundTree, snag, spire, willow } from "./flora";
import type { Drawing } from "./pen";

export interface Look {
  /** From overhead down to the horizon. */
  sky: [string, string, string];
  cloud: string;
  /** Lit, and in shade. */
  ground: [string, string];
  stone: [string, string];
  path: string;
  /** What fills its pools, and pours over its edge. */
  water: string;
  flowers: string[];
  /** What hangs from the rim. */
  vine: string;
  /** What drifts on the air, and how fast it sinks. */
  mote: [string, number];
  /** What stands along the far shore, and along the near one, where it must not hide anybody. */
  tall: Drawing[];
  low: Drawing[];
}

const meadow: Look = {
  sky: ["#3d8fe0", "#9bd4f5", "#ffe9cf"],
  cloud: "#ffffff",
  ground: ["#b4df6e", "#62b256"],
  stone: ["#d2a274", "#5c4460"],
  path: "#ead9a0",
  water: "#6fd0f0",
  flowers: ["#ffffff", "#ffe066", "#ff9ec4"],
  vine: "#4f9d4f",
  mote: ["#fff3f8", 8],
  tall: [roundTree("#5cb85a"), roundTree("#7cc653"), roundTree("#f7a8c6"), roundTree("#48a566")],
  low: [bush("#5cb85a"), bush("#7cc653"), rock("#c4bfb8")],
};

const looks: Record<Biome, Look> = {
  meadow,
  forest: {
    sky: ["#1d5673", "#5fb0a5", "#f4e7ae"],
    cloud: "#f2f7dd",
    ground: ["#6fb865", "#2c7654"],
    stone: ["#a0805c", "#2c3445"],
    path: "#b9a36e",
    water: "#5fd6c8",
    flowers: ["#c8f7ff", "#f2c14e"],
    vine: "#2f7d50",
    mote: ["#f4ff9a", -3],
    tall: [pine("#2f8a5c"), pine("#3f9d5d"), pine("#27755a"), roundTree("#e8a33d"), roundTree("#3d9455")],
    low: [bush("#35895a"), bush("#4c9f55"), mushroom("#e8645a")],
  },
  crag: {
    sky: ["#272a5c", "#6c6aa8", "#e3b9c0"],
    cloud: "#d5cdee",
    ground: ["#b5b0b5", "#767590"],
    stone: ["#9994b3", "#2b284a"],
    path: "#d6cbbd",
    water: "#8fb8ff",
    flowers: ["#c9a2ff", "#7fd8c0"],
    vine: "#5f8f86",
    mote: ["#dfe4ff", 60],
    tall: [spire("#8d89a8"), spire("#a09bb5"), spire("#77739a"), pine("#4d7378")],
    low: [rock("#9a96b0"), rock("#807c9c"), bush("#8f78b5")],
  },
  frost: {
    sky: ["#3f62b8", "#9dbcee", "#fbdde8"],
    cloud: "#fdf6ff",
    ground: ["#ffffff", "#bfd6f2"],
    stone: ["#a5d2ee", "#3f4f96"],
    path: "#b5c9e8",
    water: "#8fe0f5",
    flowers: ["#9fd4ff"],
    vine: "#e8f7ff",
    mote: ["#ffffff", 26],
    tall: [pine("#3f8288", "#ffffff"), pine("#356f85", "#f2f8ff"), spire("#8fb9e3", "#ffffff")],
    low: [rock("#b9cfea"), bush("#eaf3ff")],
  },
  ember: {
    sky: ["#2c1745", "#a8405a", "#ffb066"],
    cloud: "#ffc3a0",
    ground: ["#94625c", "#4f3648"],
    stone: ["#87504f", "#22162e"],
    path: "#b98a6e",
    water: "#ff8a2e",
    flowers: ["#ffb347", "#ff6b35"],
    vine: "#ff7a35",
    mote: ["#ffc061", -22],
    tall: [snag, spire("#5a4052", "#ff8a3c"), spire("#6d4753"), roundTree("#d9533a", "#2d2230")],
    low: [rock("#5a4355"), rock("#74505a"), crystals("#ff8a3c")],
  },
  marsh: {
    sky: ["#5a5fb0", "#b5a6dc", "#ffe0d0"],
    cloud: "#fff0f4",
    ground: ["#9fd3a0", "#4a9a8a"],
    stone: ["#94998a", "#353f5e"],
    path: "#cfc99e",
    water: "#b4e4f7",
    flowers: ["#ffd0ea", "#ffffff", "#c9b5ff"],
    vine: "#4f9c80",
    mote: ["#ffe6fb", -5],
    tall: [willow("#6dbb8a"), willow("#8cc77f"), willow("#b79be0")],
    low: [reeds, reeds, bush("#58a884")],
  },
};

export function lookOf(biome: Biome): Look {
  return looks[biome] ?? meadow;
}
