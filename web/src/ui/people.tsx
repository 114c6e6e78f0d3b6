/** Showing players, and choosing among them. */

import type { PeerId } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { meet, type Person, shortKey } from "../game/people";

/** A longer list gets a field to search it, and shows only so many at once. */
const [SEARCHED_FROM, LISTED] = [9, 50];

/** A name, and beside it the key, which no name can imitate. */
export function Who({ person }: { person: Person }) {
  meet(person);
  return (
    <span class="who" title={person.player}>
      <bdi>{person.name}</bdi> <code>{shortKey(person.player)}</code>
    </span>
  );
}

/** Who said or wrote something. What an earlier release stored has no key, and so proves nothing. */
export function Author({ player, name }: { player: PeerId | null; name: string }) {
  return player ? <Who person={{ player, name }} /> : <bdi title="No key was kept">{name}</bdi>;
}

/** Any one of a crowd can be found, by name or by key. */
export function useSearch<P extends Person>(people: P[], { Row = "li" as "li" | "div", listed = LISTED } = {}) {
  const [typed, setTyped] = useState("");
  const sought = typed.trim().toLowerCase();
  const found = people.filter(({ player, name }) => name.toLowerCase().includes(sought) || player.startsWith(sought));
  const field = (people.length >= SEARCHED_FROM || typed !== "") && (
    <Row key="search" class="search">
      <input
        type="search"
        aria-label="Find somebody"
        placeholder="Find by name or key"
        value={typed}
        onInput={({ currentTarget }) => setTyped(currentTarget.value)}
      />
      {found.length > listed && (
        <small>
          The first {listed} of {found.length}
        </small>
      )}
      {found.length === 0 && <small>Nobody here is called that.</small>}
    </Row>
  );
  return [found.slice(0, listed), field] as const;
}
