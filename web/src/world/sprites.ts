/** From drawings to textures. */

import { ImageSource, Rectangle, Sprite, Texture } from "pixi.js";
import { drifter, DRIFTER_FRAME, DRIFTERS } from "../art/drifters";
import { type Drawing, type Frame, paint, times } from "../art/pen";

/** Pixels to a unit of drawing: sharp when zoomed in on a large screen. */
const SHARP = 3;

export function textureOf(frame: Frame, draw: Drawing, resolution = SHARP): Texture {
  const source = new ImageSource({ resource: paint(frame, resolution, draw), resolution, autoGenerateMipmaps: true });
  return new Texture({ source, defaultAnchor: anchorOf(frame) });
}

function anchorOf([left, top, width, height]: Frame) {
  return { x: -left / width, y: -top / height };
}

/** The catalog bounds these. */
const kept = new Map<string, Texture>();

export function keptTexture(name: string, frame: Frame, draw: Drawing): Texture {
  if (!kept.has(name)) kept.set(name, textureOf(frame, draw));
  return kept.get(name)!;
}

/** For a sprite whose texture is its alone. */
export function discard(sprite: Sprite): void {
  sprite.destroy({ texture: true, textureSource: true });
}

/** Every look on one sheet, so that a crowd is one draw call. */
export function drifterTextures(): Texture[] {
  const [[left, top, width, height], across] = [DRIFTER_FRAME, 16];
  const frames = times(
    DRIFTERS,
    (look) => new Rectangle((look % across) * width, Math.floor(look / across) * height, width, height),
  );
  const { source } = textureOf([0, 0, across * width, frames.at(-1)!.bottom], (p) =>
    frames.forEach(({ x, y }, look) => p.at(x - left, y - top, 1, drifter(look))),
  );
  return frames.map((frame) => new Texture({ source, frame, defaultAnchor: anchorOf(DRIFTER_FRAME) }));
}
