import { readFileSync } from "node:fs";
import { join } from "node:path";
import WebSocket from "ws";
import { Client, type Socket } from "./client";

export * from "./index";

/** A client of the peer in a data folder. The address is read at each attempt, since a restart may change it. */
export function inFolder(folder: string): Client {
  const open = () => new WebSocket(readFileSync(join(folder, "api.url"), "utf8").trim()) as unknown as Socket;
  return new Client({ open });
}
