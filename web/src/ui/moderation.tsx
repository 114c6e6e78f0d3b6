/** For the founder and its moderators: banning those on this island, and lifting bans. */

import type { BanList, Moderation } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";
import { sentence } from "../game/names";
import { shortKey, withKey } from "../game/people";
import { type Props, Twice } from "./parts";
import { useSearch, Who } from "./people";

const DAY = 24 * 3600;
const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

export function term(until: number | null): string {
  return until === null ? "for good" : `until ${DATE.format(until * 1000)}`;
}

export function Bans({ game, isFounder }: Props & { isFounder: boolean }) {
  const [[list, setList], [trouble, setTrouble]] = [useState<BanList>(), useState("")];
  const change = (change: Moderation | null) =>
    game.client.moderate(change).then(
      (list) => (setList(list), setTrouble("")),
      (error: Error) => setTrouble(sentence(error.message)),
    );
  useEffect(() => void change(null), []);
  const others = game.scene.view.avatars.flatMap((it) =>
    it && it.player !== game.player && !list?.moderators.includes(it.player) ? [it] : [],
  );
  const [listed, search] = useSearch(others);
  if (!list?.may_ban) return null;
  return (
    <section aria-label="Moderation">
      <h3>Moderation</h3>
      <small>A ban also takes all whom that player invited. The invite that they came by stays open.</small>
      <ul>
        {search}
        {listed.map((person) => (
          <li key={person.player} class="row">
            <Who person={person} />
            <span>
              <Twice
                label="Ban for a day"
                name={`Ban ${withKey(person)} for a day`}
                again="Until tomorrow?"
                onClick={() => change({ ban: { players: [person.player], seconds: DAY } })}
              />{" "}
              <Twice
                label="Ban"
                name={`Ban ${withKey(person)} for good`}
                again="For good?"
                onClick={() => change({ ban: { players: [person.player], seconds: null } })}
              />{" "}
              {isFounder && (
                <Twice
                  label="Appoint"
                  name={`Appoint ${withKey(person)}`}
                  again="As a moderator?"
                  onClick={() => change({ appoint: { player: person.player } })}
                />
              )}
            </span>
          </li>
        ))}
        {list.moderators.map((player) => (
          <li key={player} class="row">
            <span>
              <code>{shortKey(player)}</code> is a moderator
            </span>
            {isFounder && (
              <Twice
                label="Dismiss"
                again="And keep their bans?"
                onClick={() => change({ dismiss: { player, undo: false } })}
              />
            )}
          </li>
        ))}
        {list.latest.map(({ key, until }) => (
          <li key={key} class="row">
            <span>
              <code>{key.slice(0, 8)}</code> is banned {term(until)}
            </span>
            <button class="plain" onClick={() => change({ unban: { key } })}>
              Lift the ban
            </button>
          </li>
        ))}
      </ul>
      {list.count > list.latest.length && <em>These are the latest of {list.count.toLocaleString("en-GB")} bans.</em>}
      {trouble && <p role="alert">{trouble}</p>}
    </section>
  );
}
