/** The archipelago: which cells border which, and their biomes. Mirrors `crates/rules/src/grid.rs`. */

import { catalog } from "./generated/rules";
import type { Biome, CellId, Direction, WorldInfo } from "./generated/types";

export const DIRECTIONS: readonly Direction[] = ["north", "east", "south", "west"];
const PATCH = 3;

export function neighbour({ width, cells }: WorldInfo, cell: CellId, direction: Direction): CellId | null {
  const column = cell % width;
  if ((direction === "west" && column === 0) || (direction === "east" && column === width - 1)) return null;
  const next = cell + { north: -width, east: 1, south: width, west: -1 }[direction];
  return next >= 0 && next < cells ? next : null;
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
