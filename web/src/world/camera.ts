/** Which part of the drawing is on the screen. At rest it is the whole island; zoomed in, it follows the avatar. */

import { clamp, type Point } from "../art/pen";

/** What must fit in the window at rest, and the point that is then in its middle. */
const [WIDTH, HEIGHT, MIDDLE_Y] = [1640, 930, 55];
const UPRIGHT_WIDTH = 1020;
const MAX_ZOOM = 2.4;
/** The share of the way to its goal that it goes in a second is 1 - e^-this. */
const EASE = 5;

export const isUpright = () => innerHeight > 1.4 * innerWidth;

export class Camera {
  private x = 0;
  private y = MIDDLE_Y;
  private zoom = 1;
  private wanted = 1;

  get scale(): number {
    return this.zoom * this.scaleAtRest;
  }

  get scaleAtRest(): number {
    return Math.min(innerWidth / (isUpright() ? UPRIGHT_WIDTH : WIDTH), innerHeight / HEIGHT);
  }

  /** Where the drawing's origin is on the screen. */
  get origin(): Point {
    return [innerWidth / 2 - this.x * this.scale, innerHeight / 2 - this.y * this.scale];
  }

  pointAt({ clientX, clientY }: MouseEvent): Point {
    return [(clientX - this.origin[0]) / this.scale, (clientY - this.origin[1]) / this.scale];
  }

  zoomBy(factor: number): void {
    this.wanted = clamp(this.wanted * factor, 1, MAX_ZOOM);
  }

  /** Starts with the island far off at `x`, `y`, so that easing back to rest flies there. */
  approachFrom(x: number, y: number): void {
    [this.x, this.y, this.zoom] = [-x * 1.4, MIDDLE_Y - y * 1.4, 0.55];
  }

  follow([x, y]: Point, seconds: number): void {
    const closeness = Math.min(1, this.wanted - 1);
    // It must come to a stop, or the page would lay its text out again in every frame.
    const ease = (from: number, to: number, near: number) =>
      Math.abs(to - from) < near ? to : to + (from - to) * Math.exp(-EASE * seconds);
    this.zoom = ease(this.zoom, this.wanted, 0.0005);
    this.x = ease(this.x, x * closeness, 0.3);
    this.y = ease(this.y, MIDDLE_Y + (y - MIDDLE_Y) * closeness, 0.3);
  }
}
