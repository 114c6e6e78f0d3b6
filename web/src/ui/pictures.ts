/** The game's drawings, as images for the page. The catalog and the number of looks bound how many are kept. */

import { type Brush, COLOURS, type Design, type Kind, type PeerId, type Surface } from "@driftmoor/client";
import { building, plants } from "../art/buildings";
import { drifter, drifterOf } from "../art/drifters";
import { item, ITEM_FRAME } from "../art/items";
import { swatch } from "../art/paving";
import { type Drawing, type Frame, paint } from "../art/pen";
import { DYES } from "../art/terrain";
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
  const size = design === "workbench" ? 90 : ([50, 76, 104, 148, 140, 184][designInfo(design).rank] ?? 184);
  if (design === "garden")
    return picture(design, [-38, -46, 76, 76], (p) =>
      p.at(0, 0, 1, building(design)).at(0, 0, 1, plants("sunmelon", 3)),
    );
  return picture(`design ${design}`, [-size / 2, -size * 0.84, size, size], building(design));
}

export function surfacePicture(surface: Surface): string {
  return picture(`surface ${surface}`, ...swatch(surface));
}

export function brushPicture(brush: Brush): string {
  return picture(`brush ${brush}`, [-38, -38, 76, 76], (p) => {
    p.disc("#4f9d4f", 0, 7, 34, 19).disc(DYES[(COLOURS as Brush[]).indexOf(brush)] ?? "#9ad466", 0, 4, 33, 18);
    if (brush === "dig")
      p.disc("#e0d2a0", 0, 4, 26, 13.5).disc("#5fbfe8", 0, 4, 22, 11).line("#c9f0ff", 1.6, "M-11 2h9M3 7h8");
    if (brush === "level") p.line("#fbf0d9", 3, "M-18 4H18M0 -26V-6M-7 -13L0 -6L7 -13");
    if (brush === "raise")
      for (const [y, size] of [
        [0, 25],
        [-10, 17],
        [-19, 9],
      ] as const)
        p.disc("#a8784f", 0, y + 5, size, size * 0.55).disc("#bfe57e", 0, y, size, size * 0.55);
  });
}

export function portrait(player: PeerId): string {
  return picture(`drifter ${drifterOf(player)}`, [-24, -56, 48, 48], drifter(drifterOf(player)));
}
