/** The sky chart. Biomes follow from the world's seed, so it can be drawn without asking any cell. */

import { type Biome, biomeOf, catalog, type CellId, designInfo, hearth, mix } from "@driftmoor/client";
import { useMemo, useState } from "preact/hooks";
import { lookOf } from "../art/biomes";
import { ISLAND_FRAME } from "../art/island";
import { clamp, paint, times } from "../art/pen";
import { HEADINGS } from "../game/keys";
import { homeOf } from "../game/mail";
import { biomeInfo, kindInfo } from "../game/names";
import { nameOf } from "../game/people";
import { islandOf } from "../world/archipelago";
import { Growth } from "./building";
import { Icon, type Props, Window } from "./parts";

const [COLUMNS, ROWS] = [13, 9];
const STEPS = { north: [0, -1], east: [1, 0], south: [0, 1], west: [-1, 0] } satisfies Record<string, [number, number]>;
const tokens = new Map<Biome, string>();

function token(biome: Biome): string {
  const { ground, stone, tall } = lookOf(biome);
  const draw = () =>
    paint([-50, -56, 100, 100], 1, (p) => {
      p.fill(stone[0], "M-38 2L-22 24L-12 22L0 42L14 24L24 22L38 2Z").fill(
        `${stone[1]}88`,
        "M4 6L0 42L14 24L24 22L38 2Z",
      );
      p.disc(ground[1], 0, 3, 39, 17)
        .disc(ground[0], 0, 0, 38, 16)
        .at(-13, -2, 0.48, tall[0]!)
        .at(13, 4, 0.38, tall[2]!);
    });
  if (!tokens.has(biome)) tokens.set(biome, draw().toDataURL());
  return tokens.get(biome)!;
}

export function WorldMap({ game }: Props) {
  const { world, scene } = game;
  const [[chosen, choose], [middle, centre]] = [useState(scene.cell), useState(scene.cell)];
  const place = (cell: CellId) => [cell % world.width, Math.floor(cell / world.width)] as const;
  const lastRow = place(world.cells - 1)[1];
  const left = clamp(place(middle)[0] - (COLUMNS >> 1), 0, Math.max(0, world.width - COLUMNS));
  const top = clamp(place(middle)[1] - (ROWS >> 1), 0, Math.max(0, lastRow + 1 - ROWS));
  const moved = (cell: CellId, dx: number, dy: number) =>
    Math.min(
      world.cells - 1,
      clamp(place(cell)[1] + dy, 0, lastRow) * world.width + clamp(place(cell)[0] + dx, 0, world.width - 1),
    );
  const goTo = (cell: CellId) => {
    choose(cell);
    centre(cell);
  };
  const sail = () => chosen !== scene.cell && game.act({ sail: { cell: chosen } });
  const steer = (event: KeyboardEvent) => {
    const heading = HEADINGS[event.code];
    if (heading) goTo(moved(chosen, STEPS[heading][0], STEPS[heading][1]));
    else if (event.key === "Enter") sail();
    else return;
    event.preventDefault();
  };

  const places = [
    { label: "You", cell: scene.cell, sort: "here" },
    { label: "Home", cell: scene.satchel.home, sort: "home" },
    ...game.mail.friends.map((friend) => ({ label: nameOf(friend), cell: homeOf(friend), sort: "friend" })),
    { label: "Skyspire", cell: world.sandbox ? null : hearth(world), sort: "spire" },
  ].filter(({ cell }) => cell !== null);
  const tile = (index: number) => {
    const [x, y] = [left + (index % COLUMNS), top + Math.floor(index / COLUMNS)];
    const cell = y * world.width + x;
    if (x >= world.width || cell >= world.cells) return <span />;
    const adrift = `${(mix(cell, 1) % 21) - 10}% ${(mix(cell, 2) % 21) - 10}%`;
    return (
      <button
        tabIndex={-1}
        class={game.fare(cell) > scene.satchel.wind ? "becalmed" : ""}
        aria-pressed={cell === chosen}
        title={game.afar.titleOf(cell)}
        onClick={() => choose(cell)}
        onDblClick={() => game.fare(cell) === 0 && sail()}
      >
        <img src={token(biomeOf(world, cell))} alt="" style={{ translate: adrift }} />
        <span class="pins">{places.map((it) => it.cell === cell && <bdi class={it.sort}>{it.label}</bdi>)}</span>
      </button>
    );
  };
  const biome = biomeInfo(biomeOf(world, chosen));
  // Only an island that is known to have been entered is asked about.
  if (places.some(({ cell }) => cell === chosen)) game.afar.look(chosen);
  const [seen, fare] = [game.afar.of(chosen)?.view, game.fare(chosen)];
  const spire = seen?.buildings.find(({ design }) => designInfo(design).shared);
  const picture = useMemo(() => paint(ISLAND_FRAME, 0.16, islandOf(world, chosen)).toDataURL(), [chosen]);
  return (
    <Window
      game={game}
      title="Sky chart"
      about={`${world.cells.toLocaleString("en")} islands in ${catalog.biomes.length} biomes. ${world.sandbox ? "You can sail to any of them." : `You have wind for ${scene.satchel.wind} leagues.`}`}
    >
      <div
        class="chart"
        data-steered
        tabIndex={0}
        aria-label="Chart: arrow keys choose, Enter sails"
        onKeyDown={steer}
        style={{ "--columns": COLUMNS }}
      >
        {times(COLUMNS * ROWS, tile)}
        {Object.entries(STEPS).map(([heading, [dx, dy]]) => (
          <button
            tabIndex={-1}
            class={`pan ${heading}`}
            aria-label={`Look ${heading}`}
            onClick={() => centre(moved(middle, dx * 6, dy * 4))}
          >
            ›
          </button>
        ))}
      </div>
      <aside>
        {spire ? <Growth view={seen!} building={spire} /> : <img src={picture} alt="" />}
        <h3>{game.afar.titleOf(chosen)}</h3>
        <label>
          {biome.name}, cell{" "}
          <input
            type="number"
            aria-label="Cell"
            value={chosen}
            onInput={({ currentTarget }) =>
              goTo(clamp(Math.floor(currentTarget.valueAsNumber) || 0, 0, world.cells - 1))
            }
          />
        </label>
        <ul>
          {[...biome.resources.slice(2), ...(world.sandbox ? [] : [biome.vein])].map((kind) => (
            <li>
              <Icon kind={kind} /> {kindInfo(kind).name}
            </li>
          ))}
        </ul>
        <button
          class="primary"
          disabled={chosen === scene.cell || fare > scene.satchel.wind || game.attempts.awaited("sail").length > 0}
          onClick={sail}
        >
          {chosen === scene.cell ? "You are here" : "Set sail"}
        </button>
        {chosen !== scene.cell && !world.sandbox && (
          <small>
            {fare ? `It takes ${fare} of your ${scene.satchel.wind} leagues of wind.` : "It takes no wind."}
          </small>
        )}
      </aside>
      <nav class="places">
        {places.map(({ label, cell, sort }) => (
          <button class={sort} aria-label={`Find ${label}`} onClick={() => goTo(cell!)}>
            <bdi>{label}</bdi>
          </button>
        ))}
      </nav>
    </Window>
  );
}
