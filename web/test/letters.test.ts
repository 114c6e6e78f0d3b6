/** Letters and befriending, while either mailbox is frozen or full. */

import { type Breach, type PenFriend, refusals } from "@driftmoor/client";
import { expect, test } from "vitest";
import { button } from "./browser";
import { ME } from "./puppet";
import { actionsSoFar, BO, click, outcome, page, peer, picture, playWithPuppet, reopen, settle } from "./scripted";

playWithPuppet();

const card = (home: number | null = null) => ({ sent: 1, text: "", home, festival: null });
const postsTo = (player: string) => peer.posts.filter(({ to }) => to === player).map(({ action }) => action);

/** How each mailbox answers. One that is left out is frozen. */
function mailboxes(answers: Record<string, Breach | null>): void {
  peer.onRequest = (request) => {
    if (request.type !== "post") return;
    const [{ tag }, breach] = [request, answers[request.to]];
    peer.say(breach === undefined ? { type: "error", tag, message: "no majority" } : { type: "posted", tag, breach });
  };
}

function receive(friend: Partial<PenFriend> = {}): void {
  const friends = [{ player: BO, name: "Bo", sent: [card()], received: [card()], ...friend }];
  peer.afar.set(null, { stale: "out_of_touch", friends });
  // The first look is still waiting for its answer, and is sent again on a new connection.
  peer.hangUp();
}

async function write(text: string): Promise<void> {
  const field = page.getByLabel("Your letter");
  // The words of a letter that was given up may come back to the empty field just as it is filled.
  await expect.poll(() => field.fill(text).then(() => field.inputValue())).toBe(text);
  await click("Send");
}

test.each(["letter", "card"])(
  "a %s is not saved before its copy is, which outlasts an hour and a reload",
  async (sort) => {
    mailboxes({ [BO]: null });
    await page.clock.install();
    await page.reload();
    await click("Friends");
    if (sort === "letter") await (receive(), write("Hello"));
    else await (peer.arrive(BO, "Bo"), click("Befriend Bo"));
    await page.getByText("Delivered. Your own copy is not saved yet").waitFor();
    expect([await outcome("pending", `Send a ${sort}`).count(), await outcome("saved").count()]).toEqual([1, 0]);
    await picture(`unsaved-${sort}`);
    await page.clock.fastForward("01:00:00");
    await outcome("unknown", "keeps trying").waitFor();

    await page.reload();
    await outcome("pending", `Send a ${sort}`).waitFor();
    mailboxes({ [ME]: null });
    await outcome("saved", `Send a ${sort}`).waitFor();
    expect(postsTo(BO)).toHaveLength(1);
    expect(postsTo(ME).at(-1)).toEqual(postsTo(ME)[0]);
  },
);

test("letters wait for a friend's frozen mailbox, and arrive in order under their first nonces", async () => {
  receive();
  mailboxes({ [ME]: null });
  await click("Friends");
  for (const text of ["One", "Two"]) await write(text);
  await expect.poll(() => page.getByText("Not delivered yet").count()).toBe(2);
  expect(postsTo(ME)).toEqual([]);
  await page.reload();
  mailboxes({ [ME]: null, [BO]: null });
  await expect.poll(() => postsTo(ME)).toHaveLength(2);
  const distinct = [...new Set(postsTo(BO).map((it) => JSON.stringify(it)))];
  expect(distinct.map((json) => JSON.parse(json).letter.letter.text)).toEqual(["One", "Two"]);
});

test("a refused letter goes back to its writer, and a refused copy is told of", async () => {
  receive();
  mailboxes({ [BO]: "mailbox_full" });
  await click("Friends");
  await write("Hello");
  await outcome("undone", "no room for another friend").waitFor();
  await click("Close", "Friends");
  expect(await page.getByLabel("Your letter").inputValue()).toBe("Hello");
  mailboxes({ [BO]: null, [ME]: "mailbox_full" });
  await click("Send");
  await outcome("undone", "Bo has it").waitFor();
  expect(await outcome("saved").count()).toBe(0);
});

test("a banned player's letter comes back unsent, and one that was under way says why it waits", async () => {
  receive();
  mailboxes({});
  await click("Friends");
  await write("Before");
  peer.say({ type: "waiting", why: { not_admitted: { admission: { state: "banned", by: BO, until: null } } } });
  await page.getByText("You are banned from this world").first().waitFor();
  await write("Angry words");
  await outcome("undone", "You are banned from this world").waitFor();
  await expect.poll(() => page.getByLabel("Your letter").inputValue()).toBe("Angry words");
  await page.getByText("Not delivered yet. It waits until you are let in: you are banned").waitFor();
  await picture("banned-letter");

  mailboxes({ [ME]: null, [BO]: null });
  await page.reload();
  await expect.poll(() => JSON.stringify(postsTo(ME))).toContain("Before");
  await click("Friends");
  await expect.poll(() => page.getByLabel("Your letter").inputValue()).toBe("Angry words");
  expect(JSON.stringify(peer.posts)).not.toContain("Angry");
});

