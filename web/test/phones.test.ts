/** On a phone, no tap agrees to what is out of sight, and none loses what was painted or typed. */

import { catalog, fromData, limits } from "@driftmoor/client";
import type { Locator } from "playwright-core";
import { beforeEach, expect, test } from "vitest";
import { MURAL_HEIGHT, MURAL_WIDTH } from "../src/art/mural";
import { button } from "./browser";
import { actionsSoFar, carry, click, page, peer, picture, playWithPuppet } from "./scripted";

playWithPuppet();
beforeEach(() => page.setViewportSize({ width: 390, height: 720 }));

/** So many traders each make this offer. */
async function openOffers(traders: number, give: string[], want: string[]): Promise<Locator> {
  carry(...want);
  for (let id = 1; id <= traders; id++) {
    peer.arrive(`${id + 1}`.repeat(64), `Trader ${id}`);
    const items = give.map((kind, at) => ({ id: `${id + 2}.${at}`, kind }));
    peer.scene.view.avatars[id]!.offer = { id, to: null, give: items, want, lapses: 9999 };
  }
  peer.show(peer.scene);
  await click("Trade");
  return page.locator(".offers article").first();
}

const DRIFTWOOD = ["driftwood", "driftwood", "driftwood"];

/** Scrolls until the offer's button can be hit while the middle of its terms is hidden, and gives the spot. */
function hideTerms(offer: HTMLElement): { x: number; y: number } {
  const middleOf = (element: Element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return { x: x + width / 2, y: y + height / 2 };
  };
  const shows = (element: Element) =>
    element.contains(document.elementFromPoint(middleOf(element).x, middleOf(element).y));
  const [accept, terms] = [offer.querySelector("button")!, offer.querySelector(".terms")!];
  for (const list of [offer.closest(".content")!, offer.closest(".offers")!]) {
    for (let top = 0; top < list.scrollHeight; top += 4) {
      list.scrollTop = top;
      if (shows(accept) && !shows(terms)) return middleOf(accept);
    }
  }
  throw new Error("the terms cannot be hidden");
}

test("an offer whose terms are out of sight is not accepted, but is brought into sight", async () => {
  const offer = await openOffers(7, ["amber"], DRIFTWOOD);
  await offer.getByRole("button").click({ trial: true });
  const { x, y } = await offer.evaluate(hideTerms);
  await picture("offer-cut-off");
  await page.mouse.click(x, y);
  await picture("offer-in-sight");
  const { y: top } = (await offer.locator(".terms").boundingBox())!;
  const { y: edge } = (await page.locator(".window .content").boundingBox())!;
  await page.keyboard.press("Escape");
  expect(await actionsSoFar()).toEqual([]);
  expect(top).toBeGreaterThan(edge);
});

test.each([
  [390, 720],
  [568, 320],
  [1024, 576],
])("the largest offer can be seen whole and accepted, at %i by %i", async (width, height) => {
  await page.setViewportSize({ width, height });
  const kinds = catalog.kinds.slice(0, limits.MAX_TRADED).map(({ id }) => id);
  const offer = await openOffers(1, kinds, kinds);
  await offer.getByRole("button").click({ trial: true });
  await offer.evaluate((it) => it.scrollIntoView({ block: "end" }));
  await picture(`offer-largest-${width}`);
  await offer.getByRole("button").click();
  await expect.poll(() => peer.actions.map(({ action }) => action)).toEqual([{ accept: { from: 1, offer: 1 } }]);
});

test("an offer says who gives what, and a gift is not called accepting", async () => {
  await page.setViewportSize({ width: 1024, height: 576 });
  const offer = await openOffers(1, [], DRIFTWOOD);
  const terms = await offer.locator(".terms").innerText();
  expect(terms.split(/\s+/).join(" ")).toBe("You give 3 You get nothing");
  expect(await offer.getByRole("button").innerText()).toBe("Give away");
  await picture("offer-gift");
});

