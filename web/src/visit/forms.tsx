/** All that only a visitor sees: the way in, whose door this is, and the key. */

import { limits } from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { limitTo } from "../ui/limit";
import type { Doors, Welcome } from "./doors";
import { isKeySaved, isLost, write } from "./kept";
import { Key } from "./key";

const whose = ({ name, door }: Welcome) => `${name ? `${name}’s` : "a"} door (${door.slice(0, 8)})`;

export function Notice({ children }: { children: ComponentChildren }) {
  return (
    <main class="splash">
      <h1>Driftmoor</h1>
      {children}
    </main>
  );
}

interface EntranceProps {
  welcome: Welcome;
  onName: (name: string) => void;
  onKey: (key: Key) => void;
}

export function Entrance({ welcome, onName, onKey }: EntranceProps) {
  const [hasKey, setHasKey] = useState(false);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    onName((new FormData(event.currentTarget as HTMLFormElement).get("name") as string).trim());
  };
  return (
    <Notice>
      {hasKey ? (
        <KeyForm isGuarded={welcome.is_guarded} onKey={onKey} />
      ) : (
        <form class="entrance" onSubmit={submit}>
          <input
            name="name"
            aria-label="Your name"
            placeholder="Your name"
            onInput={({ currentTarget }) => limitTo(currentTarget, limits.MAX_NAME)}
            required
            autoFocus
          />
          <button class="primary">Play</button>
        </form>
      )}
      <button class="plain" onClick={() => setHasKey(!hasKey)}>
        {hasKey ? "I am new here" : "I already have a key"}
      </button>
      <small>You come in by {whose(welcome)}. While you play, its owner could act for you and read your letters.</small>
    </Notice>
  );
}

function KeyForm({ isGuarded, onKey }: { isGuarded: boolean; onKey: (key: Key) => void }) {
  const [error, setError] = useState("");
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    try {
      const key = Key.read(new FormData(event.currentTarget as HTMLFormElement).get("key") as string);
      if (isGuarded && !key.hasCostWork) throw new Error("This key was made for a local world, and this is none.");
      onKey(key);
    } catch (refusal) {
      setError((refusal as Error).message);
    }
  };
  return (
    <form class="entrance" onSubmit={submit}>
      <input name="key" aria-label="Your key" placeholder="DRIFTMOOR-SECRET-KEY-…" autocomplete="off" required />
      <button class="primary">Use this key</button>
      {error && <p role="alert">{error}</p>}
    </form>
  );
}

/** Beside the game. It warns for as long as the browser has the only copy. */
export function KeyPanel({ doors, onKey }: { doors: Doors; onKey: (key: Key) => void }) {
  const [isOpen, setOpen] = useState(false);
  const [isSaved, setSaved] = useState(isKeySaved);
  const { key, ticket } = doors.options;
  if (!isOpen) {
    return (
      <button class={`glass key ${isSaved ? "" : "warning"}`} onClick={() => setOpen(true)}>
        {isSaved ? "Your key" : "Save your key"}
      </button>
    );
  }
  const saved = () => {
    write("savedKey", key.text);
    setSaved(true);
  };
  const link = `${location.origin}/#${ticket.invite}`;
  const sheet = `Your Driftmoor key. Whoever has it is you, so keep it to yourself.\n\n${key.text}\n\nYour link:\n\n${link}\n`;
  return (
    <section class="glass keeping" role="dialog" aria-label="Your key" onKeyDown={(event) => event.stopPropagation()}>
      <h2>Your key</h2>
      <p>
        Your player is this key.{" "}
        {isLost()
          ? "This browser stores nothing, so closing the page loses it."
          : "Clearing this browser’s data loses it, and so does closing a private window."}{" "}
        Some phones clear a site that you have not opened for a week.
      </p>
      <textarea
        readOnly
        aria-label="Your key and link"
        value={sheet}
        rows={9}
        onFocus={(event) => event.currentTarget.select()}
        onCopy={({ currentTarget: { selectionStart, selectionEnd } }) =>
          sheet.slice(selectionStart, selectionEnd).includes(key.text) && saved()
        }
      />
      <a
        class="primary"
        download="driftmoor-key.txt"
        href={`data:text/plain,${encodeURIComponent(sheet)}`}
        onClick={saved}
      >
        Download it
      </a>
      <p>
        On another device, open your link and choose <b>I already have a key</b>. To install the game, give the file to{" "}
        <code>driftmoor key import</code>, and join with your link.
      </p>
      {doors.whyLinkFailed && (
        <p>The link that you have just opened does not work, so the one above is your earlier link.</p>
      )}
      {doors.at && (
        <small>
          You are playing through {whose(doors.at.welcome)}, at {doors.at.url}.
        </small>
      )}
      <details>
        <summary>Play as somebody else</summary>
        {isSaved ? (
          <KeyForm isGuarded={key.hasCostWork} onKey={onKey} />
        ) : (
          <p>That would replace the only copy of this key. Save it first.</p>
        )}
      </details>
      <button class="plain" onClick={() => setOpen(false)}>
        Close
      </button>
    </section>
  );
}
