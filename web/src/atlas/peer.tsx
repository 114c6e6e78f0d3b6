/** What any player's peer can tell. */

import type { Hosted, PeerId, Status, Waiting } from "@driftmoor/client";
import { times } from "../art/pen";
import { islandName } from "../game/names";
import { portrait } from "../ui/pictures";
import { causes } from "../ui/status";
import { Figures, health, Tile, type Tone } from "./parts";
import { SAMPLES, type Watch } from "./watch";

interface Props {
  watch: Watch;
  status: Status;
}

export function Group({ watch, status }: Props) {
  const { client, scene, survey } = watch;
  if (!scene)
    return (
      <section>
        <h2>This cell</h2>
        <em>Looking for your avatar…</em>
      </section>
    );
  const live = client.scene?.cell === scene.cell ? client.scene : scene;
  const { cell, coordinator, voters } = scene;
  const learners = [...(survey?.cells ?? []), ...status.hosted].find((it) => it.cell === cell)?.learners ?? [];
  const others = [...new Set([...voters, ...learners])].filter((peer) => peer !== coordinator);
  const awaited = status.waiting.find(({ cells }) => cells.includes(cell))?.absent ?? [];
  const toneOf = (peer: PeerId): Tone | "unknown" => {
    const state = survey?.peers.find(({ id }) => id === peer)?.state;
    const isDown =
      awaited.some((it) => it.peer === peer) ||
      status.hosted.some((it) => it.voters_down.includes(peer) || it.learners_down.includes(peer));
    if (state ? state !== "up" : isDown) return "bad";
    if (!voters.includes(peer)) return "calm";
    // A peer watches only those with whom it shares a group.
    const isWatched = client.connected && status.hosted.some((it) => it.voters.includes(peer));
    const hasAnswered = peer === coordinator && !live.stale && watch.reads.at(-1) !== null;
    return !state && !isWatched && !hasAnswered ? "unknown" : peer === coordinator ? "warn" : "good";
  };
  const member = (peer: PeerId, x: number, y: number) => {
    const tone = toneOf(peer);
    return (
      <g key={peer} class={tone} transform={`translate(${x} ${y})`}>
        {coordinator && <line x2={-x} y2={-y} />}
        <circle r={17} />
        <image href={portrait(peer)} x={-14} y={-16} width={28} height={28} />
        <text y={y < -20 ? -22 : 30}>
          {peer === coordinator && "★ "}
          {watch.nameOf(peer)}
        </text>
      </g>
    );
  };
  const angle = (index: number) => ((index + 0.5) / others.length) * 2 * Math.PI;
  return (
    <section aria-label="This cell">
      <h2>
        {live.view.homestead?.title ?? islandName(client.hello!.world, cell)} <small>cell {cell}</small>
        <b class={live.stale ? "pill bad" : "pill good"}>
          {live.stale ? `stale: ${live.stale.replaceAll("_", " ")}` : "current"}
        </b>
      </h2>
      <Figures
        of={{
          coordinator: coordinator ? watch.nameOf(coordinator) : "none",
          epoch: Math.max(scene.epoch, live.epoch),
          voters: voters.length,
          events: live.version,
        }}
      />
      <svg class="ring" viewBox="-190 -104 380 206">
        {others.map((peer, index) => member(peer, Math.sin(angle(index)) * 160, -Math.cos(angle(index)) * 70))}
        {coordinator && member(coordinator, 0, 0)}
      </svg>
      {voters.some((peer) => toneOf(peer) === "unknown") && (
        <small>Your peer cannot tell whether the grey ones are online.</small>
      )}
    </section>
  );
}

function repair({ cell, role, voters, voters_up, learners, learners_down }: Hosted): [Tone, string] | undefined {
  const down = voters.length - voters_up;
  if (role === "unconfirmed") return ["warn", `Cell ${cell}: restarted, and waiting for the others' word`];
  if (role === "learner") return ["calm", `Cell ${cell}: keeping a copy, without a vote`];
  if (health(voters_up, voters.length) === "bad")
    return ["bad", `Cell ${cell}: no majority, with ${down} of ${voters.length} away`];
  if (down) return ["warn", `Cell ${cell}: ${down} of ${voters.length} voters away`];
  if (learners_down.length) return ["calm", `Cell ${cell}: ${learners_down.length} away, with no vote`];
  if (learners.length) return ["calm", `Cell ${cell}: ${learners.length} more with a copy and no vote`];
}

function waitsFor(watch: Watch, { cells, cause, needed, absent, thaw }: Waiting): string {
  const subject = cells.length === 1 ? `Cell ${cells[0]} waits` : `Cells ${cells.join(", ")} wait`;
  if (needed === 0) return `${subject}: ${causes[cause] ?? cause.replaceAll("_", " ")}`;
  const names = absent.map(({ peer, name }) => watch.nameOf(peer, name)).join(", ");
  if (cause === "former_voters" && needed > 1 && !thaw) return `${subject} for one or more of ${names}`;
  const how = thaw
    ? `, together or not. Cell ${thaw.custodian} has ${thaw.promised} ${thaw.promised === 1 ? "promise" : "promises"}`
    : needed > 1
      ? ", together"
      : "";
  return `${subject} for ${needed} of ${names}${how}`;
}

