/** What things are called. */

import {
  type Action,
  type Biome,
  catalog,
  type CellId,
  designInfo,
  kindInfo,
  limits,
  flat,
  type Kind,
  mix,
  type Scene,
  TICKS_PER_SECOND,
  type WorldInfo,
} from "@driftmoor/client";
import { nameOf } from "./people";

const words = (list: string) => list.trim().split(/\s+/);
const EPITHETS = words(`
  Little Great Old New High Low Upper Nether Far Near Lone Lost Long Broad Fair Wild Still Quiet Windy Misty Rainy Sunny
  Starry Mossy Stony Dewy Hazy Sleepy Merry Brave Proud Kind Shy Bold Bright Dim Pale Dark Green Blue Grey Gold Silver
  Amber Rosy White Black Red Hollow Hidden Sunken Risen Tilted Bonny Lofty Gentle Early Late First Last Twin Inner Outer Saint`);
const HEADS = words(`
  Ash Bram Cinder Dew Elder Fallow Gull Hazel Ivy Jack Kite Lark Marl Nettle Osier Pipit Quill Rook Sorrel Thistle Umber
  Vesper Wren Yarrow Alder Birch Clover Dove Ember Fern Gorse Heron Iris Jay Kelp Linden Mallow Newt Oak Plover Quince
  Rowan Sedge Teasel Vetch Willow Yew Aspen Briar Crow Dunlin Elm Finch Gale Hare Lapwing Merle Otter Pine Raven Swift Tansy Wool Zephyr`);
const TAILS = words(`
  holm ay wick mere fell haven stead reach combe ness garth down rest moor holt barrow bank beck bourne brae bury by cliff
  cote crag croft dale dene field fold ford gate glen grove ham head heath hill hope hurst knoll lea loft mead mount mouth
  over peak perch ridge rigg rock scar shaw side spur stow thorpe toft ton vale well wold worth`);

/** The cell's number is shuffled into three words, so no two of a world's first 262,144 islands share a name. */
export function islandName(world: WorldInfo, cell: CellId): string {
  let [a, b, c] = [cell & 63, (cell >> 6) & 63, (cell >> 12) & 63];
  for (let round = 0; round < 6; round++) [a, b, c] = [b, c, (a + mix(world.seed + round, b * 64 + c)) & 63];
  return `${EPITHETS[a]} ${HEADS[b]}${TAILS[c]}`;
}

export { designInfo, kindInfo };
export const biomeInfo = (biome: Biome) => catalog.biomes.find(({ id }) => id === biome)!;

export function sentence(words: string): string {
  return `${words.charAt(0).toUpperCase()}${words.slice(1)}.`;
}

/** Each kind once, in order of first appearance, with how often it appears. */
export function tally(kinds: Kind[]): [Kind, number][] {
  return [...new Set(kinds)].map((kind) => [kind, kinds.filter((other) => other === kind).length]);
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

export function hourName(tick: number): string {
  const [hour, dusk] = [tick % limits.DAY_TICKS, limits.DAY_TICKS - limits.NIGHT_TICKS];
  return hour >= dusk ? "night" : ["morning", "midday", "afternoon", "evening"][Math.floor((hour / dusk) * 4)]!;
}

/** An action in a few words, as the scene stands before it. */
export function describe(action: Action, { view, satchel }: Scene, titleOf: (cell: CellId) => string): string {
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
    case "accept": {
      const partner = view.avatars[about.from];
      return `Trade with ${partner ? nameOf(partner) : "somebody"}`;
    }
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
    case "use":
      return `Use ${thing}`;
    case "give":
      return `Give ${named(about.kind)}`;
    case "sculpt":
    case "settle":
      return "Shape the ground";
    case "letter":
      return about.letter.text && about.letter.festival !== null
        ? "Send an invitation"
        : about.letter.text
          ? "Send a letter"
          : "Send a card";
    case "keep_copy":
      return "Keep a copy";
    case "forget":
      return "Forget a friend";
    case "erase":
      return "Erase something";
    case "cross":
      return `Cross ${about.direction}`;
    case "sail":
      return `Sail to ${titleOf(about.cell)}`;
  }
}
