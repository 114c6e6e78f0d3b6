/** The program with no arguments, driven only through its page, as a player who never opens a terminal would. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { expect, test } from "vitest";
import { inFolder } from "@driftmoor/client/node";
import { button, LOCALHOST, newPage } from "./browser";
import { browser, faults, Machine, twoFriends } from "./machine";
import { built } from "./repo";

test("friends found and join a world, and one quits with a goodbye and comes back to it", async () => {
  const [ada, bo] = await twoFriends();
  expect(readFileSync(join(ada.folder(), "config.toml"), "utf8")).toContain(`max-upload = "2mbit"`);
  const { player } = await ada.say("hello");
  const ended = once(ada.program, "exit");
  await button(ada.page, "Quit").click();
  await ada.page.getByText("Fair winds").waitFor();
  await ada.screenshot("goodbye");
  expect(await ended).toEqual([0, null]);
  await bo.say("alone");

  await ada.start();
  await ada.card("Skyhaven").getByText("Not hosting").waitFor();
  await ada.play("Skyhaven", ["Ada"]);
  expect(await ada.say("back")).toEqual({ player, chat: ["hello", "alone", "back"] });

  // A new invite leads to the same avatar, and to no second folder.
  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven"), "Your name": "Bo" });
  await button(bo.page, "Join").click();
  await bo.page.getByText("You are in this world already").waitFor();
  expect([(await bo.say("again")).chat.length, existsSync(bo.folder("-2"))]).toEqual([4, false]);
});

test("a launcher that is killed leaves no peer behind, and no friend waiting", async () => {
  const [ada, bo] = await twoFriends();
  const address = readFileSync(join(ada.folder(), "api.url"), "utf8").replace("ws:", "http:");
  ada.program.kill("SIGKILL");
  await ada.page.getByText("Start Driftmoor").waitFor();
  await expect.poll(() => fetch(address).then(Boolean, () => false)).toBe(false);
  await bo.say("alone");
});

test("a backup is downloaded, and founds a second world in which the player has their avatar", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const { player } = await ada.say("remember me");
  const [download] = await Promise.all([ada.page.waitForEvent("download"), ada.press("Skyhaven", "Back up")]);
  expect(download.suggestedFilename()).toMatch(/^Skyhaven \d{4}-\d\d-\d\d\.driftmoor$/);
  await ada.page.getByRole("dialog", { name: "Backed up", exact: true }).waitFor();
  await ada.screenshot("backup");
  await button(ada.page, "Close").click();
  await ada.press("Skyhaven", "Leave");
  await ada.card("Skyhaven").getByText("Not hosting").waitFor();

  await ada.fill("Found a world from a backup", { "World's title": "New Skyhaven" });
  await ada.page.locator("input[type=file]").setInputFiles(await download.path());
  await button(ada.page, "Found it").click();
  await ada.page.getByRole("dialog", { name: "Give that world up?" }).waitFor();
  await ada.submit();
  expect(await ada.say("I do", "-2")).toEqual({ player, chat: ["remember me", "I do"] });
  await ada.card("New Skyhaven").getByText("alone").waitFor();
  await ada.screenshot("worlds");
  // This backup was whole. Another's report would have begun so.
  const out = join(ada.folder("-launcher"), "peer-2.out");
  const report = "Founded    world 1234\nMissing    Cells 7 are in no copy, and begin again.\n\n";
  expect(await ada.card("New Skyhaven").getByText("was not whole").count()).toBe(0);
  writeFileSync(out, report + readFileSync(out, "utf8"));
  await ada.card("New Skyhaven").getByText("The backup was not whole. Cells 7 are in no copy").waitFor();
  await ada.press("New Skyhaven", "Check-up");
  await ada.page.locator("dialog pre", { hasText: "Disk" }).waitFor();
  await ada.screenshot("check-up");
  expect(readdirSync(ada.folder("-launcher")).filter((name) => name.endsWith(".backup"))).toEqual([]);
});

test("a backup that was never downloaded does not stand in the way of the next", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.say("soon gone");
  expect(await ada.post("worlds/1/ask", "backup")).toMatchObject({ succeeded: true });
  await ada.post("worlds/1/leave", null);
  rmSync(ada.folder(), { recursive: true });
  await ada.card("Skyhaven").waitFor({ state: "detached" });
  await ada.found("Windhaven");
  await ada.say("here to stay");
  expect(await ada.post("worlds/1/ask", "backup")).toMatchObject({ succeeded: true, err: "" });
});

test("settings change while a world runs", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const config = join(ada.folder(), "config.toml");
  writeFileSync(config, `${readFileSync(config)}lan = "off"\n`);
  await ada.press("Skyhaven", "Settings");
  await ada.page.getByLabel("Disk at most").selectOption("500 MB");
  await ada.page.getByText("More", { exact: true }).click();
  await ada.page.getByLabel("Public address").fill("no address");
  await button(ada.page, "Save").click();
  await ada.page.getByRole("alert").getByText("Correct “Public address”").waitFor();
  await ada.screenshot("settings");
  await ada.page.getByLabel("Public address").fill("");
  await ada.submit();
  expect(readFileSync(config, "utf8")).toMatch(/lan = "off"\n[^]*max-disk = "500MB"/);
  await ada.say("still here");
});

/** A lone founder leaves, has her folder moved, and plays again. Returns what her peer then holds against the folder. */
async function afterAMove(move: (ada: Machine) => void) {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.say("before");
  await ada.press("Skyhaven", "Leave");
  await ada.card("Skyhaven").getByText("Not hosting").waitFor();
  move(ada);
  await ada.page.reload();
  // Saving settings adds a file, which must not wipe out the trace of the move.
  await ada.press("Skyhaven", "Settings");
  await ada.page.getByLabel("Disk at most").selectOption("2 GB");
  await ada.submit();
  await ada.play("Skyhaven", []);
  const client = inFolder(ada.folder("-7"));
  const { restored } = await client.status();
  client.close();
  return { ada, restored };
}

