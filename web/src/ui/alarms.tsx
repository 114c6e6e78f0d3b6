/** What the peer has found wrong with the world's replicas. It is rare and grave, so it stays on the page. */

import { type Alarm, troubles } from "@driftmoor/client";

const TITLES: Partial<Record<Alarm["trouble"], string>> = {
  forked: "Two histories",
  chunk_lost: "A lost chunk",
  uncompared: "A very old copy",
  halted_by_bug: "An island has halted",
  bug: "A bug in the rules",
};

export const alarmTitle = ({ trouble }: Alarm) => TITLES[trouble] ?? "A faulty copy";

export function alarmWords({ cell, trouble, with: other, cause }: Alarm): string {
  const why = cause ? ` (${cause})` : "";
  return `Cell ${cell}${other ? ` and peer ${other.slice(0, 8)}` : ""}: ${troubles[trouble].replaceAll("`", "")}${why}.`;
}

/** The gravest, if there are any. */
export function gravest(alarms: Alarm[]): Alarm | undefined {
  return alarms.find(({ trouble }) => trouble === "forked") ?? alarms[0];
}

export function AlarmNotice({ alarms }: { alarms: Alarm[] }) {
  const alarm = gravest(alarms);
  return alarm ? (
    <p class="glass warning alarm">
      <strong>{alarmTitle(alarm)}</strong> {alarmWords(alarm)}
    </p>
  ) : null;
}
