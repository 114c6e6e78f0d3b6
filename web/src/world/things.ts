/** What is on the island: tiles, nodes, buildings, dropped items and the mural, and the ghosts of pending buildings. */

import {
  type Building,
  kindInfo,
  limits,
  spotOf,
  stagesDone,
  TICKS_PER_SECOND,
  type View,
  cropOf,
  priceOf,
  ripe,
  type Design,
  fromData,
  isClear,
  MURAL_SPOT,
  type Spot,
  stock,
} from "@driftmoor/client";
import { type Container, Sprite, Texture } from "pixi.js";
import { building, BUILDING_FRAME, MURAL_PICTURE, muralStand, plants, skyspire, ware } from "../art/buildings";
import { project, SLANT, STEP } from "../art/island";
import { item, ITEM_FRAME, node, NODE_FRAME } from "../art/items";
import { paintMural } from "../art/mural";
import { paving, PAVING_FRAME } from "../art/paving";
import { oval } from "../art/pen";
import type { Game } from "../game/game";
import { designInfo } from "../game/names";
import { keptTexture, textureOf } from "./sprites";

const GHOSTLY = 0.5;
const BLOCKED = 0xff5050;

const design = (id: Design) => keptTexture(`design ${id}`, BUILDING_FRAME, building(id));

/** What grows by stages is drawn as far as it has come. */
export function appearance(view: View, { id, design: built }: Building): { texture: Texture; scale: number } {
  const [{ stages, shared, rank }, done] = [designInfo(built), stagesDone(view, id)];
  if (shared) return { texture: keptTexture(`skyspire ${done}`, BUILDING_FRAME, skyspire(done)), scale: 1.8 };
  const [least, most] = rank < 5 ? [0.7, 1] : [0.45, 1.9];
  return { texture: design(built), scale: stages.length ? least + ((most - least) * done) / stages.length : 1 };
}

export class Things {
  /** Where each creature is drawn, on its way to where the rules have it. */
  private readonly creatures = new Map<string, Spot>();
  private sprites = new Map<string, Sprite>();
  private mural = { data: "", texture: textureOf(BUILDING_FRAME, muralStand) };

  private paved = "";
  private readonly ground = new Sprite({ x: PAVING_FRAME[0], y: PAVING_FRAME[1], zIndex: -Infinity });

  constructor(private readonly layer: Container) {
    layer.addChild(this.ground);
  }

