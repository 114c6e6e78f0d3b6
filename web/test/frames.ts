/**
 * Measures the script time of a frame in a crowd: `npm run frames -- [AVATARS] [SCREENSHOT]`, after `cargo xtask test-web`.
 *
 * Every avatar acts once a second, and events come in batches twenty times a second, as at a festival.
 */

import { ashore, type Event } from "@driftmoor/client";
import { dice, times } from "../src/art/pen";
import { launch, newPage } from "./browser";
import { Puppet } from "./puppet";

/** Of Chromium's trace, in microseconds. `tdur` leaves out the time for which the thread was not running. */
interface Span {
  name: string;
  ts: number;
  dur: number;
  tdur?: number;
}

const [avatars, screenshot] = [Number(process.argv[2] ?? 900), process.argv[3]];
const [BATCHES_A_SECOND, WARM_UP_MS, MEASURE_MS] = [20, 4000, 30_000];

const [peer, browser, roll] = [await Puppet.start(), await launch({ webgl: true }), dice(1)];
const anywhere = () => ashore(peer.scene.view.shape, { x: Math.floor(roll(34, 222)), y: Math.floor(roll(34, 222)) });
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
await page.goto(peer.page);
await page.waitForTimeout(WARM_UP_MS);
await browser.startTracing(page, { categories: ["devtools.timeline"] });
await page.waitForTimeout(MEASURE_MS);
const trace: Span[] = JSON.parse(String(await browser.stopTracing())).traceEvents;

// A frame has several callbacks, one straight after another.
const frames: { end: number; cpu: number; wall: number }[] = [];
for (const { ts, dur, tdur = 0 } of trace
  .filter(({ name, dur }) => name === "FireAnimationFrame" && dur)
  .sort((a, b) => a.ts - b.ts)) {
  const same = ts - (frames.at(-1)?.end ?? 0) < 2000 ? frames.pop()! : { cpu: 0, wall: 0 };
  frames.push({ end: ts + dur, cpu: same.cpu + tdur, wall: same.wall + dur });
}
console.log(`${avatars} avatars, ${frames.length} frames. Script in a frame, in ms:`);
for (const clock of ["cpu", "wall"] as const) {
  const sorted = frames.map((frame) => frame[clock] / 1000).sort((a, b) => a - b);
  const at = (share: number) => sorted[Math.floor((sorted.length - 1) * share)]!.toFixed(1);
  console.log(`  ${clock}: p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)}`);
}
const calls = trace.reduce((sum, { name, tdur = 0 }) => sum + (name === "FunctionCall" ? tdur : 0), 0);
const between = (calls - frames.reduce((sum, { cpu }) => sum + cpu, 0)) / MEASURE_MS;
console.log(`Between frames, for events and panels: ${between.toFixed(0)} ms of CPU a second`);
if (screenshot) await page.screenshot({ path: screenshot });
clearInterval(festival);
await browser.close();
await peer.stop();
