/** What the page shows at each moment of an action's life, and of a hostile player's words. */

import { limits, type Reply, toData } from "@driftmoor/client";
import { expect, onTestFinished, test } from "vitest";
import { button, satchel, staleMark } from "./browser";
import { ME, Puppet } from "./puppet";
import { outcome, page, peer, playWithPuppet } from "./scripted";

playWithPuppet();

async function gather() {
  await button(page, "Gather Driftwood").click();
  await outcome("pending", "Gather Driftwood").waitFor();
  await expect.poll(() => peer.actions).toHaveLength(1);
  return peer.actions[0]!;
}

test("an action is pending until its outcome, even if its event has come, and then is saved", async () => {
  const { id } = await gather();
  await page.locator(".satchel .pending").waitFor();
  expect(await satchel(page)).toEqual({});
  peer.commit([{ gathered: { who: 0, node: 0, item: { id: "6.0", kind: "driftwood" } } }], { action: id });
  await expect.poll(() => satchel(page)).toEqual({ driftwood: 1 });
  expect([await page.locator(".satchel .slot i").count(), await outcome("saved").count()]).toEqual([0, 0]);
  peer.say({ type: "outcome", id, outcome: { saved: { cell: 6, version: peer.scene.version } } });
  await outcome("saved").waitFor();
});

test("two histories of a cell are told of, with what to do", async () => {
  peer.alarms.push({ cell: 6, trouble: "forked", with: "ab".repeat(32) });
  await page.locator(".banner .alarm", { hasText: /Two histories.*Cell 6 and peer abababab.*Agree which/ }).waitFor();
});

test("a stale island says who must come online, until they have", async () => {
  const friend = (name: string | null, ago: number) => ({
    peer: "ab".repeat(32),
    name,
    last_seen: Date.now() / 1000 - ago,
  });
  peer.waiting.push({
    cells: [6],
    stops_play: true,
    cause: "voters",
    needed: 1,
    absent: [friend("<b>Bo", 600), friend(null, 3e5)],
    thaw: null,
  });
  peer.say({ type: "stale", cell: peer.scene.cell, why: "no_majority" });
  const hasText = "when <b>Bo (last seen 10 minutes ago) or peer abababab (last seen 3 days ago) comes online";
  await staleMark(page).filter({ hasText }).waitFor();
  peer.say({ type: "stale", cell: peer.scene.cell, why: null });
  await page.locator(".banner p").waitFor({ state: "detached" });
});

test("a refused action is undone, with the reason", async () => {
  peer.say({ type: "outcome", id: (await gather()).id, outcome: { refused: { why: "no_majority" } } });
  await outcome("undone", "cannot reach a majority").waitFor();
  expect(await page.locator(".satchel button").count()).toBe(0);
});

test("an action of unknown fate stays pending, and is retried under its own id across a lost connection", async () => {
  const first = await gather();
  peer.say({ type: "outcome", id: first.id, outcome: "unknown" });
  await expect.poll(() => peer.actions).toHaveLength(2);
  peer.hangUp();
  const retry = { ...first, retry: true };
  await expect.poll(() => peer.actions).toEqual([first, retry, retry]);
  expect(peer.requests.at(-2)).toEqual({ type: "subscribe", resume: { cell: 6, version: 1 }, seen: [] });
  await staleMark(page).waitFor({ state: "detached" });
  expect(await outcome("pending").count()).toBe(1);
});

test("a stale cell says why", async () => {
  peer.say({ type: "stale", cell: 6, why: "no_majority" });
  await staleMark(page).getByText("Most of the peers that host this cell are away").waitFor();
});

test("an older view is never shown, not even after a reload", async () => {
  peer.commit([{ said: { who: 0, text: "the latest" } }]);
  await page.locator(".chat").getByText("the latest").waitFor();
  Object.assign(peer.scene, { version: 1 }).view.chat = [];
  await page.reload();
  await expect.poll(() => peer.requests.length).toBeGreaterThan(3);
  expect(peer.requests.at(-1)).toEqual({ type: "subscribe", resume: null, seen: [{ cell: 6, version: 2 }] });
  expect(await page.locator(".place").count()).toBe(0);
});

test("an island that was set back says so, and after a reload is shown as it is", async () => {
  peer.commit([{ said: { who: 0, text: "the latest" } }]);
  await page.locator(".chat").getByText("the latest").waitFor();
  Object.assign(peer.scene, { version: 1 }).view.chat = [];
  peer.say({ type: "waiting", why: "set_back" });
  await page.getByText("has gone on from an old copy").waitFor();
  await page.reload();
  await page.locator(".place").waitFor();
});

