/** The island underfoot, its four neighbours, and the corners' islands in the distance. */

import { biomeOf, type CellId, type Direction, DIRECTIONS, mix, neighbour, type WorldInfo } from "@driftmoor/client";
import { Container, Sprite } from "pixi.js";
import { lookOf } from "../art/biomes";
import { island, ISLAND_FRAME } from "../art/island";
import { type Drawing, faint } from "../art/pen";
import { isUpright } from "./camera";
import { discard, textureOf } from "./sprites";

export interface Berth {
  x: number;
  y: number;
  scale: number;
}

/** North and south lie a little aside, or the island's own trees and roots would hide them. */
const WIDE: Record<Direction, Berth> = {
  north: { x: 385, y: -325, scale: 0.17 },
  east: { x: 675, y: 10, scale: 0.26 },
  south: { x: 500, y: 285, scale: 0.24 },
  west: { x: -675, y: 70, scale: 0.26 },
};
/** On an upright screen there is no room beside the island. */
const TALL: Record<Direction, Berth> = {
  north: { x: 0, y: -600, scale: 0.2 },
  east: { x: 315, y: -480, scale: 0.22 },
  south: { x: 325, y: 400, scale: 0.22 },
  west: { x: -315, y: -480, scale: 0.22 },
};

export const berths = () => (isUpright() ? TALL : WIDE);

const CORNERS: [Direction, Direction, Berth][] = [
  ["north", "west", { x: -420, y: -330, scale: 0.085 }],
  ["north", "east", { x: 610, y: -200, scale: 0.07 }],
  ["south", "west", { x: -500, y: 250, scale: 0.1 }],
  ["south", "east", { x: 760, y: 250, scale: 0.09 }],
];

export function islandOf(world: WorldInfo, cell: CellId): Drawing {
  return island(lookOf(biomeOf(world, cell)), mix(world.seed, cell));
}

export class Archipelago {
  readonly far = new Container();
  readonly near = new Container();

  show(world: WorldInfo, cell: CellId, sharpness: number): void {
    [...this.far.removeChildren(), ...this.near.removeChildren()].forEach((sprite) => discard(sprite as Sprite));
    const haze = lookOf(biomeOf(world, cell)).sky[1];
    const moor = (other: CellId | null, berth: Berth, mist: number) => {
      if (other === null) return;
      const draw: Drawing = (p) => p.at(0, 0, 1, islandOf(world, other)).wash(faint(haze, mist));
      this.far.addChild(new Sprite({ texture: textureOf(ISLAND_FRAME, draw, berth.scale * sharpness), ...berth }));
    };
    for (const [first, then, berth] of isUpright() ? [] : CORNERS) {
      const between = neighbour(world, cell, first);
      moor(between === null ? null : neighbour(world, between, then), berth, 0.55);
    }
    for (const direction of DIRECTIONS) moor(neighbour(world, cell, direction), berths()[direction], 0.2);
    this.near.addChild(new Sprite(textureOf(ISLAND_FRAME, islandOf(world, cell), sharpness)));
  }

  bob(now: number): void {
    this.far.children.forEach((sprite, index) => (sprite.pivot.y = Math.sin(now * 0.6 + index * 2) * 20));
  }
}
