/**
 * Times a chat line from the key press in one browser until it is in the page of another: `npm run clicks -- PROGRAMS [SEED]`.
 *
 * `PROGRAMS` is the folder of `driftmoor` and `driftmoor-lab`. Five friends play, behind the lab's ordinary home lines.
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launch, newPage } from "./browser";

const [FRIENDS, WARM_UP_S, ROUNDS] = [5, 20, 10];
const SCENARIO = `
about = "Five friends on one island"
warmup = "5s"
duration = "10m"
world.cells_per_peer = 0.000001
peers.online = ${FRIENDS}
churn.median_session = "never"
players.mix = { walk = 1.0 }
`;

const [programs = "../target/release", seed = "1"] = process.argv.slice(2);
const dir = mkdtempSync(join(tmpdir(), "driftmoor-"));
const scenario = join(dir, "friends.toml");
writeFileSync(scenario, SCENARIO);
const lab = spawn(join(programs, "driftmoor-lab"), ["live", scenario, "--seed", seed, "--out", dir], {
  stdio: "ignore",
});
process.once("exit", () => lab.kill());
await sleep(WARM_UP_S * 1000);

const links = readdirSync(dir, { recursive: true, encoding: "utf8" })
  .filter((file) => file.endsWith("api.url"))
  .map((file) => readFileSync(join(dir, file), "utf8").trim().replace("ws:", "http:").replace("api?", "#"));
if (links.length !== FRIENDS) throw new Error(`only ${links.length} peers have started. Their logs are in ${dir}`);
const friends = await Promise.all(
  links.map(async (link) => {
    const browser = await launch();
    const page = await newPage(browser, []);
    await page.goto(link);
    await page.getByLabel("Say something").waitFor();
    await page.evaluate(() => {
      const chat = document.querySelector('ol[aria-label="Chat"]')!;
      addEventListener("keydown", () => performance.mark("pressed", { detail: Date.now() }), true);
      const observer = new MutationObserver(() => {
        performance.mark(/line \d+\./.exec(chat.textContent)?.[0] ?? "", { detail: Date.now() });
      });
      observer.observe(chat, { subtree: true, childList: true, characterData: true });
    });
    return { browser, page };
  }),
);

/** The wall clock at the first or the last mark of this name, once there is one. */
async function marked(page: Page, name: string, which: 0 | -1): Promise<number> {
  const find = ([name, which]: readonly [string, number]) => {
    const mark = performance.getEntriesByName(name).at(which);
    return mark instanceof PerformanceMark && Number(mark.detail);
  };
  return Number(await (await page.waitForFunction(find, [name, which] as const)).jsonValue());
}

const waits: number[] = [];
for (let line = 0; line < ROUNDS * FRIENDS; line++) {
  const [speaker, text] = [friends[line % FRIENDS]!.page, `line ${line}.`];
  await speaker.getByLabel("Say something").fill(text);
  await speaker.keyboard.press("Enter");
  await sleep(400);
  const pressed = await marked(speaker, "pressed", -1);
  for (const { page } of friends) if (page !== speaker) waits.push((await marked(page, text, 0)) - pressed);
}

await Promise.all(friends.map(({ browser }) => browser.close()));
if (lab.kill()) await once(lab, "exit");
rmSync(dir, { recursive: true, maxRetries: 5 });
waits.sort((one, other) => one - other);
const at = (share: number) => waits[Math.floor((waits.length - 1) * share)];
console.log(`${waits.length} sightings, in ms: p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)}`);