test("an island that goes on in a later era is drawn afresh, though it has passed the version that was seen", async () => {
  await page.evaluate(() => void (document.body.dataset.old = "yes"));
  Object.assign(peer.scene, { epoch: 1_800_000_000_000_001, version: 9 });
  peer.say({ type: "view", scene: peer.scene });
  await page.locator("body:not([data-old]) .place").waitFor({ timeout: 20_000 });
  expect(peer.requests.findLast(({ type }) => type === "subscribe")).toMatchObject({ resume: null, seen: [] });
});

test("a player who has no name is asked for one", async () => {
  peer.commit([{ renamed: { who: 0, name: "Drifter 1111" } }]);
  await page.reload();
  await page.getByRole("textbox", { name: "Your name" }).fill("Wren");
  await page.keyboard.press("Enter");
  await expect.poll(() => peer.actions[0]?.action).toEqual({ rename: { name: "Wren" } });
});

test("what is saved is heard, unless the sound is off", async () => {
  await page.evaluate(() => {
    OscillatorNode.prototype.start = () => void (document.body.dataset.notes += "x");
    OscillatorNode.prototype.stop = () => {};
  });
  const notesAfterSaying = async (text: string) => {
    await page.evaluate(() => (document.body.dataset.notes = ""));
    peer.commit([{ said: { who: 0, text } }]);
    await page.locator(".chat").getByText(text).waitFor();
    return page.locator("body").getAttribute("data-notes");
  };
  await button(page, "Sound").click();
  expect(await notesAfterSaying("unheard")).toBe("");
  await button(page, "Sound").click();
  expect(await notesAfterSaying("aloud")).not.toBe("");
});

test("on a phone nothing covers anything else, and every window fits", async () => {
  await page.setViewportSize({ width: 390, height: 844 });
  peer.commit(["one", "two", "three"].map((text) => ({ said: { who: 0, text } })));
  const parts = page.locator(".place > *, .goals, .top-right, .chat, .satchel, .tools, .way, .window");
  const clashes = () =>
    parts.evaluateAll((all) => {
      const inked = (it: Element) => {
        const range = document.createRange();
        range.selectNodeContents(it);
        return (it.matches(".place > *") ? range : it).getBoundingClientRect();
      };
      return all.flatMap((it) => {
        const a = inked(it);
        const covers = (b: DOMRect) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
        const others = all.filter((other) => other.parentElement !== it.closest(".place") && other !== it);
        const inside = it.querySelector(".content");
        const spills = a.left < 0 || a.right > innerWidth || a.bottom > innerHeight;
        const clash = inside
          ? inside.scrollWidth > inside.clientWidth
          : !document.querySelector(".window") && others.map(inked).some(covers);
        return spills || clash ? [it.className || it.textContent] : [];
      });
    });
  await expect.poll(clashes).toEqual([]);
  for (const name of ["Craft", "Build", "Trade", "Home", "Ground", "Friends", "Map", "Logbook", "Paint"]) {
    await button(page, name).click();
    await page.locator(`.tools [aria-label=${name}][aria-pressed=true]`).waitFor();
    await expect.poll(clashes).toEqual([]);
  }
});

test("the chart needs no scrolling sideways, at any usual size", async () => {
  await button(page, "Map").click();
  for (const [width, height] of [
    [1280, 773],
    [1366, 657],
    [1536, 730],
    [1920, 950],
  ] as const) {
    await page.setViewportSize({ width, height });
    expect(await page.locator(".map .content").evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);
  }
});

test("the mailbox is marked stale, and says why, only while it is frozen or cannot be read", async () => {
  const mark = (hasText: RegExp) => page.locator(".window.friends [role=status]", { hasText });
  await button(page, "Friends").click();
  await mark(/not answered yet/).waitFor();
  peer.afar.set(null, { stale: "out_of_touch" });
  // The first look is still waiting for its answer, and is sent again on a new connection.
  peer.hangUp();
  await mark(/^A new letter takes a few seconds/).waitFor();
  peer.afar.set(null, { stale: "no_majority" });
  await mark(/^Stale.*are away/).waitFor();
  peer.afar.set(null, "no host has as much");
  await mark(/^Stale.*no host has as much/).waitFor();
  peer.afar.set(null, { stale: "out_of_touch" });
  await mark(/^A new letter takes a few seconds/).waitFor();
});

