/** One of the player's worlds, and all that can be done with it. */

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { QrCode } from "../ui/qr-code";
import * as api from "./api";
import { JoinAfresh, WorldSettings } from "./forms";
import { Moving } from "./moving";
import { Copyable, Dialog, Failure, sentence, titleOf, useWork } from "./parts";
import { islandPicture } from "./pictures";
import { KeyToKeep, Successors } from "./successors";

export function Card({ world, refresh }: { world: api.World; refresh: () => Promise<void> }) {
  const { number, hosting, about } = world;
  const { busy, error, attempt } = useWork();
  const [shown, show] = useState<{ title: string; body: ComponentChildren } | "settings" | "moving" | "afresh" | null>(
    null,
  );
  const close = () => (show(null), void refresh());
  const act = (work: () => Promise<unknown>) => () => attempt(() => work().finally(refresh));

  async function play() {
    // A browser opens a tab only during the click, and the peer may have yet to start.
    // The tab has no name, by which another page could reach into it.
    // It is always a new one, since an earlier tab may hold words that it has yet to send.
    const tab = window.open();
    const page = await api.play(number).catch((failure) => (tab?.close(), Promise.reject(failure)));
    (tab ?? window).location.href = page;
  }

  async function invite() {
    const { invite, link, note } = await api.invite(number);
    const body = (
      <>
        <p class="about">Send this to somebody you trust. They start Driftmoor, and paste it into “Join a world”.</p>
        <Copyable label="Invite" text={invite} />
        {link && (
          <>
            <p class="about">Or they play in a browser, with nothing installed.</p>
            <Copyable label="Link" text={link} />
            <QrCode link={link} />
          </>
        )}
        <small>It admits anybody who has it. To limit or withdraw it, open “Help &amp; invite” in the game.</small>
        {note && <p class="note">{sentence(note)}</p>}
      </>
    );
    show({ title: "Invite a friend", body });
  }

  async function save() {
    const output = await api.ask(number, "backup");
    const link = document.createElement("a");
    link.href = URL.createObjectURL(await api.download(number));
    // Swedish writes the local date as year, month and day.
    link.download = `${titleOf(world)} ${new Date().toLocaleDateString("sv")}.driftmoor`;
    link.click();
    return output;
  }

  async function backUp() {
    const { out, succeeded } = await save();
    const body = (
      <>
        <p class="about">Keep it on another disk. Whoever has it can read the whole world.</p>
        <pre>{out}</pre>
        <KeyToKeep number={number} />
      </>
    );
    show({ title: succeeded ? "Backed up" : "Backed up, in part", body });
  }

  async function checkUp() {
    const { out, succeeded } = await api.ask(number, "doctor");
    show({ title: succeeded ? "All is well" : "Something needs mending", body: <pre>{out}</pre> });
  }

  function vouch() {
    const give = async () => {
      const { out } = await api.ask(number, "vouch");
      show({ title: "Your word", body: <p>{out}</p> });
    };
    const body = (
      <>
        <p>{NOT_A_COPY}</p>
        <button class="plain danger" onClick={act(give)}>
          It is no old copy: go on
        </button>
      </>
    );
    show({ title: "Go on without waiting?", body });
  }

  function stay() {
    const body = (
      <>
        <p>{NOT_MOVED}</p>
        <button class="plain danger" onClick={act(() => api.stay(number).then(close))}>
          Take the move back
        </button>
      </>
    );
    show({ title: "Play here after all?", body });
  }

  const isReal = !world.is_unused && !world.is_rehearsal;
  const [tone, state] = stateOf(world);
  const button = (words: string, work: () => Promise<unknown>, kind = "plain") => (
    <button class={kind} disabled={busy} onClick={act(work)}>
      {words}
    </button>
  );
  return (
    <li class="card" aria-label={titleOf(world)}>
      <img src={islandPicture(about?.world ?? "")} alt="" class={hosting ? "" : "asleep"} />
      <div>
        <h2>{titleOf(world)}</h2>
        <p class={`state ${tone}`}>{state}</p>
        {world.is_rehearsal && (
          <p class="note">
            This is a copy of a backup, for you alone. What you play here is deleted when you remove it.
          </p>
        )}
        {hosting?.verdict && (
          <p class={tone === "hosting" && /^Friends can /.test(hosting.verdict) ? "note good" : "note"}>
            {hosting.verdict}
          </p>
        )}
        {hosting?.losses.map((words) => (
          <p class="note">
            <strong>The backup was not whole.</strong> {words}
          </p>
        ))}
        {hosting?.waiting.concat(hosting.updates).map((words) => (
          <p class="note">{sentence(words)}</p>
        ))}
        {hosting?.problems.map((words) => (
          <Failure words={words} />
        ))}
        {hosting?.unconfirmed && (hosting.restored ? hosting.restored === "contested" : hosting.waiting.length > 0) && (
          <p class="note">
            This machine cannot prove that its copy of the world is the latest, so it waits for a friend’s.{" "}
            <button class="link" onClick={vouch}>
              What if nobody comes?
            </button>
          </p>
        )}
        {world.has_moved && (
          <p class="note">
            Play on your other machine. This copy lacks whatever has been played there.{" "}
            <button class="link" onClick={stay}>
              What if I did not move?
            </button>
          </p>
        )}
        <Successors world={world} refresh={refresh} />
        <Failure words={error || world.trouble || hosting?.turned_away || null} />
        <footer>
          {about && !world.has_moved && button("Play", play, "primary")}
          {hosting && isReal && button("Invite", invite)}
          {about && isReal && button("Back up", backUp)}
          {hosting && !world.is_rehearsal && button("Check-up", checkUp)}
          {about && !world.is_rehearsal && button("Settings", async () => show("settings"))}
          {world.life === "running" && button("Leave", () => api.leave(number))}
          {!isReal && button("Remove", () => api.remove(number))}
        </footer>
      </div>
      {shown === "settings" ? (
        <WorldSettings world={world} close={close} open={show} />
      ) : shown === "moving" ? (
        <Moving world={world} close={close} save={save} />
      ) : shown === "afresh" ? (
        <JoinAfresh world={world} close={close} />
      ) : (
        shown && (
          <Dialog title={shown.title} close={close}>
            {shown.body}
          </Dialog>
        )
      )}
    </li>
  );
}

