/** A letter through real peers, while most hosts of its writer's mailbox are stopped. */

import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { button, launch, newPage } from "./browser";
import { World } from "./world";

const PEERS = 14;
const MAJORITY = 5;
/** Longer than a peer, or a client by default, keeps trying. */
const FROZEN_MS = 40_000;

/**
 * Stopping these freezes the writer's mailbox. The friend's keeps its majority, and so does the island that all are on,
 * without whose word nobody posts: one of the five is from outside each.
 */
function pickScene(mailboxes: number[][], island: number[]): { writer: number; friend: number; toStop: number[] } {
  for (const [writer, own] of mailboxes.entries()) {
    // The survey does not have the first peer's name.
    for (const [friend, theirs] of [...mailboxes.entries()].slice(1)) {
      const others = own.filter((it) => it !== writer && it !== friend);
      const outsiders = [theirs, island].flatMap((group) => others.find((it) => !group.includes(it)) ?? []);
      if (outsiders.length < 2) continue;
      return { writer, friend, toStop: [...new Set([...outsiders, ...others])].slice(0, MAJORITY) };
    }
  }
  throw new Error("all mailboxes have the same hosts");
}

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
  const hostsOf = ({ voters }: { voters: string[] }) => voters.map((it) => peers.findIndex(({ id }) => id === it));
  const mailboxes = (await Promise.all(clients.map((client) => client.peek()))).map(hostsOf);
  const { writer, friend, toStop } = pickScene(mailboxes, hostsOf(world.here!));
  const page = await newPage(browser, faults);
  await page.goto(world.page(writer));
  await button(page, "Friends").click();

  stopped = toStop;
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
  await (await newPage(browser, faults)).goto(world.page(writer));

  thaw();
  await expect.poll(() => mailbox(writer)).toMatchObject([{ player: peers[friend]!.id, sent: [{ text: "Hello" }] }]);
  expect(await mailbox(friend)).toMatchObject([{ received: [{ text: "Hello" }] }]);
  expect(faults).toEqual([]);
});
