/** The news that a friend has founded a successor of this world. Nobody follows but by choice. */

import type { AvatarFate, Status, Successor } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { shortKey } from "../game/people";
import { ago } from "./status";

const FATES: Record<AvatarFate, string> = {
  kept: "Your avatar is there.",
  empty_handed: "Your avatar is there, but has lost all that it carried.",
  missing: "Your avatar is not there, so you would begin again.",
};
const FOLLOW = "To go on there, press Follow in the launcher, or run “driftmoor follow”.";
const OWN = "You founded it, so play in the folder where you did.";
const STAY = "Yours is the one that goes on, so its players are told to follow you.";
const islands = (count: number) => (count === 1 ? "1 island" : `${count} islands`);

function describe({ founder, founder_name, last_played, loss, is_rival }: Successor): string {
  const who = `${founder_name} (${shortKey(founder)})`;
  if (is_rival) return `${who} has made another successor of the same world. Neither has what is played in the other.`;
  const played = last_played === null ? "" : `, last played ${ago(last_played)}`;
  const sentences = [`${who} has made a new world from copies of this one${played}.`];
  if (loss) sentences.push(FATES[loss.avatar]);
  if (loss?.events)
    sentences.push(`It lacks ${loss.events} of the latest events, on ${islands(loss.cells_ahead.length)}.`);
  if (loss?.cells_emptied.length)
    sentences.push(`All loose things are gone from ${islands(loss.cells_emptied.length)}.`);
  if (loss?.letters) sentences.push(`It lacks ${loss.letters} of your letters.`);
  if (loss?.reports) sentences.push(`It lacks ${loss.reports} of the reports to the moderators.`);
  if (loss?.cells_incomplete.length)
    sentences.push(`Pages, a mural or shaped ground are gone from ${islands(loss.cells_incomplete.length)}.`);
  if (!loss || loss.letters === null || loss.cells_unsure.length)
    sentences.push("It may lack more than your peer can tell.");
  return sentences.join(" ");
}

export function SuccessorNotice({ status }: { status: Status | undefined }) {
  const [dismissed, setDismissed] = useState<string[]>([]);
  const successor = status?.successors.find(
    ({ world, obstacle }) => obstacle !== "deserted" && !dismissed.includes(world),
  );
  return successor ? (
    <p class="glass warning alarm">
      <strong>A successor.</strong> {describe(successor)}{" "}
      {successor.obstacle ? STAY : successor.founder === status?.peer ? OWN : FOLLOW}{" "}
      <button class="plain" onClick={() => setDismissed([...dismissed, successor.world])}>
        Later
      </button>
    </p>
  ) : null;
}
