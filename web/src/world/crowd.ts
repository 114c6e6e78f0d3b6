/**
 * The avatars.
 *
 * Each is drawn walking towards the end of its latest walk at the rules' pace, from wherever it was last drawn. That
 * is smooth however late or bunched events are, and ends where the rules say.
 */

import { distance, type Figure, limits, type PeerId, type Spot, TICKS_PER_SECOND, walkerAt } from "@driftmoor/client";
import { type Container, Sprite, type Texture } from "pixi.js";
import { drifterOf } from "../art/drifters";
import { project } from "../art/island";
import { dice, hashOf, type Point } from "../art/pen";
import type { Game } from "../game/game";

const STEPS_PER_SECOND = limits.WALK_SPEED * TICKS_PER_SECOND;
/** With more avatars than this they are drawn smaller, so that a festival is still made of people. */
const ROOMY = 80;

export interface Walker {
  player: PeerId;
  name: string;
  sprite: Sprite;
  at: Spot;
  /** The last goal that it was given, and where it will stand for that. */
  goal: Spot | null;
  stand: Spot;
  /** Which side of a goal it keeps to, as an angle. */
  side: number;
  facing: number;
}

export class Crowd {
  /** By slot. */
  readonly walkers: (Walker | undefined)[] = [];

  constructor(
    private readonly layer: Container,
    private readonly textures: Texture[],
  ) {}

  clear(): void {
    this.walkers.splice(0).forEach((walker) => walker?.sprite.destroy());
  }

  show(game: Game, seconds: number, now: number): void {
    const { avatars, present, nodes, sandbox } = game.scene.view;
    const size = Math.max(0.6, Math.min(1, (ROOMY / present) ** 0.2)) * 1.1;
    for (let slot = 0; slot < Math.max(avatars.length, this.walkers.length); slot++) {
      const figure = avatars[slot];
      if (this.walkers[slot]?.player !== figure?.player) {
        this.walkers[slot]?.sprite.destroy();
        this.walkers[slot] = figure ? this.enter(figure, game) : undefined;
      }
      const walker = this.walkers[slot];
      if (!walker || !figure) continue;
      walker.name = figure.name;
      const mine = slot === game.me;
      const goal = (mine && game.pendingGoal()) || figure.walk.to;
      if (!walker.goal || distance(goal, walker.goal) > 0)
        [walker.goal, walker.stand] = [goal, standing(walker, goal, game)];
      const working = !sandbox && nodes.some(({ at }) => distance(at, goal) === 0);
      step(walker, seconds, now + slot, mine ? 1.2 : size, working ? goal : null);
      if (mine) game.here = walker.at;
    }
  }

  /** The avatar drawn at a point, if any. */
  pick([x, y]: Point): Walker | undefined {
    return this.walkers.find(
      (walker) => walker && Math.abs(walker.sprite.x - x) < 14 && Math.abs(walker.sprite.y - 22 - y) < 26,
    );
  }

  private enter({ player, name, walk }: Figure, game: Game): Walker {
    const sprite = this.layer.addChild(new Sprite({ texture: this.textures[drifterOf(player)]!, alpha: 0 }));
    const at = { ...walkerAt(walk, game.tick) };
    return {
      player,
      name,
      sprite,
      at,
      goal: null,
      stand: at,
      side: dice(hashOf(player))(-0.3, Math.PI + 0.3),
      facing: 1,
    };
  }
}

/** The rules put everybody on the very spot of what they use. Each is drawn at a place of its own in front of it. */
function standing({ player, side }: Walker, goal: Spot, game: Game): Spot {
  const { nodes, buildings } = game.scene.view;
  const there = ({ at }: { at: Spot }) => at.x === goal.x && at.y === goal.y;
  const reach = nodes.some(there) || buildings.some(there) ? 5.5 : player === game.player ? 0 : 2.5;

  return { x: goal.x + Math.cos(side) * reach, y: goal.y + Math.sin(side) * reach };
}

function step(walker: Walker, seconds: number, phase: number, size: number, work: Spot | null): void {
  const { at, stand, sprite } = walker;
  const [dx, dy] = [stand.x - at.x, stand.y - at.y];
  const left = Math.hypot(dx, dy);
  const walking = left > 0.01;
  if (walking) {
    const share = Math.min(1, (STEPS_PER_SECOND * seconds) / left);
    at.x += dx * share;
    at.y += dy * share;
    if (Math.abs(dx) > 0.5) walker.facing = Math.sign(dx);
  }
  if (work && !walking) walker.facing = Math.sign(work.x - at.x) || 1;
  const [x, y] = project(at);
  const sway = walking ? Math.sin(phase * 13) : 0;
  sprite.position.set(x, y - Math.abs(sway) * 3);
  sprite.scale.set(size * walker.facing, size * (1 + Math.sin(phase * 2.2) * 0.018));
  const swing = work && !walking ? Math.max(0, Math.sin(phase * 6)) ** 3 * 0.3 * walker.facing : 0;
  sprite.rotation = sway * 0.07 + swing;
  sprite.zIndex = y;
  if (sprite.alpha < 1) sprite.alpha = Math.min(1, sprite.alpha + seconds * 3);
}
