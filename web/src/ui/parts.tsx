/** What several windows are made of. */

import { type Cost, count, type Item, type Kind } from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Game } from "../game/game";
import { kindInfo, tally } from "../game/names";
import { limitTo } from "./limit";
import { itemPicture } from "./pictures";

/** As long as the two halves of a double click may be apart, by most systems' default. */
const DOUBLE_CLICK_MS = 500;

export interface Props {
  game: Game;
}

export function Window({
  game,
  title,
  about,
  children,
}: Props & { title: string; about?: string; children: ComponentChildren }) {
  const self = useRef<HTMLElement>(null);
  useLayoutEffect(() => (self.current!.querySelector<HTMLElement>("[data-steered]") ?? self.current!).focus(), []);
  // A button that is disabled or taken away would drop the focus.
  useLayoutEffect(() => {
    if (document.activeElement?.matches("body, :disabled")) self.current!.focus();
  });
  return (
    <section class={`window ${game.panel?.name}`} role="dialog" aria-label={title} tabIndex={-1} ref={self}>
      <header>
        <h2>{title}</h2>
        <p>{about}</p>
        <button class="close" aria-label="Close" onClick={() => game.open(null)}>
          ×
        </button>
      </header>
      <div class="content">{children}</div>
    </section>
  );
}

export function Icon({ kind }: { kind: Kind }) {
  // Emblems, such as the wind's, are not in the catalog.
  const name = kindInfo(kind)?.name ?? kind;
  return <img class="icon" src={itemPicture(kind)} alt={name} title={name} />;
}

/** A button for what cannot be undone. It takes two presses, further apart than a double click, a double tap or a held key. */
export function Twice(props: { label: string; again: string; name?: string; disabled?: boolean; onClick: () => void }) {
  const [state, setState] = useState<"idle" | "asking" | "armed">("idle");
  useEffect(() => {
    if (state !== "asking") return;
    const timer = setTimeout(() => setState("armed"), DOUBLE_CLICK_MS);
    return () => clearTimeout(timer);
  }, [state]);
  // The first press agreed to other words.
  useLayoutEffect(() => setState("idle"), [props.again]);
  const press = ({ currentTarget }: { currentTarget: HTMLElement }) => {
    // Safari gives a button no focus by itself, and so no blur.
    currentTarget.focus();
    setState(state === "armed" ? "idle" : "asking");
    if (state === "armed") props.onClick();
  };
  return (
    <button
      class={`plain ${state}`}
      aria-label={state === "idle" ? props.name : undefined}
      aria-disabled={state === "asking" || undefined}
      disabled={props.disabled}
      onClick={press}
      onBlur={() => setState("idle")}
    >
      {state === "idle" ? props.label : props.again}
    </button>
  );
}

/** One field of the game's drafts, of at most `bytes`. `input` is for the element in which it is typed. */
export function useDraft({ drafts }: Game, field: string, bytes: number) {
  const [ref, [, redraw]] = [useRef<HTMLInputElement>(null), useState({})];
  const onInput = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    drafts.set(field, input.value);
    redraw({});
  };
  useLayoutEffect(() => void (ref.current && limitTo(ref.current, bytes)), [drafts.get(field)]);
  /** Gives a form's `onSubmit`. The focus goes back to the field, so that what is typed next is not taken for commands. */
  const submit = (save: (text: string) => Promise<boolean>) => (event: SubmitEvent) => {
    event.preventDefault();
    void drafts.send(field, save);
    // At once, since the next key may come before the redraw.
    if (ref.current) ref.current.value = drafts.get(field);
    ref.current?.focus();
    redraw({});
  };
  return { isBlank: !drafts.get(field).trim(), input: { ref, value: drafts.get(field), onInput }, submit };
}

export const kindsOf = (items: Item[]) => items.map(({ kind }) => kind);

/** Kinds in stacks. With `onPick` each is a button, named by `verb` and the kind. */
export function Stacks({
  kinds,
  verb,
  onPick,
  empty,
}: {
  kinds: Kind[];
  verb?: string;
  /** With Shift, the player means all of them. */
  onPick?: (kind: Kind, all: boolean) => void;
  empty?: string;
}) {
  const stack = ([kind, many]: [Kind, number]) => {
    const inside = [<Icon kind={kind} />, many > 1 && <b>{many}</b>];
    if (!onPick)
      return (
        <span key={kind} class="slot">
          {inside}
        </span>
      );
    return (
      <button
        key={kind}
        class="slot"
        aria-label={`${verb} ${kindInfo(kind).name}`}
        onClick={({ shiftKey }) => onPick(kind, shiftKey)}
      >
        {inside}
      </button>
    );
  };
  return <div class="stacks">{kinds.length ? tally(kinds).map(stack) : <em>{empty}</em>}</div>;
}

/** Kinds in rows, each with a button that asks again. */
export function Wares(props: {
  kinds: Kind[];
  verb: string;
  again: string;
  disabled?: boolean;
  onPick: (kind: Kind) => void;
}) {
  const { kinds, verb, again, disabled, onPick } = props;
  return (
    <ul class="wares">
      {tally(kinds.toSorted()).map(([kind, many]) => (
        <li key={kind} class="inline">
          <Icon kind={kind} /> {kindInfo(kind).name} <small>× {many}</small>
          <Twice
            label={verb}
            name={`${verb} ${kindInfo(kind).name}`}
            {...{ again, disabled }}
            onClick={() => onPick(kind)}
          />
        </li>
      ))}
    </ul>
  );
}

/** What something takes, and how much of that is at hand. */
export function Price({ cost, items }: { cost: Cost; items: Item[] }) {
  const part = (has: number, needs: number, what: ComponentChildren) => (
    <span class={has < needs ? "lacking" : ""}>
      {what}
      {Math.min(has, needs)}/{needs}
    </span>
  );
  return (
    <span class="price">
      {tally(cost.kinds).map(([kind, needs]) => part(count(items, kind), needs, <Icon kind={kind} />))}
      {cost.any > 0 && part(items.length, cost.any, "anything ")}
    </span>
  );
}
