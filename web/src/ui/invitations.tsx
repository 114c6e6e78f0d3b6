/** Making invites, and the tree of who invited whom, in which those below the player can be expelled. */

import type { Admission, Client, Forecast, Guest, Invitation, PeerId, Rejection, Screening } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";
import { launcher } from "../connect";
import { sentence } from "../game/names";
import { shortKey, withKey } from "../game/people";
import "../style/invitations.css";
import { term } from "./moderation/parts";
import { type Props, Twice, Window } from "./parts";
import { Who } from "./people";
import { portrait } from "./pictures";
import { QrCode } from "./qr-code";
import { useStatus } from "./status";

const NOT_CONFIRMED = "The expulsion is not confirmed yet, since island 0 did not answer. Stay online until it does.";
const ASK_EVERY_MS = 5000;
const HOUR = 3600;
const USES = [
  [1, "One player"],
  [5, "Up to five"],
  [0, "Any number"],
] as const;
const SPANS = [
  [7 * 24 * HOUR, "For a week"],
  [24 * HOUR, "For a day"],
  [HOUR, "For an hour"],
  [0, "Until withdrawn"],
] as const;
const SCREENINGS: Record<Screening, string> = {
  none: "Straight in",
  probation: "With probation",
  approval: "By approval",
};
const CLOSED: Record<Rejection, string> = {
  unknown: "unknown here",
  expired: "expired",
  used_up: "used up",
  withdrawn: "withdrawn",
  expelled: "closed by an expulsion",
  full: "full",
  outdated: "older than your expulsion",
};

/** Why this peer may not play. */
export function notAdmitted(admission: Admission): string {
  if (admission.state === "expelled")
    return "You have been expelled from this world, or somebody through whom you came has. Ask for a new invite to come back.";
  if (admission.state === "banned")
    return `You are banned from this world ${term(admission.until)}, or somebody through whom you came is.`;
  if (admission.state === "unapproved")
    return "You can play once a moderator has approved of you. Wait here, or come back later.";
  if (admission.state === "rejected")
    return `Your invite is ${CLOSED[admission.why]}. Ask for a new one, and join with that.`;
  if (admission.state === "applying" && admission.queued) {
    const { ahead, seconds } = admission.queued;
    const wait =
      seconds < 10
        ? "a few seconds"
        : seconds < 90
          ? `about ${seconds} seconds`
          : `about ${Math.round(seconds / 60)} minutes`;
    return `Many are arriving at once. You are number ${(ahead + 1).toLocaleString("en-GB")} in the queue, which should take ${wait}.`;
  }
  return "Waiting for your invite to be accepted…";
}

export function Invitations({ game }: Props) {
  const { client, player } = game;
  const lineage = useStatus(client)?.lineage ?? [];
  const [[top, setTop], [made, setMade]] = [useState(player), useState(0)];
  return (
    <Window game={game} title="Invitations" about="Everybody here was invited by somebody, who can also expel them.">
      <NewInvite client={client} onMade={() => (setMade(made + 1), setTop(player))} />
      <section>
        <h3>Who invited whom</h3>
        <nav aria-label="From the founder down to you">
          {lineage.map(({ peer, name }, at) => (
            <button key={at} class="plain" aria-pressed={peer === top} onClick={() => setTop(peer)}>
              {peer === player ? "You" : nameOf(peer, name)}
              {at === 0 && <small> founder</small>}
            </button>
          ))}
        </nav>
        <Invites key={top} client={client} above={lineage.map((it) => it.peer)} maker={top} edition={made} />
      </section>
    </Window>
  );
}

