/** What the launcher's cards and forms are made of. */

import { type ComponentChildren, createContext } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { World } from "./api";

export function titleOf({ settings, about, number }: World): string {
  const title = settings.title || `World ${about?.world ?? number}`;
  return about?.player ? `${title}, as ${about.player}` : title;
}

/** The program's messages begin in lower case and have no full stop, as on a command line. */
export function sentence(words: string): string {
  return words.replace(/^./, (first) => first.toUpperCase()).replace(/[^.!?]$/, "$&.");
}

/** What had the focus before the first of a run of dialogs. A browser gives it back only if a dialog is closed in place. */
let opener: HTMLElement | undefined;

const isAnyDialogOpen = () => document.querySelector("dialog[open]") !== null;

function noteOpener(): void {
  if (!isAnyDialogOpen() && document.activeElement !== document.body) opener = document.activeElement as HTMLElement;
}

/** Runs one piece of work at a time, and keeps why the last one failed. */
export function useWork() {
  const [busy, setBusy] = useState(false);
  const [error, setError] = useState("");
  // The button that began the work loses the focus while it is disabled.
  const pressed = useRef<HTMLElement | null>(null);
  useLayoutEffect(() => {
    if (!busy && document.activeElement === document.body) pressed.current?.focus();
  }, [busy]);
  async function attempt(work: () => Promise<unknown>) {
    pressed.current = document.activeElement as HTMLElement;
    noteOpener();
    setBusy(true);
    setError("");
    await work().catch((failure: Error) => setError(failure.message));
    setBusy(false);
  }
  return { busy, error, attempt };
}

export function Failure({ words }: { words: string | null }) {
  return words ? (
    <p class="note bad" role="alert">
      {sentence(words)}
    </p>
  ) : null;
}

/** Tells of a failure whose form has been closed meanwhile. */
export const TellLateFailure = createContext<(words: string) => void>(() => {});

export function Dialog({ title, close, children }: { title: string; close: () => void; children: ComponentChildren }) {
  const dialog = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => {
    noteOpener();
    dialog.current!.showModal();
    // A second press of the key that opened it must agree to nothing that has yet to be read.
    if (document.activeElement?.matches("button")) dialog.current!.querySelector("h2")!.focus();
    return () => void setTimeout(() => isAnyDialogOpen() || opener?.focus());
  }, []);
  return (
    <dialog ref={dialog} onClose={close} aria-label={title}>
      <h2 tabIndex={-1}>{title}</h2>
      {children}
      <button class="close" aria-label="Close" onClick={close}>
        ×
      </button>
    </dialog>
  );
}

export function Field({ label, hint, children }: { label: string; hint?: string; children: ComponentChildren }) {
  return (
    <div class="field">
      <label>
        <span>{label}</span>
        {children}
      </label>
      {hint && <small>{hint}</small>}
    </div>
  );
}

export function Copyable({ label, text }: { label: string; text: string }) {
  const [copied, setCopied] = useState(false);
  return (
    <footer>
      <input readOnly aria-label={label} value={text} onFocus={({ currentTarget }) => currentTarget.select()} />
      <button class="primary" onClick={() => navigator.clipboard.writeText(text).then(() => setCopied(true))}>
        {copied ? "Copied" : "Copy"}
      </button>
    </footer>
  );
}
