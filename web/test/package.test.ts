/** The client as npm would hand it out. */

import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { ROOT } from "./repo";

test("the packed client has the peer's version, runs in plain Node, and brings its types", () => {
  const [project, web] = [mkdtempSync(join(tmpdir(), "driftmoor-")), join(ROOT, "web")];
  onTestFinished(() => rmSync(project, { recursive: true }));
  const run = (cwd: string, program: string, ...words: string[]) =>
    execFileSync(program, words, { cwd, encoding: "utf8" });
  run(web, "npm", "run", "pack-client", project);
  const version = readFileSync(join(ROOT, "Cargo.toml"), "utf8").match(/^version = "(.*)"/m)![1];
  expect(readdirSync(project)).toEqual([`driftmoor-client-${version}.tgz`]);

  const installed = join(project, "node_modules/@driftmoor/client");
  mkdirSync(installed, { recursive: true });
  run(installed, "tar", "xzf", join(project, `driftmoor-client-${version}.tgz`), "--strip-components=1");
  symlinkSync(join(web, "node_modules/ws"), join(project, "node_modules/ws"));
  const program = `
    import { limits, type Action } from "@driftmoor/client";
    import { inFolder } from "@driftmoor/client/node";
    // @ts-expect-error
    const wrong: Action = { say: 7 };
    console.log(limits.MAX_NAME > 0, typeof inFolder);`;
  writeFileSync(join(project, "bot.mts"), program);
  run(project, join(web, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "bot.mts");
  expect(run(project, "node", "bot.mjs")).toMatch(/true.* function/);
});
