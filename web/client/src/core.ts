import type { CoreSight } from "./core-sight";
import type { BreachIn, CommittedIn, Dialect, OutcomeIn, Spoken } from "./dialect";
import { API_VERSION, FREE_IDS, refusals } from "./generated/rules";
import type * as Api from "./generated/types";
import type { ActionId, CellId } from "./generated/types";

/** A little longer than the peer takes to answer anything. */
const PATIENCE_MS = 13_000;
/** Between attempts to connect, and between retries of an action whose outcome is unknown. */
const RETRY_MS = 250;
/**
 * A watched cell is heard from every second or two. Only the peer marks it stale, so one that is paused must be noticed here,
 * within the five seconds that are promised.
 */
const SILENCE_MS = 4000;
/** Clients that count on from one id would all choose the same, so each skips up to this many. */
const SCATTER = 1 << 16;
/** In bytes. A peer hangs up on a longer one. */
const MAX_REQUEST = 256 << 10;
/** As many as fit in a request. */
const KEYS_AT_ONCE = 3000;

export type Socket = Pick<WebSocket, "send" | "close" | "onmessage" | "onclose" | "onerror">;

export interface CoreOptions<D extends Dialect> {
  /** Opens a WebSocket to the peer. It is called again whenever the last one has ended. */
  open: () => Socket;
  /**
   * Asked before each attempt but the first. After WebSockets that fail, Firefox holds the next back for up to a minute,
   * so a page should find out in another way when to open one.
   */
  isListening?: () => Promise<boolean>;
  /** Waits between attempts. A page gives one that a hidden tab does not slow down. */
  sleep?: (ms: number) => Promise<void>;
  sight: CoreSight<D>;
}

export interface ActOptions {
  patienceMs?: number;
  onId?: (id: ActionId) => void;
  cell?: CellId;
  /** Ends the retries. The outcome is then unknown. */
  signal?: AbortSignal;
}

interface News<D extends Dialect> {
  /** Anything may have changed: the scene, `waiting` or `connected`. */
  change: () => void;
  /** An event has just been applied to the scene. */
  event: (event: CommittedIn<D>, scene: D["Scene"]) => void;
  /** The scene was replaced. */
  view: (scene: D["Scene"]) => void;
}

export type PostedIn<D extends Dialect> = "posted" | Exclude<OutcomeIn<D>, { saved: unknown }>;
type Request<D extends Dialect> = Spoken<Api.Request, D>;
type Reply<D extends Dialect> = Spoken<Api.Reply, D>;
type Answer<Type, D extends Dialect> = Spoken<Extract<Api.Reply, { type: Type }>, D>;
type Question<D extends Dialect> = Spoken<Extract<Api.Request, { tag: number }>, D>;

interface Asked<D extends Dialect> {
  request: Request<D>;
  answer: (reply: Reply<D>) => void;
}

/** A player's hands and eyes, in any game: one subscription, on a connection that is made again whenever it ends. */
export class CoreClient<D extends Dialect> {
  readonly sight: CoreSight<D>;
  /** Who and where we are, once the peer has said. */
  hello: Answer<"hello", D> | null = null;
  connected = false;
  /** Why this client has stopped for good, if the peer is not one that it can talk to. */
  trouble: string | null = null;

  private socket: Socket | null = null;
  private closed = false;
  private silence?: ReturnType<typeof setTimeout>;
  /** Tells this client's actions from another's that have the same ids. */
  private readonly nonce = drawNonce();
  private lastAction = 0;
  private lastTag = 0;
  /** How many have been greeted. */
  private connections = 0;
  /** Each is sent again on a new connection, actions by their ids, until it is answered or its asker gives up. */
  private readonly unanswered = new Map<string, Asked<D>>();
  private readonly listeners: { [Name in keyof News<D>]: Set<News<D>[Name]> } = {
    change: new Set(),
    event: new Set(),
    view: new Set(),
  };

  constructor(private readonly options: CoreOptions<D>) {
    this.sight = options.sight;
    this.connect();
  }

  /** The player's scene, unless the player is between cells. */
  get scene(): D["Scene"] | null {
    return this.sight.waiting ? null : this.sight.scene;
  }

  /** Gives the function that stops listening. */
  on<Name extends keyof News<D>>(name: Name, listener: News<D>[Name]): () => void {
    this.listeners[name].add(listener);
    return () => void this.listeners[name].delete(listener);
  }

