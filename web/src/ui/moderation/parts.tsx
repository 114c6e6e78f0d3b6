/** What the tabs of the moderation window share. */

import type { BanList, CellId, Moderation, PeerId } from "@driftmoor/client";
import { shortKey } from "../../game/people";
import { type Props, Twice } from "../parts";

const DAY = 24 * 3600;
const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

export interface TabProps extends Props {
  list: BanList;
  /** Shows how the work ends, and says whether it was done. */
  attempt: (work: () => Promise<unknown>, done: string) => Promise<boolean>;
  change: (change: Moderation, done: string) => Promise<boolean>;
  /** Rises with each attempt, after which a tab reads again what it shows. */
  edition: number;
  /** The island that is being inspected. */
  cell: CellId;
  inspect: (cell: CellId) => void;
}

export const date = (seconds: number) => DATE.format(seconds * 1000);

export const term = (until: number | null) => (until === null ? "for good" : `until ${date(until)}`);

export const Key = ({ of }: { of: PeerId }) => <code title={of}>{shortKey(of)}</code>;

export function BanButtons({ player, change }: Pick<TabProps, "change"> & { player: PeerId }) {
  const ban = (seconds: number | null) => () => change({ ban: { players: [player], seconds } }, "Banned.");
  return (
    <>
      <Twice
        label="Ban for a day"
        name={`Ban ${shortKey(player)} for a day`}
        again="Until tomorrow?"
        onClick={ban(DAY)}
      />
      <Twice label="Ban" name={`Ban ${shortKey(player)} for good`} again="For good?" onClick={ban(null)} />
    </>
  );
}
