/** Both pages find their peer at their own origin, and their secrets in the address that the peer printed. */

import { Client, Sight } from "@driftmoor/client";
import { sleeperEvenWhileHidden } from "./game/timer";
import { inTab } from "./storage";
import { askWhetherMovedOn, attend, openSocket, token } from "./tab";

export { launcher, token } from "./tab";

/** When a loss is accepted, a cell's epoch leaps into a later era. */
const EPOCHS_AN_ERA = 1_000_000;

const isListening = () => fetch("/healthz", { cache: "no-store" }).then(Boolean, () => false);

export function connect(): Client {
  const [sight, watchEras] = recallSight(`${token}`);
  let failedCalls = 0;
  const open = () => {
    if (failedCalls++ > 0) askWhetherMovedOn(() => client.close());
    return openSocket();
  };
  const client: Client = new Client({ sight, isListening, open, sleep: sleeperEvenWhileHidden() });
  let greeted = client.hello;
  client.on("change", () => {
    if (client.connected) failedCalls = 0;
    if (client.hello !== greeted) attend();
    greeted = client.hello;
  });

  watchEras(client);
  return client;
}

/** What this tab has seen under that name, and a function that must be given the client that has the sight. */
export function recallSight(name: string): [Sight, (client: Client) => void] {
  // So that not even a reload shows an island as older than it has been seen.
  const sight = new Sight(JSON.parse(inTab.get(`seen ${name}`) ?? "[]"));
  // Unless the island was set back.
  let isNewEra = false;
  const seen = () => (isNewEra || sight.waiting === "set_back" ? [] : sight.positions());
  addEventListener("pagehide", () => inTab.set(`seen ${name}`, JSON.stringify(seen())));

  // The ground and the neighbours that the page remembers may be of the history that was given up.
  const eras = new Map<number, number>();
  const onView = () => {
    const { cell, epoch } = sight.scene!;
    const era = Math.floor(epoch / EPOCHS_AN_ERA);
    isNewEra ||= era > (eras.get(cell) ?? era);
    eras.set(cell, era);
    if (isNewEra) location.reload();
  };
  return [sight, (client) => client.on("view", onView)];
}
