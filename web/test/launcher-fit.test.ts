/** The launcher on a phone, with the keyboard alone, and for two players. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { expect, test } from "vitest";
import { button } from "./browser";
import { Machine } from "./machine";
import { built } from "./repo";

test("its first screen fits a phone, and a dialog gives the focus back", async () => {
  const { page } = await new Machine(1).start();
  await page.setViewportSize({ width: 390, height: 844 });
  await page.locator(".welcome").evaluate((image: HTMLImageElement) => image.decode());
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/launcher-phone.png` });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
  const join = page.getByRole("button", { name: "Join a world" });
  await join.press("Enter");
  await button(page, "Close").press("Enter");
  await expect.poll(() => join.evaluate((it) => it === document.activeElement)).toBe(true);
});

test("a refusal is shown though its form has been closed", async () => {
  const ada = await new Machine(1).start();
  let release = () => {};
  const held = new Promise<void>((resolve) => (release = resolve));
  await ada.page.route("**/worlds", async (route) => {
    if (route.request().method() === "POST") await held;
    await route.continue();
  });
  await ada.fill("Join a world", { Invite: "nonsense", "Your name": "Ada" });
  await button(ada.page, "Join").click();
  await button(ada.page, "Close").click();
  release();
  expect(await ada.page.getByRole("alert").textContent()).toMatch(/^Join a world: .*invite/);
});

test("a second player joins on the same machine, with an avatar of their own", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const { player } = await ada.say("mine");
  await ada.fill("Join a world", { Invite: await ada.invite("Skyhaven"), "Your name": "Bo" });
  await ada.page.getByLabel("Avatar").selectOption("new");
  await ada.submit();
  expect(existsSync(ada.folder("-2"))).toBe(true);
  const second = await ada.say("and mine", "-2");
  expect([second.player === player, second.chat]).toEqual([false, ["mine", "and mine"]]);
});

test("once the world has a door, an invite comes with a link and a QR code that fit a phone", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const address = `127.0.9.1:${20_000 + (process.pid % 10_000)}`;
  const options = `--listen 127.0.9.1:0 --door http://${address} --door-listen ${address}`.split(" ");
  const env = { HOME: ada.home, DRIFTMOOR_DIR: `${ada.home}/door`, DRIFTMOOR_MARKS: `${ada.home}/marks` };
  const door = spawn(built("driftmoor"), ["join", await ada.invite("Skyhaven"), ...options], { env, stdio: "ignore" });
  try {
    await expect.poll(async () => (await ada.post("worlds/1/invite", null)).link).toContain(`http://${address}/#`);
    await ada.page.setViewportSize({ width: 390, height: 844 });
    await ada.press("Skyhaven", "Invite");
    expect(await ada.page.getByRole("textbox", { name: "Link" }).inputValue()).toContain(`http://${address}/#`);
    await ada.page.getByAltText("The link as a QR code").evaluate((image: HTMLImageElement) => image.decode());
    await ada.screenshot("link");
    expect(await ada.page.locator("dialog").innerText()).not.toContain(address);
    expect(await ada.page.locator("dialog").evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);
  } finally {
    if (door.kill("SIGKILL")) await once(door, "exit");
  }
});
