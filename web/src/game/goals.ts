/** A newcomer's goals. The avatar itself remembers which are met, so they follow the player to any browser. */

import type { Feat, Satchel } from "@driftmoor/client";

export interface Goal {
  feat: Feat;
  title: string;
  hint: string;
  /** The window that it takes. */
  tool?: string;
}

export const GOALS: Goal[] = [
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

export function nextGoal({ feats }: Satchel): Goal | undefined {
  return GOALS.find(({ feat }) => !feats.includes(feat));
}
