/**
 * Letters on their way.
 *
 * A letter is posted twice: to the friend's mailbox, and then as a copy to the writer's. Those are in two cells, and either
 * may be frozen for days. So a letter is kept, across reloads and restarts, until both have answered. Its nonce makes repeats harmless.
 * Each is a preference of its own, which the peer carries on with once no tab sees to it (`crates/node/src/http/outbox.rs`).
 * One that is refused is kept under another name, until its writer has dealt with it.
 */

import { type Action, type Client, drawNonce, type Letter, type PeerId, type Posted } from "@driftmoor/client";
import { hasMovedOn, preferences } from "../tab";
import type { Person } from "./people";

export interface Outgoing {
  friend: Person;
  /** The writer's. */
  name: string;
  letter: Letter;
  nonce: number;
  /** Once it is `delivered`, only the copy is left to save. */
  stage: "sending" | "delivered" | "saved";
  /** It has been refused, and kept for its writer. */
  isShelved?: boolean;
  /** It was refused for its date, so only a new letter can take its place. */
  isTooOld?: boolean;
}

/** A mailbox is read from afar, so it shows what is saved a little late. */
export const MAILBOX_LAG_MS = 10_000;

/** The words that the player wrote, which a card or a festival's invitation lacks. */
export const typed = ({ letter }: Outgoing): string => (letter.festival === null ? letter.text : "");

type Shelf = "post" | "refused";

export class Outbox {
  /** Those that this tab sees to. */
  private letters: Outgoing[] = [];
  /** Those on the peer's disk, whoever sees to them. */
  private waiting: Outgoing[] = [];
  /** The last post to each mailbox. The next waits for it, so that they arrive in order. */
  private readonly queues = new Map<PeerId, Promise<unknown>>();
  private readonly retries = new WeakMap<Outgoing, AbortController>();

  constructor(
    private readonly client: Client,
    private readonly player: PeerId,
  ) {
    const note = () => {
      this.waiting = this.stored("post");
      const givenUp = preferences.get(`given up ${player}`)?.split(",").map(Number);
      for (const outgoing of this.letters) if (givenUp?.includes(outgoing.nonce)) this.drop(outgoing);
    };
    preferences.onNews(note);
    note();
  }

  get all(): Outgoing[] {
    const own = new Set(this.letters.map(({ nonce }) => nonce));
    const others = this.waiting.filter((it) => !own.has(it.nonce) && preferences.get(this.preference(it)));
    return [...others, ...this.letters];
  }

  /** Takes over the letters that an earlier page left unsaved. */
  async restore(): Promise<Outgoing[]> {
    await preferences.loaded;
    // An earlier release kept them all in one preference.
    const list = `outbox ${this.player}`;
    const listed: Outgoing[] = JSON.parse(preferences.saved()[list] ?? "[]");
    const left: Outgoing[] = [...listed, ...this.stored("post")];
    this.letters.unshift(...left);
    listed.forEach((outgoing) => this.store(outgoing));
    left.forEach((outgoing) => preferences.claim(this.preference(outgoing)));
    preferences.set(list, null);
    return left;
  }

  refused(): Outgoing[] {
    return this.stored("refused").map((outgoing) => ({ ...outgoing, isShelved: true }));
  }

  /** Whether no tab has dealt with it yet. */
  isRefused(outgoing: Outgoing): boolean {
    return preferences.get(this.preference(outgoing, "refused")) !== undefined;
  }

  discard(refused: Outgoing): void {
    preferences.set(this.preference(refused, "refused"), null);
  }

  add({ player, name: theirs }: Person, name: string, letter: Letter, nonce = drawNonce()): Outgoing {
    const outgoing: Outgoing = { friend: { player, name: theirs }, name, letter, nonce, stage: "sending" };
    this.letters.push(outgoing);
    this.store(outgoing);
    return outgoing;
  }

  /** Takes a letter to its next stage, however long that takes. One that is refused is dropped. */
  async advance(outgoing: Outgoing): Promise<Posted> {
    const { stage } = outgoing;
    const { to, action } = this.postsLeft(outgoing)[0]!;
    const posted = await this.enqueue(to, async () => {
      const retry = new AbortController();
      this.retries.set(outgoing, retry);
      let posted: Posted = "unknown";
      while (posted === "unknown" && this.letters.includes(outgoing) && !this.client.trouble && !hasMovedOn)
        posted = await this.client.post(to, action, { signal: retry.signal });
      return posted;
    });
    if (posted === "posted") {
      outgoing.stage = stage === "sending" ? "delivered" : "saved";
      this.store(outgoing);
      if (outgoing.stage === "saved") setTimeout(() => this.drop(outgoing), MAILBOX_LAG_MS);
    } else if (posted !== "unknown") {
      outgoing.isTooOld = "against_rules" in posted && posted.against_rules.why === "letter_too_old";
      this.refuse(outgoing);
    }
    return posted;
  }

  refuse(outgoing: Outgoing): void {
    outgoing.isShelved = outgoing.stage === "sending" && typed(outgoing) !== "";
    if (outgoing.isShelved) preferences.set(this.preference(outgoing, "refused"), JSON.stringify(outgoing));
    this.drop(outgoing);
  }

  /** Gives up what is on its way to that friend too, since a late copy would bring them back. */
  forget(friend: PeerId, patienceMs: number): Promise<Posted> {
    const theirs = this.all.filter((it) => it.friend.player === friend);
    // Another tab may be sending them, and cannot tell one that was given up from one that was saved.
    if (theirs.length) preferences.set(`given up ${this.player}`, theirs.map(({ nonce }) => nonce).join());
    theirs.forEach((outgoing) => this.drop(outgoing));
    for (const outgoing of this.refused()) if (outgoing.friend.player === friend) this.discard(outgoing);
    return this.enqueue(this.player, () => this.client.post(this.player, { forget: { friend } }, { patienceMs }));
  }

  private enqueue(to: PeerId, post: () => Promise<Posted>): Promise<Posted> {
    const posted = (this.queues.get(to) ?? Promise.resolve()).then(post);
    this.queues.set(to, posted);
    return posted;
  }

  private drop(outgoing: Outgoing): void {
    this.letters = this.letters.filter((it) => it !== outgoing);
    this.retries.get(outgoing)?.abort();
    this.store(outgoing);
  }

  /** Whether it would outlast this tab. */
  isKept(outgoing: Outgoing): boolean {
    return this.preference(outgoing) in preferences.saved();
  }

  private postsLeft({ friend, name, letter, nonce, stage }: Outgoing): { to: PeerId; action: Action }[] {
    const copy = {
      to: this.player,
      action: { keep_copy: { friend: friend.player, name: friend.name, letter, nonce } },
    };
    return stage === "sending" ? [{ to: friend.player, action: { letter: { name, letter, nonce } } }, copy] : [copy];
  }

  /** These names sort as the letters were written. */
  private preference({ letter, nonce }: Outgoing, shelf: Shelf = "post"): string {
    return `${shelf} ${this.player} ${letter.sent} ${nonce}`;
  }

  private stored(shelf: Shelf): Outgoing[] {
    const saved = preferences.saved();
    const names = Object.keys(saved).filter((name) => name.startsWith(`${shelf} ${this.player} `));
    return names.sort().map((name) => JSON.parse(saved[name]!));
  }

  private store(outgoing: Outgoing): void {
    const isOpen = this.letters.includes(outgoing) && outgoing.stage !== "saved";
    const record = { ...outgoing, posts: this.postsLeft(outgoing) };
    preferences.set(this.preference(outgoing), isOpen ? JSON.stringify(record) : null);
  }
}
