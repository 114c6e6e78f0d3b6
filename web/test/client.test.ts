/** What the client library makes of a peer's words, and of its silence. */

import {
  API_VERSION,
  Client,
  type Reply,
  refusals,
  type Request,
  type Scene,
  type Socket,
  type WorldInfo,
} from "@driftmoor/client";
import { expect, onTestFinished, test, vi } from "vitest";

const ME = "1".repeat(64);

/** A client in virtual time, and the mouth of its peer. */
function scripted() {
  vi.useFakeTimers();
  const sent: Request[] = [];
  const socket = { send: (json: string) => sent.push(JSON.parse(json)), close() {} } as unknown as Socket;
  const client = new Client({ open: () => socket });
  onTestFinished(() => void (client.close(), vi.useRealTimers()));
  const say = (reply: Reply) =>
    socket.onmessage!.call(socket as WebSocket, { data: JSON.stringify(reply) } as MessageEvent);
  const greet = () => say({ type: "hello", api: API_VERSION, player: ME, world: {} as WorldInfo });
  return { client, say, greet, sent };
}

test("a resumed scene is stale until it has the events that it missed", () => {
  const { client, say, greet } = scripted();
  greet();
  const view = { avatars: [], chat: [] } as unknown as Scene["view"];
  say({ type: "view", scene: { cell: 6, epoch: 1, tick: 0, version: 5, stale: null, view } as Scene });
  client.sight.loseTouch();
  say({ type: "resumed", cell: 6, version: 5, through: 7 });
  for (const version of [6, 7]) {
    expect(client.scene!.stale).toBe("out_of_touch");
    const event = { returned: { slot: version - 6, player: String(version), name: "Bob", at: { x: 128, y: 128 } } };
    say({ type: "events", cell: 6, epoch: 1, tick: 0, events: [{ version, tick: 0, action: null, event }] });
  }
  expect(client.scene!.stale).toBeNull();
});

test("an erasure that is sent again has the nonce that it had at first", () => {
  const { client, greet, sent } = scripted();
  greet();
  client.erase(0, { name: { player: ME } }).catch(() => {});
  greet();
  const [first, second] = sent.filter((request) => request.type === "intervene");
  expect(first).toHaveProperty("nonce", expect.any(Number));
  expect(second).toEqual(first);
});

test("a post that is not answered ends with its patience", async () => {
  const { client, greet } = scripted();
  greet();
  const ended = vi.fn();
  void client.post(ME, { forget: { friend: ME } }, { patienceMs: 1000 }).then(ended);
  await vi.advanceTimersByTimeAsync(1500);
  expect(ended).toHaveBeenCalledWith("unknown");
});

test("an action is called a retry only once it has been sent", () => {
  const { client, greet, sent } = scripted();
  void client.act({ say: { text: "hello" } });
  greet();
  greet();
  expect(sent.flatMap((request) => (request.type === "act" ? request.retry : []))).toEqual([false, true]);
});

test("a request over which the peer would hang up is answered at once, and never sent", async () => {
  const { client, greet, sent } = scripted();
  greet();
  const [text, ended] = ["é".repeat(140_000), vi.fn()];
  const asked = [
    client.act({ say: { text } }),
    client.post(ME, { say: { text } }),
    client.report(ME, text).catch(String),
  ];
  void Promise.all(asked).then(ended);
  await vi.advanceTimersByTimeAsync(1);
  const tooLong = { against_rules: { why: "too_long" } };
  expect(ended).toHaveBeenCalledWith([tooLong, tooLong, expect.stringContaining("not sent")]);
  expect(sent.map(({ type }) => type)).toEqual(["subscribe"]);
});

test("a change of the staff that is sent again has the nonce that it had at first", () => {
  const { client, greet, sent } = scripted();
  greet();
  client.moderate({ dismiss: { player: ME, undo: false } }).catch(() => {});
  greet();
  const [first, second] = sent.filter((request) => request.type === "moderate");
  expect(first).toHaveProperty("nonce", expect.any(Number));
  expect(second).toEqual(first);
});

test("a post whose repeat is refused may have been delivered", async () => {
  const { client, say, greet, sent } = scripted();
  greet();
  const posted = client.post(ME, { forget: { friend: ME } });
  greet();
  const { tag } = sent.findLast((request) => request.type === "post")!;
  say({ type: "error", tag, message: refusals.on_probation });
  expect(await posted).toBe("unknown");
});

const actsIn = (sent: Request[]) => sent.filter((request) => request.type === "act");

test("open actions are sent again in their first order, though one has been retried since", async () => {
  const { client, say, greet, sent } = scripted();
  greet();
  for (const text of ["first", "second"]) void client.act({ say: { text } });
  const ids = actsIn(sent).map(({ id }) => id);
  say({ type: "outcome", id: ids[0]!, outcome: "unknown" });
  await vi.advanceTimersByTimeAsync(1000);
  sent.length = 0;
  greet();
  expect(actsIn(sent).map(({ id }) => id)).toEqual(ids);
});

test("an action whose id was taken does not land after a later one", async () => {
  const { client, say, greet, sent } = scripted();
  greet();
  const [first] = ["first", "second"].map((text) => client.act({ say: { text } }));
  say({ type: "outcome", id: actsIn(sent)[0]!.id, outcome: { refused: { why: "id_taken" } } });
  await vi.advanceTimersByTimeAsync(0);
  say({ type: "error", tag: sent.findLast((request) => request.type === "look")!.tag, message: "no" });
  await vi.advanceTimersByTimeAsync(1000);
  expect(actsIn(sent)).toHaveLength(2);
  expect(await first).toEqual({ refused: { why: "overtaken" } });
});
