/**
 * Letters on their way.
 *
 * A letter is posted twice: to the friend's mailbox, and then as a copy to the writer's. Those are in two cells, and either
 * may be frozen for days. So a letter is kept, across reloads and restarts, until both have answered. Its nonce makes repeats harmless.
 * Each is a preference of its own, which the peer carries on with while no tab is open (`crates/node/src/http/outbox.rs`).
 */

import { type Action, type Client, drawNonce, type Letter, type PeerId, type Posted } from "@driftmoor/client";
import { preferences } from "../tab";
import type { Person } from "./people";

export interface Outgoing {
  friend: Person;
  /** The writer's. */
  name: string;
  letter: Letter;
  nonce: number;
  /** Once it is `delivered`, only the copy is left to save. */
  stage: "sending" | "delivered" | "saved";
}

/** A mailbox is read from afar, so it shows what is saved a little late. */
export const MAILBOX_LAG_MS = 10_000;

export class Outbox {
  letters: Outgoing[] = [];
  /** The last post to each mailbox. The next waits for it, so that they arrive in order. */
  private readonly queues = new Map<PeerId, Promise<unknown>>();

  constructor(
    private readonly client: Client,
    private readonly player: PeerId,
  ) {}

  /** Takes over the letters that an earlier page left unsaved. */
  async restore(): Promise<Outgoing[]> {
    await preferences.loaded;
    const saved = preferences.saved();
    const names = Object.keys(saved).filter((name) => name.startsWith(`post ${this.player} `));
    // An earlier release kept them all in one preference.
    const list = `outbox ${this.player}`;
    const listed: Outgoing[] = JSON.parse(saved[list] ?? "[]");
    const left: Outgoing[] = [...listed, ...names.sort().map((name) => JSON.parse(saved[name]!))];
    this.letters.unshift(...left);
    listed.forEach((outgoing) => this.store(outgoing));
    preferences.set(list, null);
    return left;
  }

  add({ player, name: theirs }: Person, name: string, letter: Letter): Outgoing {
    const outgoing: Outgoing = { friend: { player, name: theirs }, name, letter, nonce: drawNonce(), stage: "sending" };
    this.letters.push(outgoing);
    this.store(outgoing);
    return outgoing;
  }

  /** Takes a letter to its next stage, however long that takes. One that is refused is dropped. */
  async advance(outgoing: Outgoing): Promise<Posted> {
    const { stage } = outgoing;
    const { to, action } = this.postsLeft(outgoing)[0]!;
    const posted = await this.enqueue(to, async () => {
      let posted: Posted = "unknown";
      while (posted === "unknown" && this.letters.includes(outgoing) && !this.client.trouble)
        posted = await this.client.post(to, action);
      return posted;
    });
    if (posted === "posted") {
      outgoing.stage = stage === "sending" ? "delivered" : "saved";
      this.store(outgoing);
      if (outgoing.stage === "saved") setTimeout(() => this.drop(outgoing), MAILBOX_LAG_MS);
    } else if (posted !== "unknown") {
      this.drop(outgoing);
    }
    return posted;
  }

  /** Gives up what is on its way to that friend too, since a late copy would bring them back. */
  forget(friend: PeerId, patienceMs: number): Promise<Posted> {
    for (const outgoing of this.letters) if (outgoing.friend.player === friend) this.drop(outgoing);
    return this.enqueue(this.player, () => this.client.post(this.player, { forget: { friend } }, { patienceMs }));
  }

  private enqueue(to: PeerId, post: () => Promise<Posted>): Promise<Posted> {
    const posted = (this.queues.get(to) ?? Promise.resolve()).then(post);
    this.queues.set(to, posted);
    return posted;
  }

  private drop(outgoing: Outgoing): void {
    this.letters = this.letters.filter((it) => it !== outgoing);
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
  private preference({ letter, nonce }: Outgoing): string {
    return `post ${this.player} ${letter.sent} ${nonce}`;
  }

  private store(outgoing: Outgoing): void {
    const isOpen = this.letters.includes(outgoing) && outgoing.stage !== "saved";
    const record = { ...outgoing, posts: this.postsLeft(outgoing) };
    preferences.set(this.preference(outgoing), isOpen ? JSON.stringify(record) : null);
  }
}
