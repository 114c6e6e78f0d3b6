/** What stands on the island: nodes, buildings, dropped items and the mural, and the ghosts of pending buildings. */

import { type Design, fromData, isClear, MURAL_SPOT, type Spot, stock } from "@driftmoor/client";
import { type Container, Sprite, type Texture } from "pixi.js";
import { building, BUILDING_FRAME, MURAL_PICTURE, muralStand } from "../art/buildings";
import { project } from "../art/island";
import { item, ITEM_FRAME, node, NODE_FRAME } from "../art/items";
import { paintMural } from "../art/mural";
import type { Game } from "../game/game";
import { keptTexture, textureOf } from "./sprites";

const GHOSTLY = 0.5;
const BLOCKED = 0xff5050;

export class Things {
  private sprites = new Map<string, Sprite>();
  private mural = { data: "", texture: textureOf(BUILDING_FRAME, muralStand) };

  constructor(private readonly layer: Container) {}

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
    for (const it of view.buildings) place(`building ${it.id}`, design(it.design), it.at);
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
      this.sprites.get("site")!.tint = isClear(view, game.siting.design, pointer) ? 0xffffff : BLOCKED;
    }

    if (mural !== this.mural.data) this.repaint(mural);
    place("mural", this.mural.texture, MURAL_SPOT);
    old.forEach((sprite) => sprite.destroy());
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