test("what is typed after Send begins the next letter", async () => {
  receive();
  await click("Friends");
  await write("Hello");
  await page.keyboard.type("fWas sad");
  expect(await page.getByLabel("Your letter").inputValue()).toBe("fWas sad");
  expect(await actionsSoFar()).toEqual([]);
});

test("whoever is befriended is told, and answers with their home", async () => {
  settle("cairn");
  receive({ sent: [] });
  await outcome("news", "Bo has befriended you").waitFor();
  await page.getByTitle("Unread letters").waitFor();
  await picture("befriended");
  await expect.poll(() => postsTo(BO)).toMatchObject([{ letter: { letter: { text: "", home: peer.scene.cell } } }]);
});

test("friends are told a new name", async () => {
  receive();
  await click("Friends");
  await page.getByLabel("Your letter").waitFor();
  peer.commit([{ renamed: { who: 0, name: "Wren" } }]);
  await expect.poll(() => postsTo(BO)).toMatchObject([{ letter: { name: "Wren" } }]);
});

test("a letter that is written between islands has its writer's name", async () => {
  receive();
  await click("Friends");
  await page.getByLabel("Your letter").waitFor();
  peer.commit([{ departed: { slot: 0, player: ME, to: 20, items: [] } }]);
  await actionsSoFar();
  await write("Hello");
  await expect.poll(() => postsTo(BO)).toMatchObject([{ letter: { name: "Ada" } }]);
});

test("a friend's home goes by its title", async () => {
  const homestead = {
    title: "Larkspur",
    owner: { player: BO, name: "Bo" },
    friends: [],
    tiles: [],
    crops: [],
    prices: [],
  };
  peer.afar.set(20, { cell: 20, view: { ...peer.scene.view, homestead } });
  receive({ received: [card(20)] });
  await click("Friends");
  await page.getByText("Lives on Larkspur").waitFor();
  await click("Visit");
  await outcome("pending", "Sail to Larkspur").waitFor();
});

test("a double click forgets nobody", async () => {
  receive();
  await click("Friends");
  await button(page, "Forget").dblclick({ delay: 30 });
  await actionsSoFar();
  expect(peer.posts).toEqual([]);
  await click("Forget", "With all letters");
  await expect.poll(() => postsTo(ME)).toEqual([{ forget: { friend: BO } }]);
});

/** Returns what ends the stall. */
function stallTheDisk(): () => void {
  let resume!: () => void;
  peer.disk = new Promise((resolve) => (resume = resolve));
  return resume;
}

test("a letter is not shown as kept until the peer has it", async () => {
  receive();
  await click("Friends");
  const resume = stallTheDisk();
  await write("Hello");
  const note = page.locator(".paper li", { hasText: "Hello" }).locator(".unsaved");
  expect(await note.textContent()).toContain("Only in this tab");
  await picture("unkept-letter");
  resume();
  await page.getByText("Not delivered yet").waitFor();
});

test("two tabs that write while their peer is stalled lose neither letter", async () => {
  receive();
  const other = await page.context().newPage();
  await other.goto(peer.page);
  for (const tab of [page, other]) await button(tab, "Friends").click();
  const resume = stallTheDisk();
  await write("One");
  await other.getByLabel("Your letter").fill("Two");
  await button(other, "Send").click();
  resume();
  await page.locator(".paper li", { hasText: /One.*Not delivered yet/ }).waitFor();
  await other.locator(".paper li", { hasText: /Two.*Not delivered yet/ }).waitFor();
  await other.close();
  await page.reload();
  await click("Friends");
  await page.getByText("Not delivered yet").first().waitFor();
  expect(await page.locator(".paper li p").allTextContents()).toEqual(["Two", "One"]);
});

test("a letter counts as shown only once its window has been opened", async () => {
  receive({ received: [{ ...card(), sent: 7, text: "Hello" }] });
  await page.getByTitle("Unread letters").waitFor();
  expect(peer.shown).toEqual([]);
  await click("Friends");
  await expect.poll(() => peer.shown).toEqual([[BO, 7]]);
});

test("a letter with the date of one that was read is unread, and is named by its id", async () => {
  const received = [{ ...card(), sent: 7, text: "Hello" }];
  receive({ received });
  await click("Friends");
  await expect.poll(() => peer.shown).toEqual([[BO, 7]]);
  await page.keyboard.press("Escape");
  await page.getByLabel("Your letter").waitFor({ state: "detached" });
  receive({ received, ids: [2 ** 52] });
  await page.getByTitle("Unread letters").waitFor();
  await click("Friends");
  await expect.poll(() => peer.shown).toEqual([[BO, 2 ** 52]]);
});

test("a writer who is on probation is told so at once", async () => {
  receive();
  peer.onRequest = (request) => {
    if (request.type === "post") peer.say({ type: "error", tag: request.tag, message: refusals.on_probation });
  };
  await click("Friends");
  await write("Hello");
  await outcome("undone", "on probation").waitFor();
});

