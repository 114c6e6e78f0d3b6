/** The recipe book, and the book of designs. */

import {
  catalog,
  type Cost,
  isEquippedFor,
  type Kind,
  limits,
  pick,
  type Recipe,
  recipeFor,
  TICKS_PER_SECOND,
} from "@driftmoor/client";
import { useState } from "preact/hooks";
import { designInfo, kindInfo, span } from "../game/names";
import { Price, type Props, useDraft, Window } from "./parts";
import { designPicture, itemPicture } from "./pictures";

/** Where each thing that a cost takes comes from. */
function sources({ kinds }: Cost): string {
  const source = (kind: Kind) => {
    const biomes = catalog.biomes.filter(({ resources, vein }) => resources.includes(kind) || vein === kind);
    const where = biomes.length === catalog.biomes.length ? "any island" : biomes.map(({ name }) => name).join(", ");
    const [seed, maker] = [
      catalog.kinds.find(({ grows }) => grows === kind),
      catalog.designs.find(({ yields }) => yields === kind),
    ];
    const { creature } = kindInfo(kind);
    if (creature) return `${kindInfo(kind).name} (a ${creature.name}, by ${creature.hours})`;
    const made = seed ? `planted ${seed.name}` : recipeFor(kind) ? "crafted" : maker?.name;
    return `${kindInfo(kind).name} (${made || where || "not made or found any more"})`;
  };
  return kinds.length ? `Takes ${[...new Set(kinds)].map(source).join(", ")}.` : "Takes whatever you have most of.";
}

interface Entry {
  name: string;
  about: string;
  picture: string;
  cost: Cost;
  /** The workshop that the island lacks for it. */
  lacks?: string;
  make: () => void;
}

function Book({ game, verb, entries }: Props & { verb: string; entries: Entry[] }) {
  const [shown, show] = useState(0);
  const items = game.attempts.freeItems();
  // A patch may withdraw the one that is shown.
  const entry = entries[shown] ?? entries[0];
  if (!entry) return null;
  const { name, about, cost } = entry;
  return (
    <>
      <div class="book">
        {entries.map(({ name, picture, cost, lacks, make }, index) => {
          const affordable = !lacks && pick(items, cost) !== null;
          return (
            <button
              aria-label={`${verb} ${name}`}
              aria-disabled={!affordable}
              onClick={() => affordable && make()}
              onPointerEnter={() => show(index)}
              onFocus={() => show(index)}
            >
              <img src={picture} alt="" />
              <strong>{name}</strong>
              {lacks && <small>{lacks}</small>}
              <Price cost={cost} items={items} />
            </button>
          );
        })}
      </div>
      <p class="caption">
        <strong>{name}.</strong> {about} <span>{sources(cost)}</span>
      </p>
    </>
  );
}

export function Craft({ game }: Props) {
  // Tier by tier, as the workshops open them.
  const tier = ({ needs }: Recipe) => (needs ? designInfo(needs).rank : 0);
  const entries = catalog.recipes
    .toSorted((a, b) => tier(a) - tier(b))
    .map((recipe) => {
      const { makes: kind, cost, ticks, needs } = recipe;
      return {
        name: kindInfo(kind).name,
        about: `${kindInfo(kind).about} Ready in ${ticks / TICKS_PER_SECOND} s${needs ? `, at a ${designInfo(needs).name}` : ""}.`,
        picture: itemPicture(kind),
        cost,
        lacks: isEquippedFor(game.scene.view, recipe) ? undefined : designInfo(needs!).name,
        make: () => game.act({ craft: { kind } }),
      };
    });
  return (
    <Window game={game} title="Recipe book" about={`Click to craft, up to ${limits.MAX_CRAFTS} things at once.`}>
      <Book game={game} verb="Craft" entries={entries} />
    </Window>
  );
}

export function Build({ game }: Props) {
  const { input } = useDraft(game, "inscription", limits.MAX_INSCRIPTION);
  const designs = catalog.designs.filter(({ homely, shared }) => !shared && (game.keeps || !homely));
  const entries = designs
    .toSorted((a, b) => a.rank - b.rank)
    .map(({ id: design, name, about, cost, yields, every, hastens }) => {
      if (yields) about += ` At home it makes one ${kindInfo(yields).name} every ${span(every!)}.`;
      if (hastens) about += " At home it makes everything grow twice as fast.";
      const make = () => {
        game.open(null);
        game.siting = { design, inscription: input.value, cost };
      };
      return { name, about, picture: designPicture(design), cost, make };
    });
  return (
    <Window
      game={game}
      title="Build"
      about={
        game.scene.view.homestead && !game.keeps
          ? "This is a homestead: only its keepers may build here."
          : "Choose a design, and then its place."
      }
    >
      <Book game={game} verb="Build" entries={entries} />
      <input aria-label="Inscription" placeholder="An inscription for the island's logbook, if you like" {...input} />
    </Window>
  );
}
