/** A letter through real peers, while most hosts of its writer's mailbox are stopped. */

import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { button, launch, newPage } from "./browser";
import { World } from "./world";

const PEERS = 14;
const MAJORITY = 5;
/** Longer than a peer, or a client by default, keeps trying. */
const FROZEN_MS = 40_000;

test("a friend and a letter are not shown as saved while the writer's mailbox is frozen, and are in it afterwards", async () => {
  const [world, browser, faults] = [await World.start(PEERS), await launch(), []];
  const clients = Array.from({ length: PEERS }, (_, peer) => inFolder(world.folder(peer)));
  let stopped: number[] = [];
  const thaw = () => world.signal(stopped.splice(0), "SIGCONT");
  onTestFinished(async () => {
    thaw();
    clients.forEach((client) => client.close());
    await browser.close();
    await world.stop();
  });
  await world.mend();
  const { peers } = world.survey!;
  const mailboxes = await Promise.all(clients.map((client) => client.peek()));
  const hosts = mailboxes.map(({ voters }) => voters.map((voter) => peers.findIndex(({ id }) => id === voter)));
  // With one of the five from outside it, the friend's group keeps its majority.
  const [friend, outsider] = hosts.flatMap((theirs, friend) =>
    hosts[0]!.filter((it) => ![0, friend, ...theirs].includes(it)).map((it) => [friend, it] as const),
  )[0]!;
  const page = await newPage(browser, faults);
  await page.goto(world.visit);
  await button(page, "Friends").click();

  stopped = [...new Set([outsider, ...hosts[0]!])].filter((it) => it !== 0 && it !== friend).slice(0, MAJORITY);
  world.signal(stopped, "SIGSTOP");
  await button(page, `Befriend ${peers[friend]!.name}`).click();
  await page.getByLabel("Your letter").fill("Hello");
  await button(page, "Send").click();
  const mailbox = async (peer: number) => (await clients[peer]!.peek()).friends;
  await expect.poll(() => mailbox(friend)).toMatchObject([{ received: [{ text: "Hello" }] }]);
  await page.waitForTimeout(FROZEN_MS);
  await page.locator(".paper li", { hasText: /Hello.*Your own copy is not saved yet/ }).waitFor();
  await page.locator(".friends [role=status]", { hasText: "Stale" }).waitFor();
  // The peer has the letter, so another browser carries on with it.
  await page.context().close();
  await (await newPage(browser, faults)).goto(world.visit);

  thaw();
  await expect.poll(() => mailbox(0)).toMatchObject([{ player: peers[friend]!.id, sent: [{ text: "Hello" }] }]);
  expect(await mailbox(friend)).toMatchObject([{ received: [{ text: "Hello" }] }]);
  expect(faults).toEqual([]);
});
