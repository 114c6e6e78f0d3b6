/** A visitor's way to the world: one door at a time, which looks to a `Client` like a peer's socket. See `docs/RUNNING-A-WORLD.md`. */

import { drawNonce, type Socket } from "@driftmoor/client";
import type { Key } from "./key";
import { answer, lend, type Question } from "./lender";

/** A door speaks twice a second. */
const SILENCE_MS = 2000;
/** A longer silence has outlasted its timer, so it was this page that stood still. */
const SLEEP_MS = 2 * SILENCE_MS;
/** A door that has not answered by then is still waited for, but the next is called too. */
const HEAD_START_MS = 500;
const WELCOME_WITHIN_MS = 6000;
/** For so long a silent door is not waited for once another has refused. One that answers later than a full one gets its turn then. */
const PASSED_OVER_MS = 15_000;
const [PULSE_MS, RENEW_MS] = [5000, 60_000];
/** A vanished door's visitors spread over so many of the nearest. */
const SPREAD = 3;
const SAMPLED = 6;
const MOST_DOORS = 24;
/** A long message comes in parts, so that a slow line is never silent. Each begins with one of these. */
const [PART, LAST_PART] = ["+", "."];

export interface Welcome {
  type: "door_welcome";
  world: string;
  is_guarded: boolean;
  door: string;
  name: string;
  key: string;
  doors: string[];
}

type FromDoor =
  | Welcome
  | { type: "door_refuses"; why: "full" | "closed" | "unfit" | "replaced"; message: string }
  | { type: "door_asks"; questions: [string, Question][] }
  | { type: "door_others"; doors: string[]; expelled?: string[]; is_complete?: boolean }
  | { type: "door_memory"; memory: string; login?: number | null; has_used_invite?: boolean }
  | { type: "door_count"; bytes: number }
  | { type: "door_cut_off" }
  | { type: "door_pulse" };

/** All that a visitor has of one world, beside the key. */
export interface Ticket {
  world: string;
  invite: string;
  /** From a later link. It takes the place of `invite` only once it has let the player in. */
  newInvite?: string;
  name: string;
  /** In the order in which they are tried. Each was named by the link, or is trusted by the last door in use. */
  doors: string[];
  /** The highest that has been signed. A page that is loaded logs in above it, and so fences every door that has one. */
  lastLogin: number;
  memory: string;
}

const hasTwoInvites = ({ invite, newInvite = invite }: Ticket) => newInvite !== invite;

export interface Reached {
  url: string;
  socket: WebSocket;
  welcome: Welcome;
}

/** The door that answers soonest, of the one that gave this welcome and a few from all along its list. */
export async function findNearest(own: string, { doors, world }: Welcome): Promise<string[]> {
  const others = doors.filter((url) => url !== own);
  const sample = others.filter((_, at) => at % Math.ceil(others.length / SAMPLED) === 0);
  const reached = others.length ? await reach([own, ...sample], (it) => it.world === world, 0) : null;
  reached?.socket.close();
  return [...new Set([...(reached ? [reached.url, ...reached.welcome.doors] : []), own])].slice(0, MOST_DOORS);
}

