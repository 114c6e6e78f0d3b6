import type { CellId } from "@driftmoor/client";

/** Colours, by what they mean. */
export type Tone = "good" | "warn" | "bad" | "calm";

export function health(up: number, voters: number): Tone {
  return 2 * up <= voters ? "bad" : up < voters ? "warn" : "good";
}

export function Figures({ of }: { of: Record<string, string | number> }) {
  return (
    <dl class="figures">
      {Object.entries(of).map(([name, value]) => (
        <div>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

/** A cell, with a bar for each member of its group. */
export function Tile(props: {
  cell: CellId;
  tone: Tone;
  members: Tone[];
  here: boolean;
  star?: boolean;
  title: string;
}) {
  return (
    <li class={`${props.tone} ${props.here ? "here" : ""}`} title={props.title}>
      {props.star && "★"}
      {props.cell}
      <div>
        {props.members.map((tone) => (
          <i class={tone} />
        ))}
      </div>
    </li>
  );
}