export function Repairs({ watch, status }: Props) {
  const copying = status.copying.map((cell): [Tone, string] => ["calm", `Cell ${cell}: copying its chunks`]);
  const repairs = [...copying, ...status.hosted.map(repair).filter((it) => it !== undefined)];
  const count = (wanted: Tone) => repairs.filter(([tone]) => tone === wanted).length;
  // A member may be without a vote for good, and that needs no repair.
  const [underWay, frozen] = [copying.length + count("warn"), count("bad")];
  return (
    <section>
      <h2>
        Repairs <small>of the groups that this peer is in</small>
      </h2>
      <Figures of={{ "under way": underWay, frozen, "recruits since you came": watch.recruited }} />
      <ul class="list">
        {status.waiting.map((waiting) => (
          <li class="bad">{waitsFor(watch, waiting)}</li>
        ))}
        {repairs.map(([tone, words]) => (
          <li class={tone}>{words}</li>
        ))}
        {repairs.length + status.waiting.length === 0 && <li class="good">Every voter of every group here answers</li>}
      </ul>
      <h3>This cell's story</h3>
      <ol class="list">
        {watch.changes.map(({ at, tone, words }) => (
          <li class={tone}>
            <small>{at.toLocaleTimeString("en-GB")}</small> {words}
          </li>
        ))}
      </ol>
    </section>
  );
}

export function Latency({ watch: { reads }, status }: Props) {
  const sorted = reads.filter((read) => read !== null).sort((a, b) => a - b);
  const ms = (value?: number | null) => (value == null ? "–" : value < 1 ? "<1 ms" : `${Math.round(value)} ms`);
  const [median, worst] = [sorted[sorted.length >> 1], sorted.at(-1)];
  return (
    <section>
      <h2>
        Latency <small>of fresh reads here, for a minute</small>
      </h2>
      <Figures of={{ latest: ms(reads.at(-1)), median: ms(median), worst: ms(worst) }} />
      <svg class="trace" viewBox={`0 0 ${SAMPLES} 1`} preserveAspectRatio="none">
        {reads.map((read, index) => {
          const height = read === null ? 1 : Math.max(0.03, Math.sqrt(read / Math.max(worst ?? 0, 50)));
          return (
            <rect
              class={read === null ? "bad" : "calm"}
              x={SAMPLES - reads.length + index}
              y={1 - height}
              width={0.75}
              height={height}
            />
          );
        })}
      </svg>
      <Figures
        of={{
          "round trip": ms(status.round_trip_ms),
          "partners up": `${status.partners - status.partners_down}/${status.partners}`,
          contacts: status.contacts,
        }}
      />
    </section>
  );
}

export function Hosting({ status }: { status: Status }) {
  const { hosted } = status;
  const tile = ({ cell, role, epoch, voters, voters_up, learners, learners_down, awake }: Hosted) => (
    <Tile
      key={cell}
      cell={cell}
      tone={health(voters_up, voters.length)}
      members={[
        ...times<Tone>(voters.length, (index) => (index < voters_up ? "good" : "bad")),
        ...learners.map((peer): Tone => (learners_down.includes(peer) ? "bad" : "calm")),
      ]}
      here={cell === status.cell}
      star={role === "coordinator"}
      title={`${role} in epoch ${epoch}, ${awake ? "awake" : "asleep"}`}
    />
  );
  return (
    <section class="wide">
      <h2>
        This peer hosts <small>a bar is a voter; ★ it coordinates</small>
      </h2>
      <Figures
        of={{
          cells: hosted.length,
          awake: hosted.filter(({ awake }) => awake).length,
          "of chunks": `${Math.ceil(status.chunk_bytes / 1000).toLocaleString("en")} kB`,
          "watchers fed": status.feeding,
        }}
      />
      <ul class="tiles">{hosted.map(tile)}</ul>
    </section>
  );
}

export function Uplink({ watch, status }: Props) {
  const rates = watch.rates();
  const [total, most] = [rates.reduce((sum, [, rate]) => sum + rate, 0), Math.max(1, ...rates.map(([, rate]) => rate))];
  const { kbit } = status.uplink;
  return (
    <section>
      <h2>
        Uplink <small>messages sent, by kind</small>
      </h2>
      <Figures
        of={{
          "in use": rates.length ? `${total.toFixed(1)} kbit/s` : "–",
          capacity: kbit ? `${(kbit / 1000).toFixed(1)} Mbit/s` : "not gauged",
        }}
      />
      <div class="bars">
        {rates.map(([kind, rate]) => (
          <>
            <span>{kind}</span>
            <i style={{ width: `${(100 * rate) / most}%` }} />
            <small>{rate.toFixed(1)} kbit/s</small>
          </>
        ))}
      </div>
    </section>
  );
}
