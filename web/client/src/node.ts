import { readFileSync } from "node:fs";
import { join } from "node:path";
import WebSocket from "ws";
import { Client, type Socket } from "./client";
import { openProven } from "./proof";

export * from "./index";

/** A client of the peer in a data folder. The address is read at each attempt, since a restart may change it. */
export function inFolder(folder: string): Client {
  const dial = (url: string, subprotocol: string) => new WebSocket(url, subprotocol) as unknown as Socket;
  const open = () => openProven(readFileSync(join(folder, "api.url"), "utf8"), dial);
  return new Client({ open });
}
