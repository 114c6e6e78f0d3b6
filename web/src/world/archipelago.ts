/** The island underfoot, its four neighbours with whoever is on them, and the corners' islands in the distance. */

import {
  biomeOf,
  type CellId,
  type Direction,
  DIRECTIONS,
  landing,
  mix,
  neighbour,
  type Shape,
  shapeOf,
  type Spot,
  walkerAt,
  type WorldInfo,
} from "@driftmoor/client";
import { Container, Sprite, type Texture } from "pixi.js";
import { lookOf } from "../art/biomes";
import { drifterOf } from "../art/drifters";
import { island, ISLAND_FRAME, project } from "../art/island";
import { type Drawing, faint } from "../art/pen";
import type { Game } from "../game/game";
import { discard, textureOf } from "./sprites";
import { appearance } from "./things";

export interface Berth {
  x: number;
  y: number;
  scale: number;
}

/** From the landing on that side. The south lies aside, or the island's own roots would hide it. */
const OFFSETS: Record<Direction, Berth> = {
  north: { x: 120, y: -370, scale: 0.22 },
  east: { x: 480, y: -20, scale: 0.3 },
  south: { x: 720, y: 250, scale: 0.28 },
  west: { x: -480, y: 10, scale: 0.3 },
};
const CORNERS: [Direction, Direction, Berth][] = [
  ["north", "west", { x: -1080, y: -680, scale: 0.1 }],
  ["north", "east", { x: 880, y: -700, scale: 0.085 }],
  ["south", "west", { x: -1050, y: 640, scale: 0.12 }],
  ["south", "east", { x: 1450, y: 560, scale: 0.1 }],
];
/** At their true size, people and houses across the gap would be specks. */
const [PEOPLE, HOUSES] = [2.6, 1.7];

export function berthOf(shape: Shape, direction: Direction): Berth {
  const [[x, y], offset] = [project(landing(shape, direction)), OFFSETS[direction]];
  return { x: x + offset.x, y: y + offset.y, scale: offset.scale };
}

export function islandOf(world: WorldInfo, cell: CellId): Drawing {
  return island(lookOf(biomeOf(world, cell)), mix(world.seed, cell), shapeOf(world, cell));
}

export class Archipelago {
  readonly layer = new Container();
  private readonly pictures: Sprite[] = [];
  private neighbours: { cell: CellId; isle: Container; life: Container }[] = [];

  constructor(private readonly drifters: Texture[]) {}

  show(world: WorldInfo, cell: CellId, sharpness: number): void {
    this.pictures.splice(0).forEach(discard);
    this.layer.removeChildren().forEach((isle) => isle.destroy({ children: true }));
    this.neighbours = [];
    const haze = lookOf(biomeOf(world, cell)).sky[1];
    const moor = (other: CellId, berth: Berth, mist: number) => {
      const draw: Drawing = (p) => p.at(0, 0, 1, islandOf(world, other)).wash(faint(haze, mist));
      const isle = this.layer.addChild(new Container(berth));
      this.pictures.push(isle.addChild(new Sprite(textureOf(ISLAND_FRAME, draw, berth.scale * sharpness))));
      return { cell: other, isle, life: isle.addChild(new Container()) };
    };
    for (const [first, then, berth] of CORNERS) {
      const between = neighbour(world, cell, first);
      const corner = between === null ? null : neighbour(world, between, then);
      if (corner !== null) moor(corner, berth, 0.55);
    }
    moor(cell, { x: 0, y: 0, scale: 1 }, 0);
    for (const direction of DIRECTIONS) {
      const other = neighbour(world, cell, direction);
      if (other !== null) this.neighbours.push(moor(other, berthOf(shapeOf(world, cell), direction), 0.16));
    }
  }

  live(game: Game, now: number): void {
    this.neighbours.forEach(({ cell, isle, life }, index) => {
      isle.pivot.y = Math.sin(now * 0.6 + index * 2) * 20;
      const seen = game.afar.of(cell);
      let used = 0;
      const place = (texture: Texture, at: Spot, scale: number) => {
        const [sprite, [x, y]] = [life.children[used++] ?? life.addChild(new Sprite()), project(at)];
        Object.assign(sprite, { texture, anchor: texture.defaultAnchor, x, y, scale });
      };
      for (const building of seen?.view.buildings.toSorted((a, b) => a.at.y - b.at.y) ?? []) {
        const { texture, scale } = appearance(seen!.view, building);
        place(texture, building.at, scale * HOUSES);
      }
      for (const figure of seen?.view.avatars ?? [])
        if (figure) place(this.drifters[drifterOf(figure.player)]!, walkerAt(figure.walk, seen!.tick), PEOPLE);
      life.children.slice(used).forEach((sprite) => sprite.destroy());
    });
  }
}
