/** The launcher's API, whose other end is `crates/node/src/launcher/api.rs`. */

import { inBrowser } from "../storage";

export interface Settings {
  title: string;
  "max-upload": string;
  "max-disk": string;
  advertise: string;
  "map-port": string;
  listen: string;
  http: string;
  door: string;
  "always-on": boolean;
}

type Limit = "max-upload" | "max-disk";

/** A limit that is left out stays as it is. */
export type Chosen = Omit<Settings, Limit> & Partial<Pick<Settings, Limit>>;

export interface World {
  number: number;
  folder: string;
  settings: Settings;
  life: "stopped" | "running" | "failed";
  trouble: string | null;
  is_unused: boolean;
  has_moved: boolean;
  is_rehearsal: boolean;
  about: { world: string; is_founder: boolean; port: number; player: string | null } | null;
  hosting: {
    cells: number;
    peers: number;
    verdict: string | null;
    losses: string[];
    turned_away: string | null;
    waiting: string[];
    /** Who has yet to update. */
    updates: string[];
    is_joining: boolean;
    has_forked: boolean;
    problems: string[];
    unconfirmed: boolean;
    restored: "copied" | "outdated" | "contested" | null;
    successors: [id: string, words: string, isRival: boolean, canFollow: boolean][];
  } | null;
}

export interface NewWorld {
  origin:
    | "found"
    | "backup"
    | "backup-as-newcomer"
    | "backup-anyway"
    | "rehearsal"
    | "rehearsal-as-newcomer"
    | { invite: string }
    | { "invite-as-newcomer": string }
    | { follow: string }
    | { afresh: string };
  name: string;
  key: string | null;
  file_name?: string;
  settings: Chosen;
}

export type Question = "doctor" | "backup" | "key-for-successor" | "vouch";

export interface Move {
  key: string;
  invite: string | null;
}

export type Step = "refound" | { follow: string };

export interface Output {
  succeeded: boolean;
  out: string;
  err: string;
}

/** The launcher has ended, or this page was not opened by it. */
export class Gone extends Error {}

/** Nothing was done, since the player must choose first. The message says what is at stake. */
export class NeedsConsent extends Error {}

async function send(method: string, path: string, body?: BodyInit): Promise<Response> {
  const headers = {
    authorization: `Bearer ${inBrowser.get("launcher token")}`,
    "content-type": "application/json",
  };
  const response = await fetch(`/api/${path}`, { method, headers, body }).catch(() => null);
  if (!response || response.status === 401) throw new Gone("Driftmoor is not running any more. Start it again");
  if (response.status === 409) throw new NeedsConsent(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

async function post<T>(path: string, body: unknown = null): Promise<T> {
  return (await send("POST", path, JSON.stringify(body))).json();
}

/** Trades the ticket in the page's address, which is good once, for the token. */
export async function enter(): Promise<void> {
  const ticket = new URLSearchParams(location.hash.slice(1)).get("ticket");
  history.replaceState(null, "", location.pathname);
  const token = ticket && (await post<string>("token", ticket).catch(() => null));
  if (token) inBrowser.set("launcher token", token);
}

export const list = async (): Promise<World[]> => (await send("GET", "worlds")).json();
export const add = (world: NewWorld) => post<number>("worlds", world);
export const upload = (backup: File) => send("PUT", "upload", backup);
export const play = (number: number) => post<string>(`worlds/${number}/play`);
export const leave = (number: number) => post<null>(`worlds/${number}/leave`);
export const moveAway = (number: number) => post<Move | null>(`worlds/${number}/move`);
export const pack = (number: number) => post<null>(`worlds/${number}/pack`);
export const stay = (number: number) => post<null>(`worlds/${number}/stay`);
export const remove = (number: number) => post<null>(`worlds/${number}/remove`);
export const change = (number: number, settings: Chosen) => post<null>(`worlds/${number}/settings`, settings);
export const download = async (number: number) => (await send("POST", `worlds/${number}/download`)).blob();
export const quit = () => post<null>("quit");

/** A command that fails may still have much to say, as a check-up does. One that says nothing else is an error. */
export async function ask(number: number, question: Question): Promise<Output> {
  const output = await post<Output>(`worlds/${number}/ask`, question);
  if (!output.out) throw new Error(output.err.replace(/^error: /, ""));
  return output;
}

/** It has a link if the world has a door. */
export function invite(number: number): Promise<{ invite: string; link: string | null; note: string }> {
  return post(`worlds/${number}/invite`, null);
}

/** Returns the report. */
export async function succeed(number: number, step: Step): Promise<string> {
  const { succeeded, out, err } = await post<Output>(`worlds/${number}/succeed`, step);
  if (!succeeded) throw new Error(err.replace(/^error: /, ""));
  return out.split("\n\n")[0]!;
}
