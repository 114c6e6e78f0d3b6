/**
 * The player's own actions, from the click to the outcome.
 *
 * The scene holds only what is committed. What the player has merely asked for is kept here, and drawn over the scene
 * as pending. So an action that is undone needs no undoing: it just stops being drawn.
 */

import {
  type Action,
  type ActionId,
  type Client,
  explain,
  type Flat,
  flat,
  isSaved,
  type ItemId,
  type Outcome,
  pick,
  recipeFor,
} from "@driftmoor/client";
import { designInfo, sentence } from "./names";

/** Through an outage an action is retried for this long, and only then is it given up as unknown. */
export const PATIENCE_MS = 120_000;
/** More than this are pending only if nothing is being answered, and then more would not help. */
const MAX_PENDING = 24;
const MAX_KEPT = MAX_PENDING + 8;
const SHOWN_MS = { saved: 3000, undone: 8000, unknown: 20_000, news: 12_000 };

export interface Attempt {
  key: number;
  id: ActionId | null;
  /** Null for what is not done on the island: a post, or news. */
  action: Flat<Action> | null;
  words: string;
  state: "pending" | keyof typeof SHOWN_MS;
  /** How long it took, or why it was undone. */
  note: string;
  /** Whether it is still to be drawn over the scene. Its event may come before or after its outcome. */
  awaited: boolean;
  /** The items that it would part with. */
  spends: ItemId[];
}

export class Attempts {
  all: Attempt[] = [];
  onUndone = () => {};
  private count = 0;

  constructor(
    private readonly client: Client,
    private readonly changed: () => void,
    private readonly describe: (action: Action) => string,
  ) {
    client.on("event", ({ action }) => this.stopAwaiting((attempt) => action !== null && attempt.id === action));
    client.on("view", () => this.stopAwaiting((attempt) => attempt.state === "saved"));
  }

  awaited<Type extends Flat<Action>["type"]>(type: Type): Extract<Flat<Action>, { type: Type }>[] {
    const actions = this.all.filter((attempt) => attempt.awaited && attempt.action?.type === type);
    return actions.map(({ action }) => action as Extract<Flat<Action>, { type: Type }>);
  }

  /** What is carried, and that no pending action has a claim on. */
  freeItems() {
    const spent = this.all.flatMap((attempt) => (attempt.awaited ? attempt.spends : []));
    return (this.client.sight.scene?.satchel.items ?? []).filter(({ id }) => !spent.includes(id));
  }

  /** Says whether it was saved. */
  async act(asked: Action): Promise<boolean> {
    const { hello, sight } = this.client;
    if (!hello || !sight.scene) return false;
    const action = flat(asked);
    const crowded = this.all.filter((it) => it.action && it.state === "pending").length >= MAX_PENDING;
    // These come in runs, of which only the latest is worth a line.
    if (action.type === "walk" || action.type === "sculpt")
      this.all = this.all.filter((old) => old.action?.type !== action.type || old.state === "pending");
    const attempt = this.begin(this.describe(asked));
    Object.assign(attempt, { action, awaited: true, spends: this.cost(action) });

    const began = performance.now();
    // A click on this island must not be done to the next. In a sandbox one crossing may be asked for upon another.
    const anywhere = ["say", "craft", "rename", "sail", ...(sight.scene.view.sandbox ? ["cross"] : [])];
    const cell = anywhere.includes(action.type) ? undefined : sight.scene.cell;
    const options = { patienceMs: PATIENCE_MS, cell, onId: (id: ActionId) => void (attempt.id = id) };
    const outcome = crowded ? { refused: { why: "overloaded" as const } } : await this.client.act(asked, options);
    attempt.awaited &&=
      isSaved(outcome) && outcome.saved.cell === sight.scene.cell && outcome.saved.version > sight.scene.version;
    if (isSaved(outcome)) this.end(attempt, "saved", `${Math.round(performance.now() - began)} ms`);
    else this.fail(attempt, outcome);
    return isSaved(outcome);
  }

  /** Lists something as pending. */
  begin(words: string): Attempt {
    const idle = { id: null, action: null, awaited: false, spends: [] };
    const attempt: Attempt = { key: this.count++, words, state: "pending", note: "", ...idle };
    this.list(attempt);
    return attempt;
  }

  /** Shows how it has ended, for a while. What has ended as unknown may end once more. */
  end(attempt: Attempt, state: keyof typeof SHOWN_MS, note = ""): void {
    Object.assign(attempt, { state, note });
    if (state === "undone") this.onUndone();
    this.list(attempt);
    setTimeout(() => {
      this.all = this.all.filter((kept) => kept !== attempt || kept.state !== state);
      this.changed();
    }, SHOWN_MS[state]);
  }

  fail(attempt: Attempt, outcome: Outcome): void {
    const { waiting } = this.client.sight;
    const isBarred = outcome !== "unknown" && waiting && typeof waiting !== "string" && "not_admitted" in waiting;
    const why = isBarred
      ? waiting.not_admitted.admission.state === "banned"
        ? "you are banned from this world"
        : waiting.not_admitted.admission.state === "unapproved"
          ? "a moderator has yet to approve of you"
          : "you have no place in this world. Only another invite lets you in"
      : explain(outcome);
    this.end(attempt, outcome === "unknown" ? "unknown" : "undone", sentence(why));
  }

  /** Lists something that another player has done to this one. */
  tell(words: string, note = ""): void {
    this.end(this.begin(words), "news", note);
  }

  private list(attempt: Attempt): void {
    if (!this.all.includes(attempt)) this.all.push(attempt);
    const oldest = this.all.findIndex(({ state }) => state !== "pending");
    if (this.all.length > MAX_KEPT && oldest >= 0 && this.all[oldest] !== attempt) this.all.splice(oldest, 1);
    this.changed();
  }

  private cost(action: Flat<Action>): ItemId[] {
    if (action.type === "drop" || action.type === "put" || action.type === "plant" || action.type === "use")
      return [action.item];
    const offer = action.type === "accept" && this.client.sight.scene?.view.avatars[action.from]?.offer;
    const cost =
      (action.type === "craft" && recipeFor(action.kind)?.cost) ||
      (action.type === "build" && designInfo(action.design).cost) ||
      (action.type === "buy" && { kinds: [action.price], any: 0 }) ||
      (offer && { kinds: offer.want, any: 0 });
    return ((cost && pick(this.freeItems(), cost)) || []).map(({ id }) => id);
  }

  private stopAwaiting(shown: (attempt: Attempt) => boolean): void {
    for (const attempt of this.all) attempt.awaited &&= !shown(attempt);
  }
}
