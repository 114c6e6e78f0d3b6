/** Friends, and letters to and from them. */

import { type CellId, limits, type PeerId, type PenFriend } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { homeOf } from "../game/mail";
import { islandName } from "../game/names";
import { fit, Icon, type Props, Twice, Window } from "./parts";
import { portrait } from "./pictures";

/** In a crowd, this many are offered as friends. */
const LISTED = 8;

export function Friends({ game }: Props) {
  const [chosen, choose] = useState<PeerId>();
  const { friends } = game.mail;
  const friend =
    friends.find(({ player }) => player === chosen) ?? friends.find((it) => game.mail.unread(it)) ?? friends[0];
  if (friend && friend.player !== chosen) choose(friend.player);
  const strangers = game.scene.view.avatars.flatMap((it) =>
    it && it.player !== game.player && !friends.some(({ player }) => player === it.player) ? [it] : [],
  );
  return (
    <Window game={game} title="Friends" about="A letter finds them on any island, and waits while they are away.">
      <ul class="people">
        {friends.map((it) => (
          <li key={it.player}>
            <button aria-pressed={it === friend} onClick={() => choose(it.player)}>
              <img src={portrait(it.player)} alt="" />
              <bdi>{it.name}</bdi>
              {it !== friend && game.mail.unread(it) > 0 && <b>{game.mail.unread(it)}</b>}
            </button>
          </li>
        ))}
        {strangers.length > 0 && <h3>On this island</h3>}
        {strangers.slice(0, LISTED).map((it) => (
          <li key={it.player}>
            <button aria-label={`Befriend ${it.name}`} onClick={() => game.mail.write(it)}>
              <img src={portrait(it.player)} alt="" />
              <bdi>{it.name}</bdi>
              <small>Befriend</small>
            </button>
          </li>
        ))}
      </ul>
      {friend ? (
        <Letters key={friend.player} {...{ game, friend }} />
      ) : (
        <p class="paper empty">
          Befriend somebody whom you meet. Their home then shows on your map, and you can write to each other.
        </p>
      )}
      <small role="status">
        <b>Stale.</b> {game.mail.staleness}
      </small>
    </Window>
  );
}

function Letters({ game, friend }: Props & { friend: PenFriend }) {
  const [draft, setDraft] = useState("");
  game.mail.markRead(friend);
  const letters = [...friend.received, ...friend.sent].filter(({ text }) => text).sort((a, b) => b.sent - a.sent);
  const send = async (event: SubmitEvent) => {
    event.preventDefault();
    setDraft("");
    // Words that were not saved go back to the writer.
    if (!(await game.mail.write(friend, draft.trim()))) setDraft((since) => since || draft);
  };
  const home = homeOf(friend);
  return (
    <section class="letters">
      <footer>
        <p>
          <bdi>{friend.name}</bdi>{" "}
          <small>
            {friend.player.slice(0, 6)} · {home === null ? "no known home" : `lives on ${islandName(game.world, home)}`}
          </small>
        </p>
        {home !== null && <Voyage game={game} to={home} verb="Visit" />}
        <Twice label="Forget" again="With all letters" onClick={() => game.mail.forget(friend.player)} />
      </footer>
      <ol class="paper">
        {letters.map((letter) => (
          <li class={friend.sent.includes(letter) ? "mine" : ""}>
            <p>{letter.text}</p>
            <small>{new Date(letter.sent).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" })}</small>
            {letter.festival !== null && <Voyage game={game} to={letter.festival} verb="Go there" />}
          </li>
        ))}
        {!letters.length && <em>No letters yet.</em>}
      </ol>
      <form onSubmit={send}>
        <input
          aria-label="Your letter"
          placeholder="Write a letter"
          value={draft}
          onInput={({ currentTarget: input }) => setDraft((input.value = fit(input.value, limits.MAX_SAY)))}
        />
        <button class="primary" disabled={!draft.trim()}>
          Send
        </button>
      </form>
    </section>
  );
}

function Voyage({ game, to, verb }: Props & { to: CellId; verb: string }) {
  if (to === game.scene.cell) return null;
  return (
    <button class="primary inline" aria-label={verb} onClick={() => game.act({ sail: { cell: to } })}>
      {verb} {game.fare(to) > 0 && [<Icon kind="wind" />, game.fare(to)]}
    </button>
  );
}
