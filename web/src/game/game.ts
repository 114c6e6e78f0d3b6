/** All that the page knows: the client's scene, the player's pending actions, and what is open on the screen. */

import {
  type Action,
  type Brush,
  type BuildingId,
  type CellId,
  CENTRE,
  type Client,
  type Cost,
  type Design,
  designInfo,
  distance,
  hasFairWinds,
  kindInfo,
  leagues,
  spotOf,
  ashore,
  type Item,
  type Event,
  type Flat,
  flat,
  isClear,
  isKeeper,
  limits,
  type Surface,
  type Tile,
  tileUnder,
  type PeerId,
  type Scene,
  type Slot,
  slotOf,
  type Spot,
  stock,
  subject,
  TICKS_PER_SECOND,
  toData,
  type WorldInfo,
} from "@driftmoor/client";
import { clamp } from "../art/pen";
import { Afar } from "./afar";
import { Attempts } from "./attempts";
import { Drafts } from "./drafts";
import { Errands } from "./errands";
import { type Goal, nextGoal } from "./goals";
import { Ground } from "./ground";
import { Mail } from "./mail";
import { Moderation } from "./moderation";
import { describe } from "./names";
import { meet, nameOf, type Person } from "./people";
import { Stalls } from "./stalls";

/** A cell tells its time at least every two seconds. Beyond this it has fallen silent, and its clock is not run on. */
const MAX_GUESSED_TICKS = 30;

/** Actions that leave the avatar where it stands, so that it can go on with its errand. */
const STANDING = ["say", "craft", "drop", "offer", "cancel", "write", "paint", "use", "rename", "price", "pave"];

export type Panel =
  | { name: "craft" | "build" | "map" | "logbook" | "mural" | "help" | "name" | "home" | "ground" | "friends" }
  | { name: "trade"; partner?: PeerId }
  | { name: "invitations" | "moderation" }
  | { name: "building"; id: BuildingId };

/** Exists once the first scene has come. From then on there is always one to show, though it may be stale. */
export class Game {
  readonly attempts: Attempts;
  readonly errands = new Errands(this);
  readonly afar = new Afar(this);
  /** Rises whenever the logbook may have changed. */
  writings = 0;
  readonly drafts = new Drafts(() => this.changed());
  /** Murals that are being painted, and have yet to be hung up. */
  readonly sketches = new Map<CellId, Uint8Array>();
  readonly mail: Mail;
  readonly moderation: Moderation;
  readonly stalls: Stalls;
  readonly ground: Ground;
  readonly player: PeerId;
  readonly world: WorldInfo;
  panel: Panel | null = null;
  /** A building whose site is being chosen: a new one, with the `cost` that was shown, or one that is `moving`. */
  siting: { design: Design; inscription: string; cost?: Cost; moving?: BuildingId } | null = null;
  /** What tiles are being laid with, and those of the stroke that the hand is making. */
  paving: { surface: Surface | null; stroke: Tile[] } | null = null;
  /** What the ground is being shaped with. */
  sculpting: { brush: Brush; size: number } | null = null;
  /** Whether the camera has drawn back to show the whole island. */
  overview = false;
  /** Where the player's avatar is drawn, which is ahead of the scene while a walk is pending. */
  here: Spot = CENTRE;
  me: Slot | null = null;

  private cell: CellId;
  private earlierName: string | undefined;
  private readingMural = false;
  private clock = { tick: -1, heard: 0 };
  private readonly watchers = new Set<() => void>();

  constructor(readonly client: Client) {
    ({ player: this.player, world: this.world } = client.hello!);
    this.cell = this.scene.cell;
    this.attempts = new Attempts(
      client,
      () => this.changed(),
      (action) => this.describe(action),
    );
    this.ground = new Ground(this);
    this.moderation = new Moderation(client, () => this.changed());
    this.mail = new Mail(this);
    this.stalls = new Stalls(this);
    client.on("event", ({ event }) => this.note(flat(event)));
    client.on("view", () => this.writings++);
    client.on("view", () => this.meetAll());
    this.meetAll();
    client.on("change", () => this.follow());
    this.follow();
    if (this.name === null) this.panel = { name: "name" };
    if (!this.lastName) void this.askName();
  }

