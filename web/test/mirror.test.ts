/** The client's mirror of the rules, against histories that the rules themselves have just played. */

import { execFileSync } from "node:child_process";
import { deepStrictEqual } from "node:assert";
import * as mirror from "@driftmoor/client";
import { expect, test } from "vitest";
import { islandName } from "../src/game/names";
import { built } from "./repo";

const output = execFileSync(built("examples/histories"), { encoding: "utf8", maxBuffer: 1 << 28 });
const lines = output
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));

test("views and satchels follow every sort of event exactly as the rules' do", () => {
  let view!: mirror.View;
  let satchels: mirror.Satchel[] = [];
  const sorts = new Set<string>();
  for (const { start, step } of lines) {
    if (start)
      [view, satchels] = [
        start,
        Array.from({ length: 5 }, () => ({ items: [], crafts: [], feats: [], home: null, wind: 0 })),
      ];
    if (!step) continue;
    const { tick, event } = step as { tick: number; event: mirror.Event };
    sorts.add(mirror.flat(event).type);
    mirror.applyToView(view, tick, mirror.flat(event));
    satchels.forEach((satchel, slot) => mirror.applyToSatchel(satchel, slot, tick, mirror.flat(event)));
    const stocks = view.nodes.map((node) => mirror.stock(node, tick + 3, view.present));
    const picks = mirror.catalog.designs.map(({ cost }) => mirror.pick(satchels[0]!.items, cost));
    const sites = mirror.catalog.designs.map(({ id }) => mirror.isClear(view, id, { x: 116, y: 94 }));
    const ripe = view.buildings.map(({ id }) => mirror.ripe(view, id, tick + 150_000));
    const work = view.nodes.map((node) => mirror.workedAt(view, 0, node, 1, tick));
    deepStrictEqual({ tick, event, view, satchels, stocks, picks, sites, ripe, work }, step);
  }
  expect(sorts.size).toBeGreaterThanOrEqual(35);
});

test("the map has the rules' biomes, borders and shores", () => {
  const { world, cells, shores } = lines.at(-1).map;
  const describe = (_: unknown, cell: number) => ({
    biome: mirror.biomeOf(world, cell),
    neighbours: mirror.DIRECTIONS.map((direction) => mirror.neighbour(world, cell, direction)),
    shape: mirror.shapeOf(world, cell),
    landings: mirror.DIRECTIONS.map((direction) => mirror.landing(mirror.shapeOf(world, cell), direction)),
    fare: mirror.leagues(world, cell, mirror.hearth(world)),
  });
  expect(Array.from({ length: world.cells }, describe)).toEqual(cells);
  expect(shores.map(([spot]: mirror.Spot[]) => [spot, mirror.ashore(spot!.x, spot!)])).toEqual(shores);
});

test("dabs shape the ground exactly as the rules settle it", () => {
  const settled = lines.flatMap(({ ground }) => ground ?? []);
  expect(settled.filter(({ old }) => old).length).toBeGreaterThan(5);
  for (const { patch, old, new: wanted } of settled) {
    const grains = old ? mirror.fromData(old) : new Uint8Array(mirror.PATCH_BYTES);
    for (const dab of patch.dabs) mirror.applyDab(dab, patch.id, grains);
    expect(mirror.toData(grains)).toBe(wanted);
  }
});

test("no two of 200,000 islands share a name, and each fits a homestead's title", () => {
  const names = Array.from({ length: 200_000 }, (_, cell) => islandName(lines.at(-1).map.world, cell));
  expect(new Set(names).size).toBe(names.length);
  expect(names.filter((name) => name.length > mirror.limits.MAX_NAME || name.includes("undefined"))).toEqual([]);
});

test("a logbook's page reads as it was written, and a torn one as far as it goes", () => {
  const pages = lines.flatMap(({ page }) => (page?.entries.length ? [page] : []));
  expect(pages).not.toHaveLength(0);
  for (const { data, entries } of pages) {
    expect(mirror.readPage(data)).toEqual(entries);
    expect(mirror.readPage(mirror.toData(mirror.fromData(data).slice(0, -1)))).toEqual(entries.slice(0, -1));
  }
});
