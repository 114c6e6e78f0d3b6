import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { promisify } from "node:util";
import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { built, ROOT } from "./repo";
import { World } from "./world";

test("the example bots, one in TypeScript and one in Rust, trade with each other", async () => {
  const world = await World.start(3, { sandbox: false });
  onTestFinished(() => world.stop());
  const run = (program: string, ...words: string[]) => promisify(execFile)(program, words, { cwd: `${ROOT}/web` });
  await Promise.all([
    run("npm", "run", "bot", "--", "../examples/carpenter.ts", world.folder(1)),
    run(built("examples/mason"), world.folder(2)),
  ]);
  for (const [peer, kind] of [
    [1, "floatstone"],
    [2, "plank"],
  ] as const) {
    const client = inFolder(world.folder(peer));
    onTestFinished(() => client.close());
    expect((await client.look()).satchel.items).toMatchObject([{ kind }]);
  }
});

test("a peer that is started by hand joins a local world with an invite", async () => {
  const world = await World.start(2);
  onTestFinished(() => world.stop());
  const [visitor, guest, dir] = [inFolder(world.folder(0)), inFolder(world.folder(99)), world.folder(99)];
  const options = ["--dir", dir, "--listen", "127.0.0.1:0", "--marks", world.marks, "--state", world.marks];
  const peer = spawn(built("driftmoor"), ["join", await visitor.invite(), ...options], { stdio: "ignore" });
  onTestFinished(async () => {
    [visitor, guest].forEach((client) => client.close());
    if (peer.kill()) await once(peer, "exit");
  });
  await guest.until();
  expect(await guest.act({ say: { text: "hello" } })).toHaveProperty("saved");
  await visitor.until(({ view }) => view.chat.at(-1)?.text === "hello");
});
