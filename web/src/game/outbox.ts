/**
 * Letters on their way.
 *
 * A letter is posted twice: to the friend's mailbox, and then as a copy to the writer's. Those are in two cells, and either
 * may be frozen for days. So a letter is kept, across reloads and restarts, until both have answered. Its nonce makes repeats harmless.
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
    const left = this.stored();
    this.letters.unshift(...left);
    return left;
  }

  add({ player, name: theirs }: Person, name: string, letter: Letter): Outgoing {
    const outgoing: Outgoing = { friend: { player, name: theirs }, name, letter, nonce: drawNonce(), stage: "sending" };
    this.letters.push(outgoing);
    void this.store(outgoing);
    return outgoing;
  }

  /** Takes a letter to its next stage, however long that takes. One that is refused is dropped. */
  async advance(outgoing: Outgoing): Promise<Posted> {
    const { friend, name, letter, nonce, stage } = outgoing;
    const [to, action]: [PeerId, Action] =
      stage === "sending"
        ? [friend.player, { letter: { name, letter, nonce } }]
        : [this.player, { keep_copy: { friend: friend.player, name: friend.name, letter, nonce } }];
    const posted = await this.enqueue(to, async () => {
      let posted: Posted = "unknown";
      while (posted === "unknown" && this.letters.includes(outgoing) && !this.client.trouble)
        posted = await this.client.post(to, action);
      return posted;
    });
    if (posted === "posted") {
      outgoing.stage = stage === "sending" ? "delivered" : "saved";
      void this.store(outgoing);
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
    void this.store(outgoing);
  }

  private get preference(): string {
    return `outbox ${this.player}`;
  }

  private stored(): Outgoing[] {
    return JSON.parse(preferences.get(this.preference) ?? "[]");
  }

  /** Changes only that letter's record, since another tab may have letters of its own. */
  private async store(outgoing: Outgoing): Promise<void> {
    await preferences.loaded;
    const records = new Map(this.stored().map((it) => [it.nonce, it]));
    if (this.letters.includes(outgoing) && outgoing.stage !== "saved") records.set(outgoing.nonce, outgoing);
    else records.delete(outgoing.nonce);
    preferences.set(this.preference, JSON.stringify([...records.values()]));
  }
}
