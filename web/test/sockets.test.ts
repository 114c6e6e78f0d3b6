/** How the client API begins and ends a connection, as a WebSocket library sees it. */

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import WebSocket from "ws";
import { LonePeer } from "./lone-peer";

async function call(peer: LonePeer, origin?: string, path = "/api"): Promise<WebSocket> {
  const address = readFileSync(join(peer.folder, "api.url"), "utf8").trim();
  const socket = new WebSocket(address.replace("/api", path), { origin });
  await once(socket, "message");
  return socket;
}

test("an oversized request and a goodbye each end with a close frame that says so", async () => {
  const peer = new LonePeer();
  await peer.start();
  const [talker, listener] = [await call(peer), await call(peer)];
  talker.send("x".repeat(300_000));
  const [code, reason] = await once(talker, "close");
  expect([code, String(reason)]).toEqual([1008, expect.stringContaining("262144 bytes")]);
  const closed = once(listener, "close");
  await peer.stop();
  expect((await closed)[0]).toBe(1001);
});

test("a page of an allowed origin may call the client API, and nothing else", async () => {
  const peer = new LonePeer();
  await peer.start();
  await peer.stop();
  writeFileSync(join(peer.folder, "config.toml"), `allow-origin = ["HTTPS://Tools.example.org/bot/"]`);
  await peer.start();
  (await call(peer, "https://tools.example.org")).close();
  await expect(call(peer, "https://example.org")).rejects.toThrow("403");
  await expect(call(peer, "https://tools.example.org", "/api/tab")).rejects.toThrow("403");
});
