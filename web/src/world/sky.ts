/** Cloud behind the islands and in front of them, and motes on the wind. The sky's own colour is the page's. */

import { limits } from "@driftmoor/client";
import { Container, Sprite } from "pixi.js";
import type { Look } from "../art/biomes";
import { skyspire } from "../art/buildings";
import { cloud, CLOUD_FRAME } from "../art/island";
import { clamp, dice, times } from "../art/pen";
import { textureOf } from "./sprites";

/** What drifts further than this from the middle comes round again. */
const [REACH_X, REACH_Y] = [1700, 650];

/** Ticks that dusk takes, and dawn. */
const TWILIGHT = 400;

/** From 0 by day to 1 in the night. */
export function darkness(tick: number): number {
  const hour = tick % limits.DAY_TICKS;
  return clamp(
    Math.min(hour - (limits.DAY_TICKS - limits.NIGHT_TICKS - TWILIGHT), limits.DAY_TICKS - hour) / TWILIGHT,
    0,
    1,
  );
}

export class Sky {
  /** On the horizon, once it is finished. */
  readonly spire = new Sprite({
    texture: textureOf(
      [-200, -700, 400, 800],
      (p) =>
        p
          .fill(p.fade(-700, -100, "#fff3b000", "#fff3b0cc"), "M-6 -108L-46 -700H46L6 -108Z")
          .glow("#fff3b0", 0, -108, 190, 0.6)
          .at(0, 0, 1, skyspire(4))
          .at(0, 34, 0.42, cloud(2)),
      1,
    ),
    y: -170,
    visible: false,
  });

  readonly behind = new Container();
  readonly inFront = new Container();
  private readonly clouds: { sprite: Sprite; speed: number }[];
  private readonly motes: Sprite[];
  private sinking = 0;

  constructor() {
    const roll = dice(7);
    const shapes = times(5, (seed) => textureOf(CLOUD_FRAME, cloud(seed), 1.5));
    const bank = (layer: Container, count: number, [top, bottom]: [number, number], scale: number, alpha: number) =>
      times(count, (index) => {
        const x = ((index + roll(0, 0.8)) / count - 0.5) * 2 * REACH_X;
        const sprite = new Sprite({
          texture: shapes[index % shapes.length]!,
          x,
          y: roll(top, bottom),
          scale: scale * roll(0.75, 1.25),
          alpha,
        });
        return { sprite: layer.addChild(sprite), speed: scale * roll(5, 9) };
      });
    this.behind.addChild(this.spire);
    this.clouds = [
      ...bank(this.behind, 9, [-380, -60], 0.5, 0.4),
      ...bank(this.behind, 7, [-180, 240], 0.85, 0.55),
      ...bank(this.behind, 11, [380, 470], 1.25, 0.7),
      ...bank(this.behind, 8, [540, 590], 1.7, 0.9),
    ];
    const texture = textureOf([-8, -8, 16, 16], (p) => p.glow("#ffffff", 0, 0, 8, 0.5).disc("#ffffff", 0, 0, 2.2));
    const mote = () =>
      new Sprite({ texture, x: roll(-REACH_X, REACH_X), y: roll(-REACH_Y, REACH_Y), scale: roll(0.5, 1.2) });
    this.motes = times(130, () => this.inFront.addChild(mote()));
  }

  wear(look: Look): void {
    look.sky.forEach((colour, index) => document.body.style.setProperty(`--sky-${index}`, colour));
    for (const { sprite } of this.clouds) sprite.tint = look.cloud;
    for (const mote of this.motes) mote.tint = look.mote[0];
    this.sinking = look.mote[1];
  }

  drift(seconds: number, now: number): void {
    for (const { sprite, speed } of this.clouds) sprite.x = wrap(sprite.x + speed * seconds, REACH_X);
    this.motes.forEach((mote, index) => {
      mote.x = wrap(mote.x + (16 + 12 * Math.sin(now + index)) * seconds, REACH_X);
      mote.y = wrap(mote.y + this.sinking * mote.scale.x * seconds, REACH_Y);
      mote.alpha = 0.55 + 0.35 * Math.sin(now * 1.7 + index);
    });
  }
}

function wrap(at: number, reach: number): number {
  return at > reach ? at - 2 * reach : at < -reach ? at + 2 * reach : at;
}