  /** There are under a hundred, so they are simply gone through in every frame. */
  show(game: Game, pointer: Spot, seconds: number, now: number): void {
    const [{ view, mural }, old] = [game.scene, this.sprites];
    this.sprites = new Map();
    const place = (key: string, texture: Texture, at: Spot, alpha = 1, scale = 1) => {
      const [sprite, [x, y]] = [old.get(key) ?? this.layer.addChild(new Sprite()), project(at)];
      old.delete(key);
      this.sprites.set(
        key,
        Object.assign(sprite, { texture, anchor: texture.defaultAnchor, x, y, zIndex: y, alpha, scale }),
      );
    };

    view.nodes.forEach((it, index) => {
      const stocked = stock(it, game.tick, view.present) > 0;
      const [key, at] = [`node ${view.cell} ${index}`, spotOf(it, view.shape, game.tick)];
      if (!at) return;
      place(key, keptTexture(`node ${it.kind} ${stocked}`, NODE_FRAME, node(it.kind, stocked)), at);
      if (kindInfo(it.kind).creature) this.roam(this.sprites.get(key)!, it.kind, at, seconds, now);
    });
    for (const it of view.buildings) {
      const [{ id, design: built, at, items }, { texture, scale }] = [it, appearance(view, it)];
      const [crop, price, { yields }] = [cropOf(view, id), priceOf(view, id), designInfo(built)];
      place(`building ${id}`, texture, at, game.siting?.moving === id ? GHOSTLY : 1, scale);
      const inFront = { ...at, y: at.y + 0.01 };
      if (crop && !yields) {
        const count = ripe(view, id, game.tick);
        place(`crop ${id}`, keptTexture(`crop ${crop.kind} ${count}`, NODE_FRAME, plants(crop.kind, count)), inFront);
      }
      const goods = price ? [...new Set(items.map(({ kind }) => kind))].filter((kind) => kind !== price) : [];
      goods.slice(0, 3).forEach((kind, index, { length }) => {
        const spot = { ...inFront, x: at.x + (index - (length - 1) / 2) * 2.15 };
        place(`ware ${id} ${index}`, keptTexture(`ware ${kind}`, NODE_FRAME, ware(kind)), spot);
      });
    }
    for (const {
      item: { id, kind },
      at,
    } of view.ground) {
      place(`item ${id}`, keptTexture(`item ${kind}`, ITEM_FRAME, item(kind)), strewn(id, at), 1, 0.65);
    }
    game.attempts
      .awaited("build")
      .forEach((it, index) => place(`ghost ${index}`, design(it.design), it.at ?? game.here, GHOSTLY));
    if (game.siting) {
      place("site", design(game.siting.design), pointer, GHOSTLY);
      this.sprites.get("site")!.tint = isClear(view, game.siting.design, pointer, game.siting.moving)
        ? 0xffffff
        : BLOCKED;
    }

    if (game.sculpting) {
      const ring = keptTexture("brush", [-68, -40, 136, 80], (p) =>
        p.line("#ffffff", 2, oval(0, 0, 8 * STEP, 8 * STEP * SLANT)),
      );
      place("brush", ring, pointer, 0.8, game.sculpting.size / 8);
    }

    if (mural !== this.mural.data) this.repaint(mural);
    place("mural", this.mural.texture, MURAL_SPOT);
    this.pave(game);
    old.forEach((sprite) => sprite.destroy());
  }

  private roam(sprite: Sprite, kind: string, goal: Spot, seconds: number, now: number): void {
    const at = this.creatures.get(kind) ?? { ...goal };
    const [dx, dy] = [goal.x - at.x, goal.y - at.y];
    const share = Math.min(1, (limits.WALK_SPEED * TICKS_PER_SECOND * seconds) / Math.hypot(dx, dy) || 1);
    this.creatures.set(kind, { x: at.x + dx * share, y: at.y + dy * share });
    const [x, y] = project(this.creatures.get(kind)!);
    sprite.position.set(x, y - Math.abs(Math.sin(now * (share < 1 ? 11 : 2.5))) * (share < 1 ? 9 : 3));
    sprite.scale.x = (share < 1 ? dx : Math.sin(now / 2)) < 0 ? -1 : 1;
  }

  /** With the strokes that are pending, and the one that is being made. */
  private pave(game: Game): void {
    const tiles = [...((game.scene.view.homestead ?? game.scene.view.remains)?.tiles ?? [])];
    const strokes = [
      ...game.attempts.awaited("pave"),
      { surface: game.paving?.surface ?? null, tiles: game.paving?.stroke ?? [] },
    ];
    for (const stroke of strokes) for (const tile of stroke.tiles) tiles[tile] = stroke.surface;
    if (this.paved === tiles.join()) return;
    const old = this.ground.texture;
    this.paved = tiles.join();
    this.ground.texture = tiles.some(Boolean) ? textureOf(PAVING_FRAME, paving(tiles), 1.25) : Texture.EMPTY;
    if (old !== Texture.EMPTY) old.destroy(true);
  }

  private repaint(data: string): void {
    const old = this.mural.texture;
    const texture = textureOf(BUILDING_FRAME, (p) => {
      muralStand(p);
      if (data) p.ctx.drawImage(paintMural(fromData(data), 9), ...MURAL_PICTURE);
    });
    this.mural = { data, texture };
    // It is still on its sprite until this frame is done.
    queueMicrotask(() => old.destroy(true));
  }
}

/** Things dropped in one place are drawn around it, so that each can be seen and clicked. */
export function strewn(id: string, { x, y }: Spot): Spot {
  const turn = Number(id.split(".")[1]) * 2.4;
  return { x: x + Math.cos(turn) * 3.5, y: y + Math.sin(turn) * 3.5 };
}
