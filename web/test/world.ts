/** A local world of real peers, started as `cargo xtask play` starts one, but with nobody playing. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { expect } from "vitest";
import WebSocket from "ws";
import type { Order, Survey } from "../src/atlas/generated/launcher";
import { built } from "./repo";

export class World {
  survey: Survey | null = null;
  private readonly desk: WebSocket;

  private constructor(
    private readonly launcher: ChildProcess,
    private readonly dir: string,
    /** The visitor's page, which also leads to the launcher. */
    readonly visit: string,
  ) {
    this.desk = new WebSocket(visit.split("launcher=")[1]!);
    this.desk.on("message", (json) => (this.survey = JSON.parse(String(json))));
  }

  static async start(
    peers: number,
    { sandbox = true, dir = mkdtempSync(join(tmpdir(), "driftmoor-")) } = {},
  ): Promise<World> {
    const env = { ...process.env, DRIFTMOOR_MARKS: join(dir, "marks"), DRIFTMOOR_STATE: join(dir, "marks") };
    mkdirSync(env.DRIFTMOOR_MARKS, { recursive: true });
    const options = [
      "--name",
      "Ada",
      "--peers",
      `${peers}`,
      "--company",
      "nobody",
      "--dir",
      dir,
      "--program",
      built("driftmoor"),
      ...(sandbox ? ["--sandbox"] : []),
    ];
    const launcher = spawn(built("xtask"), ["play", ...options], { env, stdio: ["ignore", "pipe", "inherit"] });
    process.once("exit", () => launcher.kill());
    const visit = await new Promise<string>((resolve, reject) => {
      createInterface(launcher.stdout).on("line", (line) => line.includes("http://") && resolve(line.trim()));
      launcher.once("exit", () => reject(new Error(`the world did not start. Its logs are in ${dir}`)));
    });
    const world = new World(launcher, dir, visit);
    await once(world.desk, "message");
    return world;
  }

  get marks(): string {
    return join(this.dir, "marks");
  }

  folder(peer: number): string {
    return join(this.dir, `peer-${String(peer).padStart(2, "0")}`);
  }

  page(peer: number): string {
    return readFileSync(join(this.folder(peer), "api.url"), "utf8")
      .trim()
      .replace("ws:", "http:")
      .replace("api?", "#");
  }

  /** The cell that the visitor is in. */
  get here() {
    return this.survey?.cells.find(({ cell }) => cell === this.survey?.peers[0]?.cell);
  }

  /** Sends a signal to these peers at one moment. Finding one can take long enough for a group to drop the last. */
  signal(peers: number[], signal: NodeJS.Signals): void {
    const find = (peer: number) =>
      parseInt(execFileSync("pgrep", ["-P", `${this.launcher.pid}`, "-f", this.folder(peer)], { encoding: "utf8" }));
    for (const pid of peers.map(find)) process.kill(pid, signal);
  }

  order(order: Order): void {
    this.desk.send(JSON.stringify(order));
  }

  /** Heals, and waits until every peer runs and every cell has nine voters. */
  async mend(): Promise<void> {
    this.order("heal");
    await expect.poll(() => this.survey?.news).toMatch(/^Restarted/);
    await expect.poll(() => this.survey?.peers.every(({ state }) => state === "up")).toBe(true);
    await expect.poll(() => this.here && this.survey?.cells.filter(({ voters }) => voters.length !== 9)).toEqual([]);
  }

  async restart(meanwhile?: () => Promise<void>): Promise<World> {
    await this.quit();
    await meanwhile?.();
    return World.start(this.survey!.peers.length, { dir: this.dir });
  }

  async stop(): Promise<void> {
    await this.quit();
    rmSync(this.dir, { recursive: true });
  }

  private async quit(): Promise<void> {
    this.desk.close();
    if (this.launcher.kill()) await once(this.launcher, "exit");
  }
}
