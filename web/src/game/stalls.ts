/** The seller's side of a market stall: word of what it has sold, and a new price that leaves the takings unsold. */

import {
  type BuildingId,
  designInfo,
  type Event,
  type Flat,
  flat,
  type ItemId,
  type Kind,
  limits,
  priceOf,
  takings,
  type View,
} from "@driftmoor/client";
import type { Game } from "./game";
import { kindInfo, tally } from "./names";
import { nameOf } from "./people";

/** How often an owner who is away looks home. */
const LOOK_EVERY_MS = 30_000;

export function sums(items: { kind: Kind }[]): string {
  return tally(items.map(({ kind }) => kind))
    .map(([kind, many]) => `${many} ${kindInfo(kind).name}`)
    .join(", ");
}

export class Stalls {
  /** The prices that are being set. */
  readonly repricing = new Map<BuildingId, Kind | null>();
  /** The takings that the player knows of. */
  private readonly known = new Set<ItemId>();
  private audited = "";

  constructor(private readonly game: Game) {
    game.client.on("event", ({ event }) => this.note(flat(event)));
    game.client.on("view", () => this.countHere());
    this.countHere();
    setInterval(() => this.lookHome(), LOOK_EVERY_MS);
  }

  /** Arrow keys go through every price on the way. One is set at a time, and then the latest. */
  async reprice(stall: BuildingId, price: Kind | null): Promise<void> {
    const [isUnderWay, { cell }] = [this.repricing.has(stall), this.game.scene];
    this.repricing.set(stall, price);
    if (isUnderWay) return;
    const old = priceOf(this.game.scene.view, stall);
    const set = (price: Kind | null) => this.game.scene.cell === cell && this.game.act({ price: { stall, price } });
    const empty = () => this.game.scene.cell === cell && this.takeOut(stall, old);
    // Until it is closed somebody may still buy, so it is emptied twice.
    let goesOn = old
      ? (await empty()) && (await set(null)) && (await empty())
      : !takings(this.game.scene.view, stall).length || (await empty());
    for (let standing: Kind | null = null; goesOn && standing !== this.repricing.get(stall);)
      goesOn = await set((standing = this.repricing.get(stall) ?? null));
    this.repricing.delete(stall);
  }

  /** Says whether no takings are left. Earlier rules know them only by the price, which is `kind` or was until just now. */
  async takeOut(chest: BuildingId, kind?: Kind): Promise<boolean> {
    const { game } = this;
    const { cell } = game.scene;
    const fail = (why: string) => (game.attempts.end(game.attempts.begin("Collect the takings"), "undone", why), false);
    // What is being watched may lack the last sale.
    const scene = await game.client.look().catch(() => undefined);
    if (!scene || scene.stale || scene.cell !== cell) return fail("The island is not answering. Try again.");
    const homestead = scene.view.homestead && { ...scene.view.homestead, prices: kind ? [{ stall: chest, kind }] : [] };
    const items = takings({ ...scene.view, homestead }, chest);
    if (scene.satchel.items.length + scene.satchel.crafts.length + items.length > limits.MAX_CARRIED)
      return fail(`Make room in your satchel for ${sums(items)} first.`);
    return (await Promise.all(items.map(({ id }) => game.act({ take: { chest, item: id } })))).every(Boolean);
  }

  private note(event: Flat<Event>): void {
    const { scene, keeps, attempts, me } = this.game;
    if (event.type === "put" && event.who === me) this.known.add(event.item.id);
    if (event.type !== "bought" || !keeps) return;
    this.known.add(event.gave.id);
    const buyer = scene.view.avatars[event.who];
    attempts.tell(
      `${buyer ? nameOf(buyer) : "Somebody"} bought ${kindInfo(event.got.kind).name}`,
      `One ${kindInfo(event.gave.kind).name} waits in your stall.`,
    );
  }

  private countHere(): void {
    if (this.game.keeps) this.count(this.game.scene.view);
  }

  private count(view: View): void {
    const all = view.buildings.flatMap(({ id }) => takings(view, id));
    if (all.every(({ id }) => this.known.has(id))) return;
    all.forEach(({ id }) => this.known.add(id));
    this.game.attempts.tell("Your stall has made a sale", `Takings to collect: ${sums(all)}.`);
  }

  /** A look from afar shows no contents, but is cheap. So an audit is asked for only if something has happened there. */
  private async lookHome(): Promise<void> {
    const { client, scene } = this.game;
    const { home } = scene.satchel;
    if (home === null || home === scene.cell || document.hidden || !client.connected) return;
    const seen = await client.peek(home).catch(() => undefined);
    const position = `${home} ${seen?.version}`;
    if (!seen?.view.buildings.some(({ design }) => designInfo(design).sells) || position === this.audited) return;
    const audit = await client.audit(home).catch(() => undefined);
    if (!audit) return;
    this.audited = position;
    this.count(audit.view);
  }
}