test.each(["hidden", "left alone"])("a letter does not count as shown by a page that is %s", async (how) => {
  const hide = (value: boolean) =>
    page.evaluate((value) => void Object.defineProperty(document, "hidden", { value, configurable: true }), value);
  const received = [7, 8].map((sent) => ({ ...card(), sent, text: `Letter ${sent}` }));
  await page.clock.install();
  await page.reload();
  await click("Friends");
  receive({ received: received.slice(0, 1) });
  await expect.poll(() => peer.shown).toEqual([[BO, 7]]);
  await (how === "hidden" ? hide(true) : page.clock.fastForward("02:00"));
  receive({ received });
  await page.getByText("Letter 8").waitFor();
  for (let reads = 0; reads < 2; reads++) {
    delete peer.shown;
    await expect.poll(() => peer.shown).toBeDefined();
  }
  expect(peer.shown).toEqual([[BO, 7]]);
  await hide(false);
  await page.mouse.move(5, 5);
  await expect.poll(() => peer.shown).toHaveLength(2);
});

test("the words of a refused letter outlast the tab, until they are sent again", async () => {
  const reopen = async () => (await page.reload(), click("Friends"));
  receive();
  mailboxes({ [BO]: "mailbox_full" });
  await click("Friends");
  await write("Hello");
  await outcome("undone").waitFor();
  await expect.poll(() => peer.kept("post ")).toEqual([]);
  await reopen();
  await expect.poll(() => page.getByLabel("Your letter").inputValue()).toBe("Hello");
  await picture("returned-letter");
  mailboxes({ [BO]: null, [ME]: null });
  await click("Send");
  await outcome("saved").waitFor();
  await expect.poll(() => peer.kept("refused ")).toEqual([]);
});

test.each(["sent in one, it leaves the other", "sent in both, it is one letter"])(
  "a refused letter comes back in two tabs: %s",
  async (how) => {
    receive();
    mailboxes({ [BO]: "mailbox_full" });
    await click("Friends");
    await write("Hello");
    await expect.poll(() => peer.kept("refused ")).toHaveLength(1);
    await expect.poll(() => peer.kept("post ")).toEqual([]);
    const other = await page.context().newPage();
    await other.goto(peer.page);
    await button(other, "Friends").click();
    const words = () => other.getByLabel("Your letter").inputValue();
    await expect.poll(words).toBe("Hello");
    mailboxes({ [BO]: null, [ME]: null });
    if (how.startsWith("sent in one")) {
      await click("Send");
      return expect.poll(words).toBe("");
    }
    // Neither tab hears what the other has done.
    peer.disk = new Promise(() => {});
    const before = postsTo(BO).length;
    for (const tab of [page, other]) await button(tab, "Send").click();
    await expect.poll(() => postsTo(BO).length).toBeGreaterThanOrEqual(before + 2);
    expect(postsTo(BO).at(-1)).toEqual(postsTo(BO)[before]);
  },
);

test("a muted friend is not offered as a stranger", async () => {
  peer.arrive(BO, "Bo");
  peer.arrive("3".repeat(64), "Cy");
  peer.bans.muted = [BO];
  receive();
  await reopen();
  await click("Friends");
  await page.getByText("A new letter takes a few seconds").waitFor();
  expect(await page.getByRole("button", { name: "Befriend" }).allTextContents()).toEqual([
    expect.stringContaining("Cy"),
  ]);
});

test("a forgotten friend's change of address, which earlier rules file, is neither shown nor answered", async () => {
  receive({ sent: [], received: [{ ...card(), festival: 0 }] });
  await click("Friends");
  await page.getByText("A new letter takes a few seconds").waitFor();
  await actionsSoFar();
  expect([await page.getByLabel("Your letter").count(), peer.posts]).toEqual([0, []]);
});

test("a double click on Visit sails once", async () => {
  receive({ received: [card(peer.scene.cell + 1)] });
  await click("Friends");
  await button(page, "Visit").dblclick();
  expect(await actionsSoFar()).toMatchObject([{ sail: {} }]);
});

test("Forget in one tab gives up the letters that another is sending", async () => {
  mailboxes({});
  receive();
  await click("Friends");
  for (const text of ["first", "second"]) await write(text);
  await expect.poll(() => peer.kept("post ")).toHaveLength(2);
  const other = await page.context().newPage();
  await other.goto(peer.page);
  await button(other, "Friends").click();
  await other.locator(".paper li", { hasText: "second" }).waitFor();
  for (const name of ["Forget", "With all letters"]) await button(other, name).click();
  await expect.poll(() => peer.kept("post ")).toEqual([]);
  await other.close();

  // Its echo comes after the other tab's news, and it is posted after whatever this tab has not given up.
  await write("third");
  await page.locator(".paper li", { hasText: /third.*Not delivered yet/ }).waitFor();
  await actionsSoFar();
  const before = postsTo(BO).length;
  mailboxes({ [BO]: null, [ME]: null });
  const delivered = () =>
    postsTo(BO)
      .slice(before)
      .map((it) => "letter" in it && it.letter.letter.text);
  await expect.poll(delivered).toContain("third");
  expect(new Set(delivered())).toEqual(new Set(["third"]));
});