/** The first of these doors to answer as is `wanted`, if any does. */
export function reach(
  urls: string[],
  wanted: (it: Welcome) => boolean,
  headStartMs = HEAD_START_MS,
): Promise<Reached | null> {
  return new Promise((resolve) => {
    const [untried, calling] = [[...urls], new Set<WebSocket>()];
    let headStart: ReturnType<typeof setTimeout> | undefined;
    const hangUp = (socket: WebSocket) => {
      calling.delete(socket);
      socket.onmessage = socket.onclose = null;
      socket.close();
    };
    const callNext = (): void => {
      clearTimeout(headStart);
      const url = untried.shift();
      if (url === undefined) return calling.size === 0 ? resolve(null) : undefined;
      let socket: WebSocket;
      try {
        socket = new WebSocket(`${url.replace(/^http/, "ws")}/door/visit`);
      } catch {
        // A page on HTTPS may not call a door on plain HTTP.
        return callNext();
      }
      const fail = () => {
        if (!calling.has(socket)) return;
        hangUp(socket);
        callNext();
      };
      calling.add(socket);
      headStart = setTimeout(callNext, headStartMs);
      setTimeout(fail, WELCOME_WITHIN_MS);
      socket.onclose = fail;
      socket.onerror = () => {};
      socket.onmessage = ({ data }) => {
        const welcome = parse(data);
        if (welcome?.type !== "door_welcome" || !wanted(welcome)) return fail();
        clearTimeout(headStart);
        calling.delete(socket);
        calling.forEach(hangUp);
        socket.onmessage = socket.onclose = null;
        resolve({ url, socket, welcome });
      };
    };
    callNext();
  });
}

function parse(text: string): FromDoor | null {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}

export interface Options {
  key: Key;
  ticket: Ticket;
  /** The ticket has changed, or one of the fields of {@link Doors}. */
  onChange: () => void;
}

export class Doors {
  /** The door in use. */
  at: Reached | null = null;
  /** Why no door has taken the visitor yet, or with `isFinal`, why none will. */
  trouble: { message: string; isFinal: boolean } | null = null;
  /** The last door that fell silent in use, and when. */
  silent: { url: string; at: number } | null = null;
  /** Why the link that was just opened has been dropped for the one that was kept. */
  whyLinkFailed: string | null = null;
  /** Tells this page's visits from another tab's. */
  readonly page = drawNonce();
  /** Once a cell has taken this page's login, each visit goes on with that, and takes over from no later one. */
  held: { login: number; reconnects: number } | null = null;
  /** The highest that has been sent. A door that is told of it does no earlier action to a later island. */
  lastAction = 0;

  constructor(readonly options: Options) {}

  /** For a `Client`, which calls it again whenever the last has closed. */
  open(): Socket {
    const line = new Line(this);
    void line.connect();
    return line;
  }

  set(at: Reached | null, trouble: Doors["trouble"] = null): void {
    [this.at, this.trouble] = [at, trouble];
    this.options.onChange();
  }

  /** `own` is tried first from now on, and then the `others` that it names, the nearest first. */
  learn(own: string, others: string[]): void {
    const { ticket } = this.options;
    ticket.doors = [...new Set([own, ...others, ...ticket.doors])].slice(0, MOST_DOORS);
  }

  /** It goes to the end of the list. */
  demote(url: string): void {
    const { ticket } = this.options;
    const others = ticket.doors.filter((it) => it !== url);
    const next = others.splice(Math.floor(Math.random() * Math.min(SPREAD, others.length)), 1);
    ticket.doors = [...next, ...others, url];
  }
}

class Line implements Socket {
  onmessage: Socket["onmessage"] = null;
  onclose: Socket["onclose"] = null;
  onerror: Socket["onerror"] = null;

  private at: Reached | null = null;
  private isClosed = false;
  /** The client has heard from a door's peer, so another door needs another line. */
  private isInUse = false;
  /** Once the player is in play, the door has its login and gets no other. */
  private isLoggedIn = false;
  private silence?: ReturnType<typeof setTimeout>;
  private heardAt = Infinity;
  /** When it first read something after it had stood still. That may have waited all the while. */
  private wokeAt = 0;
  private pulsedAt = 0;
  private lentAt = 0;
  private parts = "";
  private isScouting = false;
  /** Of the doors that were full or closed. */
  private readonly refusals = new Map<string, string>();

  constructor(private readonly doors: Doors) {}

