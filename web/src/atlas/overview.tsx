/** The whole world's figures, which this peer gathers from all the others. */

import type { CellId, CellList, Overview, Timings, WorldInfo } from "@driftmoor/client";
import { islandName } from "../game/names";
import { Figures } from "./parts";
import type { Watch } from "./watch";

/** So many cells are named in words. The map has more. */
const NAMED = 12;
const DRAWN = 1000;
/** The map's least width, in areas, so that one island does not fill it. */
const LEAST_AREAS = 9;

const number = (value: number) => value.toLocaleString("en");

export function Everybody({ watch }: { watch: Watch }) {
  const [{ overview, stoppedSinceCount: stopped }, world] = [watch, watch.client.hello?.world];
  if (!overview || !world)
    return (
      <section class="everybody">
        <h2>Everybody</h2>
        <em>Counting…</em>
      </section>
    );
  const { peers, frozen, endangered, releases, refusals, busiest, unknown } = overview;
  const answered = Math.floor(100 * overview.coverage);
  return (
    <section class="everybody" aria-label="Everybody">
      <h2>
        Everybody <small>in the whole world, counted {Math.round(watch.overviewAgeMs / 1000)} s ago</small>
        {frozen.count > 0 && <b class="pill bad">{number(frozen.count)} frozen</b>}
        {answered < 100 && <b class="pill warn">Only {answered}% of the world has answered</b>}
      </h2>
      <div class="columns">
        <WorldMap overview={overview} world={world} />
        <div>
          <Figures
            of={{
              online: number(peers),
              playing: number(overview.playing),
              stalled: number(overview.stalled),
              "cells working": number(overview.working),
            }}
          />
          <ul class="list">
            {frozen.count > 0 && <li class="bad">Frozen: {cellWords(frozen)}</li>}
            {stopped.length > 0 && (
              <li class="bad">Stopped since that count: {cellWords({ count: stopped.length, cells: stopped })}</li>
            )}
            {endangered.count > 0 && <li class="warn">Endangered: {cellWords(endangered)}</li>}
            {overview.on_backup > 0 && (
              <li class="warn">{number(overview.on_backup)} cells have yet to be born from the founder's backup</li>
            )}
            {!overview.counts_offline_cells && (
              <li class="warn">Not all cells with no voter online could be counted</li>
            )}
            {overview.counts_offline_cells && frozen.count + endangered.count + stopped.length === 0 && (
              <li class="good">No cell is frozen or endangered</li>
            )}
            {busiest.map(({ cell, players }) => (
              <li class="calm">
                {number(players)} on {islandName(world, cell)} <small>cell {cell}</small>
              </li>
            ))}
          </ul>
        </div>
        <div>
          <table>
            <tbody>
              <tr>
                {["", "in a minute", "half within", "90%", "99%"].map((heading) => (
                  <th>{heading}</th>
                ))}
              </tr>
              <Waits name="Actions" of={overview.actions} />
              <Waits name="Crossings" of={overview.crossings} />
              <Waits name="Joins" of={overview.joins} />
            </tbody>
          </table>
          <ul class="list">
            {refusals.map(({ why, actions }) => (
              <li class="warn">
                {number(actions)} refused: {why.replaceAll("_", " ")}
              </li>
            ))}
            {unknown > 0 && <li class="warn">{number(unknown)} with an unknown outcome</li>}
            {refusals.length === 0 && <li class="good">Nothing was refused</li>}
            {releases.map((release) => (
              <li class="calm">
                Rules {release.rules}: {Math.round((100 * release.peers) / peers)}% of the peers
              </li>
            ))}
          </ul>
        </div>
      </div>
    </section>
  );
}

function cellWords({ count, cells }: CellList): string {
  const named = cells.slice(0, NAMED);
  const rest = count > named.length ? ` and ${number(count - named.length)} more` : "";
  return `${count === 1 ? "cell" : "cells"} ${named.join(", ")}${rest}`;
}

function Waits({ name, of }: { name: string; of: Timings }) {
  return (
    <tr>
      <th>{name}</th>
      <td>{number(of.count)}</td>
      {[of.p50_ms, of.p90_ms, of.p99_ms].map((ms) => (
        <td>{of.count ? `${number(ms)} ms` : "–"}</td>
      ))}
    </tr>
  );
}

/** Shows only the part of the world in which there is something to see. */
function WorldMap({ overview, world: { width } }: { overview: Overview; world: WorldInfo }) {
  const { areas, area_side: side } = overview;
  const [frozen, endangered] = [overview.frozen.cells.slice(0, DRAWN), overview.endangered.cells.slice(0, DRAWN)];
  const [column, row] = [(cell: CellId) => cell % width, (cell: CellId) => Math.floor(cell / width)];
  const shown = [...areas.map(({ cell }) => cell), ...frozen, ...endangered];
  const extent = (places: number[]) => {
    const [from, to] = places.length ? [Math.min(...places), Math.max(...places) + side] : [0, side];
    return { middle: (from + to) / 2, length: to - from };
  };
  const [across, down] = [extent(shown.map(column)), extent(shown.map(row))];
  const size = 1.05 * Math.max(across.length, down.length, LEAST_AREAS * side);
  const most = Math.max(...areas.map(({ players }) => players));
  const dot = (tone: string, word: string) => (cell: CellId) => (
    <circle class={tone} cx={column(cell) + 0.5} cy={row(cell) + 0.5} r={Math.max(0.25, size / 90)}>
      <title>{`Cell ${cell} is ${word}`}</title>
    </circle>
  );
  // An area of a wide map would be less than a pixel.
  const drawn = Math.max(0.94 * side, size / 28);
  return (
    <svg
      role="img"
      aria-label="Where the players are"
      viewBox={`${across.middle - size / 2} ${down.middle - size / 2} ${size} ${size}`}
    >
      {areas.map(({ cell, players }) => (
        <rect
          class="calm"
          x={column(cell) + (side - drawn) / 2}
          y={row(cell) + (side - drawn) / 2}
          width={drawn}
          height={drawn}
          opacity={0.15 + 0.85 * Math.sqrt(players / most)}
        >
          <title>{`${players} ${side > 1 ? `in the ${side} by ${side} cells from` : "in"} cell ${cell}`}</title>
        </rect>
      ))}
      {endangered.map(dot("warn", "endangered"))}
      {frozen.map(dot("bad", "frozen"))}
    </svg>
  );
}
