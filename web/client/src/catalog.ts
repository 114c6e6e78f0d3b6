/** The catalog that is in force. Mirrors `crates/rules/src/catalog/overrides.rs`. */

import { builtInCatalog } from "./generated/rules";
import type { Catalog, Design, DesignInfo, Kind, KindInfo } from "./generated/types";

/** As the view that was last followed has it. A patch replaces its lists, so keep none of them. */
export const catalog: Catalog = { ...builtInCatalog };

let adopted: Catalog | null = null;

function overridden<Entry>(builtIn: Entry[], changed: Entry[] | undefined, id: (entry: Entry) => string): Entry[] {
  return [...new Map([...builtIn, ...(changed ?? [])].map((entry) => [id(entry), entry])).values()];
}

/** Makes {@link catalog} that of a view. A client does this for the scene that it follows. */
export function adoptCatalog(changed: Catalog | null): void {
  if (changed === adopted) return;
  adopted = changed;
  const recipes = overridden(builtInCatalog.recipes, changed?.recipes, ({ makes }) => makes);
  catalog.recipes = recipes.filter(({ cost }) => cost.kinds.length + cost.any > 0);
  catalog.kinds = overridden(builtInCatalog.kinds, changed?.kinds, ({ id }) => id);
  catalog.designs = overridden(builtInCatalog.designs, changed?.designs, ({ id }) => id);
  catalog.biomes = overridden(builtInCatalog.biomes, changed?.biomes, ({ id }) => id);
  catalog.surfaces = overridden(builtInCatalog.surfaces, changed?.surfaces, ({ id }) => id);
}

const INERT = { about: "", grows: null, takes: 0, hardness: 0, power: 0, creature: null, wind: 0, festive: false };

/** An item from a cell that is a patch ahead does nothing yet. */
export const kindInfo = (kind: Kind): KindInfo =>
  catalog.kinds.find(({ id }) => id === kind) ?? { ...INERT, id: kind, name: kind };

/** A building of such a cell can be seen from afar, where it passes for the humblest. */
export const designInfo = (design: Design): DesignInfo =>
  catalog.designs.find(({ id }) => id === design) ?? { ...catalog.designs[0]!, id: design, name: design, about: "" };
