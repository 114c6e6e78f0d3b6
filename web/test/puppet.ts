/** A peer that says only what a test tells it to, for what real ones will not do on cue. It serves the built page. */

import { execFileSync } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import type { Server } from "node:http";
import type { AddressInfo } from "node:net";
import {
  type Alarm,
  API_VERSION,
  type BanList,
  type Event,
  type Reply,
  type Request,
  type Scene,
  Sight,
  type Status,
  type View,
  type WorldInfo,
} from "@driftmoor/client";
import { preview } from "vite";
import { type WebSocket, WebSocketServer } from "ws";
import { built, ROOT } from "./repo";

export const ME = "1".repeat(64);
const NO_BANS = {
  founder: null,
  recovery_key: null,
  moderators: [],
  may_ban: false,
  count: 0,
  latest: [],
  muted: [],
  screening: "none" as const,
  left_count: 0,
  is_takeover_pending: false,
  left_behind: [],
};
const WORLD: Omit<WorldInfo, "sandbox"> = { id: "0".repeat(64), seed: 7, width: 5, cells: 23 };

let starts: View[] | undefined;

/** Each of the rules' own histories starts with an untouched island of this world. */
function untouched(): View[] {
  const lines = () => execFileSync(built("examples/histories"), { encoding: "utf8", maxBuffer: 1 << 28 }).split("\n");
  return (starts ??= lines().flatMap((line) => (line.startsWith('{"start"') ? JSON.parse(line).start : [])));
}

export class Puppet {
  readonly requests: Request[] = [];
  readonly alarms: Alarm[] = [];
  readonly bans: BanList = { ...NO_BANS };
  readonly waiting: Status["waiting"] = [];
  private readonly preferences: Record<string, string> = {};
  /** The letters that the page last said that it has shown. */
  shown?: [string, number][];
  /** Changes of preferences wait for this. */
  disk: Promise<void> = Promise.resolve();
  private readonly sight = new Sight();
  private readonly sockets: WebSocketServer;
  /** Each tells one tab the preferences. */
  private readonly tabs = new Set<() => void>();
  private readonly proven = new WeakSet<object>();

  /** What is seen from afar, by cell, or the words of an error. Under null is the mailbox. */
  readonly afar = new Map<number | null, Partial<Scene> | string>();

  onRequest = (_: Request) => {};

  private constructor(
    private readonly server: Server,
    sandbox: boolean,
  ) {
    const view = structuredClone(untouched().find((it) => it.sandbox === sandbox)!);
    const [group, satchel] = [
      { epoch: 1, coordinator: ME, voters: [ME] },
      { items: [], crafts: [], feats: [], home: null, wind: 0 },
    ];
    this.sight.scene = {
      ...group,
      cell: view.cell,
      version: 0,
      tick: 0,
      stale: null,
      view,
      satchel,
      friends: [],
      mural: "",
      last_action: 0,
    };
    this.sockets = new WebSocketServer({ server }).on("connection", async (socket, { url }) => {
      const proof = createHmac("sha256", "any").update(`peer ${socket.protocol} 0`).digest("hex");
      socket.send(JSON.stringify({ challenge: "0", proof }));
      await new Promise((resolve) => socket.once("message", resolve));
      if (url === "/api/tab") return this.attend(socket);
      this.proven.add(socket);
      socket.send(
        JSON.stringify({ type: "hello", api: API_VERSION, player: ME, world: { ...WORLD, sandbox } } satisfies Reply),
      );
      socket.on("message", (json) => {
        const request: Request = JSON.parse(String(json));
        // The page asks this by itself, at any moment, and reads nothing else of the answer.
        if (request.type === "status")
          return this.say({
            ...request,
            status: { successors: [] as Status["successors"], alarms: this.alarms, waiting: this.waiting } as Status,
          });
        if (request.type === "mailbox") this.shown = request.shown;
        if (request.type === "peek" || request.type === "mailbox") {
          const seen = this.afar.get(request.type === "peek" ? request.cell : null);
          if (typeof seen === "string") return this.say({ type: "error", tag: request.tag, message: seen });
          return seen && this.say({ type: "peek", tag: request.tag, scene: { ...this.scene, ...seen } });
        }
        if (request.type === "look") return this.say({ ...request, scene: this.scene });
        if (request.type === "moderate") return this.say({ type: "bans", tag: request.tag, list: this.bans });
        this.requests.push(request);
        this.onRequest(request);
        if (request.type !== "subscribe") return;
        this.say({ type: "view", scene: this.scene });
        // A real peer is never silent for long.
        const ticking = setInterval(() => {
          const { cell, epoch, tick } = this.scene;
          socket.send(JSON.stringify({ type: "events", cell, epoch, tick, events: [] } satisfies Reply));
        }, 1000);
        socket.on("close", () => clearInterval(ticking));
      });
    });
    this.arrive(ME, "Ada");
  }

  private attend(tab: WebSocket): void {
    const tell = () => tab.send(JSON.stringify({ page: this.page, token: "any", preferences: this.preferences }));
    tab.on("message", async (json) => {
      const changes = JSON.parse(String(json));
      // A list names the letters that the tab sees to, and a puppet posts none anyway.
      if (Array.isArray(changes)) return;
      await this.disk;
      for (const [name, value] of Object.entries<string | null>(changes))
        if (value === null) delete this.preferences[name];
        else this.preferences[name] = value;
      this.tabs.forEach((tell) => tell());
    });
    this.tabs.add(tell);
    tab.on("close", () => this.tabs.delete(tell));
    tell();
  }

  static async start({ sandbox = true } = {}): Promise<Puppet> {
    const { httpServer } = await preview({
      root: `${ROOT}/web`,
      preview: { host: "127.0.0.1", port: 0 },
      logLevel: "silent",
    });
    return new Puppet(httpServer as Server, sandbox);
  }

  get page(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}/#token=any`;
  }

  get scene(): Scene {
    return this.sight.scene!;
  }

  get actions() {
    return this.requests.filter((request) => request.type === "act");
  }

  get posts() {
    return this.requests.filter((request) => request.type === "post");
  }

  /** The names of the preferences that begin so. */
  kept(prefix: string): string[] {
    return Object.keys(this.preferences).filter((name) => name.startsWith(prefix));
  }

  say(reply: Reply): void {
    this.sockets.clients.forEach((socket) => this.proven.has(socket) && socket.send(JSON.stringify(reply)));
  }

  /** Puts the player there. */
  show(scene: Scene): void {
    this.sight.scene = scene;
    this.say({ type: "view", scene });
  }

  commit(events: Event[], { tick = this.scene.tick, action = null as number | null } = {}): void {
    const { cell, epoch, version } = this.scene;
    const committed = events.map((event, index) => ({ version: version + 1 + index, tick, action, event }));
    const reply: Reply = { type: "events", cell, epoch, tick, events: committed };
    this.say(reply);
    this.sight.follow(ME, reply);
  }

  /** Answers an action with its event. */
  save(id: number, event: Event): void {
    this.commit([event], { action: id });
    this.say({ type: "outcome", id, outcome: { saved: { cell: this.scene.cell, version: this.scene.version } } });
  }

  arrive(player: string, name: string, at = { x: 128, y: 128 }): void {
    this.commit([{ returned: { slot: this.scene.view.avatars.length, player, name, at } }]);
  }

  hangUp(): void {
    this.sockets.clients.forEach((socket) => socket.terminate());
  }

  async stop(): Promise<void> {
    this.hangUp();
    this.server.close().closeAllConnections();
    await once(this.server, "close");
  }
}
