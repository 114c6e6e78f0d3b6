/** A page whose own peer, a real one, is stopped and let go again. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { launch, newPage, staleMark } from "./browser";
import { built } from "./repo";

test("the page is marked stale while its peer is paused, and is current again afterwards", async () => {
  const [browser, faults] = [await launch(), [] as string[]];
  const root = mkdtempSync(join(tmpdir(), "driftmoor-"));
  const [dir, marks] = [join(root, "peer"), join(root, "marks")];
  const folders = ["--dir", dir, "--marks", marks, "--state", marks];
  const alone = "--listen 127.0.0.1:0 --http 127.0.0.1:0 --dht off --lan off --map-port never".split(" ");
  const peer = spawn(built("driftmoor"), ["new", "--local", "--name", "Ada", ...folders, ...alone], {
    stdio: "ignore",
  });
  onTestFinished(async () => {
    await browser.close();
    if (peer.kill("SIGKILL")) await once(peer, "exit");
    rmSync(root, { recursive: true });
  });

  const url = join(dir, "api.url");
  await expect.poll(() => existsSync(url)).toBe(true);
  const page = await newPage(browser, faults);
  await page.goto(readFileSync(url, "utf8").trim().replace("ws:", "http:").replace("api?", "#"));
  await page.locator(".place").waitFor();
  await staleMark(page).waitFor({ state: "detached" });

  peer.kill("SIGSTOP");
  await staleMark(page).getByText("Your own peer is not answering").waitFor();
  peer.kill("SIGCONT");
  await staleMark(page).waitFor({ state: "detached" });
  expect(faults).toEqual([]);
});
