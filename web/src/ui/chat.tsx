import { limits, type View } from "@driftmoor/client";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { hashOf } from "../art/pen";
import { type Props, useDraft } from "./parts";
import { Author } from "./people";

/** A list that is scrolled back by less than this many pixels is at its newest line. */
const SLACK = 4;

/** While the player reads back, the list keeps the lines that it had, since the cell keeps only its last few. */
function useHeldLines({ game }: Props) {
  const [list, { cell, view }] = [useRef<HTMLOListElement>(null), game.scene];
  const [held, hold] = useState<{ cell: number; lines: View["chat"] } | null>(null);
  const lines = held?.cell === cell ? held.lines : view.chat;
  // An erased line must not stay in sight.
  useLayoutEffect(() => game.client.on("event", ({ event }) => "erased" in event && hold(null)), [game]);
  const onScroll = () => hold(list.current!.scrollTop < -SLACK ? { cell, lines } : null);
  const toNewest = () => {
    list.current!.scrollTop = 0;
    hold(null);
  };
  const [shown, newest] = [lines.at(-1), view.chat.at(-1)];
  return { lines, hasNewer: shown !== newest, toNewest, props: { ref: list, onScroll } };
}

const PROMPT = matchMedia("(hover: none)").matches ? "Say something" : "Press Enter to say something";

export function Chat({ game }: Props) {
  const draft = useDraft(game, "chat", limits.MAX_SAY);
  const list = useHeldLines({ game });
  const say = (event: SubmitEvent) => {
    const isBlank = !game.drafts.get("chat").trim();
    draft.submit((text) => game.act({ say: { text } }))(event);
    list.toNewest();
    // Enter on an empty line leaves the chat, as Escape does.
    if (isBlank) draft.input.ref.current?.blur();
  };
  const friends = new Set(game.mail.friends.map(({ player }) => player));
  // The list is laid out from the bottom up, which keeps it scrolled to the newest line.
  const lines = [
    ...list.lines.filter(game.moderation.hears).map(({ name, text, player }) => (
      <li class={player && friends.has(player) ? "friend" : ""}>
        <span style={{ color: `hsl(${hashOf(player ?? name) % 360} 85% 80%)` }}>
          <Author player={player} name={name} />
        </span>{" "}
        <bdi>{text}</bdi>
      </li>
    )),
    ...game.attempts.awaited("say").map(({ text }) => <li class="pending">{text}</li>),
  ].reverse();
  const isOnProbation = game.moderation.list?.screening === "probation";
  return (
    <form class="chat glass" onSubmit={say}>
      <ol aria-label="Chat" {...list.props}>
        {lines}
      </ol>
      {list.hasNewer && (
        <button type="button" class="newer" onClick={list.toNewest}>
          Newer lines ↓
        </button>
      )}
      <input
        aria-label="Say something"
        enterKeyHint="send"
        placeholder={isOnProbation ? "On probation: you cannot talk yet" : PROMPT}
        {...draft.input}
      />
    </form>
  );
}
