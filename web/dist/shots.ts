
import { button, launch, newPage } from "../test/browser";
import { Puppet, ME } from "../test/puppet";
import * as m from "@driftmoor/client";
const want = process.argv.slice(2);
const peer = await Puppet.start({ sandbox: false }), browser = await launch({webgl: !!process.env.GL}), faults: string[] = [];
const id = (n: number) => `${n}`.repeat(64);
const v = peer.scene.view; let serial = 100;
const it = (kind: string) => ({ id: `6.${serial++}`, kind });
peer.commit([{ claimed: { who: 0, cell: 6, title: "Larkspur Haven" } }]);
peer.arrive(id(2), "Bob", { x: 140, y: 150 }); peer.arrive(id(3), "Cirrus", { x: 100, y: 135 });
const build = (design: string, x: number, y: number) => { const building = serial++; peer.commit([{ built: { who: 0, building, design, at: { x, y }, used: [], inscription: "", crumbled: null, sealed: null } }]); return building; };
const tree = build("world_tree", 150, 108); build("cottage", 92, 112); const bench = build("workbench", 104, 120); build("forge", 172, 118); build("storehouse", 84, 146); const mill = build("sawmill", 106, 150); build("kiln", 120, 152); build("lamp", 120, 122); build("campfire", 142, 142); build("stall", 158, 140);const g= build("garden", 112, 168);
peer.commit([{planted:{who:0,garden:g,item:it("sunberry"),first:true}},{ put: { who: 0, chest: mill, item: it("driftwood") } }, { put: { who: 0, chest: mill, item: it("driftwood") } }]);
v.works.push({ building: tree, stage: 3, given: [20, 180, 95, 0, 130, 60] }, { building: bench, stage: 1, given: [] });
const stroke = (brush: any, size: number, pts: number[][]) => peer.commit([{ sculpted: { who: 0, brush, size, spots: pts.map(([x, y]) => ({ x: x!, y: y! })) } }]);
const line = (x: number, y: number, dx: number, dy: number, n: number) => Array.from({ length: n }, (_, i) => [x + dx * i, y + dy * i + Math.round(Math.sin(i) * 3)]);
stroke("dig", 8, line(150, 166, 4, -1, 8)); stroke("dig", 6, line(156, 174, 3, 0, 5)); stroke("raise", 8, line(126, 84, 4, 0, 8)); stroke("raise", 8, line(130, 88, 4, -1, 6)); stroke("raise", 6, line(138, 84, 2, 0, 5));
stroke("heather", 7, line(66, 122, 3, -2, 6)); stroke("sand", 5, line(132, 176, 3, 1, 6)); stroke("snow", 4, line(139, 84, 2, 0, 4));
peer.commit([{ paved: { who: 0, surface: "cobbles", tiles: [0,1,2,3,4,5,6,7].flatMap((n) => [31 * 64 + 22 + n, 32 * 64 + 22 + n]) } }, { walked: { who: 0, to: { x: 130, y: 136 } } }, {said:{who:1,text:"Lovely lake!"}}], {tick: 10});
peer.scene.satchel.items.push(...["star_pick","copper_pick","stone_pick", "breeze", "fireworks", "down", "mothdust", "amber", "amber", "ruby", "jade", "opal","driftwood","gale"].map(it)); peer.scene.satchel.wind = 4;
peer.scene.satchel.feats.push("planted","harvested","priced");
const fig = (n: number, x: number, y: number) => ({ player: id(n), name: "N", walk: { from: { x, y }, to: { x, y }, since: 0 }, offer: null });
const other = (extra: any) => ({ view: { ...structuredClone(v), homestead: null, works: [], ...extra } });
peer.afar.set(7, other({ present: 14, avatars: [4, 5, 6, 7, 8].map((n) => fig(n, 70 + n * 9, 100 + (n * 37) % 70)), festival: { host: "Dee", ends: 1e6 }, buildings: v.buildings.slice(1, 5) }));
peer.afar.set(12, other({ present: 2, buildings: [{ id: 0, design: "skyspire", at: { x: 146, y: 110 }, items: [] }], works: [{ building: 0, stage: want.includes("night") ? 4 : 2, given: [10, 40, 100, 0, 70, 5] }] }));
const L = (sent: number, text: string, home: number | null, festival: number | null = null) => ({ sent: 1.8e12 + sent * 6e4, text, home, festival });
peer.afar.set(null, { friends: [{ player: id(4), name: "Dee", received: [L(1, "I have more amber than I can carry. Do you need any for your tree?", 9), L(5, "Come to my festival!", 9, 7)], sent: [L(3, "Yes please! I can give you copper for it.", 6)] }, { player: id(5), name: "Fennel", received: [L(1, "Hello", 16)], sent: [] }] });
peer.commit([], { tick: 700 });
for (const [width, height] of [[1280, 720], [390, 844]]) {
  const page = await newPage(browser, faults, { width, height });
  await page.goto(peer.page); await page.waitForTimeout(3000);
  const shot = async (name: string) => { await page.waitForTimeout(900); await page.screenshot({ path: `/tmp/g/s-${name}-${width}.png` }); };
  for (const name of want) {
    if (name === "main") await shot(name);
    else if (name === "over") { await page.keyboard.press("z"); await shot(name); await page.keyboard.press("z"); }
    else if (name === "night") { peer.commit([{ used: { who: 0, item: it("fireworks") } }], { tick: 9000 }); await shot(name); }
    else if (name === "east") { peer.commit([{ walked: { who: 0, to: m.landing(v.shape, "east") } }]); await page.waitForTimeout(6000); await shot(name); }
    else if (name === "spire") { await page.keyboard.press("m"); await button(page, "Find Skyspire").click(); await shot(name); await page.keyboard.press("Escape"); }
    else if (name.length === 1) { await page.keyboard.press(name); await shot(name); await page.keyboard.press("Escape"); }
    else { await button(page, `Open ${name}`).dispatchEvent("click"); await shot(name.split(" ")[0]!); await page.keyboard.press("Escape"); }
  }
  await page.close();
}
console.log(faults); await browser.close(); await peer.stop();
