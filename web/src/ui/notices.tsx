/** Where the page says how things really stand: with the peer, with the cell, and with the player's own actions. */

import { type Client, refusals, stalenesses, type Wait } from "@driftmoor/client";
import type { Game } from "../game/game";
import { designInfo, sentence } from "../game/names";
import { hasMovedOn, isRehearsal } from "../tab";
import { AlarmNotice } from "./alarms";
import { notAdmitted } from "./invitations";
import { brushName } from "./ground";
import type { Props } from "./parts";
import { awaited, useStatus } from "./status";
import { SuccessorNotice } from "./successors";

export const IS_VISITING = document.body.classList.contains("visiting");
const NO_PEER = IS_VISITING
  ? "Your door is not answering. This page carries on by itself, through another door if there is one."
  : "Your own peer is not answering. This page carries on by itself once the peer is running again.";
const WAY_IN = "Each start has a new address: press Play in the launcher, or open the one that your peer printed.";
const MOVED_ON =
  "Your peer has gone on to a successor world. Press Play in the launcher, or open the address that your peer printed.";

let whyNoDoor = (): string | undefined => undefined;

/** A visitor's page knows more than its client of why there is no connection. */
export function explainAbsenceBy(why: typeof whyNoDoor): void {
  whyNoDoor = why;
}

function waitingFor(why: Wait): string {
  if (why === "joining") return "Looking for your avatar among the islands…";
  if (why === "playing_elsewhere") return sentence(refusals.playing_elsewhere);
  if (why === "too_old") return sentence(refusals.too_old);
  if (why === "two_histories")
    return "Your island has two histories, and one does not follow from the other. Restart your peer to play on.";
  if (why === "set_back")
    return "This island has gone on from an old copy, and lacks some of what you have seen. Reload the page to play on.";
  if ("not_admitted" in why) return notAdmitted(why.not_admitted.admission);
  return "Your avatar is on its way, and lands as soon as that island answers.";
}

/** Until there is a first scene. */
export function Splash({ client }: { client: Client | null }) {
  const status = useStatus(client);
  const friends = awaited(status);
  const words = !client
    ? WAY_IN
    : client.trouble
      ? sentence(client.trouble)
      : client.connected
        ? (friends ?? waitingFor(client.sight.waiting ?? "joining"))
        : `Calling your peer… If this lasts, it has stopped or restarted. ${WAY_IN}`;
  return (
    <main class="splash">
      <h1>Driftmoor</h1>
      <p>{hasMovedOn ? MOVED_ON : words}</p>
      <SuccessorNotice status={status} />
    </main>
  );
}

function notice(
  { client, scene, siting, paving, sculpting, afar }: Game,
  friends?: string,
): { tone: string; title: string; words: string } | undefined {
  const { waiting } = client.sight;
  if (hasMovedOn) return { tone: "warning", title: "The old world", words: MOVED_ON };
  if (client.trouble)
    return { tone: "warning", title: "Stopped", words: `${sentence(client.trouble)} Reload the page.` };
  if (!client.connected) return { tone: "warning", title: "Stale", words: whyNoDoor() ?? NO_PEER };
  if (friends && (scene.stale || waiting))
    return { tone: "warning", title: "Stale", words: `This is the island as it was last seen. ${friends}` };
  if (waiting && (typeof waiting === "string" || "not_admitted" in waiting))
    return { tone: "warning", title: "Not in play", words: waitingFor(waiting) };
  if (waiting)
    return { tone: "", title: `Bound for ${afar.titleOf(waiting.in_transit.to)}`, words: waitingFor(waiting) };
  if (scene.stale) {
    return {
      tone: "warning",
      title: "Stale",
      words: `${sentence(stalenesses[scene.stale])} All that you see did happen, but more may have.`,
    };
  }
  if (siting) {
    return {
      tone: "",
      title: designInfo(siting.design).name,
      words: "Click where it should stand, or press Enter.",
    };
  }
  if (sculpting)
    return {
      tone: "",
      title: brushName(sculpting.brush),
      words: "Drag over the island, or press Space where you stand.",
    };
  if (paving)
    return { tone: "", title: "Lay the ground", words: "Drag over the island, or press Space where you stand." };
}

export function Banner({ game }: Props) {
  const status = useStatus(game.client);
  const shown = notice(game, awaited(status));
  return (
    <div class="banner" role="status">
      {shown && (
        <p class={`glass ${shown.tone}`}>
          <strong>{shown.title}</strong> {shown.words}
          {(game.siting || game.paving || game.sculpting) && (
            <button class="plain" onClick={() => game.open(null)}>
              {game.siting ? "Cancel" : "Done"}
            </button>
          )}
        </p>
      )}
      <SuccessorNotice status={status} />
      <AlarmNotice alarms={status?.alarms ?? []} />
    </div>
  );
}

/** All that is not simply saved is listed, and the last few that are. */
export function Outcomes({ game }: Props) {
  const { all } = game.attempts;
  const shown = all.filter((attempt, index) => attempt.state !== "saved" || index >= all.length - 3).slice(-6);
  return (
    <ol class="outcomes" aria-label="Your actions" aria-live="polite">
      {shown.map(({ key, state, words, note }) => (
        <li key={key} class={`glass ${state}`}>
          <i />
          <span>{words}</span>
          {state !== "news" && <b>{state === "saved" && isRehearsal() ? "only in this copy" : state}</b>}
          <small>{note}</small>
        </li>
      ))}
    </ol>
  );
}