  async connect(): Promise<void> {
    const { ticket, key } = this.doors.options;
    if (this.doors.trouble?.isFinal) return;
    // A door that has refused may have room again long before the silent one has been waited for.
    const { silent } = this.doors;
    const passedOver = this.refusals.size > 0 && silent && Date.now() - silent.at < PASSED_OVER_MS ? silent.url : null;
    const untried = ticket.doors.filter((url) => !this.refusals.has(url) && url !== passedOver);
    let hasMovedOn = false;
    const at = await reach(untried, ({ world }) => {
      hasMovedOn ||= world !== ticket.world;
      return world === ticket.world;
    });
    if (this.isClosed) return at?.socket.close();
    if (!at) {
      const [refusal] = this.refusals.values();
      const message = refusal
        ? `No door lets you in: ${refusal}.`
        : hasMovedOn
          ? "This world’s door now serves another, most likely its successor. Ask for a new link, and open it in this browser, which has your key."
          : "No door of this world answers. If that lasts, it may have gone on in a successor: ask for a new link, and open it in this browser, which has your key.";
      // It may be back by the next round, and gets its head start then.
      if (passedOver) this.doors.learn(passedOver, []);
      this.doors.set(null, { message: `${message} This page keeps trying.`, isFinal: false });
      // Or a full door would be asked four times a second.
      return void setTimeout(() => this.end(), 500 + Math.random() * 1000);
    }
    [this.at, this.parts] = [at, ""];
    this.doors.learn(at.url, at.welcome.doors);
    at.socket.onmessage = ({ data }) => this.receive(at, data);
    at.socket.onclose = () => this.giveUp(at);
    const [{ page, held }, { name, lastLogin, memory }] = [this.doors, ticket];
    if (held) held.reconnects++;
    const [loan, invite] = [lend(key, ticket.world, at.welcome.key), ticket.newInvite ?? ticket.invite];
    const resumes = held && { ...held, last_action: this.doors.lastAction };
    const visit = { player: key.player, loan, invite, name, last_login: lastLogin, memory, page, resumes };
    this.say({ type: "door_visit", ...visit });
    this.pulsedAt = this.lentAt = Date.now();
    this.awaitPulse(at);
    document.addEventListener("visibilitychange", this.onWaking);
    this.doors.set(at);
  }

  send(text: Parameters<Socket["send"]>[0]): void {
    const request: { type: string; id: number } = JSON.parse(text as string);
    if (request.type === "act") this.doors.lastAction = Math.max(this.doors.lastAction, request.id);
    this.at?.socket.send(text);
  }

  close(): void {
    this.isClosed = true;
    this.leave();
  }

  private say(message: object): void {
    this.at?.socket.send(JSON.stringify(message));
  }

  /** A locked phone's timers stand still, and its door has long given it up. */
  private readonly onWaking = () => (Date.now() - this.heardAt > SILENCE_MS || this.hasSlept()) && this.end();

  private hasSlept(): boolean {
    return Date.now() - this.heardAt > SLEEP_MS || Date.now() - this.wokeAt < SLEEP_MS;
  }

  private leave(): void {
    document.removeEventListener("visibilitychange", this.onWaking);
    clearTimeout(this.silence);
    if (!this.at) return;
    this.at.socket.onmessage = this.at.socket.onclose = null;
    this.at.socket.close();
    this.at = null;
  }

  private end(): void {
    this.close();
    (this.onclose as (() => void) | null)?.();
  }

  private giveUp(at: Reached): void {
    // Then its door is not at fault, and is still the nearest.
    if (!this.hasSlept()) {
      if (Date.now() - this.heardAt >= SILENCE_MS) this.doors.silent = { url: at.url, at: Date.now() };
      this.doors.demote(at.url);
    }
    this.doors.set(null);
    this.end();
  }

  /** Its door may only lack hosts that are away, so it is left for one that answers, and not otherwise. */
  private async scout(at: Reached): Promise<void> {
    if (this.isScouting) return;
    const { ticket } = this.doors.options;
    this.isScouting = true;
    const others = ticket.doors.filter((url) => url !== at.url);
    const other = await reach(others, ({ world }) => world === ticket.world);
    this.isScouting = false;
    other?.socket.close();
    if (!other || this.at !== at) return;
    this.doors.demote(at.url);
    this.doors.learn(other.url, []);
    this.doors.set(null);
    this.end();
  }

