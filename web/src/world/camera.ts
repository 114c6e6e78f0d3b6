/** Which part of the drawing is on the screen. It follows the avatar, unless it has drawn back to show the whole island. */

import { clamp, type Point } from "../art/pen";

/** What fits in the window at rest, and in the overview, when the window is wide and when it is upright. */
const WIDE = { rest: [1400, 790], overview: [3150, 1900] } as const;
const UPRIGHT = { rest: [600, 790], overview: [2150, 1900] } as const;
const MAX_ZOOM = 1.8;
/** The share of the way to its goal that it goes in a second is 1 - e^-this. */
const EASE = 5;

const scaleOf = (view: "rest" | "overview") => {
  const [width, height] = (innerHeight > 1.4 * innerWidth ? UPRIGHT : WIDE)[view];
  return Math.min(innerWidth / width, innerHeight / height);
};

export class Camera {
  private x = 0;
  private y = 0;
  private zoom = 1;
  private wanted = 1;

  get scale(): number {
    return this.zoom * this.scaleAtRest;
  }

  get scaleAtRest(): number {
    return scaleOf("rest");
  }

  /** Where the drawing's origin is on the screen. */
  get origin(): Point {
    return [innerWidth / 2 - this.x * this.scale, innerHeight / 2 - this.y * this.scale];
  }

  pointAt({ clientX, clientY }: MouseEvent): Point {
    return [(clientX - this.origin[0]) / this.scale, (clientY - this.origin[1]) / this.scale];
  }

  zoomBy(factor: number): void {
    this.wanted = clamp(this.wanted * factor, scaleOf("overview") / this.scaleAtRest, MAX_ZOOM);
  }

  /** Starts far off, at `x`, `y`, so that easing back to the avatar flies in from there. */
  approachFrom(x: number, y: number): void {
    [this.x, this.y, this.zoom] = [x, y, 0.5];
  }

  follow([x, y]: Point, overview: boolean, seconds: number): void {
    const least = scaleOf("overview") / this.scaleAtRest;
    const wanted = overview ? least : Math.max(least, this.wanted);
    const closeness = Math.min(1, (wanted - least) / (0.8 - least));
    // It must come to a stop, or the page would lay its text out again in every frame.
    const ease = (from: number, to: number, near: number) =>
      Math.abs(to - from) < near ? to : to + (from - to) * Math.exp(-EASE * seconds);
    this.zoom = ease(this.zoom, wanted, 0.0005);
    this.x = ease(this.x, x * closeness, 0.3);
    this.y = ease(this.y, 60 + (y - 70) * closeness, 0.3);
  }
}
