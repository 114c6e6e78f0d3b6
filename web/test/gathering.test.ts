/** The library's errand, against a real peer. */

import { powerOf, slotOf, workedAt } from "@driftmoor/client";
import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test, vi } from "vitest";
import { LonePeer } from "./lone-peer";

test("gathering does not go on at the island to which the avatar has sailed meanwhile", async () => {
  const peer = new LonePeer();
  await peer.start();
  const client = inFolder(peer.folder);
  onTestFinished(() => client.close());
  const { cell, view, satchel, tick } = await client.until((scene) => !scene.stale);
  const act = client.act.bind(client);
  vi.spyOn(client, "act").mockImplementationOnce(async (walk, options) => {
    expect(walk).toHaveProperty("walk");
    expect(await act({ sail: { cell: cell + 2 } })).toHaveProperty("saved");
    return act(walk, options);
  });
  const me = slotOf(view, client.hello!.player)!;
  const node = view.nodes.findIndex((it) => workedAt(view, me, it, powerOf(satchel), tick) === "too_far");
  expect(await client.gather(node)).toEqual({ refused: { why: "left_the_cell" } });
});
