/** The page that a door serves. It gets a link, a key and a name together, and then is the game's page. */

import { Client } from "@driftmoor/client";
import { type ComponentChild, render } from "preact";
import { recallSight } from "../connect";
import { sentence } from "../game/names";
import { play } from "../play";
import "../style/visit.css";
import { attend } from "../tab";
import { explainAbsenceBy, Splash } from "../ui/notices";
import { Doors, findNearest, reach, type Ticket, type Welcome } from "./doors";
import { drawKey } from "./drawing";
import { Entrance, KeyPanel, Notice } from "./forms";
import { isKeySaved, isLost, keptKey, openPreferences, read, write } from "./kept";
import type { Key } from "./key";

const CALL_AGAIN_MS = 2000;

const show = (content: ComponentChild, id = "page") => render(content, document.getElementById(id)!);
const say = (words: string) => show(<Notice>{<p>{words}</p>}</Notice>);

/** Only the door that served this page can say which world a link is for. */
async function askOwnDoor(): Promise<Welcome> {
  for (;;) {
    const reached = await reach([location.origin], () => true);
    reached?.socket.close();
    if (reached) return reached.welcome;
    say("This link’s door does not answer. This page keeps trying.");
    await new Promise((resolve) => setTimeout(resolve, CALL_AGAIN_MS));
  }
}

function adopt(key: Key): void {
  write("key", key.text);
  write("savedKey", key.text);
  const ticket = read("ticket");
  if (ticket) write("ticket", { ...ticket, name: "", lastLogin: 0, memory: "" });
}

/** Returns the name that was typed, if any. */
async function meetNewcomer(welcome: Welcome): Promise<string> {
  const drawn = drawKey(welcome.is_guarded);
  const given = await new Promise<string | Key>((resolve) =>
    show(<Entrance welcome={welcome} onName={resolve} onKey={resolve} />),
  );
  if (typeof given !== "string") {
    adopt(given);
    return "";
  }
  say("Making your key…");
  const key = await drawn;
  // Another tab may have been quicker, and its player exists by now.
  if (!read("key")) write("key", key.text);
  return given;
}

async function getTicket(): Promise<Ticket | null> {
  const [invite, old] = [decodeURIComponent(location.hash.slice(1)).trim(), read("ticket")];
  if (old && read("key") && [old.invite, ""].includes(invite)) return old;
  if (!invite) return null;
  const welcome = await askOwnDoor();
  const nearest = findNearest(location.origin, welcome);
  const name = read("key") ? (old?.name ?? "") : await meetNewcomer(welcome);
  const kept = read("ticket");
  if (kept?.world === welcome.world) return { ...kept, invite };
  return { world: welcome.world, invite, name, doors: await nearest, lastLogin: 0, memory: "" };
}

async function visit(): Promise<void> {
  const ticket = await getTicket();
  if (!ticket) return say("You need a link to come in. Ask a player of this world for one.");
  write("ticket", ticket);
  // A screenshot would show the invite. Where nothing is stored, a reload needs it.
  if (!isLost()) history.replaceState(null, "", location.pathname);
  // Both are missing on plain HTTP.
  void navigator.storage?.persist?.();
  navigator.serviceWorker?.register("/visit-worker.js").catch(() => {});
  addEventListener("beforeunload", (event) => isLost() && !isKeySaved() && event.preventDefault());

  const key = keptKey()!;
  const change = (other: Key) => {
    client.close();
    adopt(other);
    location.reload();
  };
  const splash = () => {
    const { trouble } = doors;
    if (client.connected || client.trouble) return <Splash client={client} />;
    return <Notice>{<p>{trouble?.message ?? "Knocking at the door…"}</p>}</Notice>;
  };
  let isPlaying = false;
  const onChange = () => {
    if (read("key") === key.text) write("ticket", ticket);
    if (doors.trouble?.isFinal) {
      client.trouble = doors.trouble.message;
      client.close();
    }
    show(<KeyPanel doors={doors} onKey={change} />, "door");
    if (!isPlaying) show(splash());
  };
  const doors: Doors = new Doors({ key, ticket, onChange });
  const [sight, watchEras] = recallSight(`${key.player} ${ticket.world}`);
  const client: Client = new Client({ sight, open: () => doors.open() });
  watchEras(client);
  // Calling another door would take the avatar back.
  client.on("change", () => {
    if (sight.waiting === "playing_elsewhere" && !doors.trouble?.isFinal)
      doors.set(null, { message: "you are now playing in another tab or on another device", isFinal: true });
  });
  void client.until().then(() => (isPlaying = true));
  explainAbsenceBy(() => doors.trouble?.message);
  attend(openPreferences);
  await play(client, splash);
}

visit().catch((error: Error) => say(sentence(`this page has failed: ${error.message}. Load it again`)));