  /** The player's name as it was last known. Between islands no scene has it. */
  get lastName(): string | undefined {
    return this.scene.view.avatars[this.me ?? -1]?.name ?? this.earlierName;
  }

  private async askName(): Promise<void> {
    const status = await this.client.status().catch(() => null);
    this.earlierName ??= status?.lineage?.at(-1)?.name ?? undefined;
  }

  /** Null while the player has only the name that the rules made from their key. */
  get name(): string | null {
    const name = this.scene.view.avatars[this.me ?? -1]?.name ?? "";
    return name === `Drifter ${this.player.slice(0, 4)}` ? null : name;
  }

  /** Whether the player has written or painted anything that would end with this tab. */
  get hasUnsavedWork(): boolean {
    return this.drafts.hasWords || this.sketches.size > 0 || this.attempts.isSendingWords || this.mail.hasUnkeptLetters;
  }

  /** Whether this is a homestead that the player may change. */
  get keeps(): boolean {
    return isKeeper(this.scene.view, this.player);
  }

  get goal(): Goal | undefined {
    return nextGoal(this.scene.satchel, this.scene.view.present > 1);
  }

  get scene(): Scene {
    return this.client.sight.scene!;
  }

  /** The cell's time, run on from the last that it told. */
  get tick(): number {
    const since = ((performance.now() - this.clock.heard) / 1000) * TICKS_PER_SECOND;
    return this.scene.tick + Math.floor(Math.min(since, MAX_GUESSED_TICKS));
  }

  /** A name that was stored may be an old one, and whoever is present shows their own. */
  asNamedHere<P extends Person>(person: P): P {
    const figure = this.scene.view.avatars.find((it) => it?.player === person.player);
    return figure ? { ...person, name: figure.name } : person;
  }

  /** Failing that, a friend has told theirs. */
  asNamedNow(person: Person): Person {
    return this.asNamedHere(this.mail.mailbox?.find(({ player }) => player === person.player) ?? person);
  }

  describe(action: Action): string {
    return describe(action, this.scene, (cell) => this.afar.titleOf(cell));
  }

  watch(watcher: () => void): void {
    this.watchers.add(watcher);
  }

  changed(): void {
    this.watchers.forEach((watcher) => watcher());
  }

  act(action: Action): Promise<boolean> {
    if (!STANDING.includes(flat(action).type)) this.errands.current = null;
    return this.attempts.act(action);
  }

  /** Fireworks also invite all the player's friends. */
  async use({ id, kind }: Item): Promise<void> {
    const { cell } = this.scene;
    if (!(await this.act({ use: { item: id } })) || !kindInfo(kind).festive) return;
    for (const friend of this.mail.friends) this.mail.write(friend, "Come to my festival!", cell);
  }

  /** The wind that sailing there would take. */
  fare(to: CellId): number {
    const { cell, view, satchel } = this.scene;
    return view.sandbox || to === satchel.home || hasFairWinds(view) ? 0 : leagues(this.world, cell, to);
  }

  toggleOverview(): void {
    this.overview = !this.overview;
    this.changed();
  }

  open(panel: Panel | null): void {
    [this.panel, this.siting, this.paving, this.sculpting] = [panel, null, null, null];
    this.changed();
  }

  walk(to: Spot): void {
    this.act({ walk: { to: ashore(this.scene.view.shape, whole(to)) } });
  }

  /** From the nearest node that has something, or picks up what lies nearer. */
  gatherNearest(): void {
    const { nodes, ground, present, shape } = this.scene.view;
    const choices = ground.map(({ at, item }): [Spot, () => unknown] => [
      at,
      () => this.act({ pick_up: { item: item.id } }),
    ]);
    nodes.forEach((it, gather) => {
      const at = spotOf(it, shape, this.tick);
      if (at && stock(it, this.tick, present)) choices.push([at, () => this.errands.begin({ gather })]);
    });
    choices.sort(([a], [b]) => distance(a, this.here) - distance(b, this.here));
    choices[0]?.[1]();
  }

