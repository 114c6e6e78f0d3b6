/** All of the game's art is drawn with this, from SVG path strings, onto canvases that become textures and icons. */

import { mix } from "@driftmoor/client";

export type Ink = string | CanvasGradient;
export type Drawing = (pen: Pen) => unknown;
/** Left, top, width and height, around a drawing's origin. Whatever stands has its origin at its foot. */
export type Frame = readonly [number, number, number, number];
export type Point = readonly [number, number];

export class Pen {
  constructor(readonly ctx: CanvasRenderingContext2D) {
    ctx.lineCap = ctx.lineJoin = "round";
  }

  fill(ink: Ink, path: string): this {
    this.ctx.fillStyle = ink;
    this.ctx.fill(new Path2D(path));
    return this;
  }

  line(ink: Ink, width: number, path: string): this {
    [this.ctx.strokeStyle, this.ctx.lineWidth] = [ink, width];
    this.ctx.stroke(new Path2D(path));
    return this;
  }

  disc(ink: Ink, x: number, y: number, rx: number, ry = rx): this {
    return this.fill(ink, oval(x, y, rx, ry));
  }

  box(ink: Ink, x: number, y: number, width: number, height: number, radius = 1): this {
    this.ctx.fillStyle = ink;
    this.ctx.beginPath();
    this.ctx.roundRect(x, y, width, height, radius);
    this.ctx.fill();
    return this;
  }

  /** `colour` is `#rrggbb`, here and wherever colours are blended. */
  glow(colour: string, x: number, y: number, radius: number, strength = 0.6): this {
    const ink = this.ctx.createRadialGradient(x, y, 0, x, y, radius);
    ink.addColorStop(0, faint(colour, strength));
    ink.addColorStop(1, faint(colour, 0));
    return this.disc(ink, x, y, radius);
  }

  shadow(radius: number): this {
    return this.disc("#1b1b3a30", 2, 1, radius, radius * 0.38);
  }

  /** A gradient from `top` down to `bottom`. */
  fade(top: number, bottom: number, ...colours: string[]): CanvasGradient {
    const ink = this.ctx.createLinearGradient(0, top, 0, bottom);
    colours.forEach((colour, index) => ink.addColorStop(index / (colours.length - 1), colour));
    return ink;
  }

  at(x: number, y: number, scale: number, draw: Drawing, turn = 0): this {
    this.ctx.save();
    this.ctx.translate(x, y);
    this.ctx.scale(scale, scale);
    this.ctx.rotate(turn);
    draw(this);
    this.ctx.restore();
    return this;
  }

  within(path: string, draw: Drawing): this {
    return this.at(0, 0, 1, () => {
      this.ctx.clip(new Path2D(path));
      draw(this);
    });
  }

  /** Washes all that has been drawn with an ink, and leaves the rest clear. */
  wash(ink: Ink): this {
    this.ctx.globalCompositeOperation = "source-atop";
    this.box(ink, -2000, -2000, 4000, 4000);
    this.ctx.globalCompositeOperation = "source-over";
    return this;
  }
}

export function paint([left, top, width, height]: Frame, resolution: number, draw: Drawing): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  [canvas.width, canvas.height] = [Math.ceil(width * resolution), Math.ceil(height * resolution)];
  // Each canvas is drawn once and then read, which is quickest without the GPU.
  const ctx = canvas.getContext("2d", { willReadFrequently: true })!;
  ctx.setTransform(resolution, 0, 0, resolution, -left * resolution, -top * resolution);
  draw(new Pen(ctx));
  return canvas;
}

export function oval(x: number, y: number, rx: number, ry = rx): string {
  return `M${x - rx} ${y}a${rx} ${ry} 0 1 0 ${2 * rx} 0a${rx} ${ry} 0 1 0 ${-2 * rx} 0Z`;
}

export function polygon(points: Point[]): string {
  return `M${points.join("L")}Z`;
}

/** A closed curve that rounds off each of `points`. */
export function blob(points: Point[]): string {
  const between = (index: number) => {
    const [a, b] = [points.at(index - 1)!, points[index % points.length]!];
    return `${(a[0] + b[0]) / 2} ${(a[1] + b[1]) / 2}`;
  };
  return `M${between(0)}${points.map((point, index) => `Q${point} ${between(index + 1)}`).join("")}Z`;
}

export function blend(from: string, to: string, share: number): string {
  const channel = (at: number) => {
    const [a, b] = [from, to].map((colour) => parseInt(colour.slice(at, at + 2), 16)) as [number, number];
    return hex(a + (b - a) * clamp(share, 0, 1));
  };
  return `#${channel(1)}${channel(3)}${channel(5)}`;
}

export function faint(colour: string, alpha: number): string {
  return colour + hex(alpha * 255);
}

function hex(byte: number): string {
  return Math.round(byte).toString(16).padStart(2, "0");
}

export function clamp(value: number, least: number, most: number): number {
  return Math.min(most, Math.max(least, value));
}

/** Draws numbers from a range. The same seed gives the same numbers, so that everybody sees the same island. */
export type Dice = (least: number, most: number) => number;

export function dice(seed: number): Dice {
  let throws = 0;
  return (least, most) => least + (mix(seed, throws++) / 2 ** 32) * (most - least);
}

export function oneOf<T>(choices: readonly T[], roll: Dice): T {
  return choices[Math.floor(roll(0, choices.length))]!;
}

export function times<T>(count: number, make: (index: number) => T): T[] {
  return Array.from({ length: count }, (_, index) => make(index));
}

export function hashOf(text: string): number {
  return [...text].reduce((hash, char) => mix(hash, char.codePointAt(0)!), 0);
}
