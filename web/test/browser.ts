/** Headless Chromium, and a page in it that fails its test if it throws, breaks its policy or calls out. */

import { networkInterfaces } from "node:os";
import { type Browser, chromium, type Page } from "playwright-core";

/** Like the others in these tests, a limit on hanging and not on speed. */
const PATIENCE_MS = 90_000;

/** Where a browser may call for a name under `.localhost`, of the addresses that this machine has. */
export const LOCALHOST = ["127.0.0.1", "::1"].filter((ip) =>
  Object.values(networkInterfaces())
    .flat()
    .some((it) => it?.address === ip),
);

/** Without a GPU, WebGL is several times dearer than the plain canvas that the page falls back on. */
export function launch({ webgl = false } = {}): Promise<Browser> {
  const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
  return chromium.launch({
    executablePath,
    args: ["--disable-quic", webgl ? "--enable-unsafe-swiftshader" : "--disable-3d-apis"],
  });
}

/** Adds all that goes wrong in the page to `faults`. With no GPU every frame is dear, so by default it is calm. */
export async function newPage(
  browser: Browser,
  faults: string[],
  { width = 1024, height = 576, calm = true } = {},
): Promise<Page> {
  const context = await browser.newContext({
    viewport: { width, height },
    reducedMotion: calm ? "reduce" : "no-preference",
  });
  context.setDefaultTimeout(PATIENCE_MS);
  context.on("weberror", (error) => faults.push(error.error().stack ?? error.error().message));
  context.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  context.on(
    "request",
    (request) => /^(data:|http:\/\/(127\.0\.0\.1|\w+\.localhost):)/.test(request.url()) || faults.push(request.url()),
  );
  return context.newPage();
}

export function button(page: Page, name: string) {
  return page.getByRole("button", { name, exact: true }).first();
}

/** A calm page moves its camera in one leap, up to a fifth of a second later, and so perhaps in the middle of the next click. */
export async function toggleOverview(page: Page): Promise<void> {
  await page.locator(".tag.mine").waitFor({ state: "attached" });
  const zoom = () => page.locator("#overlay").evaluate((it) => it.style.getPropertyValue("--unscale"));
  const before = await zoom();
  await button(page, "Overview").click();
  while ((await zoom()) === before) await page.waitForTimeout(50);
}

/** The saved contents of the satchel, as the page shows them. */
export async function satchel(page: Page): Promise<Record<string, number>> {
  const stacks = page.locator(".satchel button[data-kind]:not(.pending)");
  const read = (slots: HTMLElement[]) =>
    slots.map((slot) => [slot.dataset.kind, Number(slot.querySelector("b")!.textContent)]);
  return Object.fromEntries(await stacks.evaluateAll(read));
}

export function staleMark(page: Page) {
  return page.locator("body.stale .banner", { hasText: "Stale" });
}

/** From the next load on, as in a browser that blocks all cookies. */
export async function blockStorage(page: Page): Promise<void> {
  await page.addInitScript(() => {
    const get = () => {
      throw new DOMException("Access is denied for this document.", "SecurityError");
    };
    for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { get });
  });
}
