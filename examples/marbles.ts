/** Plays Marbles through the peer in a data folder: takes a marble, and carries it next door. */

import {
  CoreClient,
  CoreSight,
  type Dialect,
  type Follower,
  openFolder,
  type PeerId,
  type SceneHead,
} from "@driftmoor/client/node";

type Marble = [cell: number, serial: number];
type Deed = { took: Marble } | { dropped: Marble } | { present: boolean } | { went: number } | { wrote: unknown };

interface Marbles extends Dialect {
  Action: { take: Marble } | { drop: Marble } | { write: string } | { go: "north" | "east" | "south" | "west" };
  Event: [PeerId, Deed];
  Breach: "nonsense" | "no_such_marble" | "pocket_full" | "edge_of_world";
  Scene: SceneHead & { view: { ground: Marble[] }; private: Marble[] };
}

const without = (marbles: Marble[], [cell, serial]: Marble) =>
  marbles.filter((it) => it[0] !== cell || it[1] !== serial);

const follower: Follower<Marbles> = {
  apply(scene, me, { event: [player, deed] }) {
    if ("took" in deed) {
      scene.view.ground = without(scene.view.ground, deed.took);
      if (player === me) scene.private.push(deed.took);
    } else if ("dropped" in deed) {
      scene.view.ground.push(deed.dropped);
      if (player === me) scene.private = without(scene.private, deed.dropped);
    }
  },
};

const client = new CoreClient<Marbles>({ open: () => openFolder(process.argv[2]!), sight: new CoreSight(follower) });
const first = await client.until((scene) => !scene.stale);
const marble = first.view.ground[0]!;
await client.act({ take: marble });
await client.until((scene) => scene.private.length === 1);
console.log("Again:", JSON.stringify(await client.act({ take: marble })));
await client.act({ go: "west" });
await client.until((scene) => scene.cell !== first.cell);
await client.act({ drop: marble });
const { view } = await client.until((scene) => scene.private.length === 0);
console.log(`The yard to the west has ${view.ground.length} marbles.`);
client.close();
