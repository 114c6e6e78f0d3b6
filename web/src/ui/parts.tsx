/** What several windows are made of. */

import { type Cost, count, type Item, type Kind } from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Game } from "../game/game";
import { kindInfo } from "../game/names";
import { itemPicture } from "./pictures";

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
  useLayoutEffect(() => self.current?.focus(), []);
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

/** A button for what cannot be undone. It takes two clicks. */
export function Twice({ label, again, onClick }: { label: string; again: string; onClick: () => void }) {
  const [armed, arm] = useState(false);
  return (
    <button
      class={armed ? "plain armed" : "plain"}
      onClick={() => (armed ? onClick() : arm(true))}
      onBlur={() => arm(false)}
    >
      {armed ? again : label}
    </button>
  );
}

/** Each kind once, in order of first appearance, with how often it appears. */
export function tally(kinds: Kind[]): [Kind, number][] {
  return [...new Set(kinds)].map((kind) => [kind, kinds.filter((other) => other === kind).length]);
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

/** One line of text, of at most `bytes`, which the rules count and an input does not. */
export function fit(text: string, bytes: number): string {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(bytes)).read);
}
