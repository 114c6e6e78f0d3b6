/** The game's drawings, as images for the page. The catalog and the number of looks bound how many are kept. */

import type { Design, Kind, PeerId, Surface } from "@driftmoor/client";
import { building, plants } from "../art/buildings";
import { drifter, drifterOf } from "../art/drifters";
import { item, ITEM_FRAME } from "../art/items";
import { swatch } from "../art/paving";
import { type Drawing, type Frame, paint } from "../art/pen";
import { designInfo } from "../game/names";

const kept = new Map<string, string>();

function picture(name: string, frame: Frame, draw: Drawing): string {
  if (!kept.has(name)) kept.set(name, paint(frame, 144 / frame[2], draw).toDataURL());
  return kept.get(name)!;
}

export function itemPicture(kind: Kind): string {
  return picture(`item ${kind}`, ITEM_FRAME, item(kind));
}

export function designPicture(design: Design): string {
  // The grander a building is, the larger.
  const size = [50, 76, 104, 148, 140, 184][designInfo(design).rank] ?? 184;
  if (design === "garden")
    return picture(design, [-38, -46, 76, 76], (p) =>
      p.at(0, 0, 1, building(design)).at(0, 0, 1, plants("sunmelon", 3)),
    );
  return picture(`design ${design}`, [-size / 2, -size * 0.84, size, size], building(design));
}

export function surfacePicture(surface: Surface): string {
  return picture(`surface ${surface}`, ...swatch(surface));
}

export function portrait(player: PeerId): string {
  return picture(`drifter ${drifterOf(player)}`, [-24, -56, 48, 48], drifter(drifterOf(player)));
}
