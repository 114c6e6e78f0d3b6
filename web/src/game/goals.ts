/** A newcomer's first goals. Each is met by an event, so only by what has been saved. */

import { type Event, type Flat, type Slot, subject } from "@driftmoor/client";

export interface Goal {
  id: "gather" | "craft" | "trade" | "build" | "cross";
  title: string;
  hint: string;
  needs: number;
  counts: (event: Flat<Event>) => boolean;
}

export const GOALS: Goal[] = [
  {
    id: "gather",
    title: "Gather two Driftwood",
    hint: "Click a pile of logs. Everything with a ring around it can be gathered.",
    needs: 2,
    counts: (event) => event.type === "gathered" && event.item.kind === "driftwood",
  },
  {
    id: "craft",
    title: "Craft a Plank",
    hint: "Open Craft, and turn your driftwood into something.",
    needs: 1,
    counts: (event) => event.type === "crafted",
  },
  {
    id: "trade",
    title: "Trade with somebody",
    hint: "Open Trade. Offer a thing that you have for a thing that grows here.",
    needs: 1,
    counts: (event) => event.type === "traded",
  },
  {
    id: "build",
    title: "Leave your mark",
    hint: "Open Build. A cairn takes any one thing, and stays when you have gone.",
    needs: 1,
    counts: (event) => event.type === "built",
  },
  {
    id: "cross",
    title: "Cross to another island",
    hint: "Click a neighbouring island. Other biomes grow other things.",
    needs: 1,
    // A departure may never be shown to the one who departs, so this is counted when another cell comes into view.
    counts: () => false,
  },
];

/** Kept in the browser, since the world has no notion of goals. */
export class Progress {
  private readonly counts: Partial<Record<Goal["id"], number>>;

  constructor(private readonly key: string) {
    this.counts = JSON.parse(localStorage.getItem(key) ?? "{}");
  }

  of(goal: Goal): number {
    return Math.min(goal.needs, this.counts[goal.id] ?? 0);
  }

  get next(): Goal | undefined {
    return GOALS.find((goal) => this.of(goal) < goal.needs);
  }

  note(event: Flat<Event>, me: Slot): void {
    if (subject(event) !== me && !(event.type === "traded" && event.with === me)) return;
    for (const goal of GOALS.filter((goal) => goal.counts(event))) this.advance(goal.id);
  }

  advance(id: Goal["id"]): void {
    this.counts[id] = (this.counts[id] ?? 0) + 1;
    localStorage.setItem(this.key, JSON.stringify(this.counts));
  }
}
