/** The player's friends and their letters. The mailbox is in the world; only what has been read is kept on this machine. */

import { type CellId, explain, type Letter, type PeerId, type PenFriend, stalenesses } from "@driftmoor/client";
import { hasMovedOn, preferences } from "../tab";
import { PATIENCE_MS } from "./attempts";
import type { Game } from "./game";
import { sentence } from "./names";
import { MAILBOX_LAG_MS, Outbox, type Outgoing, typed } from "./outbox";
import { meet, nameOf, type Person } from "./people";
import { isPlayerPresent } from "./presence";
import { evenWhileHidden } from "./timer";

const [CHECK_EVERY_MS, WHILE_OPEN_MS] = [12_000, 2000];

export const homeOf = ({ received }: PenFriend): CellId | null => received.at(-1)?.home ?? null;

/** As a card's `festival`, it makes that an update, which befriends nobody. See `Letter` in `crates/rules/src/mail.rs`. */
const UPDATE = 0;
/** This makes it the answer to a card, which brings back no friend who was forgotten meanwhile. */
const ANSWER = 1;

/** Before rules 19, a mailbox files the update of a friend who was forgotten. */
const isFriend = ({ sent, received }: PenFriend) =>
  sent.length > 0 || received.some(({ text, festival }) => text || festival !== UPDATE);

/** The field of the drafts in which a letter to that friend is written. */
export const letterTo = (friend: PeerId) => `letter ${friend}`;

export class Mail {
  /** Why the mailbox may be far behind, if it may. It always is by a moment, since it is read from afar. */
  trouble: string | null = null;
  /** As it was last read. */
  mailbox: PenFriend[] | null = null;
  private readonly outbox: Outbox;
  private checked = -Infinity;
  private busy = false;
  /** The home that each friend was last sent a card about, so that one which fails is not sent for ever. */
  private readonly told = new Map<PeerId, CellId | null>();
  /** Refused letters whose words are back in the drafts, perhaps in other tabs too, and what ends each one's stay. */
  private readonly returned = new Map<Outgoing, () => void>();

  constructor(private readonly game: Game) {
    this.outbox = new Outbox(game.client, game.player);
    void this.outbox.restore().then((left) => {
      for (const outgoing of this.outbox.refused()) {
        this.giveBack(outgoing);
        game.attempts.tell(`A letter to ${nameOf(outgoing.friend)} was refused`, "Open Friends to send it again.");
      }
      left.forEach((outgoing) => this.send(outgoing));
    });
    preferences.onNews(() => {
      this.takeBackWhatIsDone();
      game.changed();
    });
    evenWhileHidden(() => this.check(), 500);
  }

  /** The mailbox, with the letters that are still on their way to it. */
  get friends(): PenFriend[] {
    const friends = new Map(this.mailbox?.map((it) => [it.player, it]));
    for (const { friend, letter } of this.outbox.all) {
      const known = friends.get(friend.player) ?? { ...friend, received: [], sent: [] };
      if (!known.sent.some(({ sent, text }) => sent === letter.sent && text === letter.text))
        friends.set(friend.player, { ...known, sent: [...known.sent, letter] });
    }
    return [...friends.values()]
      .filter(isFriend)
      .filter(this.game.moderation.hears)
      .map((friend) => this.game.asNamedHere(friend));
  }

  /** How far a letter has got, and whether what is left to do would outlast this tab. */
  progressOf(letter: Letter): { stage: Outgoing["stage"]; isKept: boolean } {
    const outgoing = this.outbox.all.find((it) => it.letter === letter);
    return { stage: outgoing?.stage ?? "saved", isKept: !outgoing || this.outbox.isKept(outgoing) };
  }

  get hasUnkeptLetters(): boolean {
    return this.outbox.all.some((it) => typed(it) && it.stage === "sending" && !this.outbox.isKept(it));
  }

  /** A new friend counts as one letter, though they have only sent a card. */
  unread({ player, received, ids }: PenFriend): number {
    const read = this.idsRead(player);
    const letters = received.filter(({ sent, text }, at) => text && !read?.includes(ids?.[at] ?? sent)).length;
    return letters || Number(!read && received.length > 0);
  }

  /** Each letter's own, and not only the latest, since a friend's clock may have been set back. */
  private idsRead(friend: PeerId): number[] | undefined {
    return preferences.get(`read ${this.game.player} ${friend}`)?.split(",").filter(Boolean).map(Number);
  }

  /** Only these may be pushed out by newer letters. A date that a number cannot hold would spoil the whole request. */
  private get shown(): [PeerId, number][] {
    const dates = (friend: PeerId) => this.idsRead(friend)?.filter(Number.isSafeInteger) ?? [];
    return (this.mailbox ?? []).flatMap(({ player }) => dates(player).map((sent): [PeerId, number] => [player, sent]));
  }

  /** A window may be left open for days, and a letter that counts as read can be pushed out. */
  markRead({ player, received, ids }: PenFriend): void {
    if (!isPlayerPresent()) return;
    preferences.set(`read ${this.game.player} ${player}`, (ids ?? received.map(({ sent }) => sent)).join());
  }

