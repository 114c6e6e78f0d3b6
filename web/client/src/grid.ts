/** The archipelago: which cells border which, and their biomes. Mirrors `crates/rules/src/grid.rs`. */

import { catalog } from "./catalog";
import type { Biome, CellId, Direction, WorldInfo } from "./generated/types";

export const DIRECTIONS: readonly Direction[] = ["north", "east", "south", "west"];
const PATCH = 3;

export function neighbour({ width, cells }: WorldInfo, cell: CellId, direction: Direction): CellId | null {
  const column = cell % width;
  if ((direction === "west" && column === 0) || (direction === "east" && column === width - 1)) return null;
  const next = cell + { north: -width, east: 1, south: width, west: -1 }[direction];
  return next >= 0 && next < cells ? next : null;
}

/** What sailing from one cell to another costs in wind. */
export function leagues({ width }: WorldInfo, from: CellId, to: CellId): number {
  return Math.abs((from % width) - (to % width)) + Math.abs(Math.floor(from / width) - Math.floor(to / width));
}

/** The island on which the world was founded, and on which the Skyspire stands. */
export function hearth({ width, cells }: WorldInfo): CellId {
  return Math.min(cells - 1, (Math.floor(cells / width) >> 1) * width + (width >> 1));
}

export function biomeOf({ seed, width }: WorldInfo, cell: CellId): Biome {
  const ragged = mix(seed, cell);
  const x = Math.floor(((cell % width) + (ragged & 1)) / PATCH);
  const y = Math.floor((Math.floor(cell / width) + ((ragged >>> 1) & 1)) / PATCH);
  const parity = (x ^ y) & 1;
  const choices = (catalog.biomes.length + 1 - parity) >> 1;
  return catalog.biomes[(mix(mix(~seed, x), y) % choices) * 2 + parity]!.id;
}

/** Scrambles the low 32 bits of two numbers into one. */
export function mix(a: number, b: number): number {
  let x = a ^ Math.imul(b + 1, 0x9e3779b1);
  x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
  x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
  return (x ^ (x >>> 16)) >>> 0;
}
