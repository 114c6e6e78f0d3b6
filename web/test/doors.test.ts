/** How a visitor's page chooses its next door, among imitated ones and in virtual time. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Doors } from "../src/visit/doors";
import { Key } from "../src/visit/key";

const WORLD = "00".repeat(32);
const [A, B, C] = ["http://a", "http://b", "http://c"];
const states = new Map<string, "open" | "far" | "full" | "silent">();
const sockets: Socket[] = [];
/** Of the last visit that a door has taken. */
let current: { socket: Socket; visit: Record<string, unknown> };
/** All that the page has passed on to its client, and said to its doors. */
const [heard, said]: [string[], { type: string }[]] = [[], []];

class Socket {
  onmessage: ((event: { data: string }) => void) | null = null;
  onclose: (() => void) | null = null;
  private readonly url: string;
  private pulse?: ReturnType<typeof setInterval>;

  constructor(url: string) {
    this.url = url.replace(/^ws/, "http").replace("/door/visit", "");
    sockets.push(this);
    this.say({ type: "door_welcome", world: WORLD, key: WORLD, doors: [...states.keys()] });
  }

  send(text: string): void {
    said.push(JSON.parse(text));
    if (JSON.parse(text).type !== "door_visit") return;
    if (states.get(this.url) === "full") return this.say({ type: "door_refuses", why: "full", message: "no room" });
    current = { socket: this, visit: JSON.parse(text) };
    this.say({ type: "hello" });
    this.pulse = setInterval(() => this.say({ type: "door_pulse" }), 500);
  }

  close(): void {
    clearInterval(this.pulse);
  }

  say(message: object | string): void {
    const data = typeof message === "string" ? message : JSON.stringify(message);
    const ms = states.get(this.url) === "far" ? 800 : 20;
    setTimeout(() => states.get(this.url) !== "silent" && this.onmessage?.({ data }), ms);
  }
}

/** It is in at A. Gives the doors that have let it in, and grows. */
async function visitor(urls: string[]): Promise<string[]> {
  urls.forEach((url) => states.set(url, "open"));
  const ticket = { world: WORLD, invite: "", name: "Cy", doors: urls, lastLogin: 0, memory: "" };
  const doors = new Doors({ key: new Key(new Uint8Array(32).fill(1)), ticket, onChange: () => {} });
  const entered: string[] = [];
  // As a `Client` does.
  const connect = () => {
    const line = doors.open();
    line.onmessage = ({ data }) => (data.includes("hello") ? entered.push(doors.at!.url) : heard.push(data));
    line.onclose = () => setTimeout(connect, 250);
  };
  connect();
  await vi.advanceTimersByTimeAsync(1100);
  expect(entered).toEqual([A]);
  return entered;
}

beforeEach(() => {
  states.clear();
  heard.length = said.length = 0;
  vi.useFakeTimers();
  vi.stubGlobal("WebSocket", Socket);
  vi.stubGlobal("document", new EventTarget());
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
  vi.unstubAllGlobals();
  vi.restoreAllMocks();
});

/** For the page's lots. */
const LUCK = [0, 0.5, 0.999];

test.each(LUCK)(
  "a page whose door falls silent passes a full one, and is in within three seconds (%f)",
  async (lot) => {
    vi.spyOn(Math, "random").mockReturnValue(lot);
    const entered = await visitor([A, B, C]);
    states.set(A, "silent").set(B, "full");
    await vi.advanceTimersByTimeAsync(3000);
    expect(entered).toEqual([A, C]);
  },
);

test.each(LUCK)("it asks again within five seconds at the only other door, which had no room (%f)", async (lot) => {
  vi.spyOn(Math, "random").mockReturnValue(lot);
  const entered = await visitor([A, B]);
  states.set(A, "silent").set(B, "full");
  await vi.advanceTimersByTimeAsync(2500);
  states.set(B, "open");
  await vi.advanceTimersByTimeAsync(2500);
  expect(entered).toEqual([A, B]);
});

