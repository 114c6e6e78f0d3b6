import { limits } from "@driftmoor/client";
import { useEffect, useRef, useState } from "preact/hooks";
import { linkTo } from "../tab";
import { limitTo } from "./limit";
import { IS_VISITING } from "./notices";
import { type Props, Window } from "./parts";
import { portrait } from "./pictures";

const CONTROLS = [
  ["Click, W A S D", "Walk"],
  ["Click, E", "Gather, or pick up"],
  ["Click, Shift+arrow", "Cross to a neighbour"],
  ["C, B, T, H", "Craft, build, trade, home"],
  ["G, F", "Shape the ground, friends"],
  ["M, L, P", "Map, logbook, paint"],
  ["I, Tab", "Satchel, any button"],
  ["Enter, Esc", "Chat, leave it or close"],
  ["Wheel, Pinch, Z", "Zoom, overview"],
] as const;

export function Name({ game }: Props) {
  const { list } = game.moderation;
  return (
    <Window game={game} title={game.name === null ? "Welcome, drifter" : "Your name"}>
      <img src={portrait(game.player)} alt="" />
      {list?.screening === "probation" ? (
        <p>You are on probation. Once a moderator has approved of you, choose a name under Help.</p>
      ) : (
        list && <NameForm game={game} />
      )}
    </Window>
  );
}

function NameForm({ game }: Props) {
  const [[name, setName], input] = [useState(game.name ?? ""), useRef<HTMLInputElement>(null)];
  useEffect(() => input.current?.focus(), []);
  const submit = async (event: SubmitEvent) => {
    event.preventDefault();
    input.current?.focus();
    if ((await game.act({ rename: { name: name.trim() } })) && game.panel?.name === "name") game.open(null);
  };
  return (
    <>
      <p>What shall the others call you?</p>
      <form onSubmit={submit}>
        <input
          ref={input}
          aria-label="Your name"
          value={name}
          onInput={({ currentTarget: input }) => (setName(input.value), limitTo(input, limits.MAX_NAME))}
        />
        <button class="primary" disabled={!name.trim() || game.attempts.awaited("rename").length > 0}>
          That is me
        </button>
      </form>
    </>
  );
}

export function Help({ game }: Props) {
  return (
    <Window
      game={game}
      title="Driftmoor"
      about={`A world with no server. Its players host it, and you are ${IS_VISITING ? "their visitor" : "one"}.`}
    >
      <dl>
        {CONTROLS.map(([keys, does]) => (
          <>
            <dt>
              {keys.split(", ").map((key) => (
                <kbd>{key}</kbd>
              ))}
            </dt>
            <dd>{does}</dd>
          </>
        ))}
      </dl>
      <section>
        <h3>What you see is honest</h3>
        <p>
          What you do shows at once as <b>pending</b>. It is <b>saved</b> when most of the peers that host this island
          have it on disk, or else <b>undone</b>, with the reason. An island that may be behind turns grey and is marked{" "}
          <b>stale</b>.{" "}
          {!IS_VISITING && (
            <>
              The{" "}
              <a href={linkTo("/atlas")} target="_blank">
                atlas
              </a>{" "}
              shows the machinery.
            </>
          )}
        </p>
        <button class="plain" onClick={() => game.open({ name: "name" })}>
          Change your name
        </button>
        <h3>Bring a friend</h3>
        {IS_VISITING ? (
          <p>A visitor cannot invite. Ask a player who has installed the game for a link.</p>
        ) : (
          <button class="primary" onClick={() => game.open({ name: "invitations" })}>
            Invite a friend
          </button>
        )}
        <h3>Keep the peace</h3>
        <button class="plain" onClick={() => game.open({ name: "moderation" })}>
          {game.moderation.list?.may_ban ? "Moderate" : "Mute or report"}
        </button>
      </section>
    </Window>
  );
}
