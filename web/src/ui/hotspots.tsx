/** A button over each thing in the world that can be used, so that it has a name, a hover and a place in Tab order. */

import { biomeOf, count, DIRECTIONS, MURAL_SPOT, neighbour, type Spot, stock } from "@driftmoor/client";
import { project } from "../art/island";
import { biomeInfo, designInfo, islandName, kindInfo } from "../game/names";
import { berths } from "../world/archipelago";
import { strewn } from "../world/things";
import type { Props } from "./parts";

const ARROWS = { north: "↑", east: "→", south: "↓", west: "←" };

function Hotspot(props: { at: Spot; sort: string; label: string; note?: string; onClick: () => void }) {
  const [x, y] = project(props.at);
  return (
    <button
      class={`hotspot ${props.sort}`}
      style={{ left: `${x}px`, top: `${y}px` }}
      aria-label={props.label}
      onClick={props.onClick}
    >
      <span class="tip">
        {props.label} {props.note && <small>{props.note}</small>}
      </span>
    </button>
  );
}

export function Hotspots({ game }: Props) {
  const { view, cell, satchel } = game.scene;
  const goal = game.goal?.feat;
  const wantsWood = goal === "gathered" || (goal === "crafted" && count(satchel.items, "driftwood") < 2);
  return (
    <>
      {view.nodes.map((it, node) => {
        const left = stock(it, game.tick, view.present);
        const sort = `node ${left ? "" : "bare"} ${wantsWood && it.kind === "driftwood" ? "wanted" : ""}`;
        const [label, note] = [`Gather ${kindInfo(it.kind).name}`, left ? `${left} left` : "growing back"];
        return (
          <Hotspot key={node} at={it.at} {...{ sort, label, note }} onClick={() => game.act({ gather: { node } })} />
        );
      })}
      {view.buildings.map(({ id, design, at, items }) => {
        const { holds } = designInfo(design);
        const open = () => game.open({ name: "chest", id });
        return (
          holds > 0 && (
            <Hotspot
              key={`chest ${id}`}
              at={at}
              sort="chest"
              label="Open chest"
              note={`${items.length} of ${holds}`}
              onClick={open}
            />
          )
        );
      })}
      {view.ground.map(({ item: { id, kind }, at }) => (
        <Hotspot
          key={id}
          at={strewn(id, at)}
          sort="litter"
          label={`Pick up ${kindInfo(kind).name}`}
          onClick={() => game.act({ pick_up: { item: id } })}
        />
      ))}
      <Hotspot at={MURAL_SPOT} sort="board" label="Paint the mural" onClick={() => game.open({ name: "mural" })} />
      {DIRECTIONS.map((direction) => {
        const [other, { x, y, scale }] = [neighbour(game.world, cell, direction), berths()[direction]];
        if (other === null) return null;
        return (
          <button
            key={direction}
            class={`berth ${goal === "departed" ? "wanted" : ""}`}
            style={{ left: `${x}px`, top: `${y}px`, "--size": `${scale * 900}px` }}
            aria-label={`Cross ${direction}`}
            onClick={() => game.act({ cross: { direction } })}
          >
            <span>
              {ARROWS[direction]} {islandName(game.world, other)}{" "}
              <small>{biomeInfo(biomeOf(game.world, other)).name}</small>
            </span>
          </button>
        );
      })}
    </>
  );
}