test("a page that is out of play tells no friend where the player lives", async () => {
  const card = { sent: 1, text: "", home: 5, festival: null };
  const friends = [{ player: ME.replaceAll("1", "2"), name: "Bo", sent: [card], received: [] }];
  const posts = () => peer.requests.filter(({ type }) => type === "post");
  await button(page, "Friends").click();
  peer.say({ type: "waiting", why: "playing_elsewhere" });
  peer.afar.set(null, { stale: "out_of_touch", friends });
  await page.locator(".window.friends", { hasText: "Bo" }).waitFor();
  peer.afar.set(null, { stale: "no_majority", friends });
  await page.locator(".window.friends [role=status]", { hasText: "are away" }).waitFor();
  expect(posts()).toEqual([]);
  peer.show(peer.scene);
  await expect.poll(posts).not.toEqual([]);
});

test("a letter that is written by a stale scene names the home that friends were last told", async () => {
  const card = { sent: 1, text: "", home: 5, festival: null };
  const friends = [{ player: ME.replaceAll("1", "2"), name: "Bo", sent: [card], received: [] }];
  await button(page, "Friends").click();
  peer.show({ ...peer.scene, stale: "out_of_touch" });
  await staleMark(page).waitFor();
  peer.afar.set(null, { stale: "out_of_touch", friends });
  await page.getByLabel("Your letter").fill("Hello");
  await page.getByLabel("Your letter").press("Enter");
  const post = () => peer.requests.find(({ type }) => type === "post");
  await expect.poll(post).toMatchObject({ action: { letter: { letter: { text: "Hello", home: 5 } } } });
});

test("an island that the player has left is shown as they left it, and not as it was glimpsed before", async () => {
  const [home, west] = [structuredClone(peer.scene), page.getByRole("button", { name: "Cross west" })];
  const homeWith = (present: number, version: number) => ({ ...home, version, view: { ...home.view, present } });
  const next = { ...home, cell: home.cell + 1, view: { ...home.view, cell: home.cell + 1 } };
  peer.afar.set(home.cell, homeWith(3, 10));
  peer.show(next);
  await west.getByText("3 there").waitFor();
  peer.afar.set(home.cell, "its hosts do not answer");
  peer.show(homeWith(5, 20));
  peer.show(next);
  await west.getByText("5 there").waitFor();
});

test("an offer that is meant for somebody who has left does not go to anybody else", async () => {
  const [before, bo] = [structuredClone(peer.scene), ME.replaceAll("1", "2")];
  peer.arrive(bo, "Bo");
  await button(page, "Trade").click();
  await page.locator(".proposal select").selectOption(bo);
  await page.locator(".proposal section").last().getByRole("button").first().click();
  expect(await button(page, "Make the offer").isEnabled()).toBe(true);
  peer.show({ ...before, version: peer.scene.version + 1 });
  await page.locator(".proposal option", { hasText: /^Bo / }).waitFor({ state: "detached" });
  expect(await button(page, "Make the offer").isEnabled()).toBe(false);
});

test("keys walk, and with Shift they cross", async () => {
  await page.keyboard.down("d");
  await expect.poll(() => peer.actions[0]?.action).toEqual({ walk: { to: { x: 142, y: 128 } } });
  await page.keyboard.up("d");
  await page.keyboard.press("Shift+ArrowUp");
  await expect.poll(() => peer.actions.at(-1)?.action).toEqual({ cross: { direction: "north" } });
});

test("the names of players who stand together do not cover each other", async () => {
  for (const digit of ["2", "3"]) peer.arrive(ME.replaceAll("1", digit), `Neighbour ${digit}`, { x: 128, y: 128 });
  const boxes = () => page.locator(".tag bdi").evaluateAll((all) => all.map((it) => it.getBoundingClientRect()));
  const apart = (all: DOMRect[]) => all.filter((a) => all.every((b) => a === b || Math.abs(a.y - b.y) > a.height - 1));
  await expect.poll(async () => apart(await boxes())).toHaveLength(3);
});

test("names, chat and writing are shown as text, never as markup", async () => {
  const [name, text] = ["<img class=evil>", '<img class=evil src=x onerror="throw 1"><u class=evil>hi</u>'];
  peer.arrive(ME.replaceAll("1", "2"), name);
  peer.commit([{ said: { who: 1, text } }, { offered: { who: 1, offer: 0, to: 0, give: [], want: ["amber"] } }]);
  const shown = async (where: string, words: string) => {
    await page.locator(where).getByText(words, { exact: true }).waitFor();
    expect(await page.locator(".evil").count()).toBe(0);
  };
  for (const words of [text, name]) for (const where of [".tag", ".chat"]) await shown(where, words);
  await page.keyboard.press("t");
  await shown(".offers", name);

  await page.keyboard.press("l");
  await expect.poll(() => peer.requests.at(-1)?.type).toBe("audit");
  const entry = toData(`\0${String.fromCharCode(name.length)}${name}\0${String.fromCharCode(text.length)}${text}`);
  const ledger = { avatars: [], items: [], pages: [], open_page: entry, mural: null, terrain: [] };
  const { tag } = peer.requests.at(-1) as { tag: number };
  peer.say({ type: "audit", tag, audit: { ...peer.scene, ledger, outbound: [] } });
  for (const words of [name, text]) await shown(".logbook", words);
});

