/** The player's friends and their letters. The mailbox is in the world; only what has been read is kept in the browser. */

import { type CellId, drawNonce, type Letter, type PeerId, type PenFriend, stalenesses } from "@driftmoor/client";
import type { Game } from "./game";
import { sentence } from "./names";

const [CHECK_EVERY_MS, WHILE_OPEN_MS] = [12_000, 2000];

export const homeOf = ({ received }: PenFriend): CellId | null => received.at(-1)?.home ?? null;

export class Mail {
  friends: PenFriend[] = [];
  /** Why `friends` may be out of date. A mailbox is seen from afar, so there always is a reason. */
  staleness = "Your mailbox has not answered yet.";
  private checked = -Infinity;
  private busy = false;
  /** The home that each friend was last sent a card about, so that one which fails is not sent for ever. */
  private readonly told = new Map<PeerId, CellId | null>();

  constructor(private readonly game: Game) {
    setInterval(() => this.check(), 500);
  }

  unread({ player, received }: PenFriend): number {
    // By their own dates and not by the latest, since a friend's clock may have been set back.
    const read = localStorage.getItem(`read ${this.game.player} ${player}`)?.split(",") ?? [];
    return received.filter(({ sent, text }) => text && !read.includes(`${sent}`)).length;
  }

  markRead({ player, received }: PenFriend): void {
    localStorage.setItem(`read ${this.game.player} ${player}`, received.map(({ sent }) => sent).join());
  }

  /** With no text it is a calling card, which makes the two friends. Says whether it was saved. */
  async write(friend: { player: PeerId; name: string }, text = "", festival: CellId | null = null): Promise<boolean> {
    const { game } = this;
    const letter: Letter = { sent: Date.now(), text, home: this.homeToTell(), festival };
    this.told.set(friend.player, letter.home);
    const [name, nonce] = [game.name || "A drifter", drawNonce()];
    if (!(await game.attempts.act({ letter: { name, letter, nonce } }, friend.player))) return false;
    await game.client.post(game.player, { keep_copy: { friend: friend.player, name: friend.name, letter, nonce } });
    this.checked = -Infinity;
    return true;
  }

  async forget(friend: PeerId): Promise<void> {
    await this.game.attempts.act({ forget: { friend } }, this.game.player);
    this.checked = -Infinity;
  }

  /** A stale scene may be from before the key moved, and friends may have been told of another home since. */
  private homeToTell(): CellId | null {
    const { stale, satchel } = this.game.scene;
    const [latest] = this.friends.flatMap(({ sent }) => sent.slice(-1)).sort((a, b) => b.sent - a.sent);
    return stale && latest ? latest.home : satchel.home;
  }

  private async check(): Promise<void> {
    const { game } = this;
    const every = game.panel?.name === "friends" || game.panel?.name === "map" ? WHILE_OPEN_MS : CHECK_EVERY_MS;
    if (this.busy || !game.client.connected || performance.now() - this.checked < every) return;
    [this.busy, this.checked] = [true, performance.now()];
    try {
      const { friends, stale } = await game.client.peek();
      this.friends = friends;
      this.staleness = stale === "no_majority" ? sentence(stalenesses[stale]) : "The newest letters may be missing.";
    } catch (error) {
      this.staleness = `This page keeps trying to read your mailbox: ${(error as Error).message}`;
    }
    this.busy = false;
    game.changed();
    // Those to whom the player has written learn where the player lives now, which an old scene may not know.
    if (game.client.sight.waiting || game.scene.stale) return;
    const { home } = game.scene.satchel;
    for (const friend of this.friends) {
      const last = friend.sent.at(-1);
      if (last && last.home !== home && this.told.get(friend.player) !== home) this.write(friend);
    }
  }
}
