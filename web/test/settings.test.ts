/** What the launcher's forms save is what holds, and what they refuse changes nothing. */

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { inFolder } from "@driftmoor/client/node";
import { button } from "./browser";
import { Machine, twoFriends } from "./machine";

const founder = async () => (await new Machine(1).start()).found("Skyhaven");
const config = (machine: Machine) => readFileSync(join(machine.folder(), "config.toml"), "utf8");

async function takePort(port: number, host = "127.0.1.1"): Promise<number> {
  const socket = createSocket("udp4").bind(port, host);
  onTestFinished(() => void socket.close());
  await once(socket, "listening");
  return socket.address().port;
}

async function setting(machine: Machine, label: string) {
  await machine.press("Skyhaven", "Settings");
  await machine.page.getByText("More", { exact: true }).click();
  return machine.page.getByLabel(label);
}

async function expectRefusal({ page }: Machine, words: string): Promise<void> {
  await page.locator("dialog form .primary").click();
  await page.getByRole("dialog").getByRole("alert").getByText(words).waitFor();
}

test("a port that is in use is refused, and the world runs on as it was", async () => {
  const ada = await founder();
  await (await setting(ada, "Listen for peers at")).fill(`127.0.1.1:${await takePort(0)}`);
  await expectRefusal(ada, "is in use");
  expect(config(ada)).not.toContain("listen");
  await ada.say("still here");
});

test("joining again lifts a limit", async () => {
  const [ada, bo] = await twoFriends();
  expect(config(ada)).toContain("max-upload");
  await ada.fill("Join a world", { Invite: await bo.invite("Ada's") });
  // A person cannot choose what is chosen already.
  expect(await ada.page.getByLabel("Upload at most").inputValue()).not.toBe("");
  await ada.screenshot("join-again");
  await ada.page.getByLabel("Upload at most").selectOption("What my line allows");
  await button(ada.page, "Join").click();
  await ada.page.getByText("The settings that you chose are saved").waitFor();
  expect(config(ada)).not.toContain("max-upload");
});

test("Play finds another port if one that nobody chose is taken", async () => {
  const ada = await founder();
  const address = await (await setting(ada, "Listen for peers at")).getAttribute("placeholder");
  await ada.post("worlds/1/leave", null);
  await takePort(Number(address!.split(":")[1]));
  await ada.post("worlds/1/play", null);
  await ada.say("elsewhere");
});

test("Play keeps a port that was chosen, and says that it is taken", async () => {
  const port = 20_000 + (process.pid % 12_000); // One that a peer might have picked too.
  const ada = await (await new Machine(77, port).start()).found("Skyhaven");
  await ada.post("worlds/1/leave", null);
  await takePort(port, "127.0.77.1");
  await expect(ada.post("worlds/1/play", null)).rejects.toThrow(`${port} is in use`);
});

test("refused settings leave the remembered public address and the file as they were", async () => {
  const ada = await founder();
  for (const text of ['advertise = "127.0.1.9:7470"', "# the peer remembers its address"]) {
    await ada.post("worlds/1/leave", null);
    writeFileSync(join(ada.folder(), "config.toml"), text);
    await ada.post("worlds/1/play", null);
  }
  const refused = {
    title: "",
    "always-on": false,
    advertise: "127.0.1.8:7470",
    listen: `127.0.1.1:${await takePort(0)}`,
  };
  await expect(ada.post("worlds/1/settings", refused)).rejects.toThrow("is in use");
  const client = inFolder(ada.folder());
  onTestFinished(() => client.close());
  expect([(await client.status()).addr, config(ada)]).toEqual(["127.0.1.9:7470", "# the peer remembers its address"]);
});

test("port 0 is no public address", async () => {
  const ada = await founder();
  await (await setting(ada, "Public address")).fill("127.0.1.1:0");
  await expectRefusal(ada, "Public address");
});

test("a name must have something to see", async () => {
  const ada = await new Machine(1).start();
  await ada.fill("Found a world", { "Your name": "\u200b" });
  await expectRefusal(ada, "name");
});

test("a form that was closed while busy does not close the next", async () => {
  const ada = await new Machine(1).start();
  const held: (() => Promise<void>)[] = [];
  await ada.page.route("**/api/worlds", (route) =>
    route.request().method() === "POST" ? void held.push(() => route.continue()) : route.continue(),
  );
  await ada.fill("Found a world", { "Your name": "Ada", "World's title": "Skyhaven" });
  await button(ada.page, "Found it").click();
  await expect.poll(() => held.length).toBe(1);
  await ada.page.keyboard.press("Escape");
  await ada.fill("Join a world", { Invite: "half an invite" });
  await Promise.all([ada.page.waitForResponse((it) => it.request().method() === "POST"), held[0]!()]);
  await ada.card("Skyhaven").getByText("alone").waitFor();
  expect(await ada.page.getByRole("dialog", { name: "Join a world" }).count()).toBe(1);
});

const isInAHome = Object.values(networkInterfaces())
  .flat()
  .some((it) => /^(10|192\.168|172\.(1[6-9]|2\d|3[01]))\./.test(it?.address ?? ""));

test.runIf(isInAHome)("the family's machine becomes a door by one setting, and its invites have a link", async () => {
  const [ada, port] = [await founder(), 20_000 + (process.pid % 10_000)];
  // Or it would listen on the real network.
  appendFileSync(`${ada.folder()}/config.toml`, `door-listen = "127.0.1.1:${port}"\n`);
  await (await setting(ada, "Let phones and browsers in")).selectOption("from this home, by a link");
  await ada.screenshot("door");
  await ada.submit();
  await ada.press("Skyhaven", "Invite");
  expect(await ada.page.getByRole("textbox", { name: "Link" }).inputValue()).toContain(`:${port}/#`);
  await ada.page.getByText("works only in the home").waitFor();
  expect(await (await fetch(`http://127.0.1.1:${port}/`)).text()).toContain("<script");
});
