/**
 * Measures the script time of a frame in a crowd: `npm run frames -- [AVATARS] [SCREENSHOT]`, after `cargo xtask test-web`.
 *
 * Every avatar acts once a second, and events come in batches twenty times a second, as at a festival.
 */

import { ashore, type Event } from "@driftmoor/client";
import { dice, times } from "../src/art/pen";
import { launch, newPage } from "./browser";
import { Puppet } from "./puppet";

const [avatars, screenshot] = [Number(process.argv[2] ?? 900), process.argv[3]];
const [BATCHES_A_SECOND, WARM_UP_MS, MEASURE_MS] = [20, 4000, 15_000];

const [peer, browser, roll] = [await Puppet.start(), await launch(), dice(1)];
const anywhere = () => ashore({ x: Math.floor(roll(34, 222)), y: Math.floor(roll(34, 222)) });
times(avatars - 1, (index) => peer.arrive(`${index}`.padStart(64, "0"), `Drifter ${index}`, anywhere()));
let serial = 0;
const deed = (): Event => {
  const [who, luck] = [Math.floor(roll(1, avatars)), roll(0, 1)];
  if (luck < 0.7) return { walked: { who, to: anywhere() } };
  if (luck < 0.95) return { gathered: { who, node: serial % 8, item: { id: `6.${serial++}`, kind: "driftwood" } } };
  return { said: { who, text: `What a crowd! (${serial})` } };
};
const festival = setInterval(() => {
  peer.commit(times(avatars / BATCHES_A_SECOND, deed), { tick: Math.floor(performance.now() / 100) });
}, 1000 / BATCHES_A_SECOND);

const page = await newPage(browser, [], { width: 1280, height: 720, calm: false });
// Adds up all that runs in the animation callbacks of each frame. It is text so that no compiler touches it.
await page.addInitScript(`{
  const request = requestAnimationFrame;
  window.spent = new Map();
  window.requestAnimationFrame = (callback) => request((frame) => {
    const began = performance.now();
    callback(frame);
    spent.set(frame, (spent.get(frame) ?? 0) + performance.now() - began);
  });
}`);
await page.goto(peer.page);
await page.waitForTimeout(WARM_UP_MS);
const devtools = await page.context().newCDPSession(page);
await page.evaluate("spent.clear()");
await devtools.send("Performance.enable");
await page.waitForTimeout(MEASURE_MS);
const { metrics } = await devtools.send("Performance.getMetrics");
const frames = (await page.evaluate<number[]>("[...spent.values()]")).sort((a, b) => a - b);

const at = (share: number) => frames[Math.floor((frames.length - 1) * share)]!.toFixed(1);
const script = metrics.find(({ name }) => name === "ScriptDuration")!.value * 1000;
const between = (script - frames.reduce((sum, ms) => sum + ms, 0)) / (MEASURE_MS / 1000);
console.log(`${avatars} avatars, ${frames.length} frames: p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)} ms of script`);
console.log(`between frames, for events and panels: ${between.toFixed(1)} ms of script a second`);
if (screenshot) await page.screenshot({ path: screenshot });
clearInterval(festival);
await browser.close();
await peer.stop();
