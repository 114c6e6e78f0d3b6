/** The peer's account of itself, which the page asks for now and then, and what it says of absent friends. */

import type { Client, Friend, Status } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";

const ASK_EVERY_MS = 2000;
const UNITS = [
  [24 * 3600, "days"],
  [3600, "hours"],
  [60, "minutes"],
] as const;

export function useStatus(client: Client | null): Status | undefined {
  const [status, setStatus] = useState<Status>();
  useEffect(() => {
    const timer = setInterval(() => client?.status().then(setStatus, () => {}), ASK_EVERY_MS);
    return () => clearInterval(timer);
  }, [client]);
  return status;
}

/** Who must come online before the player can play, if that is what is wrong. */
export function awaited(status: Status | undefined): string | undefined {
  const waiting = status?.waiting.find(({ stops_play }) => stops_play);
  if (!waiting) return;
  const { needed, absent, thaw } = waiting;
  const friends = new Intl.ListFormat("en-GB", { type: needed === 1 ? "disjunction" : "conjunction" }).format(
    absent.map(describe),
  );
  if (needed === 1) return `Play starts by itself when ${friends} comes online.`;
  const online = thaw ? "have each been online, together or not" : "are online together";
  return `Play starts by itself when ${needed < absent.length ? `${needed} of ` : ""}${friends} ${online}.`;
}

function describe({ peer, name, last_seen }: Friend): string {
  const who = name ?? `peer ${peer.slice(0, 8)}`;
  if (last_seen === null) return who;
  const seconds = Date.now() / 1000 - last_seen;
  const unit = UNITS.find(([length]) => seconds >= 2 * length);
  return `${who} (last seen ${unit ? `${Math.floor(seconds / unit[0])} ${unit[1]} ago` : "just now"})`;
}
