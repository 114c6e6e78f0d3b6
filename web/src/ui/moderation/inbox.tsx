/** Reports, and newcomers who wait for approval. */

import type { Inbox as Contents } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";
import { sentence } from "../../game/names";
import { withKey } from "../../game/people";
import { Twice } from "../parts";
import { useSearch, Who } from "../people";
import { BanButtons, date, Key, type TabProps } from "./parts";

/** A full inbox is half a megabyte from somebody's home uplink. */
const ASK_EVERY_MS = 30_000;
const REPORTS_SHOWN = 50;

export function Inbox({ game: { client }, attempt, change, edition, inspect }: TabProps) {
  const [inbox, setInbox] = useState<Contents | string>("Asking…");
  useEffect(() => {
    const ask = () => void client.inbox().then(setInbox, (error: Error) => setInbox(sentence(error.message)));
    const timer = setInterval(ask, ASK_EVERY_MS);
    ask();
    return () => clearInterval(timer);
  }, [edition]);
  const [listed, search] = useSearch(typeof inbox === "string" ? [] : inbox.newcomers);
  if (typeof inbox === "string") return <em>{inbox}</em>;
  const { reports, newcomers } = inbox;
  const approve = (who: typeof newcomers) => () =>
    change({ approve: { players: who.map((it) => it.player) } }, "Approved.");
  const resolve = (numbers: number[]) => () => attempt(() => client.resolve(numbers), "Resolved.");
  return (
    <>
      <section>
        <div class="row">
          <h3>Reports: {reports.length}</h3>
          {reports.length > 1 && (
            <Twice
              label="Resolve all"
              again={`All ${reports.length}, read or not?`}
              onClick={resolve(reports.map((it) => it.number))}
            />
          )}
        </div>
        <ul>
          {reports.slice(0, REPORTS_SHOWN).map(({ number, by, player, cell, text, date: sent }) => (
            <li key={number} class="row">
              <div style={{ flexBasis: "100%" }}>
                <small>
                  <Key of={by} /> reports <Key of={player} />, {date(sent)}
                </small>
                <p>
                  <bdi>{text}</bdi>
                </p>
              </div>
              {cell !== null && (
                <button class="plain" onClick={() => inspect(cell)}>
                  See cell {cell}
                </button>
              )}
              <button
                class="plain"
                onClick={() => attempt(() => client.locate(player).then(inspect), "Their avatar is in this cell.")}
              >
                Find
              </button>
              <BanButtons {...{ player, change }} />
              <Twice
                label="Erase name"
                again="Erase it?"
                onClick={() => attempt(() => client.eraseName(player), "Erased.")}
              />
              <button class="plain" onClick={resolve([number])}>
                Resolve
              </button>
            </li>
          ))}
        </ul>
      </section>
      <section>
        <div class="row">
          <h3>Newcomers: {newcomers.length}</h3>
          {newcomers.length > 1 && (
            <Twice label="Approve all" again={`All ${newcomers.length}?`} onClick={approve(newcomers)} />
          )}
        </div>
        <ul>
          {search}
          {listed.map((person) => (
            <li key={person.player} class="row" aria-label={withKey(person)}>
              <span>
                <Who person={person} /> <small>since {date(person.since)}</small>
              </span>
              <button class="plain" onClick={approve([person])}>
                Approve
              </button>
              <BanButtons player={person.player} change={change} />
            </li>
          ))}
        </ul>
      </section>
    </>
  );
}
