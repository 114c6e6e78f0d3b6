/** What the player carries. A stack's number is what is saved; what is only pending is beside it, with its sign. */

import { count, type Kind, limits, recipeFor } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { times } from "../art/pen";
import { kindInfo } from "../game/names";
import { Icon, kindsOf, type Props } from "./parts";

const LEAST_SLOTS = 8;

export function Satchel({ game }: Props) {
  const [chosen, choose] = useState<Kind | null>(null);
  const { satchel, view } = game.scene;
  const free = game.attempts.freeItems();
  const coming = game.attempts.awaited("gather").flatMap(({ node }) => view.nodes[node ?? -1]?.kind ?? []);
  const kinds = [...new Set([...kindsOf(satchel.items), ...coming])];
  const spare = free.find(({ kind }) => kind === chosen);

  const stack = (kind: Kind) => {
    const saved = count(satchel.items, kind);
    const pending = coming.filter((other) => other === kind).length + count(free, kind) - saved;
    return (
      <button
        key={kind}
        class={saved ? "slot" : "slot pending"}
        data-kind={kind}
        aria-pressed={kind === chosen}
        onClick={() => choose(kind === chosen ? null : kind)}
      >
        <Icon kind={kind} />
        <b>{saved}</b>
        {pending !== 0 && <i>{pending > 0 ? `+${pending}` : pending}</i>}
      </button>
    );
  };
  return (
    <section class="satchel glass" aria-label="Satchel">
      <div class="stacks">
        {kinds.map(stack)}
        {satchel.crafts.map(({ item, ready }) => (
          <span
            key={item.id}
            class="slot crafting"
            style={{ "--left": `${(ready - game.tick) / (recipeFor(item.kind)?.ticks ?? 1)}` }}
          >
            <Icon kind={item.kind} />
          </span>
        ))}
        {times(Math.max(0, LEAST_SLOTS - kinds.length - satchel.crafts.length), () => (
          <span class="slot" />
        ))}
      </div>
      <small>
        {satchel.items.length + satchel.crafts.length}/{limits.MAX_CARRIED}
        {!view.sandbox && (
          <span class="wind" title="The leagues that you can sail">
            <Icon kind="wind" />
            {satchel.wind}
          </span>
        )}
      </small>
      {spare && !game.panel && (
        <div class="chosen glass">
          <p>
            <strong>{kindInfo(spare.kind).name}</strong> {kindInfo(spare.kind).about}
          </p>
          {(kindInfo(spare.kind).wind > 0 || kindInfo(spare.kind).festive) && (
            <button class="primary" onClick={() => game.use(spare)}>
              {kindInfo(spare.kind).festive ? "Call a festival" : "Uncork"}
            </button>
          )}
          <button class="plain" onClick={() => game.act({ drop: { item: spare.id } })}>
            Drop one
          </button>
        </div>
      )}
    </section>
  );
}
