/** What the peer has found wrong with the world's replicas. It is rare and grave, so it stays on the page. */

import { type Alarm, type Client, troubles } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";

const ASK_EVERY_MS = 5000;

export const alarmTitle = ({ trouble }: Alarm) => (trouble === "forked" ? "Two histories" : "A faulty copy");

export function alarmWords({ cell, trouble, with: other }: Alarm): string {
  return `Cell ${cell}${other ? ` and peer ${other.slice(0, 8)}` : ""}: ${troubles[trouble].replaceAll("`", "")}.`;
}

/** The gravest, if there are any. */
export function gravest(alarms: Alarm[]): Alarm | undefined {
  return alarms.find(({ trouble }) => trouble === "forked") ?? alarms[0];
}

export function AlarmNotice({ client }: { client: Client }) {
  const [alarm, setAlarm] = useState<Alarm>();
  useEffect(() => {
    const ask = () =>
      client.status().then(
        ({ alarms }) => setAlarm(gravest(alarms)),
        () => {},
      );
    const timer = setInterval(ask, ASK_EVERY_MS);
    return () => clearInterval(timer);
  }, [client]);
  return alarm ? (
    <p class="glass warning alarm">
      <strong>{alarmTitle(alarm)}</strong> {alarmWords(alarm)}
    </p>
  ) : null;
}
