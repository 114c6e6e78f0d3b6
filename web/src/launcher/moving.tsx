/** Taking one's avatar to another machine. Friends carry the world there, or else a backup must. */

import { useState } from "preact/hooks";
import * as api from "./api";
import { Copyable, Dialog, Failure, useWork } from "./parts";

type Step = { name: "asking" | "alone" } | { name: "left"; move: api.Move } | { name: "packed"; key: string };

export function Moving({
  world,
  close,
  save,
}: {
  world: api.World;
  close: () => void;
  save: () => Promise<api.Output>;
}) {
  const { busy, error, attempt } = useWork();
  const [step, setStep] = useState<Step>({ name: "asking" });

  async function leave() {
    const move = await api.moveAway(world.number);
    setStep(move ? { name: "left", move } : { name: "alone" });
  }

  async function pack() {
    // In this order, so that nothing is played after the backup.
    await api.pack(world.number);
    const { succeeded, out } = await save();
    setStep({ name: "packed", key: (await api.ask(world.number, "key-for-successor")).out });
    if (!succeeded) throw new Error(out);
  }

  const button = (words: string, work: () => Promise<void>) => (
    <button class="primary" disabled={busy} onClick={() => void attempt(work)}>
      {busy ? "One moment…" : words}
    </button>
  );
  return (
    <Dialog title="Move my avatar" close={close}>
      {step.name === "asking" && (
        <>
          <p>An avatar is played from one machine at a time, so this one first hands over and leaves the world.</p>
          {button("Leave, and show my key", leave)}
        </>
      )}
      {step.name === "alone" && (
        <>
          <p>The world cannot go on without this machine, and no friend is here to take it over.</p>
          <p>
            If you have friends in it, play while one of them is online, and try again then. Or take the world along in
            a backup.
          </p>
          {button("Leave, and back it up", pack)}
        </>
      )}
      {step.name === "left" && (
        <>
          <p>
            On the other machine, press “Join a world”, and paste {step.move.invite ? "this" : "a friend’s"} invite.
          </p>
          {step.move.invite && <Copyable label="Invite" text={step.move.invite} />}
          <Key text={step.move.key} />
        </>
      )}
      {step.name === "packed" && (
        <>
          <p>
            The backup is in your downloads. On the other machine, press “Found a world from a backup”, and choose it.
          </p>
          <Key text={step.key} />
        </>
      )}
      <Failure words={error} />
    </Dialog>
  );
}

function Key({ text }: { text: string }) {
  return (
    <>
      <p>For “Avatar”, choose “One from another machine”, and paste this key.</p>
      <Copyable label="Secret key" text={text} />
      <small>Whoever has the key can play as you.</small>
    </>
  );
}