test("the open logbook shows what a friend writes meanwhile, and is read again after an error", async () => {
  const answer = async (count: number, reply: (tag: number) => Reply) => {
    const audits = () => peer.requests.filter((request) => request.type === "audit");
    await expect.poll(audits, { timeout: 10_000 }).toHaveLength(count);
    peer.say(reply(audits().at(-1)!.tag));
  };
  const pageOf = (open_page: string) => (tag: number) => {
    const ledger = { avatars: [], items: [], pages: [], open_page, mural: null, terrain: [] };
    return { type: "audit" as const, tag, audit: { ...peer.scene, ledger, outbound: [] } };
  };
  await page.keyboard.press("l");
  await answer(1, (tag) => ({ type: "error", tag, message: "the hosts did not answer" }));
  await answer(2, pageOf(""));
  await page.locator(".logbook").getByText("This page is blank").waitFor();
  peer.arrive("2".repeat(64), "Bob");
  peer.commit([{ wrote: { who: 1, len: 5, sealed: null } }]);
  await answer(3, pageOf(toData("\0\x03Bob\0\x05Hello")));
  await page.locator(".logbook").getByText("Hello").waitFor();
});

test("at night it is dark, the pufflings hide and the moths come out", async () => {
  const earnest = await Puppet.start({ sandbox: false });
  onTestFinished(() => earnest.stop());
  await page.goto(earnest.page);
  const sky = async () => [
    await page.locator("#night").evaluate((it) => getComputedStyle(it).opacity),
    await button(page, "Gather Puffling Down").count(),
    await button(page, "Gather Moth Dust").count(),
  ];
  await expect.poll(sky).toEqual(["0", 1, 0]);
  earnest.commit([], { tick: limits.DAY_TICKS - limits.NIGHT_TICKS });
  await expect.poll(sky).toEqual(["1", 0, 1]);
});

test("a player who is alone is led past trading, and to it once there is company", async () => {
  const next = (hasText: string) => page.locator(".goals .next", { hasText }).waitFor();
  peer.scene.satchel.feats = ["gathered", "crafted"];
  peer.show(peer.scene);
  await next("Leave your mark");
  peer.scene.satchel.feats.push("built", "departed");
  peer.show(peer.scene);
  await next("Claim an island");
  peer.arrive("2".repeat(64), "Bo");
  await next("Trade with somebody");
});

test("gathering goes on when the page's timers run as seldom as a hidden tab's", async () => {
  const earnest = await Puppet.start({ sandbox: false });
  onTestFinished(() => earnest.stop());
  // A browser that is being driven never slows a tab down by itself.
  await page.addInitScript(`for (const name of ["setInterval", "setTimeout"]) {
    const set = window[name];
    window[name] = (work, ...rest) => set((...given) => window.isHidden || work(...given), ...rest);
  }`);
  await page.goto(earnest.page);
  await button(page, "Gather Driftwood").press("Enter");
  await expect.poll(() => earnest.actions).toHaveLength(1);
  await page.evaluate("window.isHidden = true");
  const { id, action } = earnest.actions[0]!;
  if ("walk" in action) earnest.save(id, { walked: { who: 0, ...action.walk } });
  earnest.commit([], { tick: 500 });
  await expect.poll(() => earnest.actions[1]?.action).toHaveProperty("gather");
});

test("no WebSocket is tried while the peer is away, since Firefox holds back the next after each that fails", async () => {
  let [probes, sockets] = [0, 0];
  await page.route("**/healthz", (route) => (probes++, route.abort()));
  page.on("websocket", () => sockets++);
  peer.hangUp();
  await expect.poll(() => probes + sockets).toBeGreaterThan(0);
  await page.waitForTimeout(1000);
  expect([sockets, await staleMark(page).count()]).toEqual([0, 1]);
  await page.unroute("**/healthz");
  await staleMark(page).waitFor({ state: "detached" });
});
