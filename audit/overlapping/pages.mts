/**
 * Visitors' pages without a browser: the page's own `Doors` and `Key`, each pair behind a Unix socket.
 *
 * A connection to `FOLDER/NAME.page` is one of that page's lines to a door, with a message on each line of text.
 * Each change of a page's door or trouble is printed. See `visitors.py`.
 */

import { randomBytes } from "node:crypto";
import { createServer } from "node:net";
import { createInterface } from "node:readline";
import { Doors, findNearest, reach } from "../../web/src/visit/doors";
import { Key } from "../../web/src/visit/key";

Object.assign(globalThis, { document: new EventTarget() });
const [folder, firstDoor, invite, ...names] = process.argv.slice(2) as [string, string, string, ...string[]];

for (const name of names) {
  const reached = await reach([firstDoor], () => true);
  if (!reached) throw new Error(`${firstDoor} does not answer`);
  reached.socket.close();
  const nearest = await findNearest(firstDoor, reached.welcome);
  const ticket = { world: reached.welcome.world, invite, name, doors: nearest, lastLogin: 0, memory: "" };
  let printed = "";
  const onChange = () => {
    const news = JSON.stringify({ peer: name, door: doors.at?.url ?? null, trouble: doors.trouble });
    if (news !== printed) console.log((printed = news));
  };
  const doors: Doors = new Doors({ key: new Key(randomBytes(32)), ticket, onChange });
  createServer((player) => {
    const line = doors.open();
    line.onmessage = ({ data }: { data: string }) => player.write(`${data}\n`);
    line.onclose = () => player.end();
    createInterface(player)
      .on("line", (text) => line.send(text))
      .on("error", () => {});
    player.on("close", () => line.close()).on("error", () => {});
  }).listen(`${folder}/${name}.page`);
}
