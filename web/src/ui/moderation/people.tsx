/** Those whom the player meets: on the island, in its chat and in the mailbox. */

import { useState } from "preact/hooks";
import { type Person, withKey } from "../../game/people";
import { Twice } from "../parts";
import { useSearch, Who } from "../people";
import { BanButtons, type TabProps } from "./parts";

export function People(props: TabProps) {
  const [{ game, list }, [pasted, setPasted]] = [props, useState("")];
  const { avatars, chat, homestead, painter } = game.scene.view;
  const unnamed = [...list.muted, ...(painter ? [painter] : [])].map((player) => ({ player, name: "Player" }));
  const met = [...unnamed, ...(game.mail.mailbox ?? []), homestead?.owner, ...chat, ...avatars];
  const names = new Map(met.flatMap((it) => (it?.player && it.player !== game.player ? [[it.player, it.name]] : [])));
  const [listed, search] = useSearch([...names].map(([player, name]) => ({ player, name })));
  const key = pasted.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
  const people = !key ? listed : /^[0-9a-f]{64}$/.test(key) ? [{ player: key, name: names.get(key) ?? "Player" }] : [];
  return (
    <section>
      <small>
        Muting hides a player's words from you alone. A report goes to the moderators.
        {list.may_ban && " A ban also takes all whom that player invited, and leaves their invite open."}
      </small>
      <ul>
        {search}
        {people
          .toSorted((a, b) => a.player.localeCompare(b.player))
          .map((person) => (
            <Row key={person.player} {...props} person={person} />
          ))}
      </ul>
      {people.length === 0 && (
        <em>{key ? "A whole key has 64 digits, of 0 to 9 and a to f." : "Nobody else is here."}</em>
      )}
      <input
        aria-label="Another player's key"
        placeholder="Or paste anybody's whole key"
        value={pasted}
        onInput={({ currentTarget }) => setPasted(currentTarget.value)}
      />
    </section>
  );
}

function Row({ game, list, attempt, change, person }: TabProps & { person: Person }) {
  const [{ player }, [report, setReport]] = [person, useState<string | null>(null)];
  const isStaff = player === list.founder || list.moderators.includes(player);
  const send = async (event: SubmitEvent) => {
    event.preventDefault();
    if (await attempt(() => game.client.report(player, report ?? ""), "Saved, in the moderators' inbox."))
      setReport(null);
  };
  return (
    <li class="row" aria-label={withKey(person)}>
      <span>
        <Who person={person} /> {isStaff && <small>{player === list.founder ? "founder" : "moderator"}</small>}
      </span>
      {game.moderation.hears(person) ? (
        <button class="plain" onClick={() => change({ mute: { player } }, "Muted. They are not told.")}>
          Mute
        </button>
      ) : (
        <button class="plain" onClick={() => change({ unmute: { player } }, "Unmuted.")}>
          Unmute
        </button>
      )}
      <button class="plain" aria-expanded={report !== null} onClick={() => setReport(report === null ? "" : null)}>
        Report
      </button>
      {list.may_ban && !isStaff && (
        <>
          <button class="plain" onClick={() => change({ approve: { players: [player] } }, "Approved.")}>
            Approve
          </button>
          <BanButtons {...{ player, change }} />
        </>
      )}
      {list.founder === game.player && !isStaff && (
        <Twice label="Appoint" again="As a moderator?" onClick={() => change({ appoint: { player } }, "Appointed.")} />
      )}
      {report !== null && (
        <form style={{ width: "100%" }} onSubmit={send}>
          <input
            aria-label="What happened"
            placeholder="What happened?"
            value={report}
            onInput={({ currentTarget }) => setReport(currentTarget.value)}
          />
          <button class="primary" disabled={!report.trim()}>
            Send
          </button>
        </form>
      )}
    </li>
  );
}