test.each(LUCK)("it goes back to the door that it lost, if that returns and the others are full (%f)", async (lot) => {
  vi.spyOn(Math, "random").mockReturnValue(lot);
  const entered = await visitor([A, B, C]);
  states.set(A, "silent").set(B, "full").set(C, "full");
  await vi.advanceTimersByTimeAsync(10_000);
  states.set(A, "open");
  await vi.advanceTimersByTimeAsync(5000);
  expect(entered).toEqual([A, A]);
});

test.each(LUCK)("so it does if that door is always slower to answer than a full one (%f)", async (lot) => {
  vi.spyOn(Math, "random").mockReturnValue(lot);
  const entered = await visitor([A, B]);
  states.set(A, "silent").set(B, "full");
  await vi.advanceTimersByTimeAsync(5000);
  states.set(A, "far");
  await vi.advanceTimersByTimeAsync(20_000);
  expect(entered).toEqual([A, A]);
});

test.each(LUCK)("if its connection to such a door only dropped, it is back within five seconds (%f)", async (lot) => {
  vi.spyOn(Math, "random").mockReturnValue(lot);
  const entered = await visitor([A, B]);
  states.set(A, "far").set(B, "full");
  sockets.at(-1)!.onclose?.();
  await vi.advanceTimersByTimeAsync(5000);
  expect(entered).toEqual([A, A]);
});

test("an unlocked phone is back at its door within two seconds", async () => {
  const entered = await visitor([A, B]);
  vi.setSystemTime(Date.now() + 60_000);
  document.dispatchEvent(new Event("visibilitychange"));
  await vi.advanceTimersByTimeAsync(2000);
  expect(entered).toEqual([A, A]);
});

test.each([
  [{ expelled: [B] }, [A]],
  [{ is_complete: true }, [A]],
  [{}, [A, B]],
])("it forgets a door that has lost its trust, but not one that its own has yet to meet (%j)", async (news, doors) => {
  const entered = await visitor([A, B]);
  current.socket.say({ type: "door_others", doors: [A], ...news });
  await vi.advanceTimersByTimeAsync(100);
  states.set(A, "silent");
  await vi.advanceTimersByTimeAsync(20_000);
  expect(entered).toEqual(doors);
});

test("it goes on with its login at the next door, and signs no later one there", async () => {
  await visitor([A, B]);
  const { socket, visit } = current;
  socket.say({ type: "door_memory", memory: "AA==", login: 1 });
  await vi.advanceTimersByTimeAsync(100);
  states.set(A, "silent");
  await vi.advanceTimersByTimeAsync(3000);
  expect(current.visit).toMatchObject({ page: visit.page, memory: "AA==", resumes: { login: 1, reconnects: 1 } });

  const login = (message: string) => [message, { sign: { purpose: "driftmoor lent login", message } }];
  current.socket.say({ type: "door_asks", questions: [login("AQAAAA=="), login("AgAAAA==")] });
  await vi.advanceTimersByTimeAsync(100);
  expect(said.find(({ type }) => type === "door_answers")).toHaveProperty("answers", [
    ["AQAAAA==", expect.any(String)],
    ["AgAAAA==", null],
  ]);
});

test("it leaves a door that is cut off as soon as another answers, and not before", async () => {
  const entered = await visitor([A, B]);
  states.set(B, "silent");
  current.socket.say({ type: "door_cut_off" });
  await vi.advanceTimersByTimeAsync(10_000);
  expect(entered).toEqual([A]);
  states.set(B, "open");
  current.socket.say({ type: "door_cut_off" });
  await vi.advanceTimersByTimeAsync(1000);
  expect(entered).toEqual([A, B]);
});

test("it stays at a door whose long message takes ten seconds to come", async () => {
  const entered = await visitor([A, B]);
  current.socket.close();
  for (const part of "+1 +2 +3 +4 +5 +6 +7 +8 +9 .0".split(" ")) {
    current.socket.say(part);
    await vi.advanceTimersByTimeAsync(1000);
  }
  expect([entered, heard.filter(Boolean)]).toEqual([[A], ["1234567890"]]);
});
