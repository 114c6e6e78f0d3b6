import { readFileSync } from "node:fs";
import { join } from "node:path";
import WebSocket from "ws";
import { Client } from "./client";
import type { Socket } from "./core";
import { openProven } from "./proof";

export * from "./index";

/** A client of the peer in a data folder. The address is read at each attempt, since a restart may change it. */
export function inFolder(folder: string): Client {
  return new Client({ open: () => openFolder(folder) });
}

/** A socket to the peer in a data folder, of any game. */
export function openFolder(folder: string): Socket {
  const dial = (url: string, subprotocol: string) => new WebSocket(url, subprotocol) as unknown as Socket;
  return openProven(readFileSync(join(folder, "api.url"), "utf8"), dial);
}
