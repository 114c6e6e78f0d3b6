/** Friends, and letters to and from them. */

import { type CellId, type Letter, limits, type PeerId, type PenFriend } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { homeOf, letterTo } from "../game/mail";
import { nameOf } from "../game/people";
import { hasMovedOn, isRehearsal } from "../tab";
import { Icon, type Props, Twice, useDraft, Window } from "./parts";
import { useSearch, Who } from "./people";
import { portrait } from "./pictures";

const STAGES = { sending: "Not delivered yet.", delivered: "Delivered. Your own copy is not saved yet.", saved: "" };
const UNKEPT = {
  sending: "Only in this tab. Closing it now may lose this.",
  delivered: "Delivered. Your own copy is only in this tab.",
  saved: "",
};

function progress(game: Props["game"], letter: Letter): string {
  const { stage, isKept } = game.mail.progressOf(letter);
  if (hasMovedOn && stage !== "saved")
    return isKept ? "Your peer took this into the successor." : "Only in this tab. Send it again in the successor.";
  if (game.client.trouble && stage !== "saved" && isKept)
    return `${stage === "sending" ? "It may not have arrived." : "Delivered."} It is kept, and goes on when you reload the page.`;
  const [words, { whyBarred }] = [(isKept ? STAGES : UNKEPT)[stage], game.attempts];
  return words && whyBarred ? `${words} It waits until you are let in: ${whyBarred}.` : words;
}

export function Friends({ game }: Props) {
  const [chosen, choose] = useState<PeerId>();
  const { friends, mailbox, trouble } = game.mail;
  const friend =
    friends.find(({ player }) => player === chosen) ?? friends.find((it) => game.mail.unread(it)) ?? friends[0];
  if (friend && friend.player !== chosen) choose(friend.player);
  const strangers = game.scene.view.avatars.flatMap((it) =>
    it && it.player !== game.player && game.moderation.hears(it) && !friends.some(({ player }) => player === it.player)
      ? [it]
      : [],
  );
  const [listed, search] = useSearch(strangers);
  return (
    <Window
      game={game}
      title="Friends"
      about={
        isRehearsal()
          ? "This is a rehearsal: no letter reaches anybody."
          : "A letter finds them on any island, and waits while they are away."
      }
    >
      <ul class="people">
        {friends.map((it) => (
          <li key={it.player}>
            <button aria-pressed={it === friend} onClick={() => choose(it.player)}>
              <img src={portrait(it.player)} alt="" />
              <Who person={it} />
              {it !== friend && game.mail.unread(it) > 0 && <b>{game.mail.unread(it)}</b>}
            </button>
          </li>
        ))}
        {strangers.length > 0 && <h3>On this island</h3>}
        {search}
        {listed.map((it) => (
          <li key={it.player}>
            <button aria-label={`Befriend ${nameOf(it)}`} onClick={() => (game.mail.write(it), choose(it.player))}>
              <img src={portrait(it.player)} alt="" />
              <Who person={it} />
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
        {trouble && <b>Stale. </b>}
        {trouble ?? (mailbox ? "A new letter takes a few seconds to show." : "Your mailbox has not answered yet.")}
      </small>
    </Window>
  );
}

function Letters({ game, friend }: Props & { friend: PenFriend }) {
  const draft = useDraft(game, letterTo(friend.player), limits.MAX_SAY);
  game.mail.markRead(friend);
  const letters = [...friend.received, ...friend.sent].filter(({ text }) => text).sort((a, b) => b.sent - a.sent);
  // The outbox has the words from here on, and gives them back if they are refused.
  const send = draft.submit(async (text) => (game.mail.write(friend, text), true));
  const home = homeOf(friend);
  if (home !== null) void game.afar.look(home);
  const homeless = friend.received.length ? "Has no homestead" : "Their home shows once their game has answered";
  const card = friend.sent.findLast(({ text }) => !text);
  const cardStage = card && progress(game, card);
  return (
    <section class="letters">
      <footer>
        <p>
          <Who person={friend} />
          <small>{home === null ? homeless : ["Lives on ", <bdi>{game.afar.titleOf(home)}</bdi>]}</small>
        </p>
        {home !== null && <Voyage game={game} to={home} verb="Visit" />}
        <Twice label="Forget" again="With all letters" onClick={() => game.mail.forget(friend.player)} />
      </footer>
      <ol class="paper">
        {cardStage && <em class="unsaved">Your calling card: {cardStage}</em>}
        {letters.map((letter) => (
          <li class={friend.sent.includes(letter) ? "mine" : ""}>
            <p>{letter.text}</p>
            <small>{new Date(letter.sent).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" })}</small>
            <small class="unsaved">{progress(game, letter)}</small>
            {letter.festival !== null && <Voyage game={game} to={letter.festival} verb="Go there" />}
          </li>
        ))}
        {!letters.length && <em>No letters yet.</em>}
      </ol>
      <form onSubmit={send}>
        <input aria-label="Your letter" placeholder="Write a letter" {...draft.input} />
        <button class="primary" disabled={draft.isBlank}>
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
