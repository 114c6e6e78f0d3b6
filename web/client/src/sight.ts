import { adoptCatalog } from "./catalog";
import type { CellId, Committed, PeerId, Reply, Request, Scene, Version, Wait } from "./generated/types";
import { applyToSatchel } from "./satchel";
import { applyToView, flat, slotOf, subject } from "./view";

/** Cells left behind whose positions are remembered: far more than a player crosses while a replica lags. */
const REMEMBERED = 256;

/** What a subscriber can see. It never goes backward. */
export class Sight {
  /** The player's cell, or while `waiting`, the last one. It is changed in place. */
  scene: Scene | null = null;
  waiting: Wait | null = null;
  private seen: Map<CellId, Version>;
  /** After a resumption, the version at which the scene will have caught up. */
  private currentAt = Infinity;

  /** `seen` is what an earlier client's {@link positions} gave, such as before a page was reloaded. */
  constructor(seen: [CellId, Version][] = []) {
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
  subscription(): Request {
    const seen = this.positions().map(([cell, version]) => ({ cell, version }));
    return { type: "subscribe", resume: this.scene ? seen.pop()! : null, seen };
  }

  loseTouch(): void {
    this.currentAt = Infinity;
    if (this.scene) this.scene.stale ??= "out_of_touch";
  }

  /** Says whether the reply follows from what came before. If not, nothing has changed: subscribe again. */
  follow(player: PeerId, reply: Reply, onEvent?: (event: Committed, scene: Scene) => void): boolean {
    const here = "cell" in reply && reply.cell === this.scene?.cell ? this.scene : null;
    switch (reply.type) {
      case "view":
        if (this.positions().some(([cell, seen]) => cell === reply.scene.cell && seen > reply.scene.version))
          return false;
        [this.scene, this.waiting, this.currentAt] = [reply.scene, null, Infinity];
        adoptCatalog(reply.scene.view.catalog);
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
          apply(here, player, event);
          onEvent?.(event, here);
        }
        [here.epoch, here.tick] = [Math.max(here.epoch, reply.epoch), Math.max(here.tick, reply.tick)];
    }
    if (here && here.version >= this.currentAt) [here.stale, this.currentAt] = [null, Infinity];
    return true;
  }
}

function apply(scene: Scene, player: PeerId, committed: Committed): void {
  const [event, me] = [flat(committed.event), slotOf(scene.view, player)];
  adoptCatalog(scene.view.catalog);
  if (me !== null) {
    applyToSatchel(scene.satchel, me, committed.tick, event);
    if (subject(event) === me) scene.last_action = Math.max(scene.last_action, committed.action ?? 0);
  }
  // The event only names the new mural, which is read on demand.
  if (event.type === "painted" || (event.type === "erased" && "mural" in event.what)) scene.mural = "";
  applyToView(scene.view, committed.tick, event);
  scene.version = committed.version;
}
