/** What only a local world's launcher can tell and do. */

import type { PeerId } from "@driftmoor/client";
import { portrait } from "../ui/pictures";
import type { CellHealth, Order, PeerState, Survey } from "./generated/launcher";
import { Figures, health, Tile, type Tone } from "./parts";
import type { Watch } from "./watch";

const HARMS: Record<Exclude<Order, "heal">, string> = {
  kill_coordinator: "Kill the coordinator",
  kill_majority: "Kill the majority",
  split: "Split the network",
  storm: "Start a storm",
  crowd: "Summon a crowd",
};
const TONES: Record<PeerState, Tone> = { up: "good", cut_off: "warn", killed: "bad" };

export function Orders({ watch, survey }: { watch: Watch; survey: Survey }) {
  const lasting: Record<string, boolean> = {
    storm: survey.storm,
    crowd: survey.crowd,
    split: survey.peers.some(({ state }) => state === "cut_off"),
  };
  return (
    <section class="orders">
      <h2>Break it</h2>
      {Object.entries(HARMS).map(([order, label]) => (
        <button class="plain" aria-pressed={lasting[order]} onClick={() => watch.order(order as Order)}>
          {label}
        </button>
      ))}
      <button class="primary" onClick={() => watch.order("heal")}>
        Heal
      </button>
      <p role="status">{survey.news || "These are real processes. Keep the game in sight, and try."}</p>
    </section>
  );
}

export function WholeWorld({ survey: { peers, cells } }: { survey: Survey }) {
  const states = new Map(peers.map(({ id, state }) => [id, state]));
  // A peer that somebody has added by hand is not the launcher's to harm.
  const state = (peer: PeerId) => states.get(peer) ?? "up";
  /** A cell works if either side of a split has its majority. */
  const tone = ({ voters }: CellHealth) => {
    const side = (wanted: PeerState) => voters.filter((peer) => state(peer) === wanted).length;
    return health(Math.max(side("up"), side("cut_off")), voters.length);
  };
  const many = (wanted: Tone) => cells.filter((cell) => tone(cell) === wanted).length;
  return (
    <section class="wide" aria-label="The whole world">
      <h2>
        The whole world <small>every peer, and every cell in use</small>
      </h2>
      <Figures
        of={{
          "peers running": `${peers.filter(({ state }) => state !== "killed").length}/${peers.length}`,
          "cells whole": many("good"),
          weakened: many("warn"),
          frozen: many("bad"),
        }}
      />
      <ul class="peers">
        {peers.map(({ id, name, state, hosts }) => (
          <li key={id} class={TONES[state]} title={`${name}: ${state.replace("_", " ")}, hosting ${hosts} cells`}>
            <img src={portrait(id)} alt={name} />
          </li>
        ))}
      </ul>
      <ul class="tiles">
        {cells.map((it) => (
          <Tile
            key={it.cell}
            cell={it.cell}
            tone={tone(it)}
            members={[...it.voters.map((peer) => TONES[state(peer)]), ...it.learners.map((): Tone => "calm")]}
            here={it.cell === peers[0]?.cell}
            title={`epoch ${it.epoch}, with ${peers.filter(({ cell }) => cell === it.cell).length} players`}
          />
        ))}
      </ul>
    </section>
  );
}
