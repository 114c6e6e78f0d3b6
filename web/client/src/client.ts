import { CoreClient, type CoreOptions, isSaved, type PostedIn } from "./core";
import type { Driftmoor } from "./dialect";
import { breaches, refusals, TICKS_PER_SECOND } from "./generated/rules";
import type * as Api from "./generated/types";
import type { CellId, Outcome } from "./generated/types";
import { spotOf } from "./island";
import { powerOf, workedAt } from "./labour";
import { Sight } from "./sight";
import { plainName, slotOf } from "./view";

export type Options = Omit<CoreOptions<Driftmoor>, "sight"> & { sight?: Sight };
export type Posted = PostedIn<Driftmoor>;

/** A client of Driftmoor's own game. */
export class Client extends CoreClient<Driftmoor> {
  constructor(options: Options) {
    super({ ...options, sight: options.sight ?? new Sight() });
  }

  /** Walks to a node, works for as long as one item takes, and gathers it. All that is on one island. */
  async gather(node: Api.NodeId): Promise<Outcome> {
    let scene = await this.look();
    for (const { cell } = scene; ; scene = await this.look()) {
      if (scene.cell !== cell) return { refused: { why: "left_the_cell" } };
      const { view, satchel, tick } = scene;
      const [source, me] = [view.nodes[node], slotOf(view, this.hello!.player)];
      const ready = source && me !== null ? workedAt(view, me, source, powerOf(satchel), tick) : 0;
      if (ready === "too_far") {
        const outcome = await this.act({ walk: { to: spotOf(source!, view.shape, tick)! } }, { cell });
        if (!isSaved(outcome)) return outcome;
        continue;
      }
      if (typeof ready === "number" && ready > tick)
        await new Promise((resolve) => setTimeout(resolve, ((ready + 1 - tick) / TICKS_PER_SECOND) * 1000));
      const outcome = await this.act({ gather: { node } }, { cell });
      // A creature may have moved on meanwhile.
      const why = outcome !== "unknown" && "against_rules" in outcome && outcome.against_rules.why;
      if (why !== "too_far" && why !== "still_working") return outcome;
    }
  }

  /** Wherever the avatar is. An erasure also succeeds in a cell that it has just left, so it is followed. */
  async eraseName(player: Api.PeerId): Promise<void> {
    for (let pursuit = 0; pursuit < 8; pursuit++) {
      const cell = await this.locate(player);
      const breach = await this.tryErasing(cell, { name: { player } });
      if (breach && breach !== "gone") throw new Error(breaches[breach]);
      const { view, ledger } = await this.audit(cell);
      const isNamed = view.avatars.some((it) => it?.player === player && it.name !== plainName(player));
      if (!breach && ledger.avatars.includes(player) && !isNamed) return;
    }
    throw new Error("that player may still have the name, since the avatar keeps moving on. Try again");
  }

  async erase(cell: CellId, what: Api.Erasure): Promise<void> {
    const breach = await this.tryErasing(cell, what);
    if (breach) throw new Error(breaches[breach]);
  }

  private async tryErasing(cell: CellId, what: Api.Erasure): Promise<Api.Breach | null> {
    const old = "entries" in what && what.entries.page ? await this.read(cell, what.entries.page) : "";
    return this.intervene(cell, { erase: { what, old } });
  }
}

/** An outcome in the words that the rules have for it. */
export function explain(outcome: Outcome): string {
  if (outcome === "unknown") return "no answer came, so it may or may not have been saved";
  if ("saved" in outcome) return "saved";
  return "refused" in outcome ? refusals[outcome.refused.why] : breaches[outcome.against_rules.why];
}
