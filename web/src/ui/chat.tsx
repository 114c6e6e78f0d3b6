import { limits } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { hashOf } from "../art/pen";
import { fit, type Props } from "./parts";

export function Chat({ game }: Props) {
  const [draft, setDraft] = useState("");
  const say = (event: SubmitEvent) => {
    event.preventDefault();
    if (draft.trim()) game.act({ say: { text: draft.trim() } });
    setDraft("");
    (document.activeElement as HTMLElement | null)?.blur();
  };
  // The list is laid out from the bottom up, which keeps it scrolled to the newest line.
  const lines = [
    ...game.scene.view.chat.map(({ name, text }) => (
      <li>
        <bdi style={{ color: `hsl(${hashOf(name) % 360} 85% 80%)` }}>{name}</bdi> <bdi>{text}</bdi>
      </li>
    )),
    ...game.attempts.awaited("say").map(({ text }) => <li class="pending">{text}</li>),
  ].reverse();
  return (
    <form class="chat glass" onSubmit={say}>
      <ol aria-label="Chat">{lines}</ol>
      <input
        aria-label="Say something"
        placeholder="Press Enter to say something"
        value={draft}
        onInput={({ currentTarget: input }) => setDraft((input.value = fit(input.value, limits.MAX_SAY)))}
      />
    </form>
  );
}
