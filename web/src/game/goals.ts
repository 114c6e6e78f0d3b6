/** A newcomer's goals. The avatar itself remembers which are met, so they follow the player to any browser. */

import { type Feat, powerOf, type Satchel } from "@driftmoor/client";

export interface Goal {
  /** What meets it: a feat, or a pick of that power. */
  feat: Feat | number;
  title: string;
  hint: string;
  /** The window that it takes. */
  tool?: string;
  needsCompany?: boolean;
}

const FIRST_STEPS: Goal[] = [
  {
    feat: "gathered",
    title: "Gather something",
    hint: "Click a pile of logs, and your drifter sets to work. If none is in sight, walk about, or draw back with the − button.",
  },
  { feat: "crafted", title: "Craft a Plank", hint: "Gather two driftwood, and open Craft.", tool: "craft" },
  {
    feat: "built",
    title: "Leave your mark",
    hint: "Open Build. A cairn takes any one thing, and stays when you have gone.",
    tool: "build",
  },
  {
    feat: "departed",
    title: "Cross to another island",
    hint: "Click a neighbour at the edge of the screen. Other biomes grow other things.",
  },
  {
    feat: "traded",
    title: "Trade with somebody",
    hint: "Open Trade. Offer a thing that you have for a thing that grows here. Or go on without: claim an island, under Home.",
    tool: "trade",
    needsCompany: true,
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

const MASTERY: Goal[] = [
  {
    feat: 1,
    title: "Craft a Stone Pick",
    hint: "It opens amber, copper and more, and makes all work quicker.",
    tool: "craft",
  },
  { feat: "sculpted", title: "Shape the ground", hint: "Raise a hill, or dig a lake.", tool: "ground" },
  {
    feat: "used",
    title: "Bottle a breeze",
    hint: "Pufflings shed down by day. Craft a breeze, and uncork it from your satchel to sail far.",
  },
  {
    feat: "gave",
    title: "Give to a great work",
    hint: "The Skyspire, on the world's first island, is everybody's to build.",
  },
  {
    feat: 2,
    title: "Craft a Copper Pick",
    hint: "Build a Workbench at home, and fit it out from all six biomes. Friends can trade you theirs.",
  },
  {
    feat: 3,
    title: "Craft a Star Pick",
    hint: "It takes a finished Star Forge, and opens each island's vein of gems.",
  },
];

export function isMet({ feat }: Goal, satchel: Satchel): boolean {
  return typeof feat === "number" ? powerOf(satchel) >= feat : satchel.feats.includes(feat);
}

export const CHAPTERS = [
  { title: "First steps", goals: FIRST_STEPS },
  { title: "A place of your own", goals: SETTLING },
  { title: "The long road", goals: MASTERY },
];

/** One who has claimed an island has gone on to the second chapter, with or without a trade. */
export function nextGoal(satchel: Satchel, hasCompany: boolean): Goal | undefined {
  const chapters = CHAPTERS.slice(satchel.feats.includes("claimed") ? 1 : 0);
  return chapters
    .flatMap(({ goals }) => goals)
    .find((goal) => !isMet(goal, satchel) && (hasCompany || !goal.needsCompany));
}
