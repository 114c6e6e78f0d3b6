import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { built, ROOT } from "./repo";
import { World } from "./world";

test("the example bots, one in TypeScript and one in Rust, trade with each other", async () => {
  const world = await World.start(3);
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