function NewInvite({ client, onMade }: { client: Client; onMade: () => void }) {
  const [made, setMade] = useState<{ invite: string; link: string | null } | null>(null);
  const [[trouble, setTrouble], [busy, setBusy], [copied, setCopied]] = [useState(""), useState(false), useState("")];
  const copy = (text: string) =>
    navigator.clipboard.writeText(text).then(
      () => setCopied(text),
      () => setTrouble("The browser did not allow copying. Select the invite, and copy it yourself."),
    );
  const copyable = (label: string, text: string) => (
    <div class="made">
      <input readOnly aria-label={label} value={text} onFocus={(it) => it.currentTarget.select()} />
      <button class="primary" onClick={() => copy(text)}>
        {copied === text ? "Copied" : "Copy"}
      </button>
    </div>
  );
  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    const limit = (name: string) => Number(form.get(name)) || undefined;
    setBusy(true);
    try {
      const options = { label: String(form.get("label")).trim(), uses: limit("uses"), seconds: limit("seconds") };
      setMade(await client.inviteWithLink({ ...options, screening: form.get("screening") as Screening }));
      setTrouble("");
      onMade();
    } catch (error) {
      setMade(null);
      setTrouble(sentence((error as Error).message));
    }
    setBusy(false);
  };
  return (
    <section>
      <h3>Bring a friend</h3>
      <form onSubmit={submit}>
        <input name="label" aria-label="For whom" placeholder="For whom?" maxLength={40} />
        <Choice name="uses" label="How many it admits" options={USES} />
        <Choice name="seconds" label="How long it lasts" options={SPANS} />
        <Choice name="screening" label="How its guests begin" options={Object.entries(SCREENINGS)} />
        <button class="primary" disabled={busy}>
          Make an invite
        </button>
      </form>
      {trouble && <p role="alert">{trouble}</p>}
      {made && (
        <>
          {copyable("Invite", `driftmoor join ${made.invite}`)}
          <small>
            {launcher
              ? "This world is local, so it can be joined only from this machine."
              : "Your friend pastes this into “Join a world”, or runs it, and starts beside you. It works while you are away, too."}
          </small>
        </>
      )}
      {made?.link && (
        <>
          {copyable("Link", made.link)}
          <small>Or your friend opens this link, and plays in a browser with nothing installed.</small>
          <QrCode link={made.link} />
        </>
      )}
    </section>
  );
}

function Choice(props: { name: string; label: string; options: readonly (readonly [number | string, string])[] }) {
  return (
    <select name={props.name} aria-label={props.label}>
      {props.options.map(([value, words]) => (
        <option value={value}>{words}</option>
      ))}
    </select>
  );
}

/** `above` has the player, and all from whom its lineage comes. */
type Viewer = { client: Client; above: PeerId[]; edition: number };

/** One player's invites. They are asked for again now and then, and whenever `edition` changes. */
function Invites({ client, above, maker, edition }: Viewer & { maker: PeerId }) {
  const [list, setList] = useState<{ invites: Invitation[]; is_complete: boolean }>();
  const [[trouble, setTrouble], [changes, setChanges]] = [useState(""), useState(0)];
  const [unread, setUnread] = useState("");
  useEffect(() => {
    const ask = () =>
      client.invitations(maker).then(
        (list) => (setList(list), setUnread("")),
        (error: Error) => setUnread(`This page keeps trying to read the invites: ${error.message}`),
      );
    const timer = setInterval(ask, ASK_EVERY_MS);
    ask();
    return () => clearInterval(timer);
  }, [maker, edition, changes]);
  const change = (done: Promise<string | void>) =>
    done.then(
      (caveat) => (setTrouble(caveat ?? ""), setChanges((count) => count + 1)),
      (error: Error) => setTrouble(sentence(error.message)),
    );
  const expel = async (invite: Invitation, guest: PeerId) => {
    const isHeld = await client.expel(invite, guest);
    setChanges((count) => count + 1);
    setTrouble("Checking whether they also came by another invite…");
    const doubt = caveat(await client.forecast([{ maker, invite: invite.id, guest }]).catch(() => null));
    return isHeld ? doubt : `${doubt ?? ""} ${NOT_CONFIRMED}`.trim();
  };

  if (!list) return <em>{unread || "Asking…"}</em>;
  return (
    <ul class="invites">
      {list.invites.map((invite) => (
        <li key={invite.id}>
          <div class={invite.closed ? "row closed" : "row"}>
            <span>
              {invite.label ? `Invite for ${invite.label}` : `Invite ${invite.id.slice(0, 8)}`}{" "}
              <small>{terms(invite)}</small>
            </span>
            {invite.is_below_you && !invite.closed && (
              <Twice label="Withdraw" again="Admit nobody more?" onClick={() => change(client.withdraw(invite))} />
            )}
          </div>
          <ul>
            {invite.guests.map((guest) => (
              <GuestRow
                key={guest.peer}
                {...{ client, above, guest, edition: edition + changes }}
                expel={invite.is_below_you ? () => change(expel(invite, guest.peer)) : undefined}
              />
            ))}
          </ul>
        </li>
      ))}
      {list.is_complete && list.invites.length === 0 && <em>No invites.</em>}
      {!list.is_complete && <em>The island that keeps these invites is not answering, so there may be more.</em>}
      {unread && <em>{unread}</em>}
      {trouble && <p role="alert">{trouble}</p>}
    </ul>
  );
}

