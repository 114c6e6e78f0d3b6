/** Draws the world, once a frame, and turns clicks on it into actions. */

// Despite its name, this is what lets Pixi do without `eval`, which the page's policy forbids.
import "pixi.js/unsafe-eval";
import {
  type CellId,
  CENTRE,
  DIRECTIONS,
  flat,
  hasFairWinds,
  hearth,
  neighbour,
  reach,
  type Spot,
} from "@driftmoor/client";
import { Application, Container } from "pixi.js";
import { lookOf } from "../art/biomes";
import { project, unproject } from "../art/island";
import { clamp, times } from "../art/pen";
import { type Game, whole } from "../game/game";
import { Archipelago, berthOf } from "./archipelago";
import { Camera } from "./camera";
import { Crowd } from "./crowd";
import { Labels } from "./labels";
import { Landscape } from "./landscape";
import { darkness, Sky } from "./sky";
import { drifterTextures } from "./sprites";
import { Things } from "./things";

/** A click this many steps beyond the shore still means the shore. */
const VERGE = 12;
/** For those who have asked for less motion: nothing drifts, and the picture changes only this often. */
const CALM_FPS = 5;
const calm = matchMedia("(prefers-reduced-motion: reduce)").matches;

export async function raiseStage(game: Game, host: HTMLElement, overlay: HTMLElement): Promise<void> {
  const app = new Application();
  const resolution = Math.min(2, devicePixelRatio);
  await app.init({ resizeTo: window, backgroundAlpha: 0, autoDensity: true, resolution, preference: "webgl" });
  host.prepend(app.canvas);
  const stage = new Stage(game, app.stage, overlay);
  stage.listen(app.canvas);
  app.ticker.maxFPS = calm ? CALM_FPS : 0;
  app.ticker.add(({ elapsedMS }) => stage.frame(elapsedMS / 1000));
}

class Stage {
  private readonly camera = new Camera();
  private readonly sky = new Sky();
  private readonly drifters = drifterTextures();
  private readonly islands = new Archipelago(this.drifters);
  private readonly landscape = new Landscape();
  private readonly land = new Container();
  private readonly standing = new Container({ sortableChildren: true });
  private readonly things = new Things(this.standing);
  private readonly crowd = new Crowd(this.standing, this.drifters);
  private readonly labels: Labels;
  private cell: CellId | null = null;
  private pointer: Spot = CENTRE;
  private transform = "";
  private dark = "";

  constructor(
    private readonly game: Game,
    root: Container,
    private readonly overlay: HTMLElement,
  ) {
    this.labels = new Labels(overlay.querySelector("#labels")!, this.crowd);
    this.land.addChild(this.islands.layer, this.landscape.sprite, this.standing);
    root.addChild(this.sky.behind, this.land, this.sky.inFront);
    game.client.on("event", ({ event }) => this.labels.note(flat(event), game));
  }

  listen(canvas: HTMLCanvasElement): void {
    const { game, camera, crowd } = this;
    const other = (event: MouseEvent) => [crowd.pick(camera.pointAt(event))].find((it) => it?.player !== game.player);
    let [isMouse, isPressed] = [true, false];
    const press = (event: MouseEvent) => {
      isPressed = true;
      game.paveAt(unproject(camera.pointAt(event)));
    };
    // Only a mouse's own event is held back if it is the stray half of a double click.
    canvas.addEventListener("pointerdown", (event) => (isMouse = event.pointerType === "mouse") || press(event));
    canvas.addEventListener("mousedown", (event) => isMouse && press(event));
    for (const type of ["pointerup", "pointercancel"])
      addEventListener(type, () => {
        isPressed = false;
        game.endStroke();
      });
    canvas.addEventListener("pointermove", (event) => {
      // A quick hand skips tiles between one event and the next.
      const [x, y] = camera.pointAt(event);
      const [dx, dy] = [event.movementX / camera.scale, event.movementY / camera.scale];
      if (isPressed && event.buttons === 1)
        times(16, (step) => game.paveAt(unproject([x - (dx * (15 - step)) / 16, y - (dy * (15 - step)) / 16])));
      this.pointer = whole(unproject(camera.pointAt(event)));
      this.labels.pointedAt = other(event);
      canvas.classList.toggle("pointing", !!this.labels.pointedAt);
    });
    canvas.addEventListener("click", (event) => {
      const [spot, partner] = [unproject(camera.pointAt(event)), other(event)?.player];
      const [dx, dy] = [spot.x - CENTRE.x, spot.y - CENTRE.y];
      if (game.paving || game.sculpting) return;
      if (game.siting) game.buildAt(spot);
      else if (partner) game.open({ name: "trade", partner });
      else if (Math.hypot(dx, dy) < reach(game.scene.view.shape, dx, dy) + VERGE) game.walk(spot);
    });
    canvas.parentElement!.addEventListener("wheel", ({ deltaY }) => camera.zoomBy(Math.exp(-deltaY / 600)), {
      passive: true,
    });
    let span = 0;
    const pinch = ({ type, touches: [a, b] }: TouchEvent) => {
      const now = a && b ? Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY) : 0;
      if (type === "touchmove" && span && now) camera.zoomBy(now / span);
      span = now;
    };
    for (const type of ["touchstart", "touchmove"] as const) canvas.parentElement!.addEventListener(type, pinch);
  }

  frame(seconds: number): void {
    const { game, camera, sky } = this;
    const now = calm ? 0 : performance.now() / 1000;
    if (game.scene.cell !== this.cell) this.arrive(game.scene.cell);
    // After a long time in a hidden tab, the clouds carry on from where they were.
    sky.drift(calm ? 0 : Math.min(seconds, 0.2), now);
    const spire = game.scene.cell !== hearth(game.world) && game.afar.of(hearth(game.world));
    sky.spire.visible = !!spire && hasFairWinds(spire.view);
    const dark = darkness(game.tick).toFixed(2);
    if (dark !== this.dark) this.overlay.parentElement!.style.setProperty("--dark", (this.dark = dark));
    this.islands.live(game, now);
    this.landscape.show(game);
    this.things.show(game, this.pointer, seconds, now);
    this.crowd.show(game, seconds, now);
    this.labels.show(game, camera.scale);

    camera.follow(project(game.here), game.overview, calm ? Infinity : Math.min(seconds, 0.2));
    const { origin, scale, scaleAtRest } = camera;
    for (const layer of [sky.behind, sky.inFront]) {
      layer.position.set(innerWidth / 2, innerHeight / 2 - 55 * scaleAtRest);
      layer.scale.set(Math.max(innerWidth / 1640, innerHeight / 1000));
    }
    sky.spire.x = (0.4 * innerWidth) / sky.behind.scale.x;
    const transform = `translate(${origin[0]}px, ${origin[1]}px) scale(${scale})`;
    if (transform === this.transform) return;
    this.land.position.set(...origin);
    this.land.scale.set(scale);
    this.overlay.style.transform = this.transform = transform;
    this.overlay.style.setProperty("--unscale", `${1 / scale}`);
  }

  private arrive(cell: CellId): void {
    const { game, camera, cell: from } = this;
    const heading = DIRECTIONS.find((direction) => from !== null && neighbour(game.world, cell, direction) === from);
    const { x, y } = heading ? berthOf(game.scene.view.shape, heading) : { x: 0, y: 300 };
    camera.approachFrom(x, y);
    this.cell = cell;
    this.crowd.clear();
    this.sky.wear(lookOf(game.scene.view.biome));
    this.islands.show(game.world, cell, clamp(camera.scaleAtRest * devicePixelRatio * 1.2, 0.9, 1.8));
  }
}
