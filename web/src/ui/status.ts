/** The peer's account of itself, which the page asks for now and then, and what it says of absent friends. */

import { type Cause, type Client, type Friend, refusals, type Status } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";
import { sentence } from "../game/names";
import { meet, nameOf, shortKey } from "../game/people";

const ASK_EVERY_MS = 2000;
const CHECK_UP = "For more, press Check-up in the launcher, or run `driftmoor doctor`.";
const OUT_OF_REACH = "A friend who is online may be kept out by your routers.";
const ONE_MAY_DO = "One may do, but your peer cannot tell which: begin with whoever left last.";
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

/** The causes that no friend's coming is known to mend. Those that bar the player have notices of their own. */
export const causes: Partial<Record<Cause, string>> = {
  unconfirmed: "too few hosts can show that their folders are no old copies",
  promised: "its hosts have promised to wait for a thaw",
  disk: "a host's disk is full or stalled",
  lost: "most of its hosts have lost their copies",
  bug: "a bug in the game's rules has halted it. Nothing is lost, and a mended program resumes it",
  isolated: "no other peer answers. Your friends may be offline, or your network may be down or block UDP",
  queued: "many cells are catching up, a few at a time",
  unknown: "the reason is unknown",
};

/** Who must come online before the player can play, or else what is wrong. */
export function awaited(status: Status | undefined): string | undefined {
  const waiting = status?.waiting.find(({ stops_play }) => stops_play);
  if (!waiting) return;
  const { cause, needed, absent, thaw } = waiting;
  if (cause === "too_old")
    return `${sentence(refusals.too_old)} Get it from ${status?.in_force.download || "the world's founder."}`;
  if (needed === 0) return causes[cause] && `The island saves nothing: ${causes[cause]}. ${CHECK_UP}`;
  for (const { peer, name } of absent) if (name) meet({ player: peer, name });
  const friends = new Intl.ListFormat("en-GB", { type: needed === 1 ? "disjunction" : "conjunction" }).format(
    absent.map(describe),
  );
  const routers = status?.is_hidden && !status.go_between ? ` ${OUT_OF_REACH} ${CHECK_UP}` : "";
  if (needed === 1) return `Play starts by itself when ${friends} comes online.${routers}`;
  if (cause === "former_voters" && !thaw)
    return `Play starts by itself when enough of ${friends} are online. ${ONE_MAY_DO}${routers}`;
  const online = thaw ? "have each been online, together or not" : "are online together";
  return `Play starts by itself when ${needed < absent.length ? `${needed} of ` : ""}${friends} ${online}.${routers}`;
}

function describe({ peer, name, last_seen }: Friend): string {
  const who = name ? nameOf({ player: peer, name }) : `peer ${shortKey(peer)}`;
  return last_seen === null ? who : `${who} (last seen ${ago(last_seen)})`;
}

/** `then` is in seconds since 1970. */
export function ago(then: number): string {
  const seconds = Date.now() / 1000 - then;
  const unit = UNITS.find(([length]) => seconds >= 2 * length);
  return unit ? `${Math.floor(seconds / unit[0])} ${unit[1]} ago` : "just now";
}
