/** Muting and reporting for everybody, and the tools of the founder and its moderators. See docs/RUNNING-A-WORLD.md. */

import { useEffect, useState } from "preact/hooks";
import { sentence } from "../../game/names";
import { type Props, Window } from "../parts";
import { Inbox } from "./inbox";
import { Island } from "./island";
import type { TabProps } from "./parts";
import { People } from "./people";
import { Bans, Staff } from "./staff";

const ASK_EVERY_MS = 5000;
const TABS = { People, Inbox, Island, Bans, Staff };
type Tab = keyof typeof TABS;
const FOR_EVERYBODY: Tab[] = ["People", "Staff"];

export function Moderation({ game }: Props) {
  const [[chosen, choose], [cell, setCell]] = [useState<Tab>("People"), useState(game.scene.cell)];
  const [[result, setResult], [edition, setEdition]] = [
    useState<["status" | "alert", string] | null>(null),
    useState(0),
  ];
  useEffect(() => {
    const timer = setInterval(() => game.moderation.refresh(), ASK_EVERY_MS);
    game.moderation.refresh();
    return () => clearInterval(timer);
  }, [chosen]);
  const attempt: TabProps["attempt"] = async (work, done) => {
    setResult(["status", "Working…"]);
    const trouble = await work().then(
      () => "",
      (error: Error) => sentence(error.message),
    );
    setResult(trouble ? ["alert", trouble] : ["status", done]);
    setEdition((count) => count + 1);
    return !trouble;
  };
  const change: TabProps["change"] = (change, done) => attempt(() => game.moderation.change(change), done);
  const turnTo = (tab: Tab) => (choose(tab), setResult(null));
  const inspect: TabProps["inspect"] = (cell) => (setCell(cell), turnTo("Island"));
  const { list } = game.moderation;
  const tabs = list?.may_ban ? (Object.keys(TABS) as Tab[]) : FOR_EVERYBODY;
  const Open = TABS[tabs.includes(chosen) ? chosen : "People"];
  return (
    <Window game={game} title="Moderation" about="Anybody can take any name, so go by the key beside it.">
      <nav>
        {tabs.map((tab) => (
          <button key={tab} class="plain" aria-pressed={TABS[tab] === Open} onClick={() => turnTo(tab)}>
            {tab}
          </button>
        ))}
      </nav>
      {result && (
        <p class="result" role={result[0]}>
          {result[1]}
        </p>
      )}
      {list ? <Open {...{ game, list, attempt, change, edition, cell, inspect }} /> : <em>Asking…</em>}
    </Window>
  );
}
