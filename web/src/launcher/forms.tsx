/** Founding, joining, and a world's settings. */

import { limits } from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { useContext, useLayoutEffect, useRef, useState } from "preact/hooks";
import { inBrowser } from "../storage";
import * as api from "./api";
import { Dialog, Failure, Field, TellLateFailure, titleOf, useWork } from "./parts";

export type Way = "found" | "join" | "backup" | "rehearsal";

const WAYS: Record<Way, { title: string; verb: string; about: string }> = {
  found: {
    title: "Found a world",
    verb: "Found it",
    about: "It will live on your machine, and on those of all who join.",
  },
  join: {
    title: "Join a world",
    verb: "Join",
    about: "You start beside your friend, and host your share while you play.",
  },
  backup: {
    title: "Found a world from a backup",
    verb: "Found it",
    about: `Only for a world that cannot go on. All its players are told that this one succeeds it, and that cannot be
      taken back. To see what a backup holds, choose “Try a backup out” instead.`,
  },
  rehearsal: {
    title: "Try a backup out",
    verb: "Try it out",
    about: "You play in a copy, alone. Nobody is told, the real world is not touched, and you can remove the copy.",
  },
};
const UPLOADS = {
  "": "What my line allows",
  "500kbit": "0.5 Mbit/s",
  "1mbit": "1 Mbit/s",
  "2mbit": "2 Mbit/s",
  "5mbit": "5 Mbit/s",
};
const DISKS = { "": "What the world needs", "100MB": "100 MB", "500MB": "500 MB", "2GB": "2 GB", "10GB": "10 GB" };
const PORTS = { "": "if that is needed", always: "always", never: "never" };
const DOORS = { "": "no", home: "from this home, by a link" };
/** An invite may lead to a world that has its limits already, and the form cannot know which. */
const AS_BEFORE = "as-before";
const VISIBLE = /[^\s\p{Cc}\p{Default_Ignorable_Code_Point}]/u;
const UNSET: api.Settings = {
  title: "",
  "max-upload": "",
  "max-disk": "",
  advertise: "",
  "map-port": "",
  listen: "",
  http: "",
  door: "",
  "always-on": false,
};

