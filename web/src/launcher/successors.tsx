/** Going on in a successor: founding one, or following a friend's. The card leads there afterwards. */

import { useState } from "preact/hooks";
import * as api from "./api";
import { Copyable, Dialog, Failure, useWork } from "./parts";

const ABOUT = `A successor is a new world with this one’s islands, avatars and members, made from your copy and those of
  friends who are online. Friends are told, and can follow. Nothing is erased.`;

const AGREE = `Agree with your friends on who founds it, and ask them to be online. It will lack whatever only an absent
  friend has. If one of them founds another, you play in separate worlds until the later one is given up.`;

const WHY = {
  copied: `This folder has been moved, copied or restored, so it waits for friends to confirm it. If you were the last
    to leave, nobody can.`,
  outdated: `This folder is an old copy. Put the newest one back, or ask your friends to come online. If it still waits
    then, it can go on only in a successor.`,
};

export function Successors({ world, refresh }: { world: api.World; refresh: () => Promise<void> }) {
  const { number, hosting } = world;
  const { busy, error, attempt } = useWork();
  const [report, setReport] = useState("");
  const [isAsking, setAsking] = useState(false);
  const take = (step: api.Step) => () => {
    setAsking(false);
    void attempt(() => api.succeed(number, step).then(setReport).finally(refresh));
  };
  const button = (words: string, step: api.Step) => (
    <button class="plain" onClick={take(step)}>
      {words}
    </button>
  );
  const offer = (
    <>
      <p>{ABOUT}</p>
      <button class="plain" onClick={() => setAsking(true)}>
        Found a successor
      </button>
    </>
  );
  const successors = hosting?.successors ?? [];
  const mayFound =
    hosting &&
    !hosting.turned_away &&
    !world.is_unused &&
    !world.is_rehearsal &&
    successors.every(([, , isRival]) => isRival);
  const why = hosting?.restored && hosting.restored !== "contested" && WHY[hosting.restored];
  const offersAny = successors.length > 0 || (mayFound && (why || hosting.waiting.length > 0));
  if (busy) return <p class="note">Moving to the successor…</p>;
  return (
    <>
      {successors.map(([id, words, , canFollow]) => (
        <div key={id} class="note successor">
          <p>{words}</p>
          {canFollow && button("Follow", { follow: id })}
        </div>
      ))}
      {mayFound && why && (
        <div class="note successor">
          <p>{why}</p>
          {offer}
        </div>
      )}
      {/* Most waits end when a friend comes online, so the offer is not pressed on those. */}
      {mayFound && !why && hosting.waiting.length > 0 && (
        <details class="successor">
          <summary>If they are gone for good</summary>
          {offer}
        </details>
      )}
      {(offersAny || !hosting) && <Failure words={error} />}
      {isAsking && (
        <Dialog title="Found a successor?" close={() => setAsking(false)}>
          <p>{AGREE}</p>
          {button("Found it", "refound")}
        </Dialog>
      )}
      {report && (
        <Dialog title="You are in the successor" close={() => setReport("")}>
          <p class="about">Press Play to go on.</p>
          <pre>{report}</pre>
        </Dialog>
      )}
    </>
  );
}

/** A backup holds nobody's key. */
export function KeyToKeep({ number }: { number: number }) {
  const { error, attempt } = useWork();
  const [key, setKey] = useState("");
  const show = () => void attempt(async () => setKey((await api.ask(number, "key-for-successor")).out));
  return key ? (
    <Copyable label="Secret key" text={key} />
  ) : (
    <>
      <button class="plain" onClick={show}>
        Show my secret key
      </button>
      <Failure words={error} />
    </>
  );
}
