/** A page whose own peer, a real one, is stopped and let go again. */

import { expect, onTestFinished, test } from "vitest";
import { launch, newPage, staleMark } from "./browser";
import { LonePeer } from "./lone-peer";

test("the page is marked stale while its peer is paused, and is current again afterwards", async () => {
  const [browser, peer, faults] = [await launch(), new LonePeer(), [] as string[]];
  onTestFinished(() => browser.close());
  const page = await newPage(browser, faults);
  await page.goto(await peer.start());
  await page.locator(".place").waitFor();
  await staleMark(page).waitFor({ state: "detached" });

  peer.process.kill("SIGSTOP");
  await staleMark(page).getByText("Your own peer is not answering").waitFor();
  peer.process.kill("SIGCONT");
  await staleMark(page).waitFor({ state: "detached" });
  expect(faults).toEqual([]);
});