  /** Waits, without a limit, for the player's scene to be as `wanted`. */
  until(wanted: (scene: D["Scene"]) => unknown = () => true): Promise<D["Scene"]> {
    return new Promise((resolve) => {
      const check = () => {
        if (!this.scene || !wanted(this.scene)) return;
        stop();
        resolve(this.scene);
      };
      const stop = this.on("change", check);
      check();
    });
  }

  /**
   * Acts, at most once, and retries for as long as the outcome is unknown and `patienceMs` lasts. With a `cell`, it is
   * refused if the avatar is in another by then.
   */
  async act(
    action: D["Action"],
    { patienceMs = PATIENCE_MS, onId, cell, signal }: ActOptions = {},
  ): Promise<OutcomeIn<D>> {
    const deadline = performance.now() + patienceMs;
    let request = { type: "act" as const, id: this.nextAction(), action, retry: false, nonce: this.nonce, cell };
    let outcome: OutcomeIn<D> = "unknown";
    while (!this.closed && !signal?.aborted && performance.now() < deadline) {
      onId?.(request.id);
      const reply = await this.ask(`action ${request.id}`, request, deadline - performance.now(), signal);
      outcome = reply?.type === "outcome" ? reply.outcome : "unknown";
      if (outcome === "unknown") {
        request = { ...request, retry: true };
        await this.pause();
      } else if ("refused" in outcome && outcome.refused.why === "id_taken") {
        const scene = await this.look().catch(() => null);
        // Under a new id it would land after an action that was asked for later.
        if (this.lastAction !== request.id) return { refused: { why: "overtaken" } };
        request = { ...request, id: this.nextAction(Math.max(request.id + 1, scene?.last_action ?? 0)), retry: false };
      } else {
        return outcome;
      }
    }
    return outcome;
  }

  /** The player's cell as it is now. Unless it is marked stale, it shows every action saved so far. */
  async look(): Promise<D["Scene"]> {
    return (await this.question({ type: "look", tag: ++this.lastTag })).scene;
  }

  /** A cell from afar, or with none, the one that takes this player's post. One that nobody has entered does not answer. */
  async peek(cell: CellId | null = null): Promise<D["Scene"]> {
    return (await this.question({ type: "peek", tag: ++this.lastTag, cell })).scene;
  }

  /** Unlike `peek()`, it counts a friend's letters as shown only up to the one whose writer and id are in `shown`. */
  async mailbox(shown: [Api.PeerId, number][] = []): Promise<D["Scene"]> {
    return (await this.question({ type: "mailbox", tag: ++this.lastTag, shown }, "peek")).scene;
  }

  /** Sends a letter or the like to a player who may be anywhere, again and again until it is answered or `patienceMs` ends. */
  async post(
    to: Api.PeerId,
    action: D["Action"],
    { patienceMs = PATIENCE_MS, signal }: Pick<ActOptions, "patienceMs" | "signal"> = {},
  ): Promise<PostedIn<D>> {
    const [nonce, firstTag] = [drawNonce(), this.lastTag + 1];
    const firstConnection = this.connections + Number(!this.connected);
    for (
      const deadline = performance.now() + patienceMs;
      !this.closed && !signal?.aborted && performance.now() < deadline;
    ) {
      const tag = ++this.lastTag;
      const request = { type: "post" as const, tag, to, action, nonce };
      const reply = await this.ask(`question ${tag}`, request, Math.min(PATIENCE_MS, deadline - performance.now()));
      if (reply?.type === "posted") return reply.breach ? { against_rules: { why: reply.breach } } : "posted";
      const isOnlyCopy = tag === firstTag && this.connections === firstConnection;
      if (reply?.type === "error" && reply.message === refusals.on_probation)
        return isOnlyCopy ? { refused: { why: "on_probation" } } : "unknown";
      await this.pause();
    }
    return "unknown";
  }

  /** Everything that a cell holds. */
  async audit(cell: CellId): Promise<D["Audit"]> {
    return (await this.question({ type: "audit", tag: ++this.lastTag, cell })).audit;
  }

  /** A page of a cell's logbook, its mural, or a patch of its ground. */
  async read(cell: CellId, hash: Api.Hash): Promise<Api.Data> {
    return (await this.question({ type: "read", tag: ++this.lastTag, cell, hash })).data;
  }

  async status(): Promise<Api.Status> {
    return (await this.question({ type: "status", tag: ++this.lastTag })).status;
  }

  /** The whole world's figures. */
  async overview(): Promise<Api.Overview> {
    return (await this.question({ type: "overview", tag: ++this.lastTag })).overview;
  }

  /** A new invite. */
  async invite(options: Api.InviteOptions = {}): Promise<string> {
    return (await this.inviteWithLink(options)).invite;
  }