export function NewWorld({ way, worlds, close }: { way: Way; worlds: api.World[]; close: () => void }) {
  const [avatar, setAvatar] = useState("");
  const [rejoined, setRejoined] = useState<api.World>();
  const [choice, setChoice] = useState<{ words: string; go: () => Promise<unknown> }>();
  const next = useRef(close);
  const [mayRejoin] = useState(way === "join" && worlds.length > 0);
  const hasFile = way === "backup" || way === "rehearsal";
  async function add(form: FormData) {
    const name = String(form.get("name")).trim();
    if (!VISIBLE.test(name) || new TextEncoder().encode(name).length > limits.MAX_NAME) {
      throw new Error(`a name has 1 to ${limits.MAX_NAME} letters, and fewer if they are not plain ones`);
    }
    inBrowser.set("name", name);
    const upload = async () => void (hasFile && (await api.upload(form.get("backup") as File)));
    await upload();
    const oldKey = async () => (await api.ask(Number(avatar), "key-for-successor")).out;
    const key = avatar === "key" ? String(form.get("key")) : Number(avatar) ? await oldKey() : null;
    const invite = String(form.get("invite"));
    const joining = avatar === "new" ? { "invite-as-newcomer": invite } : { invite };
    const origin = way === "join" ? joining : hasFile && avatar === "new" ? (`${way}-as-newcomer` as const) : way;
    const file_name = (form.get("backup") as File | null)?.name;
    const settings = way === "rehearsal" ? { ...UNSET, title: "Rehearsal", "map-port": "never" } : settingsIn(form);
    const wanted: api.NewWorld = { origin, name, key, file_name, settings };
    try {
      const number = await api.add(wanted);
      const rejoined = worlds.find((world) => world.number === number && !world.is_unused);
      next.current = rejoined ? () => setRejoined(rejoined) : close;
    } catch (error) {
      if (!(error instanceof api.NeedsConsent)) throw error;
      const agreed = way === "join" ? { follow: invite } : "backup-anyway";
      const go = () => upload().then(() => api.add({ ...wanted, origin: agreed }));
      next.current = () => setChoice({ words: error.message, go });
    }
  }
  if (choice && hasFile) {
    const about = `A successor tells all its players to leave it, and that cannot be taken back. What they play there
      from now on is not in yours. Close this to leave it as it is.`;
    return (
      <Form
        key="succeed"
        title="Give that world up?"
        verb="Found its successor"
        about=""
        close={close}
        submit={choice.go}
      >
        {/* It takes the focus, so that a second press of Enter founds nothing. */}
        <p class="note successor" tabIndex={0}>
          {choice.words} {about}
        </p>
      </Form>
    );
  }
  if (choice) {
    const about = `This invite is to the successor of one of your worlds. Following puts it in that one's place, and
      keeps the old files in your data folder. Close this to stay where you are.`;
    return (
      <Form key="follow" title="Follow to the successor?" verb="Follow" about={about} close={close} submit={choice.go}>
        <p class="note successor">{choice.words}</p>
      </Form>
    );
  }
  if (rejoined) {
    return (
      <Dialog title="You are in this world already" close={close}>
        <p>
          It is “{titleOf(rejoined)}”. The settings that you chose are saved. You keep your avatar and its name, which
          you can change in the game. For a second player on this machine, join again and choose a new avatar.
        </p>
      </Dialog>
    );
  }
  return (
    <Form {...WAYS[way]} close={() => next.current()} submit={add}>
      {way === "join" && <InviteField />}
      {hasFile && (
        <Field label="Backup">
          <input name="backup" type="file" required />
        </Field>
      )}
      <Field label="Your name" hint="What others see you as.">
        <input name="name" required defaultValue={inBrowser.get("name") ?? ""} />
      </Field>
      {way !== "found" && (
        <Field label="Avatar" hint="A successor knows you by your key in the old world.">
          <select value={avatar} onChange={({ currentTarget }) => setAvatar(currentTarget.value)}>
            <option value="">Mine, if I played that world here</option>
            {hasFile && <option value="new">A new one</option>}
            {mayRejoin && <option value="new">A new one, for another player on this machine</option>}
            {worlds
              .filter((world) => way === "backup" || !world.has_moved)
              .map((world) => (
                <option value={world.number}>The one I had in {titleOf(world)}</option>
              ))}
            <option value="key">One from another machine</option>
          </select>
        </Field>
      )}
      {avatar === "key" && (
        <Field label="Secret key" hint="It is in that machine's settings for the world.">
          <input name="key" required autocomplete="off" spellcheck={false} />
        </Field>
      )}
      {way !== "rehearsal" && (
        <SettingsFields settings={mayRejoin ? { ...UNSET, "max-upload": AS_BEFORE, "max-disk": AS_BEFORE } : UNSET} />
      )}
    </Form>
  );
}

function InviteField() {
  return (
    <Field label="Invite">
      <input name="invite" required autocomplete="off" spellcheck={false} placeholder="Paste what your friend sent" />
    </Field>
  );
}

interface WorldProps {
  world: api.World;
  close: () => void;
}

export function JoinAfresh({ world, close }: WorldProps) {
  const about = `Only for a machine that holds another history than your friends'. Its copy of the world is set aside,
    and you go on with your avatar as they know it. If theirs cannot go on without this copy, the world stops.`;
  async function join(form: FormData) {
    const key = (await api.ask(world.number, "key-for-successor")).out;
    await api.add({ origin: { afresh: String(form.get("invite")) }, name: "", key, settings: world.settings });
  }
  return (
    <Form title="Join afresh" verb="Set this copy aside, and join" about={about} close={close} submit={join}>
      <InviteField />
    </Form>
  );
}

export function WorldSettings({ world, close, open }: WorldProps & { open: (dialog: "moving" | "afresh") => void }) {
  const about = world.life === "running" ? "Saving hands over and rejoins, which takes a few seconds." : "";
  const save = (form: FormData) => api.change(world.number, settingsIn(form));
  return (
    <Form title={`Settings for ${titleOf(world)}`} verb="Save" about={about} close={close} submit={save}>
      <SettingsFields settings={{ ...UNSET, ...world.settings }} port={world.about?.port}>
        <p>
          <small>Its data folder is {world.folder}</small>
        </p>
        <button type="button" class="plain" onClick={() => open("moving")}>
          Move my avatar to another machine
        </button>
        {world.hosting?.has_forked && (
          <button type="button" class="plain" onClick={() => open("afresh")}>
            Join afresh
          </button>
        )}
      </SettingsFields>
    </Form>
  );
}

