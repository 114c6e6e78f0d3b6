/** What a visitor's browser keeps, with several tabs and from an earlier release. */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { adopt, keepTicket, keptKey, read, write } from "../src/visit/kept";
import { Key } from "../src/visit/key";
import { ROOT } from "./repo";

const STORED = readFileSync(join(ROOT, "crates/node/tests/release-f4146539/visitor.json"), "utf8");

beforeEach(() => {
  const items = new Map<string, string>(Object.entries(JSON.parse(STORED)));
  vi.stubGlobal("localStorage", { getItem: items.get.bind(items), setItem: items.set.bind(items) });
});

afterEach(() => void vi.unstubAllGlobals());

test("the key and the ticket that the page of f4146539 kept are read", () => {
  const [key, ticket] = [keptKey()!, read("ticket")!];
  expect(ticket).toMatchObject({ name: "Di", lastLogin: 1, doors: [expect.any(String)] });
  // It has her lineage, which ends in her key.
  expect(Buffer.from(ticket.memory, "base64").toString("hex")).toContain(key.player);
  expect(keepTicket(key, ticket, ticket.world)).toBe(true);
});

test("another key takes the place of the kept one only once that has been saved", () => {
  const [kept, other] = [keptKey()!, new Key(new Uint8Array(32).fill(1))];
  expect(() => adopt(other)).toThrow("only copy");
  expect(read("key")).toBe(kept.text);
  write("savedKey", kept.text);
  adopt(other);
  expect([read("key"), read("ticket")!.memory]).toEqual([other.text, ""]);
});

test("a tab of the old world does not overwrite the successor's ticket", () => {
  const [key, old] = [keptKey()!, read("ticket")!];
  const successor = { ...old, world: "11".repeat(32), invite: "new", lastLogin: 0 };
  expect(keepTicket(key, successor, old.world)).toBe(true);
  expect(keepTicket(key, { ...old, lastLogin: 9 }, old.world)).toBe(false);
  expect(read("ticket")).toEqual(successor);
});
