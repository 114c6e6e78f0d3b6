/** What things are called. */

import {
  type Action,
  type Biome,
  catalog,
  type CellId,
  type Design,
  flat,
  type Kind,
  mix,
  type Scene,
  TICKS_PER_SECOND,
  type WorldInfo,
} from "@driftmoor/client";

const HEADS =
  "Ash Bram Cinder Dew Elder Fallow Gull Hazel Ivy Jack Kite Lark Marl Nether Osier Pipit Quill Rook Sorrel Thistle Umber Vesper Wren Yarrow".split(
    " ",
  );
const TAILS = "holm ay wick mere fell haven stead reach combe ness garth down rest moor holt barrow".split(" ");

/** Only a nickname, which several islands share. A cell's number is what tells it from all others. */
export function islandName(world: WorldInfo, cell: CellId): string {
  const luck = mix(world.seed + 1, cell);
  return HEADS[luck % HEADS.length]! + TAILS[(luck >>> 16) % TAILS.length]!;
}

export const kindInfo = (kind: Kind) => catalog.kinds.find(({ id }) => id === kind)!;
export const biomeInfo = (biome: Biome) => catalog.biomes.find(({ id }) => id === biome)!;
export const designInfo = (design: Design) => catalog.designs.find(({ id }) => id === design)!;

export function sentence(words: string): string {
  return `${words.charAt(0).toUpperCase()}${words.slice(1)}.`;
}

/** Such as "3 h 20 min". */
export function span(ticks: number): string {
  const seconds = Math.max(1, Math.ceil(ticks / TICKS_PER_SECOND));
  const minutes = Math.ceil(seconds / 60);
  if (seconds < 60) return `${seconds} s`;
  return [minutes >= 60 && `${Math.floor(minutes / 60)} h`, minutes % 60 && `${minutes % 60} min`]
    .filter(Boolean)
    .join(" ");
}

/** An action in a few words, as the scene stands before it. */
export function describe(action: Action, { view, satchel }: Scene, world: WorldInfo): string {
  const about = flat(action);
  const named = (kind?: Kind) => (kind ? kindInfo(kind).name : "something");
  const inSight = [
    ...satchel.items,
    ...view.ground.map(({ item }) => item),
    ...view.buildings.flatMap(({ items }) => items),
  ];
  const thing = "item" in about ? named(inSight.find(({ id }) => id === about.item)?.kind) : "";
  const design = "building" in about && view.buildings.find(({ id }) => id === about.building)?.design;
  const building = design ? designInfo(design).name : "something";
  switch (about.type) {
    case "walk":
      return "Walk";
    case "gather":
      return `Gather ${named(view.nodes[about.node ?? -1]?.kind)}`;
    case "craft":
      return `Craft ${named(about.kind)}`;
    case "build":
      return `Build ${designInfo(about.design).name}`;
    case "drop":
      return `Drop ${thing}`;
    case "pick_up":
      return `Pick up ${thing}`;
    case "put":
      return `Put ${thing} in`;
    case "take":
      return `Take ${thing}`;
    case "offer":
      return "Make an offer";
    case "accept":
      return `Trade with ${view.avatars[about.from]?.name ?? "somebody"}`;
    case "cancel":
      return "Withdraw your offer";
    case "say":
      return `Say “${about.text}”`;
    case "write":
      return "Write in the logbook";
    case "paint":
      return "Paint the mural";
    case "rename":
      return `Be called ${about.name}`;
    case "claim":
      return view.homestead ? `Call it ${about.title}` : `Claim ${about.title}`;
    case "abandon":
      return "Abandon your homestead";
    case "share":
      return "Share your homestead";
    case "unshare":
      return "Stop sharing";
    case "move":
      return `Move ${building}`;
    case "remove":
      return `Remove ${building}`;
    case "pave":
      return about.surface ? `Lay ${about.surface}` : "Bare the ground";
    case "plant":
      return `Plant ${thing}`;
    case "harvest":
      return `Harvest ${named(view.homestead?.crops.find((crop) => crop.building === about.building)?.kind)}`;
    case "price":
      return about.price ? `Sell for ${named(about.price)}` : "Close the stall";
    case "buy":
      return `Buy ${thing}`;
    case "cross":
      return `Cross ${about.direction}`;
    case "sail":
      return `Sail to ${islandName(world, about.cell)}`;
  }
}
