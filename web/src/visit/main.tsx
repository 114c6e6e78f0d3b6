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
import { adopt, isKeySaved, isLost, keepTicket, keptKey, openPreferences, read, write } from "./kept";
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

/** Returns the name that was typed, if any. */
async function meetNewcomer(welcome: Welcome): Promise<string> {
  const drawn = drawKey(welcome.is_guarded);
  const given = await new Promise<string | null>((resolve) => {
    const onKey = (key: Key) => {
      adopt(key);
      resolve(null);
    };
    show(<Entrance welcome={welcome} onName={resolve} onKey={onKey} />);
  });
  if (given === null) return "";
  say("Making your key…");
  const key = await drawn;
  // Another tab may have been quicker, and its player exists by now.
  if (!read("key")) write("key", key.text);
  return given;
}

function inviteInAddress(): string {
  const text = location.hash.slice(1);
  try {
    return decodeURIComponent(text).trim();
  } catch {
    // It was cut short in an escape. The door says what is wrong with it.
    return text;
  }
}

async function getTicket(): Promise<Ticket | null> {
  const [invite, old] = [inviteInAddress(), read("ticket")];
  if (old && read("key") && [old.invite, ""].includes(invite)) return old;
  if (!invite) return null;
  const welcome = await askOwnDoor();
  const nearest = findNearest(location.origin, welcome);
  const name = read("key") ? (old?.name ?? "") : await meetNewcomer(welcome);
  const kept = read("ticket");
  if (kept?.world === welcome.world)
    return { ...kept, newInvite: invite, doors: [...new Set([...kept.doors, location.origin])] };
  return { world: welcome.world, invite, newInvite: invite, name, doors: await nearest, lastLogin: 0, memory: "" };
}

async function visit(): Promise<void> {
  const ticket = await getTicket();
  if (!ticket) return say("You need a link to come in. Ask a player of this world for one.");
  const [key, loadedIn] = [keptKey()!, read("ticket")?.world];
  const keep = () => {
    // A screenshot would show the invite. Where it is not stored, a reload needs it.
    if (keepTicket(key, ticket, loadedIn) && !isLost() && location.hash)
      history.replaceState(null, "", location.pathname);
  };
  keep();
  // Both are missing on plain HTTP.
  void navigator.storage?.persist?.();
  navigator.serviceWorker?.register("/visit-worker.js").catch(() => {});
  addEventListener("beforeunload", (event) => isLost() && !isKeySaved() && event.preventDefault());

  const change = (other: Key) => {
    adopt(other);
    client.close();
    location.reload();
  };
  const splash = () => {
    const { trouble } = doors;
    if (client.connected || client.trouble) return <Splash client={client} />;
    return <Notice>{<p>{trouble?.message ?? "Knocking at the door…"}</p>}</Notice>;
  };
  let isPlaying = false;
  const onChange = () => {
    keep();
    if (doors.trouble?.isFinal) {
      client.trouble = doors.whyLinkFailed && !isPlaying ? doors.whyLinkFailed : doors.trouble.message;
      client.close();
    }
    show(<KeyPanel doors={doors} onKey={change} />, "door");
    if (!isPlaying) show(splash());
  };
  const doors: Doors = new Doors({ key, ticket, onChange });
  const [sight, watchEras] = recallSight(`${key.player} ${ticket.world}`);
  const client: Client = new Client({ sight, open: () => doors.open() });
  watchEras(client);
  // Its door has nothing more to do for it. Loading the page again takes the avatar back.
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