test("a folder that was moved to another disk waits, and the page asks for no word", async () => {
  const { ada, restored } = await afterAMove((it) => {
    cpSync(it.folder(), it.folder("-7"), { recursive: true, preserveTimestamps: true });
    rmSync(it.folder(), { recursive: true });
  });
  expect(restored).toBe("copied");
  expect(await button(ada.page, "What if nobody comes?").count()).toBe(0);
});

test("a folder that was renamed and has lost its counter waits for its owner's word", async () => {
  const { ada, restored } = await afterAMove((it) => {
    renameSync(it.folder(), it.folder("-7"));
    rmSync(join(it.home, ".local/state/driftmoor"), { recursive: true });
  });
  expect(restored).toBe("contested");
  await button(ada.page, "What if nobody comes?").waitFor();
});

test("a folder that was only renamed opens whole", async () => {
  const { ada, restored } = await afterAMove((it) => renameSync(it.folder(), it.folder("-7")));
  expect(restored).toBeNull();
  expect((await ada.say("after", "-7")).chat).toEqual(["before", "after"]);
});

test("a damaged invite or backup is refused in words, and leaves no folder behind", async () => {
  const ada = await new Machine(1).start();
  await ada.fill("Join a world", { Invite: "--help", "Your name": "Ada" });
  await button(ada.page, "Join").click();
  await ada.page.getByRole("alert").getByText("invite").waitFor();
  await button(ada.page, "Close").click();
  await ada.fill("Found a world from a backup", {});
  await ada.page
    .locator("input[type=file]")
    .setInputFiles({ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from("no") });
  await button(ada.page, "Found it").click();
  await ada.page
    .getByRole("alert")
    .getByText(/^“a.txt” is neither a backup/)
    .waitFor();
  expect(existsSync(ada.folder())).toBe(false);
});

test("a player whose invite has been withdrawn is told so, and gets in by pasting a new one", async () => {
  const [ada, bo] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  const invite = await ada.invite("Skyhaven");
  execFileSync(built("driftmoor"), ["withdraw", invite, "--dir", ada.folder()]);
  await bo.fill("Join a world", { Invite: invite, "Your name": "Bo", "World's title": "Ada's" });
  await bo.submit();
  await bo.card("Ada's").getByText("Your invite has been withdrawn").waitFor();
  await bo.screenshot("turned-away");
  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven") });
  await bo.submit();
  await bo.play("Ada's", ["Bo"]);
});

test("a second start opens the first one's page, by an address that is good only once", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const [second, address] = await ada.doubleClick();
  await expect.poll(() => second.exitCode).toBe(0);
  for (const shown of ["Skyhaven", "Start Driftmoor"]) {
    const page = await newPage(browser, faults);
    await page.goto(address);
    await page.getByText(shown).waitFor();
  }
});

