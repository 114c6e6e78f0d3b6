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
  type OfferId,
  type PeerId,
  pick,
  recipeFor,
  type Slot,
} from "@driftmoor/client";
import { describe, designInfo, sentence } from "./names";

/** Through an outage an action is retried for this long, and only then is it given up as unknown. */
const PATIENCE_MS = 120_000;
/** More than this are pending only if nothing is being answered, and then more would not help. */
const MAX_PENDING = 24;
const MAX_KEPT = MAX_PENDING + 8;
const SHOWN_MS = { saved: 3000, undone: 8000, unknown: 20_000 };

export interface Attempt {
  key: number;
  id: ActionId | null;
  action: Flat<Action>;
  words: string;
  state: "pending" | "saved" | "undone" | "unknown";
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
  ) {
    client.on("event", ({ action }) => this.stopAwaiting((attempt) => action !== null && attempt.id === action));
    client.on("view", () => this.stopAwaiting((attempt) => attempt.state === "saved"));
  }

  awaited<Type extends Flat<Action>["type"]>(type: Type): Extract<Flat<Action>, { type: Type }>[] {
    const actions = this.all.filter((attempt) => attempt.awaited && attempt.action.type === type);
    return actions.map(({ action }) => action as Extract<Flat<Action>, { type: Type }>);
  }

  /** What is carried, and that no pending action has a claim on. */
  freeItems() {
    const spent = this.all.flatMap((attempt) => (attempt.awaited ? attempt.spends : []));
    return (this.client.sight.scene?.satchel.items ?? []).filter(({ id }) => !spent.includes(id));
  }

  /** Says whether it was saved. With `to`, it is posted to that player, and not done here. */
  async act(action: Action, to?: PeerId): Promise<boolean> {
    const { hello, sight } = this.client;
    if (!hello || !sight.scene) return false;
    const words = describe(action, sight.scene, hello.world);
    const attempt: Attempt = {
      key: this.count++,
      id: null,
      action: flat(action),
      words,
      state: "pending",
      note: "",
      awaited: true,
      spends: this.cost(flat(action)),
    };
    const crowded = this.all.filter(({ state }) => state === "pending").length >= MAX_PENDING;
    // These come in runs, of which only the latest is worth a line.
    const runs = "walk" in action || "sculpt" in action;
    const replaced = (old: Attempt) => runs && old.action.type === attempt.action.type && old.state !== "pending";
    this.all = [...this.all.filter((old) => !replaced(old)), attempt];
    if (this.all.length > MAX_KEPT)
      this.all.splice(
        this.all.findIndex(({ state }) => state !== "pending"),
        1,
      );
    this.changed();

    const began = performance.now();
    // A click on this island must not be done to the next.
    const cell = ["say", "craft", "rename", "cross", "sail"].includes(attempt.action.type)
      ? undefined
      : sight.scene.cell;
    const options = { patienceMs: PATIENCE_MS, cell, onId: (id: ActionId) => void (attempt.id = id) };
    const outcome = crowded ? { refused: { why: "overloaded" as const } } : await this.send(action, to, options);
    const state = isSaved(outcome) ? "saved" : outcome === "unknown" ? "unknown" : "undone";
    attempt.state = state;
    if (state === "undone") this.onUndone();
    attempt.note = isSaved(outcome) ? `${Math.round(performance.now() - began)} ms` : sentence(explain(outcome));
    const { waiting } = this.client.sight;
    if (state === "undone" && waiting && typeof waiting !== "string" && "not_admitted" in waiting)
      attempt.note = "You have no place in this world. Only another invite lets you in.";
    attempt.awaited &&=
      isSaved(outcome) && outcome.saved.cell === sight.scene.cell && outcome.saved.version > sight.scene.version;
    this.changed();
    this.forget(attempt, SHOWN_MS[state]);
    return isSaved(outcome);
  }

  /** The one change to a satchel that somebody else brings about. It is listed as if the player had asked for it. */
  offerTaken(by: string, from: Slot, offer: OfferId): void {
    const [action, words] = [flat({ accept: { from, offer } }), `${by} took your offer`];
    const news: Attempt = {
      key: this.count++,
      id: null,
      action,
      words,
      state: "saved",
      note: "",
      awaited: false,
      spends: [],
    };
    this.all.push(news);
    this.forget(news, SHOWN_MS.undone);
  }

  private async send(action: Action, to: PeerId | undefined, options: Parameters<Client["act"]>[1]) {
    if (!to) return this.client.act(action, options);
    const posted = await this.client.post(to, action, options);
    // No event will tell of it.
    return posted === "posted" ? { saved: { cell: -1, version: 0 } } : posted;
  }

  private forget(attempt: Attempt, afterMs: number): void {
    setTimeout(() => {
      this.all = this.all.filter((kept) => kept !== attempt);
      this.changed();
    }, afterMs);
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
