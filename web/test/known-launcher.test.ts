/** The known issues of the launcher's page. Those of its API are in audit/known/launcher.py. */

import { expect } from "vitest";
import { button } from "./browser";
import { knownIssue } from "./known";
import { Machine, twoFriends } from "./machine";

knownIssue("a world that has moved runs on in green", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.say("before the move");
  await ada.press("Skyhaven", "Settings");
  await ada.page.getByText("More", { exact: true }).click();
  await ada.page.getByRole("button", { name: "Move my avatar" }).click();
  for (const step of ["Leave, and show my key", "Leave, and back it up"]) await button(ada.page, step).click();
  await ada.page.getByRole("textbox", { name: "Secret key" }).waitFor();
  await button(ada.page, "Close").click();
  await ada.play("Skyhaven", ["Ada"]);
  await ada.card("Skyhaven").locator(".state.hosting").waitFor();
});

knownIssue("the invite for another machine makes an empty avatar", async () => {
  const [, bo] = await twoFriends();
  const { player } = await bo.say("before the move");
  const { invite } = await bo.post("worlds/1/move", null);
  const other = await new Machine(3).start();
  await other.fill("Join a world", { Invite: invite, "Your name": "Bo", "World's title": "Ada's" });
  await other.submit();
  expect((await other.say("after the move")).player).not.toBe(player);
});

knownIssue("a join that never got in offers a successor", async () => {
  const [ada, bo] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  await ada.say("come in");
  const invite = await ada.invite("Skyhaven");
  await ada.post("worlds/1/leave", null);
  await bo.fill("Join a world", { Invite: invite, "Your name": "Bo", "World's title": "Ada's" });
  await bo.submit();
  await bo.card("Ada's").getByText("Found a successor", { exact: true }).waitFor({ state: "attached" });
});
