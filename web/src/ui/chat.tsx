import { limits } from "@driftmoor/client";
import { hashOf } from "../art/pen";
import { type Props, useDraft } from "./parts";
import { Author } from "./people";

export function Chat({ game }: Props) {
  const draft = useDraft(game, "chat", limits.MAX_SAY);
  const say = (event: SubmitEvent) => {
    draft.submit((text) => game.act({ say: { text } }))(event);
    draft.input.ref.current?.blur();
  };
  // The list is laid out from the bottom up, which keeps it scrolled to the newest line.
  const lines = [
    ...game.scene.view.chat.filter(game.moderation.hears).map(({ name, text, player }) => (
      <li>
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
      <ol aria-label="Chat">{lines}</ol>
      <input
        aria-label="Say something"
        placeholder={isOnProbation ? "On probation: you cannot talk yet" : "Press Enter to say something"}
        {...draft.input}
      />
    </form>
  );
}
