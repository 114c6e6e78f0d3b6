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
import { hasMovedOn } from "../tab";
import { designInfo, sentence } from "./names";

/** Through an outage an action is retried for this long, and only then is it given up as unknown. */
export const PATIENCE_MS = 120_000;
/** Typed words are never given up so, or they could be saved after they had come back to their field. */
const TYPED = ["say", "write"];
/** Done twice in a row, these could only fail, so the repeat is the other half of a double click. */
const ONCE = ["accept", "cancel", "sail", "pick_up"];
/** More than this are pending only if nothing is being answered, and then more would not help. */
const MAX_PENDING = 24;
const MAX_KEPT = MAX_PENDING + 8;
const SHOWN_MS = { saved: 3000, undone: 8000, unknown: 20_000, news: 12_000 };

/** It has never left this tab, so it cannot have been saved. */
type Unsent = "unsent";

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
  private last?: { asked: string; attempt: Attempt; isSaved: Promise<boolean> };
  /** One for each action that is under way, with its type. */
  private readonly retries = new Map<AbortController, string>();

  constructor(
    private readonly client: Client,
    private readonly changed: () => void,
    private readonly describe: (action: Action) => string,
  ) {
    client.on("event", ({ action }) => this.stopAwaiting((attempt) => action !== null && attempt.id === action));
    client.on("view", () => this.stopAwaiting((attempt) => attempt.state === "saved"));
    client.on("change", () => this.whyBarred && this.retries.forEach((_, it) => it.abort()));
  }

  awaited<Type extends Flat<Action>["type"]>(type: Type): Extract<Flat<Action>, { type: Type }>[] {
    const actions = this.all.filter((attempt) => attempt.awaited && attempt.action?.type === type);
    return actions.map(({ action }) => action as Extract<Flat<Action>, { type: Type }>);
  }

  get isSendingWords(): boolean {
    return [...this.retries.values()].some((type) => TYPED.includes(type));
  }

  /** What is carried, and that no pending action has a claim on. */
  freeItems() {
    const spent = this.all.flatMap((attempt) => (attempt.awaited ? attempt.spends : []));
    return (this.client.sight.scene?.satchel.items ?? []).filter(({ id }) => !spent.includes(id));
  }

  /** Says whether it was saved. */
  async act(asked: Action): Promise<boolean> {
    const [action, json, { last }] = [flat(asked), JSON.stringify(asked), this];
    if (ONCE.includes(action.type) && last?.asked === json && this.stands(last.attempt)) return last.isSaved;
    // These come in runs, of which only the latest is worth a line.
    if (action.type === "walk" || action.type === "sculpt")
      this.all = this.all.filter((old) => old.action?.type !== action.type || old.state === "pending");
    const words = this.describe(asked);
    const attempt = TYPED.includes(action.type) ? this.persist(words, "The island") : this.begin(words);
    Object.assign(attempt, { action, awaited: true, spends: this.cost(action) });
    this.last = { asked: json, attempt, isSaved: this.carryOut(asked, attempt) };
    return this.last.isSaved;
  }

  private stands(attempt: Attempt): boolean {
    return this.all.includes(attempt) && (attempt.state === "pending" || attempt.state === "saved");
  }

  private async carryOut(asked: Action, attempt: Attempt): Promise<boolean> {
    const began = performance.now();
    const outcome = await this.send(asked, (id) => void (attempt.id = id));
    const { cell, version } = this.client.sight.scene!;
    const saved = outcome !== "unsent" && isSaved(outcome) && outcome.saved;
    attempt.awaited &&= saved && saved.cell === cell && saved.version > version;
    if (saved) this.end(attempt, "saved", `${Math.round(performance.now() - began)} ms`);
    else this.fail(attempt, outcome);
    return Boolean(saved);
  }

  private async send(asked: Action, onId: (id: ActionId) => void): Promise<Outcome | Unsent> {
    if (this.whyBarred || this.whyStopped) return "unsent";
    if (this.retries.size >= MAX_PENDING) return { refused: { why: "overloaded" } };
    const [{ type }, scene, retry] = [flat(asked), this.client.sight.scene!, new AbortController()];
    // A click on this island must not be done to the next. In a sandbox one crossing may be asked for upon another.
    const anywhere = ["say", "craft", "rename", "sail", ...(scene.view.sandbox ? ["cross"] : [])];
    const cell = anywhere.includes(type) ? undefined : scene.cell;
    const patienceMs = TYPED.includes(type) ? Infinity : PATIENCE_MS;
    this.retries.set(retry, type);
    // A client sends all that waits as soon as it is connected.
    let isSent = this.client.connected;
    const stopWatching = this.client.on("change", () => (isSent ||= this.client.connected));
    const outcome = await this.client.act(asked, { patienceMs, cell, onId, signal: retry.signal });
    stopWatching();
    this.retries.delete(retry);
    return outcome === "unknown" && !isSent ? "unsent" : outcome;
  }

  /** Why this tab will send nothing more. */
  get whyStopped(): string | undefined {
    if (hasMovedOn) return "this tab is in the old world";
    if (this.client.trouble) return "this tab has stopped";
  }

  get whyBarred(): string | undefined {
    const { waiting } = this.client.sight;
    if (!waiting || typeof waiting === "string" || !("not_admitted" in waiting)) return;
    const { state } = waiting.not_admitted.admission;
    if (state === "banned") return "you are banned from this world";
    if (state === "unapproved") return "a moderator has yet to approve of you";
    if (state === "expelled" || state === "rejected")
      return "you have no place in this world. Only another invite lets you in";
  }

  /** Lists what is tried until `who` answers. That may take days, and the list is for the last few minutes. */
  persist(words: string, who: string): Attempt {
    const [attempt, why] = [this.begin(words), `${who} is not answering. This page keeps trying.`];
    setTimeout(() => attempt.state === "pending" && this.end(attempt, "unknown", why), PATIENCE_MS);
    return attempt;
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

  fail(attempt: Attempt, outcome: Outcome | Unsent): void {
    const { whyBarred, whyStopped = "this tab had no connection" } = this;
    if (outcome === "unsent")
      return this.end(attempt, "undone", sentence(whyBarred ?? `not sent, since ${whyStopped}`));
    if (outcome !== "unknown") return this.end(attempt, "undone", sentence(whyBarred ?? explain(outcome)));
    const why = whyBarred ? `${whyBarred}. This may have been saved before that` : explain(outcome);
    this.end(attempt, "unknown", sentence(why));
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
