/** Avatars. A player's key chooses the cloak, the hat and the face, so a player looks the same to everybody. */

import type { PeerId } from "@driftmoor/client";
import { blend, type Drawing, type Frame, hashOf } from "./pen";

export const DRIFTER_FRAME: Frame = [-20, -58, 40, 66];

const CLOAKS = [
  "#ee5d5d",
  "#f5923e",
  "#f2c53d",
  "#4fb872",
  "#33b8c4",
  "#4a8cf0",
  "#8a6cf0",
  "#ea74b8",
  "#f3ecdc",
  "#4a5578",
  "#b5653c",
];
const SKINS = ["#ffdfc4", "#e8b48a", "#b97f56", "#80543c"];
const HATS: ((colour: string) => Drawing)[] = [
  (colour) => (p) =>
    p
      .disc(colour, 0, -37, 16, 4.4)
      .fill(colour, "M-9 -38Q-4 -50 -7 -56Q6 -52 9 -38Z")
      .line("#ffe28a", 2, "M-8 -39.5Q0 -37.5 8 -39.5"),
  () => (p) =>
    p
      .disc("#d9b060", 0, -36.5, 17, 4.6)
      .fill("#f0d085", "M-9 -37Q-8 -47 0 -47T9 -37Z")
      .line("#d9533a", 2, "M-8 -38Q0 -36 8 -38"),
  (colour) => (p) =>
    p
      .fill(colour, "M-11 -34Q-11 -45 0 -45T11 -34Z")
      .line("#ffffff", 3.4, "M-10 -35Q0 -37 10 -35")
      .disc("#ffffff", -1, -47, 3.6),
  () => (p) =>
    p
      .fill("#6b4630", "M-11 -26Q-14 -43 0 -43T11 -34Q0 -38 -6 -33Z")
      .disc("#e0aa48", 0, -38, 3.8)
      .disc("#e0aa48", 7, -38, 3.5)
      .disc("#c4ecff", 0, -38, 2.4)
      .disc("#c4ecff", 7, -38, 2.1),
];

export const DRIFTERS = CLOAKS.length * HATS.length * SKINS.length;

export function drifterOf(player: PeerId): number {
  return hashOf(player) % DRIFTERS;
}

/** One of the {@link DRIFTERS} looks, facing right. */
export const drifter =
  (look: number): Drawing =>
  (p) => {
    const cloak = CLOAKS[look % CLOAKS.length]!;
    const hat = HATS[Math.floor(look / CLOAKS.length) % HATS.length]!;
    const skin = SKINS[Math.floor(look / CLOAKS.length / HATS.length)]!;
    const [dark, body] = [blend(cloak, "#22224a", 0.3), "M-6 -23H6Q11 -14 11.5 -4Q0 0 -11.5 -4Q-11 -14 -6 -23Z"];
    p.shadow(12).line("#3d3350", 4.4, "M-4 -4V-1M4 -4V-1").box("#96622f", -15, -21, 9, 13, 3);
    p.line(blend(cloak, "#22224a", 0.6), 2, body)
      .fill(cloak, body)
      .fill(dark, "M3 -22L5 -2.5Q9 -3 11.5 -4Q11 -14 6 -23Z")
      .line("#fff3d9", 3.4, "M-6 -21Q0 -18 6 -21");
    p.disc(blend(skin, "#22224a", 0.45), 0, -30, 10.6, 10)
      .disc(skin, 0, -30, 9.8, 9.2)
      .disc("#ff7a7a44", -2.5, -26, 2.4, 1.5);
    p.disc("#2a2238", 0.5, -29.5, 1.3, 1.8).disc("#2a2238", 6, -29.5, 1.3, 1.8).at(0, 0, 1, hat(dark));
  };
