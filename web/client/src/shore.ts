/** The outline of an island. Mirrors `crates/rules/src/shore.rs`. */

import { limits } from "./generated/rules";
import type { CellId, Direction, Shape, Spot, WorldInfo } from "./generated/types";
import { mix } from "./grid";

export const CENTRE: Spot = { x: 128, y: 128 };
const SINE = [0, 12, 24, 36, 45, 53, 59, 63, 64];
const WAYS = { north: [0, -1], east: [1, 0], south: [0, 1], west: [-1, 0] } as const;

export function shapeOf({ seed }: WorldInfo, cell: CellId): Shape {
  return mix(seed ^ 0x5a5a, cell) & 0xffff;
}

export function distance(a: Spot, b: Spot): number {
  return Math.floor(Math.sqrt((a.x - b.x) ** 2 + (a.y - b.y) ** 2));
}

export function towards(from: Spot, goal: Spot, part: number, whole: number): Spot {
  const along = (a: number, b: number) => a + Math.trunc(((b - a) * part) / whole);
  return { x: along(from.x, goal.x), y: along(from.y, goal.y) };
}

export function isLand(shape: Shape, spot: Spot): boolean {
  const far = distance(CENTRE, spot);
  return far <= limits.ISLAND_RADIUS - limits.SHORE_SWING || far <= reach(shape, spot.x - 128, spot.y - 128);
}

/** This spot, or if it is in the open sky, the shore on the way to it. */
export function ashore(shape: Shape, spot: Spot): Spot {
  let found = spot;
  for (let part = Math.floor(reach(shape, spot.x - 128, spot.y - 128)); !isLand(shape, found); part--)
    found = towards(CENTRE, spot, part, distance(CENTRE, spot));
  return found;
}

/** Where travellers step ashore from the neighbour in `direction`, and set off for it. */
export function landing(shape: Shape, direction: Direction): Spot {
  const [dx, dy] = WAYS[direction];
  const inland = Math.floor(reach(shape, dx, dy)) - 4;
  return { x: 128 + dx * inland, y: 128 + dy * inland };
}

/** Steps from the centre to the shore. The rules round it down. */
export function reach(shape: Shape, dx: number, dy: number): number {
  const slope = Math.floor((Math.abs(dy) * 512) / (Math.abs(dx) + Math.abs(dy) || 1));
  const half = dx >= 0 ? slope : 1024 - slope;
  const turn = dy >= 0 ? half : 2048 - half;
  const part = turn % 64;
  return (point(shape, turn >> 6) * (64 - part) + point(shape, (turn >> 6) + 1) * part) / 4096;
}

function point(shape: Shape, index: number): number {
  const [sizes, phases] = [mix(shape, 0), mix(shape, 1)];
  const [long, lobed] = [sizes % 19, (sizes >>> 8) % 8];
  return [limits.SHORE_SWING - 25, long, 18 - long, lobed, 7 - lobed].reduce((sum, height, wave) => {
    const step = ((wave + 1) * index + ((phases >>> (5 * (wave + 1))) & 31)) % 32;
    return sum + height * SINE[8 - Math.abs((step % 16) - 8)]! * (step < 16 ? 1 : -1);
  }, limits.ISLAND_RADIUS * 64);
}