function GuestRow(props: Viewer & { guest: Guest; expel?: () => void }) {
  const [{ client, above, guest, edition, expel }, [isOpen, setOpen]] = [props, useState(false)];
  const name = nameOf(guest.peer, guest.name);
  // Somebody below could push out an expulsion that it has signed, so that one is worth repeating.
  const isOutForGood = guest.expelled_by !== null && above.includes(guest.expelled_by);
  return (
    <li aria-label={name}>
      <div class={guest.expelled_by ? "row closed" : "row"}>
        <button class="guest" aria-expanded={isOpen} onClick={() => setOpen(!isOpen)}>
          <img src={portrait(guest.peer)} alt="" />
          {guest.name ? <Who person={{ player: guest.peer, name: guest.name }} /> : name}
          {guest.expelled_by && <small>expelled from this invite</small>}
        </button>
        {expel && !isOutForGood && <Twice label="Expel" again="With all whom they invited?" onClick={expel} />}
      </div>
      {isOpen && <Invites client={client} above={above} maker={guest.peer} edition={edition} />}
    </li>
  );
}

/** The list shows only who has lost a place in it, and a key may have several. */
function caveat(forecast: Forecast | null): string {
  const each = (guests: Guest[] | undefined, fate: string) =>
    (guests ?? []).map(({ peer, name }) => `${nameOf(peer, name)} ${fate}.`);
  const doubt = "Not all invites could be checked. Whoever uses another one plays on.";
  return [
    ...(forecast?.followed.length ? ["They had moved to another invite, and are expelled from that too."] : []),
    ...each(forecast?.staying, "also came by another invite, and plays on by that"),
    ...each(
      forecast?.uncertain,
      "also came by another invite, and plays on by that if they use it, which is not known",
    ),
    ...each(forecast?.may_return, "is out, but also came by another invite, which may let them back in"),
    ...each(forecast?.unconfirmed, "did not answer, and is out unless they have begun to join by another invite"),
    ...(forecast?.is_complete ? [] : [doubt]),
  ].join(" ");
}

function nameOf(peer: PeerId, name: string | null): string {
  return name ? withKey({ player: peer, name }) : `Player ${shortKey(peer)}`;
}

function terms({ uses, expires, closed, is_public, guests, screening }: Invitation): string {
  const how = screening === "none" ? "" : `, ${SCREENINGS[screening].toLowerCase()}`;
  const state = (closed ? CLOSED[closed] : expires ? `open ${term(expires)}` : "open") + how;
  if (is_public) return `${state}, a public link that lists only some guests`;
  return uses && !closed ? `${state}, ${guests.length} of ${uses} used` : state;
}
