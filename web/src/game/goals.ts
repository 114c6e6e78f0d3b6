/** A newcomer's goals. The avatar itself remembers which are met, so they follow the player to any browser. */

import type { Feat, Satchel } from "@driftmoor/client";

export interface Goal {
  feat: Feat;
  title: string;
  hint: string;
  /** The window that it takes. */
  tool?: string;
}

const FIRST_STEPS: Goal[] = [
  {
    feat: "gathered",
    title: "Gather something",
    hint: "Click a pile of logs. Everything with a ring around it can be gathered.",
  },
  { feat: "crafted", title: "Craft a Plank", hint: "Gather two driftwood, and open Craft.", tool: "craft" },
  {
    feat: "traded",
    title: "Trade with somebody",
    hint: "Open Trade. Offer a thing that you have for a thing that grows here.",
    tool: "trade",
  },
  {
    feat: "built",
    title: "Leave your mark",
    hint: "Open Build. A cairn takes any one thing, and stays when you have gone.",
    tool: "build",
  },
  {
    feat: "departed",
    title: "Cross to another island",
    hint: "Click a neighbouring island. Other biomes grow other things.",
  },
];

const SETTLING: Goal[] = [
  {
    feat: "claimed",
    title: "Claim an island",
    hint: "Find one that is wild, with nobody on it, and open Home.",
    tool: "home",
  },
  {
    feat: "planted",
    title: "Plant a garden",
    hint: "Build one at home, and click it. Skyflax, sunberries, glowcaps and reeds will grow.",
    tool: "build",
  },
  {
    feat: "harvested",
    title: "Bring in a harvest",
    hint: "Click the garden when it bears. It goes on growing while you are away.",
  },
  { feat: "priced", title: "Open a stall", hint: "Build one at home, stock it and name your price.", tool: "build" },
];

export const CHAPTERS = [
  { title: "First steps", goals: FIRST_STEPS },
  { title: "A place of your own", goals: SETTLING },
];

/** One who has claimed an island has gone on to the second chapter, even with nobody to trade with. */
export function nextGoal({ feats }: Satchel): Goal | undefined {
  return (feats.includes("claimed") ? SETTLING : [...FIRST_STEPS, ...SETTLING]).find(
    ({ feat }) => !feats.includes(feat),
  );
}
