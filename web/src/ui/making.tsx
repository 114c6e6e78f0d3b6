/** The recipe book, the book of designs, and the inside of a chest. */

import { catalog, type Cost, type Kind, limits, pick, recipeFor, TICKS_PER_SECOND } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { designInfo, kindInfo } from "../game/names";
import { fit, kindsOf, Price, type Props, Stacks, Window } from "./parts";
import { designPicture, itemPicture } from "./pictures";

/** Where each thing that a cost takes comes from. */
function sources({ kinds }: Cost): string {
  const source = (kind: Kind) => {
    const biomes = catalog.biomes.filter(({ resources }) => resources.includes(kind));
    const where = biomes.length === catalog.biomes.length ? "any island" : biomes.map(({ name }) => name).join(", ");
    return `${kindInfo(kind).name} (${recipeFor(kind) ? "crafted" : where})`;
  };
  return kinds.length ? `Takes ${[...new Set(kinds)].map(source).join(", ")}.` : "Takes whatever you have most of.";
}

interface Entry {
  name: string;
  about: string;
  picture: string;
  cost: Cost;
  make: () => void;
}

function Book({ game, verb, entries }: Props & { verb: string; entries: Entry[] }) {
  const [shown, show] = useState(0);
  const items = game.attempts.freeItems();
  const { name, about, cost } = entries[shown]!;
  return (
    <>
      <div class="book">
        {entries.map(({ name, picture, cost, make }, index) => {
          const affordable = pick(items, cost) !== null;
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
  const entries = catalog.recipes.map(({ makes: kind, cost, ticks }) => ({
    name: kindInfo(kind).name,
    about: `${kindInfo(kind).about} Ready in ${ticks / TICKS_PER_SECOND} s.`,
    picture: itemPicture(kind),
    cost,
    make: () => game.act({ craft: { kind } }),
  }));
  return (
    <Window game={game} title="Recipe book" about={`Click to craft, up to ${limits.MAX_CRAFTS} things at once.`}>
      <Book game={game} verb="Craft" entries={entries} />
    </Window>
  );
}

export function Build({ game }: Props) {
  const [inscription, inscribe] = useState("");
  const entries = catalog.designs.map(({ id: design, name, about, cost }) => {
    const make = () => {
      game.open(null);
      game.siting = { design, inscription };
    };
    return { name, about, picture: designPicture(design), cost, make };
  });
  return (
    <Window game={game} title="Build" about="Choose a design, and then its place.">
      <Book game={game} verb="Build" entries={entries} />
      <input
        aria-label="Inscription"
        placeholder="An inscription for the island's logbook, if you like"
        value={inscription}
        onInput={({ currentTarget: input }) => inscribe((input.value = fit(input.value, limits.MAX_INSCRIPTION)))}
      />
    </Window>
  );
}

export function Chest({ game }: Props) {
  const chest = game.scene.view.buildings.find(({ id }) => game.panel?.name === "chest" && id === game.panel.id);
  if (!chest) return null;
  const { name, about, holds } = designInfo(chest.design);
  const carried = game.attempts.freeItems();
  const inside = chest.items.filter(({ id }) => !game.attempts.awaited("take").some(({ item }) => item === id));
  const one = (items: typeof inside, kind: Kind) => ({
    chest: chest.id,
    item: items.find((item) => item.kind === kind)!.id,
  });
  return (
    <Window game={game} title={name} about={about}>
      <div class="sides">
        <section>
          <h3>Your satchel</h3>
          <Stacks
            kinds={kindsOf(carried)}
            verb="Put"
            empty="You carry nothing."
            onPick={(kind) => game.act({ put: one(carried, kind) })}
          />
        </section>
        <i>⇄</i>
        <section>
          <h3>
            In the chest, {chest.items.length} of {holds}
          </h3>
          <Stacks
            kinds={kindsOf(inside)}
            verb="Take"
            empty="Click a thing to put it in."
            onPick={(kind) => game.act({ take: one(inside, kind) })}
          />
        </section>
      </div>
    </Window>
  );
}
