/**
 * This tab's standing with its peer, whose end is `crates/node/src/http/tabs.rs`.
 *
 * Whoever takes the port of a stopped peer can read all that the browser stores here. So the stored token is good for
 * one run. The lasting one, with which the tab outlives a restart, stays in this module's memory.
 */

import { openProven, type Socket } from "@driftmoor/client";
import { inBrowser } from "./storage";

// Taken out of the address bar, where a screenshot would show them, and kept for reloads and for the other page.
const given = new URLSearchParams(location.hash.slice(1));
if (given.has("token")) {
  for (const name of ["token", "launcher"]) inBrowser.set(name, given.get(name) ?? "");
  if (!inBrowser.isLost) history.replaceState(null, "", location.pathname);
}
addEventListener("hashchange", () => location.reload());

export const token = inBrowser.get("token");
/** The address of a local world's launcher. A peer that is run by hand has none. */
export const launcher = inBrowser.get("launcher") || null;

interface News {
  page: string;
  token: string;
  preferences: Record<string, string>;
  is_rehearsal?: boolean;
}

let news: News | undefined;
let line: Socket | undefined;
/** Changes that the peer has yet to echo, which it does once they are on its disk. Null removes a preference. */
const unsaved = new Map<string, string | null>();
/** Those that this tab sees to, so that the peer need not. */
const claimed = new Set<string>();

const listeners: (() => void)[] = [];

const isForOneRun = token?.startsWith("run-");

/** The peer proves itself first, so the path tells it by which token. */
export function openSocket(path = ""): Socket {
  const api = isForOneRun && !news ? "api/run" : "api";
  return openProven(`ws://${location.host}/${api}${path}?token=${news?.token ?? token}`);
}

/** Whether the world is a backup that is being tried out. */
export const isRehearsal = (): boolean => news?.is_rehearsal ?? false;

/** Whether the peer has left this tab's world for a successor, where this tab's tokens open nothing. */
export let hasMovedOn = false;

export function askWhetherMovedOn(ifSo: () => void): void {
  const lasting = news?.token ?? (isForOneRun ? null : token);
  if (!lasting) return;
  const socket = openProven(`ws://${location.host}/api/left?token=left-${lasting}`);
  socket.onmessage = () => {
    hasMovedOn = true;
    socket.close();
    ifSo();
  };
}

/** To be called whenever the peer has been reached anew. A visitor has no peer, and brings a socket of its own. */
export function attend(open = () => openSocket("/tab")): void {
  line?.close();
  const socket = open();
  socket.onmessage = ({ data }) => {
    news = JSON.parse(data);
    unsaved.forEach((value, name) => (news!.preferences[name] ?? null) === value && unsaved.delete(name));
    claimed.forEach((name) => preferences.get(name) === undefined && claimed.delete(name));
    // Together they may be longer than any message that the peer takes.
    if (line !== socket) unsaved.forEach((value, name) => socket.send(JSON.stringify({ [name]: value })));
    if (line !== socket) claimed.forEach((name) => socket.send(JSON.stringify([name])));
    line = socket;
    listeners.forEach((listener) => listener());
  };
}

/** A link to one of the peer's pages. After a restart, those are at another origin than this tab. */
export function linkTo(path: string): string {
  const page = new URL(news?.page ?? location.href);
  if (!news || !isForOneRun || page.hash === `#token=${token}`) return path + location.hash;
  return `${page.origin}${path}${page.hash}${launcher ? `&launcher=${launcher}` : ""}`;
}

/** The player's small choices. The peer keeps them, since the browser's storage ends with each run. */
export const preferences = {
  loaded: new Promise<void>((resolve) => listeners.push(resolve)),
  onNews: (listener: () => void): void => void listeners.push(listener),
  /** Those that are on the peer's disk, and so outlast this tab. */
  saved: (): Record<string, string> => news?.preferences ?? {},
  get: (name: string): string | undefined =>
    (unsaved.has(name) ? unsaved.get(name) : news?.preferences[name]) ?? undefined,
  /** Setting one claims it too. */
  claim(name: string): void {
    claimed.add(name);
    line?.send(JSON.stringify([name]));
  },
  set(name: string, value: string | null): void {
    if ((preferences.get(name) ?? null) === value) return;
    unsaved.set(name, value);
    claimed.add(name);
    line?.send(JSON.stringify({ [name]: value }));
  },
};
