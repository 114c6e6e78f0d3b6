/** What a client gives to another user who listens on its peer's port. */

import { createHmac } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, test } from "vitest";
import { WebSocketServer } from "ws";
import { API_VERSION, inFolder } from "@driftmoor/client/node";

test.each([
  { type: "hello", api: API_VERSION, player: "1", world: {} },
  { challenge: "0", proof: "0".repeat(64) },
])("whoever holds the port learns no token, and is not believed when it says %j", async (greeting) => {
  const [squatter, heard] = [new WebSocketServer({ host: "127.0.0.1", port: 0 }), [] as string[]];
  await once(squatter, "listening");
  const folder = mkdtempSync(join(tmpdir(), "driftmoor-"));
  writeFileSync(join(folder, "api.url"), `ws://127.0.0.1:${(squatter.address() as AddressInfo).port}/api?token=SECRET`);
  const client = inFolder(folder);
  try {
    const [socket, request] = await once(squatter, "connection");
    expect(JSON.stringify([request.url, request.headers])).not.toContain("SECRET");
    socket.on("message", (data: Buffer) => heard.push(String(data))).send(JSON.stringify(greeting));
    await once(socket, "close");
    expect([heard, client.hello]).toEqual([[], null]);
  } finally {
    client.close();
    squatter.close();
    rmSync(folder, { recursive: true });
  }
});

test("proofs that are passed along from a peer that has moved to another port get no answer", async () => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  const folder = mkdtempSync(join(tmpdir(), "driftmoor-"));
  writeFileSync(join(folder, "api.url"), `ws://127.0.0.1:${(server.address() as AddressInfo).port}/api?token=SECRET`);
  const client = inFolder(folder);
  const isAnswered = async (challenge: string) => {
    const [socket] = await once(server, "connection");
    const proof = createHmac("sha256", "SECRET").update(`peer ${socket.protocol} ${challenge}`).digest("hex");
    socket.send(JSON.stringify({ challenge, proof }));
    const answered = new Promise((resolve) =>
      socket.on("message", () => resolve(true)).on("close", () => resolve(false)),
    );
    return answered.finally(() => socket.terminate());
  };
  try {
    expect([await isAnswered("1-a"), await isAnswered("2-b"), await isAnswered("1-c")]).toEqual([true, false, true]);
  } finally {
    client.close();
    server.close();
    rmSync(folder, { recursive: true });
  }
});
