import { catalog } from "@driftmoor/client";
import { lookOf } from "../art/biomes";
import { island, ISLAND_FRAME } from "../art/island";
import { dice, hashOf, oneOf, paint } from "../art/pen";

const drawn = new Map<string, string>();

/** An island that is always the same for one name. With no name it is the meadow. */
export function islandPicture(name: string, resolution = 0.4): string {
  const seed = hashOf(name);
  const biome = name ? oneOf(catalog.biomes, dice(seed)).id : "meadow";
  if (!drawn.has(name))
    drawn.set(name, paint(ISLAND_FRAME, resolution / 2, island(lookOf(biome), seed, seed & 0xffff)).toDataURL());
  return drawn.get(name)!;
}
