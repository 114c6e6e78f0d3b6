/** A card is green only where play goes on, and offers only what can be done. */

import { expect, test } from "vitest";
import { button } from "./browser";
import { Machine, twoFriends } from "./machine";

const state = (machine: Machine, title: string) => machine.card(title).locator(".state").getAttribute("class");

test("two friends who have each founded a successor are told of the other's, until one follows", async () => {
  const [ada, bo] = await twoFriends();
  const { player } = await bo.say("ours");
  await bo.post("worlds/1/leave", null);
  expect((await ada.post("worlds/1/succeed", "refound")).succeeded).toBe(true);
  await ada.say("in mine");
  await ada.post("worlds/1/leave", null);
  expect((await bo.post("worlds/1/succeed", "refound")).succeeded).toBe(true);
  await ada.post("worlds/1/play", null);

  await expect.poll(() => ada.card("Skyhaven").innerText()).toMatch(/--Bo.* founded another successor/);
  await expect.poll(() => bo.card("Ada's").innerText()).toMatch(/Ada.* founded another successor/);
  expect([await state(ada, "Skyhaven"), await state(bo, "Ada's")]).toEqual(["state waiting", "state waiting"]);
  expect(await button(ada.page, "Follow").count()).toBe(0);
  await ada.screenshot("rival-gives-way");
  await bo.screenshot("rival");
  await bo.press("Ada's", "Follow");
  await bo.page.getByRole("dialog", { name: "You are in the successor" }).waitFor();
  expect(await bo.say("together")).toEqual({ player, chat: ["ours", "in mine", "together"] });
  await expect.poll(() => state(ada, "Skyhaven")).toBe("state hosting");
  await expect.poll(() => state(bo, "Ada's")).toBe("state hosting");
});

test("beside Follow, a card still says who must come", async () => {
  const [ada, bo] = await twoFriends();
  await bo.post("worlds/1/leave", null);
  expect((await ada.post("worlds/1/succeed", "refound")).succeeded).toBe(true);
  await Promise.all([bo.page.waitForEvent("popup"), bo.press("Ada's", "Play")]);
  await button(bo.page, "Follow").waitFor();
  expect(await bo.card("Ada's").locator(".state").innerText()).toBe("It has a successor");
  await expect.poll(() => bo.card("Ada's").innerText()).toMatch(/online[^]*may have gone on to the successor/);
});

test("the card of a world that has moved says so, and plays only once the move is taken back", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.say("before the move");
  await ada.press("Skyhaven", "Settings");
  await ada.page.getByText("More", { exact: true }).click();
  await ada.page.getByRole("button", { name: "Move my avatar" }).click();
  for (const step of ["Leave, and show my key", "Leave, and back it up"]) await button(ada.page, step).click();
  await ada.page.getByRole("textbox", { name: "Secret key" }).waitFor();
  await ada.page.reload();
  expect(await ada.card("Skyhaven").locator(".state").innerText()).toBe("Moved to another machine");
  expect(await button(ada.page, "Play").count()).toBe(0);
  await expect(ada.post("worlds/1/play", null)).rejects.toThrow("has moved");
  await ada.screenshot("moved");
  await ada.press("Skyhaven", "What if I did not move?");
  await button(ada.page, "Take the move back").click();
  await ada.play("Skyhaven", ["Ada"]);
});

test("the invite for another machine is shown again, and is refused without its key", async () => {
  const [[ada, bo], other] = [await twoFriends(), await new Machine(3).start()];
  const { player } = await bo.say("before the move");
  const { invite, key } = await bo.post("worlds/1/move", null);
  await other.fill("Join a world", { Invite: invite, "Your name": "Bo" });
  await other.page.locator("dialog form .primary").click();
  await other.page.getByRole("alert").getByText("secret key").waitFor();
  await bo.card("Ada's").getByText("Moved to another machine", { exact: true }).waitFor();
  expect(await bo.post("worlds/1/move", null)).toEqual({ invite, key });
  await other.page.getByLabel("Avatar").selectOption("One from another machine");
  await other.page.getByLabel("Secret key").fill(key);
  await other.submit();
  expect((await other.say("after the move")).player).toBe(player);

  // Neither a friend's invite nor the one that took the avatar away brings it back.
  await bo.page.setViewportSize({ width: 390, height: 844 });
  for (const pasted of [await ada.invite("Skyhaven"), invite]) {
    await bo.fill("Join a world", { Invite: pasted });
    await bo.page.locator("dialog form .primary").click();
    await bo.page.getByRole("alert").getByText("has moved to another machine").waitFor();
    await bo.screenshot("still-moved");
    await button(bo.page, "Close").click();
  }
  expect(await bo.card("Ada's").locator(".state").innerText()).toBe("Moved to another machine");
  const back = await other.post("worlds/1/move", null);
  await bo.post("worlds", {
    origin: { invite: back.invite },
    name: "Bo",
    key: back.key,
    settings: { title: "", "always-on": false },
  });
  expect((await bo.say("home again")).chat).toEqual(["before the move", "after the move", "home again"]);
});

test("a move just after the last friend has gone takes the way of a backup", async () => {
  const [ada, bo] = await twoFriends();
  bo.crashPeer();
  expect(await ada.post("worlds/1/move", null)).toBe(null);
});

test("a join that never got in offers no successor", async () => {
  const [ada, bo] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  await ada.say("come in");
  const invite = await ada.invite("Skyhaven");
  await ada.post("worlds/1/leave", null);
  await bo.fill("Join a world", { Invite: invite, "Your name": "Bo", "World's title": "Ada's" });
  await bo.submit();
  await expect.poll(() => state(bo, "Ada's")).toBe("state waiting");
  expect(await bo.card("Ada's").getByText("Found a successor", { exact: true }).count()).toBe(0);
});
