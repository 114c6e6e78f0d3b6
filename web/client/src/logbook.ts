/** Bytes as the protocol carries them, and the pages of a logbook. Mirrors `crates/rules/src/logbook.rs`. */

import type { BuildingId, Data, PeerId, Tick } from "./generated/types";

export interface Inscription {
  tick: Tick;
  /** The writer's name, as it was then. Anybody can take any name. */
  by: string;
  /** The writer. Null if it was written before rules 18. */
  player: PeerId | null;
  on: BuildingId | null;
  data: Data;
}

/** Where an entry of rules 17 says whether it is on a building, a later one has this, and its writer's key. */
const WITH_KEY = 2;

export function toData(content: Uint8Array | string): Data {
  const bytes = typeof content === "string" ? new TextEncoder().encode(content) : content;
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

export function fromData(data: Data): Uint8Array {
  return Uint8Array.from(atob(data), (char) => char.charCodeAt(0));
}

/** The entries of a page, as far as they make sense. Each is in postcard: varints, and bytes after their length. */
export function readPage(page: Data): Inscription[] {
  const bytes = fromData(page);
  let at = 0;
  const number = () => {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const byte = bytes[at++] ?? 0;
      value += (byte % 128) * weight;
      if (byte < 128) return value;
    }
  };
  const run = () => {
    const length = number();
    return bytes.subarray(at, (at += length));
  };
  const key = () => Array.from(bytes.subarray(at, (at += 32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  const entries = [];
  while (at < bytes.length) {
    const [tick, by, details] = [number(), new TextDecoder().decode(run()), number()];
    const player = details === WITH_KEY ? key() : null;
    const on = (details === WITH_KEY ? number() : details) ? number() : null;
    const data = toData(run());
    if (at <= bytes.length) entries.push({ tick, by, player, on, data });
  }
  return entries;
}
