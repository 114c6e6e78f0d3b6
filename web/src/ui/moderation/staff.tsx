/** The bans, who runs the world, and its recovery key. */

import { useState } from "preact/hooks";
import { Twice } from "../parts";
import { Key, type TabProps, term } from "./parts";

const LEFT = {
  ban: "was banned",
  unban: "had its ban ended",
  expulsion: "was expelled",
  expelled_invite: "is an invite whose guests were expelled",
  takeover: "had taken the world over, and alone can renew that",
};

/** What the world that this one succeeds had decided, and this one has not. */
function LeftBehind({ game, list: { left_behind, left_count, may_ban }, change }: TabProps) {
  if (left_count === 0) return null;
  return (
    <section>
      <h3>Left behind in the old world: {left_count.toLocaleString("en-GB")}</h3>
      <p>None of these holds here until it is renewed.</p>
      <ul>
        {left_behind.map(({ kind, key, by, until }) => (
          <li key={kind + key} class="row">
            <span>
              <code>{key.slice(0, 8)}</code> {LEFT[kind]}
              {kind === "ban" && ` ${term(until)}`}
              {kind !== "takeover" && (
                <>
                  , by <Key of={by} />
                </>
              )}
            </span>
            {(kind === "takeover" ? by === game.player : may_ban) && (
              <Twice label="Renew" again="Here too?" onClick={() => change({ renew: { keys: [key] } }, "Renewed.")} />
            )}
          </li>
        ))}
      </ul>
    </section>
  );
}

export function Bans({ list: { latest, count }, change }: TabProps) {
  return (
    <section>
      <h3>Banned keys: {count.toLocaleString("en-GB")}</h3>
      <ul>
        {latest.map(({ key, by, until }) => (
          <li key={key} class="row">
            <span>
              <code>{key.slice(0, 8)}</code> is banned {term(until)}, by <Key of={by} />
            </span>
            <button class="plain" onClick={() => change({ unban: { key } }, "The ban is lifted.")}>
              Lift the ban
            </button>
          </li>
        ))}
      </ul>
      {count > latest.length && <em>These are the latest.</em>}
    </section>
  );
}

export function Staff(props: TabProps) {
  const { founder, moderators, recovery_key } = props.list;
  const isFounder = founder === props.game.player;
  return (
    <>
      <ul>
        {founder && (
          <li class="row">
            <span>
              <Key of={founder} /> is the founder{isFounder && ": you"}
            </span>
          </li>
        )}
        {moderators.map((player) => {
          const dismiss = (undo: boolean) => () => props.change({ dismiss: { player, undo } }, "Dismissed.");
          return (
            <li key={player} class="row">
              <span>
                <Key of={player} /> is a moderator
              </span>
              {isFounder && <Twice label="Dismiss" again="And keep their rulings?" onClick={dismiss(false)} />}
              {isFounder && (
                <Twice label="Dismiss and undo" again="All their bans and approvals?" onClick={dismiss(true)} />
              )}
            </li>
          );
        })}
        {recovery_key && (
          <li class="row">
            <span>
              <Key of={recovery_key} /> is the recovery key
            </span>
          </li>
        )}
      </ul>
      <LeftBehind {...props} />
      {isFounder && !recovery_key && <NewRecoveryKey {...props} />}
      {!isFounder && recovery_key && <TakeOver {...props} />}
    </>
  );
}

/** It cannot be changed, so it is named only once it has been pasted back. */
function NewRecoveryKey({ game, attempt, change }: TabProps) {
  const [[drawn, setDrawn], [key, setKey]] = [useState(""), useState("")];
  const draw = () =>
    attempt(
      () => game.client.drawKey().then(setDrawn),
      "Save this key away from this machine, and paste it back from there.",
    );
  return (
    <section>
      <h3>A recovery key</h3>
      <small>If your key is lost or stolen, a second one can make any player the founder. Keep it offline.</small>
      <div class="made">
        {drawn ? (
          <input readOnly aria-label="New recovery key" value={drawn} onFocus={(it) => it.currentTarget.select()} />
        ) : (
          <button class="primary" onClick={draw}>
            Make a recovery key
          </button>
        )}
      </div>
      <div class="made">
        <SecretField value={key} onInput={setKey} />
        <Twice
          label="Name it"
          again="For good?"
          disabled={!key.trim()}
          onClick={() => change({ name_recovery_key: { key } }, "That is the recovery key.")}
        />
      </div>
    </section>
  );
}

function TakeOver({ change }: TabProps) {
  const [[key, setKey], [stolen, setStolen]] = [useState(""), useState(false)];
  return (
    <section>
      <h3>Replace the founder's key</h3>
      <label>
        <input type="checkbox" checked={stolen} onChange={() => setStolen(!stolen)} /> It was stolen: undo its bans and
        expulsions, and ban it
      </label>
      <div class="made">
        <SecretField value={key} onInput={setKey} />
        <Twice
          label="Take over"
          again="As the founder?"
          disabled={!key.trim()}
          onClick={() => change({ take_over: { key, stolen } }, "You are the founder now. Check the moderators.")}
        />
      </div>
    </section>
  );
}

function SecretField({ value, onInput }: { value: string; onInput: (value: string) => void }) {
  return (
    <input
      aria-label="Paste the recovery key"
      placeholder="Paste the recovery key"
      autocomplete="off"
      spellcheck={false}
      value={value}
      onInput={({ currentTarget }) => onInput(currentTarget.value)}
    />
  );
}