const NOT_A_COPY = `You can give your word that this world's data folder is just as Driftmoor last left it: not restored from
  a backup or a snapshot, and with no copy that has run elsewhere. If that is false, other players may lose what they have
  saved, and things may be duplicated, for good. Waiting is always safe.`;

const NOT_MOVED = `Take the move back only if you have not played on the other machine. Otherwise Play here stops that one,
  or goes on in an outdated world. To come back from there, move your avatar in that machine's settings.`;

/** Only a world that can be played in is green. */
function stateOf({ life, hosting, about, has_moved }: api.World): [tone: string, words: string] {
  const count = (count: number, thing: string) => `${count} ${thing}${count === 1 ? "" : "s"}`;
  if (has_moved) return ["stopped", "Moved to another machine"];
  if (!hosting)
    return [
      life,
      { running: "Starting…", failed: "Stopped", stopped: about ? "Not hosting" : "Cannot be opened" }[life],
    ];
  if (hosting.turned_away) return ["failed", "Not let in"];
  if (hosting.problems.length > 0) return ["failed", "Something needs mending"];
  if (hosting.successors.some(([, , isRival]) => !isRival)) return ["waiting", "It has a successor"];
  if (hosting.waiting.length > 0 || hosting.restored) return ["waiting", "Waiting"];
  if (hosting.successors.length > 0) return ["waiting", "A friend is in another successor"];
  if (hosting.is_joining) return ["running", "Joining…"];
  if (!hosting.cells) return ["hosting", "Online, and hosting nothing yet"];
  const company = hosting.peers ? `with ${count(hosting.peers, "other")}` : "alone";
  return ["hosting", `Hosting ${count(hosting.cells, "island")}, ${company}`];
}
