/** One real peer in a world of its own, until the test ends. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { onTestFinished } from "vitest";
import { built } from "./repo";

export class LonePeer {
  private readonly root = mkdtempSync(join(tmpdir(), "driftmoor-"));
  readonly folder = join(this.root, "peer");
  process!: ChildProcess;

  constructor(private readonly options: string[] = []) {
    onTestFinished(async () => {
      await this.stop("SIGKILL");
      rmSync(this.root, { recursive: true });
    });
  }

  /** Gives the address of the page, as the peer prints it. */
  start(): Promise<string> {
    const command = existsSync(this.folder) ? "run" : "new --local --name Ada --listen 127.0.0.1:0";
    const marks = join(this.root, "marks");
    const options = ["--dir", this.folder, "--marks", marks, "--state", marks, "--map-port", "never"];
    const peer = (this.process = spawn(built("driftmoor"), [...command.split(" "), ...options, ...this.options]));
    return new Promise((resolve, reject) => {
      createInterface(peer.stdout).on("line", (line) => line.includes("Play:") && resolve(line.split(" ").at(-1)!));
      createInterface(peer.stderr).on("line", (line) => line.startsWith("error: ") && reject(new Error(line)));
    });
  }

  async stop(signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
    if (this.process.kill(signal)) await once(this.process, "exit");
  }

  ask(...words: string[]): string {
    return execFileSync(built("driftmoor"), [...words, "--dir", this.folder], { encoding: "utf8" }).trim();
  }
}