  /** The second timer lets a page that was itself held up read what has come. */
  private awaitPulse(at: Reached): void {
    if (Date.now() - this.heardAt > SLEEP_MS) this.wokeAt = Date.now();
    this.heardAt = Date.now();
    clearTimeout(this.silence);
    this.silence = setTimeout(() => (this.silence = setTimeout(() => this.giveUp(at), 50)), SILENCE_MS);
  }

  private receive(at: Reached, text: string): void {
    this.awaitPulse(at);
    this.keepUp(at);
    if (text.startsWith(PART)) {
      this.parts += text.slice(1);
      this.passOn("");
    } else if (text.startsWith(LAST_PART)) {
      const whole = this.parts + text.slice(1);
      this.parts = "";
      this.hear(at, whole);
    } else {
      this.hear(at, text);
    }
  }

  private passOn(data: string): void {
    (this.onmessage as ((event: { data: string }) => void) | null)?.({ data });
  }

  private hear(at: Reached, text: string): void {
    const { ticket, key, onChange } = this.doors.options;
    const message = text.startsWith('{"type":"door_') ? parse(text) : null;
    if (!message) {
      this.isInUse = true;
      this.isLoggedIn ||= text.startsWith('{"type":"events"');
      this.passOn(text);
    } else if (message.type === "door_cut_off") {
      void this.scout(at);
    } else if (message.type === "door_count") {
      this.say(message);
    } else if (message.type === "door_asks") {
      const allows = (login: number) => {
        const { held } = this.doors;
        const isAllowed = held ? login === held.login : !this.isLoggedIn || login <= ticket.lastLogin;
        if (isAllowed) ticket.lastLogin = Math.max(ticket.lastLogin, login);
        return isAllowed;
      };
      const answers = message.questions.map(([id, question]) => [id, answer(key, question, allows)]);
      onChange();
      this.say({ type: "door_answers", answers });
    } else if (message.type === "door_others") {
      ticket.doors = message.is_complete ? [] : ticket.doors.filter((url) => !message.expelled?.includes(url));
      this.doors.learn(at.url, message.doors);
      onChange();
    } else if (message.type === "door_memory") {
      ticket.memory = message.memory;
      if (typeof message.login === "number") this.doors.held ??= { login: message.login, reconnects: 0 };
      if (message.has_used_invite) [ticket.invite, ticket.newInvite] = [ticket.newInvite ?? ticket.invite, undefined];
      onChange();
    } else if (message.type === "door_refuses" && (message.why === "full" || message.why === "closed")) {
      if (this.isInUse) return this.giveUp(at);
      this.refusals.set(at.url, message.message);
      this.leave();
      this.doors.demote(at.url);
      void this.connect();
    } else if (message.type === "door_refuses" && message.why === "unfit" && hasTwoInvites(ticket)) {
      [this.doors.whyLinkFailed, ticket.newInvite] = [message.message, undefined];
      this.doors.set(null);
      this.end();
    } else if (message.type === "door_refuses") {
      this.doors.set(null, { message: message.message, isFinal: true });
      this.end();
    }
  }

  /** The door's messages drive these, since a hidden tab's timers are slowed. */
  private keepUp(at: Reached): void {
    const [{ key, ticket }, now] = [this.doors.options, Date.now()];
    if (Math.abs(now - this.lentAt) >= RENEW_MS) {
      this.lentAt = now;
      this.say({ type: "door_renew", loan: lend(key, ticket.world, at.welcome.key) });
    } else if (Math.abs(now - this.pulsedAt) >= PULSE_MS) {
      this.pulsedAt = now;
      this.say({ type: "door_pulse" });
    }
  }
}