interface FormProps {
  title: string;
  verb: string;
  about: string;
  close: () => void;
  submit: (form: FormData) => Promise<unknown>;
  children: ComponentChildren;
}

function Form({ title, verb, about, close, submit, children }: FormProps) {
  const { busy, error, attempt } = useWork();
  const tellLate = useContext(TellLateFailure);
  // It may be closed while it is busy, and `close` would then close another.
  const isOpen = useRef(true);
  useLayoutEffect(() => () => void (isOpen.current = false), []);
  function onSubmit(event: SubmitEvent) {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    const failed = (failure: Error) => {
      if (isOpen.current) throw failure;
      tellLate(`${title}: ${failure.message}`);
    };
    void attempt(() => submit(form).then(() => isOpen.current && close(), failed));
  }
  return (
    <Dialog title={title} close={close}>
      {about && <p class="about">{about}</p>}
      <form onSubmit={onSubmit}>
        {children}
        <Failure words={error} />
        <button class="primary" disabled={busy}>
          {busy ? "One moment…" : verb}
        </button>
      </form>
    </Dialog>
  );
}

function SettingsFields({
  settings,
  port,
  children,
}: {
  settings: api.Settings;
  port?: number;
  children?: ComponentChildren;
}) {
  const forwarded = port ? `UDP port ${port}` : "a port";
  return (
    <>
      <Field label="World's title" hint="Only for your own list.">
        <input name="title" maxLength={40} defaultValue={settings.title} autocomplete="off" />
      </Field>
      <div class="pair">
        <Choice label="Upload at most" name="max-upload" choices={UPLOADS} first={settings["max-upload"]} />
        <Choice label="Disk at most" name="max-disk" choices={DISKS} first={settings["max-disk"]} />
      </div>
      <details>
        <summary>More</summary>
        <label class="check">
          <input type="checkbox" name="always-on" defaultChecked={settings["always-on"]} />
          This machine stays on, and keeps the world open for friends
        </label>
        <Choice label="Let phones and browsers in" name="door" choices={DOORS} first={settings.door} />
        <Field label="Public address" hint={`Only if you have forwarded ${forwarded} in your router yourself.`}>
          <input name="advertise" defaultValue={settings.advertise} placeholder={`home.example.org:${port ?? 7470}`} />
        </Field>
        <Choice label="Ask my router for a port" name="map-port" choices={PORTS} first={settings["map-port"]} />
        <div class="pair">
          <Field label="Listen for peers at">
            <input name="listen" defaultValue={settings.listen} placeholder={`0.0.0.0:${port ?? 7470}`} />
          </Field>
          <Field label="Serve the game at">
            <input name="http" defaultValue={settings.http} placeholder="127.0.0.1:7471" />
          </Field>
        </div>
        {children}
      </details>
    </>
  );
}

/** A value that was written into `config.toml` by hand is offered too. */
function Choice({ label, name, choices, first }: { label: string; name: string; choices: object; first: string }) {
  const [value, setValue] = useState(first);
  const all =
    first in choices ? choices : { [first]: first === AS_BEFORE ? "As before, or no limit" : first, ...choices };
  return (
    <Field label={label}>
      <select name={name} value={value} onChange={({ currentTarget }) => setValue(currentTarget.value)}>
        {Object.entries(all).map(([value, words]) => (
          <option value={value}>{words}</option>
        ))}
      </select>
    </Field>
  );
}

function settingsIn(form: FormData): api.Chosen {
  const text = (name: string) => String(form.get(name) ?? "");
  const limit = (name: string) => (text(name) === AS_BEFORE ? undefined : text(name));
  return {
    title: text("title"),
    "max-upload": limit("max-upload"),
    "max-disk": limit("max-disk"),
    advertise: text("advertise"),
    "map-port": text("map-port"),
    listen: text("listen"),
    http: text("http"),
    door: text("door"),
    "always-on": form.has("always-on"),
  };
}
