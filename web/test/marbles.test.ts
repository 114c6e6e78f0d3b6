/** The client's core, with another game than Driftmoor. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { built, ROOT } from "./repo";

test("the example carries a marble to the next yard", async () => {
  const root = mkdtempSync(join(tmpdir(), "marbles-"));
  const [dir, marks] = [join(root, "peer"), join(root, "marks")];
  const options = ["--local", "--cells", "9", "--listen", "127.0.0.1:0", "--marks", marks, "--state", marks];
  const peer = spawn(built("marbles"), ["--dir", dir, "new", ...options], { stdio: "ignore" });
  onTestFinished(async () => {
    if (peer.kill("SIGKILL")) await once(peer, "exit");
    rmSync(root, { recursive: true });
  });
  const words = ["run", "--silent", "bot", "--", "../examples/marbles.ts", dir];
  const { stdout } = await promisify(execFile)("npm", words, { cwd: `${ROOT}/web` });
  expect(stdout).toBe(`Again: {"against_rules":{"why":"no_such_marble"}}\nThe yard to the west has 4 marbles.\n`);
});
