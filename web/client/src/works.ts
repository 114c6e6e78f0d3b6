/** Buildings that grow by stages, and festivals. Mirrors `crates/rules/src/works.rs`. */

import { designInfo } from "./catalog";
import type { BuildingId, Festival, Item, Kind, Stage, Tick, View, Work } from "./generated/types";

export function festivalAt({ festival }: View, tick: Tick): Festival | null {
  return festival && tick < festival.ends ? festival : null;
}

const workOf = (view: View, building: BuildingId) => view.works.find((work) => work.building === building);

export function stagesDone(view: View, building: BuildingId): number {
  return workOf(view, building)?.stage ?? 0;
}

/** The stage that a building is at, unless it has none left. */
export function stageOf(view: View, building: BuildingId): Stage | undefined {
  const design = view.buildings.find(({ id }) => id === building)?.design;
  return design ? designInfo(design).stages[stagesDone(view, building)] : undefined;
}

/** For each kind that the stage wants: how many it has, and how many it needs. */
export function progress(view: View, building: BuildingId): [Kind, number, number][] {
  const given = workOf(view, building)?.given ?? [];
  return stageOf(view, building)?.wants.map(([kind, needs], index) => [kind, given[index] ?? 0, needs]) ?? [];
}

/** Whether the Skyspire stands here, and is finished. */
export function hasFairWinds(view: View): boolean {
  return view.buildings.some(({ id, design }) => designInfo(design).shared && !stageOf(view, id));
}

export function give(view: View, building: BuildingId, items: Item[]): void {
  const before = progress(view, building);
  if (!before.some(([kind]) => kind === items[0]?.kind)) return;
  if (!workOf(view, building)) view.works.push({ building, stage: 0, given: [] });
  const work = workOf(view, building)!;
  work.given = before.map(([kind, has]) => has + (kind === items[0]!.kind ? items.length : 0));
  finishStage(view, work);
}

/** If it lacks nothing, after a gift or a patch. */
export function finishStage(view: View, work: Work): void {
  if (stageOf(view, work.building) && progress(view, work.building).every(([, has, needs]) => has >= needs))
    [work.stage, work.given] = [work.stage + 1, []];
}
