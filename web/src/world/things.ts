/** What is on the island: tiles, nodes, buildings, dropped items and the mural, and the ghosts of pending buildings. */

import { cropOf, priceOf, ripe, type Design, fromData, isClear, MURAL_SPOT, type Spot, stock } from "@driftmoor/client";
import { type Container, Sprite, Texture } from "pixi.js";
import { building, BUILDING_FRAME, MURAL_PICTURE, muralStand, plants, ware } from "../art/buildings";
import { project } from "../art/island";
import { item, ITEM_FRAME, node, NODE_FRAME } from "../art/items";
import { paintMural } from "../art/mural";
import { paving, PAVING_FRAME } from "../art/paving";
import type { Game } from "../game/game";
import { designInfo } from "../game/names";
import { keptTexture, textureOf } from "./sprites";

const GHOSTLY = 0.5;
const BLOCKED = 0xff5050;

export class Things {
  private sprites = new Map<string, Sprite>();
  private mural = { data: "", texture: textureOf(BUILDING_FRAME, muralStand) };

  private paved = "";
  private readonly ground = new Sprite({ x: PAVING_FRAME[0], y: PAVING_FRAME[1], zIndex: -Infinity });

  constructor(private readonly layer: Container) {
    layer.addChild(this.ground);
  }

  /** There are under a hundred, so they are simply gone through in every frame. */
  show(game: Game, pointer: Spot): void {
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
    const design = (id: Design) => keptTexture(`design ${id}`, BUILDING_FRAME, building(id));

    view.nodes.forEach((it, index) => {
      const stocked = stock(it, game.tick, view.present) > 0;
      place(`node ${index}`, keptTexture(`node ${it.kind} ${stocked}`, NODE_FRAME, node(it.kind, stocked)), it.at);
    });
    for (const { id, design: built, at, items } of view.buildings) {
      const [crop, price, { yields }] = [cropOf(view, id), priceOf(view, id), designInfo(built)];
      place(`building ${id}`, design(built), at, game.siting?.moving === id ? GHOSTLY : 1);
      const inFront = { ...at, y: at.y + 0.01 };
      if (crop && !yields) {
        const count = ripe(view, id, game.tick);
        place(`crop ${id}`, keptTexture(`crop ${crop.kind} ${count}`, NODE_FRAME, plants(crop.kind, count)), inFront);
      }
      const goods = price ? [...new Set(items.map(({ kind }) => kind))].filter((kind) => kind !== price) : [];
      goods.slice(0, 3).forEach((kind, index, { length }) => {
        const spot = { ...inFront, x: at.x + (index - (length - 1) / 2) * 4.3 };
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

    if (mural !== this.mural.data) this.repaint(mural);
    place("mural", this.mural.texture, MURAL_SPOT);
    this.pave(game);
    old.forEach((sprite) => sprite.destroy());
  }

  /** With the strokes that are pending, and the one that is being made. */
  private pave(game: Game): void {
    const tiles = [...(game.scene.view.homestead?.tiles ?? [])];
    const strokes = [
      ...game.attempts.awaited("pave"),
      { surface: game.paving?.surface ?? null, tiles: game.paving?.stroke ?? [] },
    ];
    for (const stroke of strokes) for (const tile of stroke.tiles) tiles[tile] = stroke.surface;
    if (this.paved === tiles.join()) return;
    const old = this.ground.texture;
    this.paved = tiles.join();
    this.ground.texture = tiles.some(Boolean) ? textureOf(PAVING_FRAME, paving(tiles), 2) : Texture.EMPTY;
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
  return { x: x + Math.cos(turn) * 7, y: y + Math.sin(turn) * 7 };
}
