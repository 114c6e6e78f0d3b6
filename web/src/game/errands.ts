/** What the player has set their avatar to do, which takes a walk and then some waiting: gathering, or crossing. */

import {
  type Action,
  type Direction,
  distance,
  effort,
  landing,
  limits,
  type NodeId,
  powerOf,
  spotOf,
  stock,
  walkEnds,
  workedAt,
} from "@driftmoor/client";
import type { Game } from "./game";
import { evenWhileHidden } from "./timer";

const LOOK_EVERY_MS = 50;

export type Errand = { gather: NodeId } | { cross: Direction };

export class Errands {
  current: Errand | null = null;
  private acting = false;

  constructor(private readonly game: Game) {
    evenWhileHidden(() => this.step(), LOOK_EVERY_MS);
  }

  /** Gathering goes on until the player does something else, or it is refused. In a sandbox it is one action. */
  begin(errand: Errand): void {
    const now = "gather" in errand ? { gather: { node: errand.gather } } : { cross: { direction: errand.cross } };
    if (this.game.scene.view.sandbox) this.game.act(now);
    else this.current = errand;
    this.game.changed();
  }

  /** How much of the work on the next item is done, from 0 to 1, if this is the node that is being worked. */
  done(node: NodeId): number | undefined {
    const { scene, me, tick } = this.game;
    if (!this.current || !("gather" in this.current) || this.current.gather !== node || me === null) return;
    const [source, power] = [scene.view.nodes[node]!, powerOf(scene.satchel)];
    const ready = workedAt(scene.view, me, source, power, tick);
    if (typeof ready !== "number") return 0;
    return Math.max(0, Math.min(1, 1 - (ready - tick) / effort(scene.view, me, source.kind, power, tick)));
  }

  private async step(): Promise<void> {
    const errand = this.current;
    // An action that has been saved may not show yet.
    const action = errand && !this.acting && !this.game.pendingGoal() && this.next(errand);
    if (!action) return;
    this.acting = true;
    const saved = await this.game.attempts.act(action);
    this.acting = false;
    if (this.current === errand && (!saved || "cross" in action)) this.current = null;
  }

  private next(errand: Errand): Action | undefined {
    const { scene, me, tick } = this.game;
    const { view, satchel } = scene;
    const walk = view.avatars[me ?? -1]?.walk;
    if (!walk || scene.stale) return;
    if ("cross" in errand) {
      const to = landing(view.shape, errand.cross);
      if (distance(walk.to, to) > limits.LANDING_REACH) return { walk: { to } };
      return tick > walkEnds(walk) ? { cross: { direction: errand.cross } } : undefined;
    }
    const node = view.nodes[errand.gather]!;
    const ready = workedAt(view, me!, node, powerOf(satchel), tick);
    if (ready === "too_far") return { walk: { to: spotOf(node, view.shape, tick)! } };
    // What can never work is asked for all the same, so that the player is told why.
    if (typeof ready === "string") return { gather: { node: errand.gather } };
    const stays = distance(spotOf(node, view.shape, tick + 5) ?? { x: 0, y: 0 }, walk.to) <= limits.REACH;
    return tick > ready && stays && stock(node, tick - 1, view.present) > 0
      ? { gather: { node: errand.gather } }
      : undefined;
  }
}