  /** The same, and if the world has a door, the link by which a browser can play. */
  inviteWithLink(options: Api.InviteOptions = {}): Promise<Answer<"invite", D>> {
    return this.question({ type: "invite", tag: ++this.lastTag, options });
  }

  /** The invites that a player has made, and who came by them. */
  invitations(maker: Api.PeerId): Promise<Answer<"invitations", D>> {
    return this.question({ type: "invitations", tag: ++this.lastTag, maker });
  }

  async withdraw({ maker, id: invite }: Api.Invitation): Promise<void> {
    await this.question({ type: "withdraw", tag: ++this.lastTag, maker, invite }, "invitations");
  }

  /** Expels one guest of an invite, or with null all of them, with all whom they invited. True once cell 0 holds that. */
  async expel({ maker, id: invite }: Api.Invitation, guest: Api.PeerId | null): Promise<boolean> {
    const reply = await this.question({ type: "expel", tag: ++this.lastTag, maker, invite, guest }, "invitations");
    return !reply.is_unconfirmed;
  }

  /** Makes the change, if there is one, and lists the bans. */
  async moderate(change: Api.Moderation | null = null): Promise<Api.BanList> {
    const fields = typeof change === "object" && change;
    const ban = fields && "ban" in fields && fields.ban;
    const all = ban ? ban.players : fields && "approve" in fields ? fields.approve.players : [];
    if (all.length > KEYS_AT_ONCE) {
      const part = (players: Api.PeerId[]) => (ban ? { ban: { ...ban, players } } : { approve: { players } });
      await this.moderate(part(all.slice(0, KEYS_AT_ONCE)));
      return this.moderate(part(all.slice(KEYS_AT_ONCE)));
    }
    return (await this.question({ type: "moderate", tag: ++this.lastTag, change, nonce: drawNonce() }, "bans")).list;
  }

  /** Ends once it is saved in the moderators' inbox. */
  async report(player: Api.PeerId, text: string): Promise<void> {
    await this.question({ type: "report", tag: ++this.lastTag, player, text }, "posted");
  }

  /** This and the next three are for the founder and the moderators. */
  async inbox(): Promise<Api.Inbox> {
    return (await this.question({ type: "inbox", tag: ++this.lastTag })).inbox;
  }

  async resolve(reports: number[]): Promise<void> {
    await this.question({ type: "resolve", tag: ++this.lastTag, reports }, "posted");
  }

  async locate(player: Api.PeerId): Promise<CellId> {
    return (await this.question({ type: "locate", tag: ++this.lastTag, player }, "located")).cell;
  }

  /** Takes a moderator's action in any cell. */
  async intervene(cell: CellId, action: D["Action"]): Promise<BreachIn<D> | null> {
    const request = { type: "intervene" as const, tag: ++this.lastTag, cell, action, nonce: drawNonce() };
    return (await this.question(request, "posted")).breach;
  }

  /** A new secret key, which the peer does not keep. */
  async drawKey(): Promise<string> {
    return atob((await this.question({ type: "draw_key", tag: ++this.lastTag }, "read")).data);
  }

  /** Who is out of the world once these are expelled, and who plays on by another invite. */
  async forecast(targets: Api.Expellee[]): Promise<Api.Forecast> {
    return (await this.question({ type: "forecast", tag: ++this.lastTag, targets })).forecast;
  }

  /** Actions still under way end as unknown. */
  close(): void {
    this.closed = true;
    clearTimeout(this.silence);
    this.socket?.close();
    this.unanswered.forEach(({ answer }) => answer({ type: "error", tag: null, message: "the client was closed" }));
  }

  /** The time in microseconds, so that a player's clients seldom choose the same, unless that has been passed. */
  private nextAction(taken = this.sight.scene?.last_action ?? 0): ActionId {
    const clock = Math.floor((Date.now() + Math.random()) * 1000);
    const own = Math.max(this.lastAction, clock < FREE_IDS ? clock : 0);
    return (this.lastAction = 1 + (taken > own ? taken + Math.floor(Math.random() * SCATTER) : own));
  }

  private async question<Q extends Question<D>, A extends string = Q["type"]>(
    request: Q,
    answer?: A,
  ): Promise<Answer<A, D>> {
    const reply = await this.ask(`question ${request.tag}`, request, PATIENCE_MS);
    if (reply?.type === (answer ?? request.type)) return reply as Answer<A, D>;
    throw new Error(reply?.type === "error" ? reply.message : "the peer did not answer in time. Is it running?");
  }

