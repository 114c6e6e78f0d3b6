import { adoptCatalog } from "./catalog";
import { CoreSight } from "./core-sight";
import type { Driftmoor } from "./dialect";
import type { CellId, Committed, PeerId, Scene, Version } from "./generated/types";
import { applyToSatchel } from "./satchel";
import { applyToView, flat, slotOf, subject } from "./view";

/** What a subscriber can see in Driftmoor's own game. */
export class Sight extends CoreSight<Driftmoor> {
  constructor(seen: [CellId, Version][] = []) {
    super({ apply, adopt: (scene) => adoptCatalog(scene.view.catalog) }, seen);
  }
}

function apply(scene: Scene, player: PeerId, committed: Committed): void {
  const [event, me] = [flat(committed.event), slotOf(scene.view, player)];
  adoptCatalog(scene.view.catalog);
  if (me !== null) {
    applyToSatchel(scene.satchel, me, committed.tick, event);
    if (subject(event) === me) scene.last_action = Math.max(scene.last_action, committed.action ?? 0);
  }
  // The event only names the new mural, which is read on demand.
  if (event.type === "painted" || (event.type === "erased" && "mural" in event.what)) scene.mural = "";
  applyToView(scene.view, committed.tick, event);
}
