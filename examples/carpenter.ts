// A bot that gathers driftwood, makes a plank and offers it to whoever will pay a floatstone.
//
//     cd web && npm run bot -- ../examples/carpenter.ts ../out/play/peer-00

import { type Action, count, explain, inFolder, isSaved, stock } from "@driftmoor/client/node";

const client = inFolder(process.argv[2] ?? ".");

/** Acts, and waits until the scene shows it. */
async function act(action: Action) {
  const outcome = await ("gather" in action ? client.gather(action.gather.node!) : client.act(action));
  console.log(JSON.stringify(action), explain(outcome));
  if (!isSaved(outcome)) process.exit(1);
  return client.until((scene) => scene.version >= outcome.saved.version);
}

let scene = await client.until((scene) => !scene.stale);
while (count(scene.satchel.items, "driftwood") < 2) {
  const { view, tick } = scene;
  const node = view.nodes.findIndex((node) => node.kind === "driftwood" && stock(node, tick, view.present) > 0);
  scene = await act({ gather: { node } });
}
await act({ craft: { kind: "plank" } });
scene = await client.until((scene) => count(scene.satchel.items, "plank") > 0);
const plank = scene.satchel.items.find((item) => item.kind === "plank")!;
await act({ offer: { to: null, give: [plank.id], want: ["floatstone"] } });
await act({ say: { text: "A fresh plank, for one floatstone!" } });
client.close();
