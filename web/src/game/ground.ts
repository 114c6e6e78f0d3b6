/**
 * The shaped ground of the player's island, as far as it has come. Patches are read from the avatar outwards, and nothing
 * waits for them.
 */

import {
  applyDab,
  type Brush,
  cornerOf,
  type Event,
  type Flat,
  flat,
  fromData,
  isLand,
  isSaved,
  limits,
  type Patch,
  PATCH_BYTES,
  type PatchId,
  type Spot,
  toData,
  unsettled,
} from "@driftmoor/client";
import type { Game } from "./game";

/** Enough to fill the line from several hosts, and few enough that the nearest come first. */
const READS_AT_ONCE = 6;
/** Patches that need not be read again on coming back: about six islands, or 12 MB. */
const MAX_KEPT = 1000;
/** A stroke is sent in pieces, so that everybody sees it grow. */
const SEND_EVERY_MS = 120;

interface Known {
  hash: string | undefined;
  /** The chunk's contents, and the same with the first `applied` of the patch's dabs. */
  old: Uint8Array;
  grains: Uint8Array;
  applied: number;
  /** Whether the view still named that chunk when it was last looked at. */
  current: boolean;
}

export class Ground {
  /** Patches that look different from when they were last drawn. Whoever draws them empties this. */
  readonly changed = new Set<PatchId>();
  private readonly known = new Map<PatchId, Known>();
  /** Those of islands that were left, by hash, the latest last. */
  private kept = new Map<string, Uint8Array>();
  private readonly reading = new Set<PatchId>();
  private stroke: Spot[] = [];
  private last: Spot | null = null;
  private using: { brush: Brush; size: number } | null = null;
  private settling = false;

  constructor(private readonly game: Game) {
    game.client.on("event", ({ event }) => this.note(flat(event)));
    // What was settled meanwhile may have left the chunk as it was, and then the view has other dabs on it.
    game.client.on("view", () => this.known.forEach((it, patch) => it.applied && this.learn(patch, it.hash, it.old)));
    setInterval(() => this.send(), SEND_EVERY_MS);
  }

  grains(patch: PatchId): Uint8Array | undefined {
    return this.known.get(patch)?.grains;
  }

  /** How many patches have not come yet. */
  get missing(): number {
    return this.game.scene.view.terrain.filter(({ id }) => !this.known.has(id)).length;
  }

  forget(): void {
    for (const [patch, { hash, old }] of this.known) {
      this.changed.add(patch);
      if (hash) this.kept.set(hash, old);
    }
    this.kept = new Map([...this.kept].slice(-MAX_KEPT));
    this.known.clear();
    this.stroke = [];
  }

  /** Catches up with the view. */
  follow(): void {
    const wanted = this.game.scene.view.terrain.filter((patch) => !this.update(patch) && !this.reading.has(patch.id));
    const { x, y } = this.game.here;
    const far = ({ id }: Patch) =>
      Math.hypot(cornerOf(id)[0] - x * limits.GRAINS_A_STEP, cornerOf(id)[1] - y * limits.GRAINS_A_STEP);
    for (const patch of wanted.sort((a, b) => far(a) - far(b)).slice(0, READS_AT_ONCE - this.reading.size))
      this.read(patch);
  }

  /** Adds to the stroke, if the hand has moved far enough. With no spot, the hand is lifted. */
  dab(at: Spot | null, size = 0): void {
    if (at && this.last && Math.hypot(at.x - this.last.x, at.y - this.last.y) < size / 2) return;
    this.last = at;
    if (at && isLand(this.game.scene.view.shape, at)) this.stroke.push(at);
  }

  private send(): void {
    const { sculpting } = this.game;
    if (sculpting) this.using = { ...sculpting };
    while (this.stroke.length && this.using) {
      const sculpt = { ...this.using, spots: this.stroke.splice(0, limits.MAX_DABS) };
      this.game.attempts.act({ sculpt }).then(() => this.settle());
    }
  }

  /** Whoever shapes the ground also keeps it tidy. The player need not know. */
  private async settle(): Promise<void> {
    const { client } = this.game;
    if (this.settling) return;
    this.settling = true;
    for (let patch; (patch = unsettled(this.game.scene.view)) && this.update(patch);) {
      const { hash, old } = this.known.get(patch.id)!;
      const outcome = await client.act({ settle: { patch: patch.id, old: hash ? toData(old) : "" } });
      if (!isSaved(outcome)) break;
      await client.until(({ cell, version }) => cell !== outcome.saved.cell || version >= outcome.saved.version);
    }
    this.settling = false;
  }

  /** Says whether the patch's chunk is at hand. */
  private update({ id, chunk, dabs }: Patch): boolean {
    if (!chunk && (!this.known.has(id) || this.known.get(id)!.hash))
      this.learn(id, undefined, new Uint8Array(PATCH_BYTES));
    const known = this.known.get(id);
    if (!known || !(known.current = known.hash === chunk?.hash)) return false;
    for (; known.applied < dabs.length; known.applied++) {
      applyDab(dabs[known.applied]!, id, known.grains);
      this.changed.add(id);
    }
    return true;
  }

  private learn(patch: PatchId, hash: string | undefined, old: Uint8Array): void {
    this.known.set(patch, { hash, old, grains: old.slice(), applied: 0, current: true });
    this.changed.add(patch);
  }

  private async read({ id, chunk }: Patch): Promise<void> {
    const { cell } = this.game.scene;
    this.reading.add(id);
    const bytes =
      this.kept.get(chunk!.hash) ?? fromData(await this.game.client.read(cell, chunk!.hash).catch(() => ""));
    this.reading.delete(id);
    // After a failure, the next change of the scene asks again.
    if (bytes.length !== PATCH_BYTES || cell !== this.game.scene.cell) return;
    this.learn(id, chunk!.hash, bytes);
    queueMicrotask(() => this.follow());
  }

  /** A patch that is settled looks as it did, so whoever had it need not read it again. */
  private note(event: Flat<Event>): void {
    if (event.type === "sculpted") this.game.scene.view.terrain.forEach((patch) => this.update(patch));
    if (event.type !== "settled") return;
    const known = this.known.get(event.patch);
    if (known?.current) this.learn(event.patch, event.chunk.hash, known.grains);
  }
}
