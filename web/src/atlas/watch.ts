/** What the atlas knows. It asks the peer as any client may, and listens to the launcher if there is one. */

import type { CellId, Client, Overview, Scene, Status } from "@driftmoor/client";
import { nameOf, shortKey } from "../game/people";
import type { Order, Survey } from "./generated/launcher";

const ASK_EVERY_MS = 500;
/** In a small world each of these is a question to every peer. */
const OVERVIEW_EVERY_MS = 10_000;
/** While this peer sees that the last one is out of date. It answers no sooner with a new one. */
const RECOUNT_EVERY_MS = 2000;
/** A minute of them. */
export const SAMPLES = 120;
/** The uplink's rates are means over this many statuses. */
const RATE_OVER = 10;
const MAX_CHANGES = 40;

export class Watch {
  status: Status | null = null;
  /** The player's cell, as the last look found it. Events do not tell of changes to a group. */
  scene: Scene | null = null;
  survey: Survey | null = null;
  overview: Overview | null = null;
  /** How long each look took in milliseconds, or null if it gave nothing current. */
  readonly reads: (number | null)[] = [];
  /** What has happened to this cell's group since the page was opened, the latest first. */
  readonly changes: { at: Date; tone: string; words: string }[] = [];

  /** Voters that have joined this peer's groups since then. On one machine most repairs are over between two looks. */
  recruited = 0;

  private readonly sent: { at: number; bytes: Record<string, number> }[] = [];
  private overviewCame = -Infinity;
  /** How many of this peer's partners were down when the overview was asked for. */
  private downAtCount = 0;
  private desk: WebSocket | null = null;

  constructor(
    readonly client: Client,
    private readonly launcher: string | null,
  ) {
    this.keepAsking(() => this.askStatus());
    this.keepAsking(() => this.look());
    this.keepAsking(() => this.askOverview());
    this.listen();
  }

  order(order: Order): void {
    this.desk?.send(JSON.stringify(order));
  }

  get overviewAgeMs(): number {
    return (this.overview?.age_ms ?? 0) + performance.now() - this.overviewCame;
  }

  /** The cells that this peer sees to save nothing just now, and that the overview does not call frozen. */
  get stoppedSinceCount(): CellId[] {
    const { status, overview, client } = this;
    const stopped = new Set([
      ...(status?.hosted.filter((it) => 2 * it.voters_up <= it.voters.length).map(({ cell }) => cell) ?? []),
      ...(status?.waiting.filter((it) => it.needed > 0).flatMap(({ cells }) => cells) ?? []),
      ...(client.scene?.stale === "no_majority" ? [client.scene.cell] : []),
    ]);
    overview?.frozen.cells.forEach((cell) => stopped.delete(cell));
    return [...stopped].sort((a, b) => a - b);
  }

  /** Kilobits a second, by kind. */
  rates(): [string, number][] {
    const [first, last] = [this.sent[0], this.sent.at(-1)];
    if (!first || !last || first === last) return [];
    const rate = (kind: string, bytes: number) =>
      (Math.max(0, bytes - (first.bytes[kind] ?? 0)) * 8) / (last.at - first.at);
    return Object.entries(last.bytes).map(([kind, bytes]) => [kind, rate(kind, bytes)]);
  }

  nameOf(peer: string, heard?: string | null): string {
    if (peer === this.client.hello?.player) return "You";
    const known =
      this.survey?.peers.find(({ id }) => id === peer) ?? this.scene?.view.avatars.find((it) => it?.player === peer);
    const name = heard ?? known?.name;
    return name ? nameOf({ player: peer, name }) : shortKey(peer);
  }

  private async keepAsking(ask: () => Promise<void>): Promise<void> {
    for (;;) {
      // A question that fails leaves the last answer, and the page says that the peer is not answering.
      if (this.client.connected) await ask().catch(() => {});
      await new Promise((resolve) => setTimeout(resolve, ASK_EVERY_MS));
    }
  }

  private async askOverview(): Promise<void> {
    const down = this.status?.partners_down ?? 0;
    const isOutdated = down !== this.downAtCount || this.stoppedSinceCount.length > 0;
    if (performance.now() - this.overviewCame < (isOutdated ? RECOUNT_EVERY_MS : OVERVIEW_EVERY_MS)) return;
    this.overview = await this.client.overview();
    [this.overviewCame, this.downAtCount] = [performance.now(), down];
  }

  private async askStatus(): Promise<void> {
    const [before, now] = [
      new Map(this.status?.hosted.map(({ cell, voters }) => [cell, voters])),
      await this.client.status(),
    ];
    for (const { cell, voters } of now.hosted)
      this.recruited += voters.filter((peer) => before.get(cell)?.includes(peer) === false).length;
    this.status = now;
    if (this.sent.push({ at: performance.now(), bytes: this.status.uplink.sent }) > RATE_OVER) this.sent.shift();
  }

  private async look(): Promise<void> {
    const began = performance.now();
    const scene = await this.client.look().catch(() => null);
    if (this.reads.push(scene && !scene.stale ? performance.now() - began : null) > SAMPLES) this.reads.shift();
    if (scene) this.compare(this.scene, scene);
    this.scene = scene ?? this.scene;
  }

  private compare(was: Scene | null, now: Scene): void {
    const note = (tone: string, words: string) => this.changes.unshift({ at: new Date(), tone, words });
    if (was?.cell !== now.cell) {
      note("calm", `Watching cell ${now.cell}, in epoch ${now.epoch}`);
    } else {
      if (now.stale && !was.stale) note("bad", "The cell went stale");
      if (now.epoch > was.epoch && now.coordinator)
        note("warn", `Epoch ${now.epoch}, coordinated by ${this.nameOf(now.coordinator)}`);
      if (was.stale && !now.stale) note("good", "The cell is current again");
      for (const peer of was.voters)
        if (!now.voters.includes(peer)) note("warn", `${this.nameOf(peer)} left the group`);
      for (const peer of now.voters)
        if (!was.voters.includes(peer)) note("good", `${this.nameOf(peer)} became a voter`);
    }
    this.changes.splice(MAX_CHANGES);
  }

  private listen(): void {
    if (!this.launcher) return;
    const desk = new WebSocket(this.launcher);
    desk.onmessage = ({ data }) => ([this.desk, this.survey] = [desk, JSON.parse(data)]);
    desk.onclose = () => {
      [this.desk, this.survey] = [null, null];
      setTimeout(() => this.listen(), 4 * ASK_EVERY_MS);
    };
  }
}
