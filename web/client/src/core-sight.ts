import type { CommittedIn, Dialect, Follower, Spoken } from "./dialect";
import type { CellId, PeerId, Reply, Request, Version, Wait } from "./generated/types";

/** Cells left behind whose positions are remembered: far more than a player crosses while a replica lags. */
const REMEMBERED = 256;

/** What a subscriber can see, in any game. It never goes backward. */
export class CoreSight<D extends Dialect> {
  /** The player's cell, or while `waiting`, the last one. It is changed in place. */
  scene: D["Scene"] | null = null;
  waiting: Wait | null = null;
  private seen: Map<CellId, Version>;
  /** After a resumption, the version at which the scene will have caught up. */
  private currentAt = Infinity;

  /** `seen` is what an earlier client's {@link positions} gave, such as before a page was reloaded. */
  constructor(
    private readonly follower: Follower<D>,
    seen: [CellId, Version][] = [],
  ) {
    this.seen = new Map(seen);
  }

  /** How far each cell has been seen, the latest last. */
  positions(): [CellId, Version][] {
    if (this.scene) {
      this.seen.delete(this.scene.cell);
      this.seen.set(this.scene.cell, this.scene.version);
    }
    this.seen = new Map([...this.seen].slice(-REMEMBERED));
    return [...this.seen];
  }

  /** The request that carries on from here and shows nothing older. */
  subscription(): Extract<Request, { type: "subscribe" }> {
    const seen = this.positions().map(([cell, version]) => ({ cell, version }));
    return { type: "subscribe", resume: this.scene ? seen.pop()! : null, seen };
  }

  loseTouch(): void {
    this.currentAt = Infinity;
    if (this.scene) this.scene.stale ??= "out_of_touch";
  }

  /** Says whether the reply follows from what came before. If not, nothing has changed: subscribe again. */
  follow(
    player: PeerId,
    reply: Spoken<Reply, D>,
    onEvent?: (event: CommittedIn<D>, scene: D["Scene"]) => void,
  ): boolean {
    const here = "cell" in reply && reply.cell === this.scene?.cell ? this.scene : null;
    switch (reply.type) {
      case "view":
        if (this.positions().some(([cell, seen]) => cell === reply.scene.cell && seen > reply.scene.version))
          return false;
        [this.scene, this.waiting, this.currentAt] = [reply.scene, null, Infinity];
        this.follower.adopt?.(reply.scene);
        break;
      case "waiting":
        this.waiting = reply.why;
        break;
      case "resumed":
        if (here?.version !== reply.version) return false;
        this.loseTouch();
        [this.waiting, this.currentAt] = [null, reply.through];
        break;
      case "stale":
        if (here) here.stale = reply.why;
        break;
      case "events":
        if (!here || reply.events.some(({ version }, index) => version !== here.version + 1 + index)) return false;
        for (const event of reply.events) {
          this.follower.apply(here, player, event);
          here.version = event.version;
          onEvent?.(event, here);
        }
        [here.epoch, here.tick] = [Math.max(here.epoch, reply.epoch), Math.max(here.tick, reply.tick)];
    }
    if (here && here.version >= this.currentAt) [here.stale, this.currentAt] = [null, Infinity];
    return true;
  }
}
