/** Cloud behind the islands and in front of them, and motes on the wind. The sky's own colour is the page's. */

import { Container, Sprite } from "pixi.js";
import type { Look } from "../art/biomes";
import { cloud, CLOUD_FRAME } from "../art/island";
import { dice, times } from "../art/pen";
import { textureOf } from "./sprites";

/** What drifts further than this from the middle comes round again. */
const [REACH_X, REACH_Y] = [1700, 650];

export class Sky {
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
    this.clouds = [
      ...bank(this.behind, 9, [-380, -60], 0.5, 0.4),
      ...bank(this.behind, 7, [-180, 240], 0.85, 0.55),
      ...bank(this.behind, 11, [380, 470], 1.25, 0.7),
      ...bank(this.behind, 8, [540, 590], 1.7, 0.9),
      ...bank(this.inFront, 5, [610, 660], 1.6, 0.9),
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