/** A finger does not hover, so no pointer moves between two taps. */
async function tapEasel(x: number, y: number): Promise<void> {
  const easel = page.locator(".easel");
  await easel.click({ trial: true });
  await easel.evaluate(
    (it, [across, down]) => {
      const { left, top, width, height } = it.getBoundingClientRect();
      const finger = { clientX: left + across! * width, clientY: top + down! * height };
      it.dispatchEvent(
        new PointerEvent("pointerdown", { ...finger, pointerType: "touch", isPrimary: true, buttons: 1 }),
      );
    },
    [(x + 0.5) / MURAL_WIDTH, (y + 0.5) / MURAL_HEIGHT],
  );
}

/** The places of the pixels that are not blank. */
async function hang(): Promise<number[]> {
  await click("Hang it up");
  await expect.poll(() => peer.actions.length).toBe(1);
  const { paint } = peer.actions[0]!.action as { paint: { data: string } };
  return [...fromData(paint.data)].flatMap((colour, at) => (colour ? [at] : []));
}

test("each tap on the easel paints one pixel", async () => {
  await click("Paint");
  await tapEasel(3, 2);
  await tapEasel(20, 15);
  await picture("mural");
  expect(await hang()).toEqual([2 * MURAL_WIDTH + 3, 15 * MURAL_WIDTH + 20]);
});

test("a mural in progress outlasts Escape and another window", async () => {
  await click("Paint");
  await page.locator(".easel").press("Space");
  await page.keyboard.press("Escape");
  await page.locator(".easel").waitFor({ state: "detached" });
  await click("Craft");
  await page.locator(".window.craft").waitFor();
  await click("Paint");
  expect(await button(page, "Hang it up").isEnabled()).toBe(true);
  expect(await hang()).toEqual([0]);
});

test("a name or a line that is too long stays whole, and is refused in words", async () => {
  const complaint = (field: Locator) => field.evaluate((it: HTMLInputElement) => [it.value, it.validationMessage]);
  const [chat, line] = [page.getByLabel("Say something"), "x".repeat(limits.MAX_SAY + 1)];
  await chat.fill(line);
  await chat.press("Enter");
  expect(await complaint(chat)).toEqual([line, "This is too long by 1 character."]);
  await page.getByRole("button", { name: "Help" }).click();
  await click("Change your name");
  const name = page.getByRole("textbox", { name: "Your name" });
  await name.fill("Александра Иванова");
  await name.press("Enter");
  expect(await complaint(name)).toEqual(["Александра Иванова", "This is too long by 8 characters."]);
  await name.fill("Александра");
  await name.press("Enter");
  await expect.poll(() => peer.actions.map(({ action }) => action)).toEqual([{ rename: { name: "Александра" } }]);
});

test.each([
  [844, 390],
  [667, 375],
  [568, 320],
])("held sideways, at %i by %i, no panel covers another, a way or the island's middle", async (width, height) => {
  await page.setViewportSize({ width, height });
  carry("driftwood", "amber", "plank");
  peer.commit(Array.from({ length: 8 }, (_, line) => ({ said: { who: 0, text: `line ${line}` } })));
  await page.locator(".chat li", { hasText: "line 7" }).waitFor();
  await picture(`sideways-${width}`);
  const clashes = await page.evaluate(() => {
    const panels = document.querySelectorAll(".way, .place, .goals, .top-right, .chat, .satchel, .tools");
    const boxes = [...panels].map((it): [string, DOMRect] => [it.className, it.getBoundingClientRect()]);
    boxes.push(["middle", new DOMRect(innerWidth * 0.35, innerHeight * 0.25, innerWidth * 0.3, innerHeight * 0.4)]);
    const overlap = (a: DOMRect, b: DOMRect) =>
      a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
    return boxes.flatMap(([one, a], at) =>
      boxes.slice(at + 1).flatMap(([other, b]) => (overlap(a, b) ? [`${one} and ${other}`] : [])),
    );
  });
  expect(clashes).toEqual([]);
  for (const way of await page.locator(".way").all())
    expect((await way.boundingBox())!.height).toBeGreaterThanOrEqual(40);
});
