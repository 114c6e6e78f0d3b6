/** What the browser keeps for a visitor. It belongs to the origin of the door that served the page, whichever door is in use. */

import type { Socket } from "@driftmoor/client";
import { inBrowser } from "../storage";
import type { Ticket } from "./doors";
import { Key } from "./key";

interface Kept {
  key: string;
  /** The player has copied or downloaded this key, or has brought it from elsewhere. */
  savedKey: string;
  ticket: Ticket;
  preferences: Record<string, string>;
}

export const isLost = (): boolean => inBrowser.isLost;

export function read<Name extends keyof Kept>(name: Name): Kept[Name] | null {
  try {
    return JSON.parse(inBrowser.get(`visit ${name}`) ?? "null");
  } catch {
    return null;
  }
}

export function write<Name extends keyof Kept>(name: Name, value: Kept[Name]): void {
  inBrowser.set(`visit ${name}`, JSON.stringify(value));
}

export function keptKey(): Key | null {
  const text = read("key");
  return text === null ? null : Key.read(text);
}

export const isKeySaved = (): boolean => read("savedKey") === read("key");

/** Plays under this key from the next load on. It throws if that would lose the key that is kept. */
export function adopt(key: Key): void {
  const isAnother = read("key") !== key.text;
  if (isAnother && read("key") !== null && !isKeySaved())
    throw new Error(
      "That would replace the only copy of the key that this browser has. Load this page again, and save that first.",
    );
  const ticket = read("ticket");
  if (isAnother && ticket) write("ticket", { ...ticket, name: "", lastLogin: 0, memory: "" });
  write("key", key.text);
  write("savedKey", key.text);
}

/**
 * Stores it, and says whether it has. It replaces neither that of another key, nor that of a tab which has logged in since. Of
 * other worlds' it replaces only the one that this page found when it was `loadedIn`, and only once its own link has worked.
 */
export function keepTicket(key: Key, ticket: Ticket, loadedIn: string | undefined): boolean {
  const kept = read("ticket");
  const isBetter =
    kept?.world === ticket.world
      ? kept.lastLogin <= ticket.lastLogin
      : !kept || (kept.world === loadedIn && !ticket.newInvite);
  const isKept = isBetter && read("key") === key.text;
  if (isKept) write("ticket", ticket);
  return isKept;
}

/** Stands in for the socket on which a peer keeps a page's preferences. */
export function openPreferences(): Socket {
  const tell = () => {
    const news = { page: location.href, token: "", preferences: read("preferences") ?? {} };
    queueMicrotask(() =>
      socket.onmessage?.call(socket as WebSocket, new MessageEvent("message", { data: JSON.stringify(news) })),
    );
  };
  const send = (json: unknown) => {
    const changes: Record<string, string | null> | string[] = JSON.parse(String(json));
    // No peer carries on with a tab's posts, so there is nobody to claim them from.
    if (Array.isArray(changes)) return;
    const all = Object.entries({ ...read("preferences"), ...changes });
    write("preferences", Object.fromEntries(all.filter((it): it is [string, string] => it[1] !== null)));
    tell();
  };
  const socket: Socket = { send, close: () => {}, onmessage: null, onclose: null, onerror: null };
  tell();
  return socket;
}