  private ask(ticket: string, request: Request<D>, patienceMs: number, signal?: AbortSignal): Promise<Reply<D> | null> {
    const bytes = new TextEncoder().encode(JSON.stringify(request)).length;
    if (bytes > MAX_REQUEST) return Promise.resolve(tooLong(request));
    return new Promise((resolve) => {
      const answer = (reply: Reply<D> | null) => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        this.unanswered.delete(ticket);
        resolve(reply);
      };
      const giveUp = () => answer(null);
      const timer = Number.isFinite(patienceMs) ? setTimeout(giveUp, patienceMs) : undefined;
      signal?.addEventListener("abort", giveUp);
      const asked = { request, answer };
      this.unanswered.set(ticket, asked);
      if (this.connected) this.put(asked);
    });
  }

  /** An action is a retry from its second sending on. */
  private put(asked: Asked<D>): void {
    this.send(asked.request);
    if (asked.request.type === "act") asked.request = { ...asked.request, retry: true };
  }

  private send(request: Request<D>): void {
    this.socket?.send(JSON.stringify(request));
  }

  private connect(): void {
    if (this.closed) return;
    try {
      this.socket = this.options.open();
    } catch {
      return this.hangUp();
    }
    this.socket.onmessage = ({ data }) => {
      clearTimeout(this.silence);
      this.silence = setTimeout(() => this.scene?.stale === null && this.hangUp(), SILENCE_MS);
      // An empty one shows that a long message is on its way.
      if (data) this.hear(JSON.parse(data));
    };
    this.socket.onclose = () => this.hangUp();
    // A close always follows.
    this.socket.onerror = () => {};
  }

  private hangUp(): void {
    clearTimeout(this.silence);
    if (this.socket) {
      this.socket.onmessage = this.socket.onclose = null;
      this.socket.close();
    }
    [this.socket, this.connected] = [null, false];
    this.sight.loseTouch();
    this.listeners.change.forEach((listener) => listener());
    void this.reconnect();
  }

  private pause(): Promise<void> {
    return this.options.sleep?.(RETRY_MS) ?? new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }

  private async reconnect(): Promise<void> {
    while (!this.closed) {
      await this.pause();
      if ((await this.options.isListening?.()) ?? true) return this.connect();
    }
  }

  private hear(reply: Reply<D>): void {
    if (reply.type === "outcome") return this.unanswered.get(`action ${reply.id}`)?.answer(reply);
    if ("tag" in reply) return this.unanswered.get(`question ${reply.tag}`)?.answer(reply);
    if (reply.type === "hello") this.greet(reply);
    const tell: News<D>["event"] = (event, scene) => this.listeners.event.forEach((listener) => listener(event, scene));
    if (!this.hello || !this.sight.follow(this.hello.player, reply, tell)) return this.hangUp();
    if (reply.type === "view") this.listeners.view.forEach((listener) => listener(reply.scene));
    this.listeners.change.forEach((listener) => listener());
  }

  private greet(hello: Answer<"hello", D>): void {
    if (hello.api !== API_VERSION) {
      this.trouble = `the peer speaks version ${hello.api} of the client API, and this client ${API_VERSION}`;
    } else if (this.hello && (this.hello.player !== hello.player || this.hello.world.id !== hello.world.id)) {
      this.trouble = "another player's peer now has this address";
    }
    if (this.trouble) return this.close();
    [this.hello, this.connected] = [hello, true];
    this.connections++;
    this.send(this.sight.subscription());
    // A retry has gone to the end of the map, but keeps its place among the actions.
    const place = ({ request }: Asked<D>) => (request.type === "act" ? request.id : Number.MAX_SAFE_INTEGER);
    [...this.unanswered.values()].sort((one, other) => place(one) - place(other)).forEach((asked) => this.put(asked));
  }
}

/** What the peer would answer, if it could read the request. */
function tooLong<D extends Dialect>(request: Request<D>): Reply<D> {
  if (request.type === "act")
    return { type: "outcome", id: request.id, outcome: { against_rules: { why: "too_long" } } };
  if (request.type === "post") return { type: "posted", tag: request.tag, breach: "too_long" };
  return { type: "error", tag: null, message: `that was not sent: it has over ${MAX_REQUEST} bytes` };
}

/** 53 random bits. */
export function drawNonce(): number {
  return Number(crypto.getRandomValues(new BigUint64Array(1))[0]! >> 11n);
}

export function isSaved(outcome: OutcomeIn<Dialect>): outcome is Extract<Api.Outcome, { saved: unknown }> {
  return outcome !== "unknown" && "saved" in outcome;
}
