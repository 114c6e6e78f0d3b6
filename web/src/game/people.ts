/**
 * Telling players apart. Anybody may take any name, so only the key says who somebody is.
 *
 * Wherever a player is chosen, or their words are kept, the start of the key is always shown. Elsewhere it is shown once
 * the page has seen two players use the name.
 */

import type { PeerId } from "@driftmoor/client";

export interface Person {
  player: PeerId;
  name: string;
}

/** As many as the command line shows. */
const KEY_DIGITS = 8;
/** Several crowds. Beyond that the page starts again with those whom it sees. */
const MAX_KNOWN = 10_000;

const [byName, byDigits] = [new Map<string, Set<PeerId>>(), new Map<string, Set<PeerId>>()];

/** Case, accents, spaces and punctuation do not make another name. */
const likeness = (name: string) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\p{M}\p{Z}\p{P}\p{C}]/gu, "");

function note(index: Map<string, Set<PeerId>>, under: string, player: PeerId): Set<PeerId> {
  if (index.size > MAX_KNOWN) index.clear();
  const players = index.get(under) ?? new Set();
  index.set(under, players.add(player));
  return players;
}

/** Notes that the player goes by that name, and says whether anybody else has. */
export function meet({ player, name }: Person): boolean {
  note(byDigits, player.slice(0, KEY_DIGITS), player);
  return note(byName, likeness(name), player).size > 1;
}

/** A key can be made to begin like another. Then both are shown up to where they differ. */
export function shortKey(player: PeerId): string {
  let digits = KEY_DIGITS;
  for (const other of note(byDigits, player.slice(0, digits), player))
    while (other !== player && other.startsWith(player.slice(0, digits))) digits++;
  return player.slice(0, digits);
}

export const withKey = (person: Person) => (meet(person), `${person.name} (${shortKey(person.player)})`);

export const nameOf = (person: Person) => (meet(person) ? withKey(person) : person.name);