  /** With no text it is a calling card, which makes the two friends. */
  write(friend: Person, text = "", festival: CellId | null = null): void {
    // A refused letter goes again as the very same, so a mailbox files it once however many tabs send it.
    const again = [...this.returned.keys()].find((it) => it.friend.player === friend.player && typed(it) === text);
    if (again) this.returned.get(again)!();
    const same = again?.isTooOld ? undefined : again;
    const letter: Letter = same?.letter ?? { sent: Date.now(), text, home: this.homeToTell(), festival };
    this.told.set(friend.player, letter.home);
    const outgoing = this.outbox.add(friend, this.game.lastName || "A drifter", letter, same?.nonce);
    // The words come back once the form has emptied its field.
    const { attempts, client } = this.game;
    if (typed(outgoing) && (attempts.whyBarred || client.trouble)) queueMicrotask(() => this.refuse(outgoing));
    else void this.send(outgoing);
  }

  /** Tells a friend the player's name and home, unless they have forgotten the player. */
  update(friend: PenFriend): void {
    // It takes the place of a card that they may not have seen yet.
    this.write(friend, "", friend.received.length ? UPDATE : null);
  }

  async forget(friend: PeerId): Promise<void> {
    const { attempts } = this.game;
    const attempt = attempts.persist(this.game.describe({ forget: { friend } }), "A mailbox");
    const posted = attempts.whyStopped ? "unsent" : await this.outbox.forget(friend, PATIENCE_MS);
    if (posted !== "posted") return attempts.fail(attempt, posted);
    attempts.end(attempt, "saved");
    // Until the mailbox shows that they are gone, they must not be taken for somebody new.
    setTimeout(() => this.told.delete(friend), MAILBOX_LAG_MS);
    this.checked = -Infinity;
  }

  /** A letter is saved only once the writer's copy is. */
  private async send(outgoing: Outgoing): Promise<void> {
    const [{ attempts }, { friend, name, letter }] = [this.game, outgoing];
    const attempt = attempts.persist(this.game.describe({ letter: { name, letter } }), "A mailbox");
    const delivery = outgoing.stage === "sending" ? await this.outbox.advance(outgoing) : "posted";
    if (delivery === "unknown" && hasMovedOn) return attempts.end(attempt, "unknown", "Look for it in the successor.");
    // It stays in the outbox. If its words came back too, they would be sent twice.
    if (delivery === "unknown" && this.game.client.trouble)
      return attempts.end(attempt, "unknown", "This tab has stopped. Friends shows what becomes of it.");
    if (delivery !== "posted") {
      this.giveBack(outgoing);
      return attempts.fail(attempt, delivery);
    }
    const copy = await this.outbox.advance(outgoing);
    this.checked = -Infinity;
    if (copy === "posted") return attempts.end(attempt, "saved");
    attempt.words = "Keep your copy";
    const why = `${nameOf(friend)} has it. As for your own mailbox: ${explain(copy)}.`;
    attempts.end(attempt, copy === "unknown" ? "unknown" : "undone", why);
  }

  private refuse(outgoing: Outgoing): void {
    const [{ attempts }, { name, letter }] = [this.game, outgoing];
    this.outbox.refuse(outgoing);
    this.giveBack(outgoing);
    const attempt = attempts.begin(this.game.describe({ letter: { name, letter } }));
    attempts.fail(attempt, "unsent");
  }

  private giveBack(outgoing: Outgoing): void {
    if (!typed(outgoing) || [...this.returned.keys()].some(({ nonce }) => nonce === outgoing.nonce)) return;
    const onDone = () => void (this.returned.delete(outgoing) && this.outbox.discard(outgoing));
    this.returned.set(outgoing, onDone);
    this.game.drafts.giveBack(letterTo(outgoing.friend.player), typed(outgoing), onDone);
  }

  /** Another tab may have sent a refused letter again, or thrown it away. */
  private takeBackWhatIsDone(): void {
    for (const [outgoing, onDone] of this.returned) {
      if (!outgoing.isShelved || this.outbox.isRefused(outgoing)) continue;
      this.returned.delete(outgoing);
      this.game.drafts.takeBack(letterTo(outgoing.friend.player), typed(outgoing), onDone);
    }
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
    if (hasMovedOn) this.trouble = "This is your mailbox in the old world.";
    if (this.busy || !game.client.connected || performance.now() - this.checked < every) return;
    [this.busy, this.checked] = [true, performance.now()];
    try {
      const { friends, stale } = await game.client.mailbox(this.shown);
      this.mailbox = friends;
      friends.forEach(meet);
      this.trouble = stale === "no_majority" ? sentence(stalenesses[stale]) : null;
    } catch (error) {
      this.trouble = `This page keeps trying to read your mailbox: ${(error as Error).message}`;
    }
    this.busy = false;
    game.changed();
    // An old scene may not know where the player lives now.
    if (!game.client.sight.waiting && !game.scene.stale) this.sendCards();
  }

  /** Every friend learns where the player lives: when that changes, and in answer to befriending. */
  private sendCards(): void {
    const { home } = this.game.scene.satchel;
    for (const friend of this.friends) {
      const last = friend.sent.at(-1);
      if (last?.home === home || this.told.get(friend.player) === home) continue;
      if (!last) this.game.attempts.tell(`${nameOf(friend)} has befriended you`, "Open Friends to write to them.");
      if (last) this.update(friend);
      else this.write(friend, "", ANSWER);
    }
  }
}