test("a pasted key is played with, though the world has been joined with another", async () => {
  const [ada, bo] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  const invite = await ada.invite("Skyhaven");
  const settings = { title: "", "max-upload": "", "max-disk": "", advertise: "", "always-on": false };
  const joins = (machine: Machine, key: string | null) =>
    machine.post("worlds", { origin: { invite }, name: "Bo", key, settings });
  const keyOf = async (machine: Machine, world: number) =>
    (await machine.post(`worlds/${world}/ask`, "key-for-successor")).out;
  await joins(bo, null);
  await bo.say("from the old machine");
  await bo.post("worlds/1/leave", null);

  const [key, moved] = [await keyOf(bo, 1), await new Machine(3).start()];
  expect([await joins(moved, null), await joins(moved, key), await joins(moved, key)]).toEqual([1, 2, 2]);
  expect(await keyOf(moved, 2)).toBe(key);
});

// Only root can act as another user, and only Linux says whose a connection is.
test.runIf(process.platform === "linux" && process.getuid?.() === 0)(
  "another user who has read the ticket gets nothing for it, and does not use it up",
  async () => {
    const [, address] = await new Machine(1).doubleClick();
    const { host, port, hash } = new URL(address);
    const ticket = JSON.stringify(hash.replace("#ticket=", ""));
    const headers = `Host: ${host}\r\nContent-Type: application/json\r\nContent-Length: ${ticket.length}`;
    const script = 'exec 3<>"/dev/tcp/$0"; printf %s "$1" >&3; cat <&3';
    const request = `POST /api/token HTTP/1.0\r\n${headers}\r\n\r\n${ticket}`;
    const words = (ip: string) => ["--norc", "-c", script, `${ip}/${port}`, request];
    const redeem = (uid: number, ip: string) =>
      execFileSync("bash", words(ip), { uid, cwd: "/", encoding: "utf8" }).split(" ")[1];
    for (const ip of LOCALHOST) expect(redeem(65533, ip)).toBe("401");
    expect(redeem(0, LOCALHOST.at(-1)!)).toBe("200");
  },
);

test("a page of another origin can neither drive it nor frame it, even with its token", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  const [origin, token] = await ada.page.evaluate(
    () => [location.origin, localStorage.getItem("launcher token")!] as const,
  );
  const server = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const hostile = await ada.page.context().newPage();
  await hostile.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  const got = await hostile.evaluate(
    async ([origin, token]) => {
      const headers = { authorization: `Bearer ${token}` };
      await fetch(`${origin}/api/quit`, { method: "POST", mode: "no-cors", credentials: "include", headers }).catch(
        () => {},
      );
      const frame = Object.assign(document.createElement("iframe"), { src: origin });
      await new Promise((loaded) => (document.body.appendChild(frame).onload = loaded));
      const tries = [
        fetch(`${origin}/api/quit`, { method: "POST", headers }),
        fetch(`${origin}/api/worlds`, { headers }),
      ];
      return (await Promise.allSettled(tries)).map(({ status }) => status);
    },
    [origin, token] as const,
  );
  expect(got).toEqual(["rejected", "rejected"]);
  expect(hostile.frames().filter((frame) => frame.url().startsWith(origin))).toEqual([]);
  expect(
    faults.splice(0).filter((fault) => !fault.includes("frame-ancestors") && !fault.startsWith("chrome-error")),
  ).toEqual([]);
  server.close();

  // The same without a browser's own checks, and by a name that has been pointed at loopback.
  const { host, port } = new URL(origin);
  const status = (path: string, headers: Record<string, string>) =>
    new Promise((resolve) =>
      request(`http://127.0.0.1:${port}${path}`, { method: "POST", headers: { host, ...headers } }, (it) =>
        resolve(it.resume().statusCode),
      ).end(),
    );
  const authorization = `Bearer ${token}`;
  for (const path of [
    "/api/quit",
    "/api/worlds",
    ...["play", "leave", "settings", "invite", "ask", "download"].map((verb) => `/api/worlds/1/${verb}`),
  ]) {
    expect(await status(path, { authorization, origin: "http://127.0.0.1:1" })).toBe(403);
    expect(await status(path, { authorization, origin: "null" })).toBe(403);
    expect(await status(path, { authorization, host: "rebound.example" })).toBe(403);
    expect(await status(path, { origin })).toBe(401);
    expect(await status(path, { origin, authorization: "Bearer null" })).toBe(401);
  }
  await ada.say("undisturbed");
  expect(await status("/api/worlds/1/leave", { origin, authorization })).toBe(200);
});