  /** With no spot, on the nearest clear ground. A spot that is taken is refused, and another can be chosen. */
  async buildAt(spot?: Spot): Promise<void> {
    this.closeOutdated();
    if (!this.siting) return;
    const [{ design, inscription, moving }, at] = [this.siting, spot ? whole(spot) : null];
    if (!at || isClear(this.scene.view, design, at, moving)) this.siting = null;
    if (moving !== undefined) return void this.act({ move: { building: moving, to: at ?? whole(this.here) } });
    const saved = await this.act({ build: { design, at, inscription: toData(inscription) } });
    if (saved && this.drafts.get("inscription") === inscription) this.drafts.set("inscription", "");
  }

  /** The hand, held down, is over this spot. */
  paveAt(spot: Spot): void {
    if (this.sculpting) return this.ground.dab(whole(spot), this.sculpting.size);
    const tile = tileUnder(this.scene.view.shape, spot);
    if (!this.paving || tile === null || this.paving.stroke.includes(tile)) return;
    if (this.paving.stroke.push(tile) === limits.MAX_STROKE) this.endStroke();
  }

  endStroke(): void {
    this.ground.dab(null);
    if (this.paving?.stroke.length)
      this.act({ pave: { surface: this.paving.surface, tiles: this.paving.stroke.splice(0) } });
  }

  /** Where the latest pending action sends the avatar, if any does. */
  pendingGoal(): Spot | undefined {
    const goals = this.attempts.all.map(({ awaited, action }) => {
      if (!awaited || !action) return;
      const node = action.type === "gather" && this.scene.view.nodes[action.node ?? -1];
      if (node) return spotOf(node, this.scene.view.shape, this.tick);
      return action.type === "walk" ? action.to : action.type === "build" ? action.at : undefined;
    });
    return goals.findLast(Boolean) ?? undefined;
  }

  private note(event: Flat<Event>): void {
    if (event.type === "departed") this.afar.expect(event.to);
    if (event.type === "wrote" || event.type === "built" || event.type === "erased") this.writings++;
    const figure = this.scene.view.avatars[subject(event) ?? -1];
    if (!figure) return;
    if ("name" in event) meet(figure);
    if (event.type === "traded" && event.with === this.me) this.attempts.tell(`${nameOf(figure)} took your offer`);
    if (event.type === "renamed" && event.who === this.me) this.mail.friends.forEach((it) => this.mail.update(it));
  }

  private meetAll(): void {
    for (const figure of this.scene.view.avatars) if (figure) meet(figure);
  }

  private follow(): void {
    const { cell, tick, view } = this.scene;
    if (tick !== this.clock.tick) this.clock = { tick, heard: performance.now() };
    if (cell !== this.cell) {
      [this.cell, this.errands.current] = [cell, null];
      this.ground.forget();
      this.open(null);
    }
    this.closeOutdated();
    this.ground.follow();
    this.afar.keep(this.scene);
    if (view.avatars[this.me ?? -1]?.player !== this.player) this.me = slotOf(view, this.player);
    this.earlierName = this.lastName;
    this.fetchMural();
    this.changed();
  }

  /** A building may be removed, or its cost patched, while the player is busy with it. */
  private closeOutdated(): void {
    const { panel, siting, scene } = this;
    const building = panel?.name === "building" ? panel.id : siting?.moving;
    if (building !== undefined && !scene.view.buildings.some(({ id }) => id === building)) this.open(null);
    if (!siting?.cost) return;
    const { name, cost } = designInfo(siting.design);
    if (cost.any === siting.cost.any && cost.kinds.join() === siting.cost.kinds.join()) return;
    this.open({ name: "build" });
    this.attempts.tell(`${name} has a new cost`, "Choose it again to build it.");
  }

  /** An event only names a new mural. One read is under way at most, and the next change asks again if it failed. */
  private async fetchMural(): Promise<void> {
    const { cell, mural, view } = this.scene;
    const hash = view.mural?.hash;
    if (mural || !hash || this.readingMural) return;
    this.readingMural = true;
    const data = await this.client.read(cell, hash).catch(() => "");
    this.readingMural = false;
    if (this.scene.view.mural?.hash === hash) this.scene.mural = data;
  }
}

/** The nearest spot that the rules have. */
export function whole({ x, y }: Spot): Spot {
  return { x: clamp(Math.round(x), 0, 255), y: clamp(Math.round(y), 0, 255) };
}
