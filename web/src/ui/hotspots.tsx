/** A button over each thing in the world that can be used, so that it has a name, a hover and a place in Tab order. */

import {
  type Building,
  cropOf,
  priceOf,
  ripe,
  biomeOf,
  count,
  DIRECTIONS,
  MURAL_SPOT,
  neighbour,
  type Spot,
  stock,
} from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { project } from "../art/island";
import { biomeInfo, designInfo, islandName, kindInfo, span } from "../game/names";
import { berths } from "../world/archipelago";
import { strewn } from "../world/things";
import { Icon, type Props } from "./parts";

const ARROWS = { north: "↑", east: "→", south: "↓", west: "←" };

function Hotspot(props: {
  at: Spot;
  sort: string;
  label: string;
  note?: string;
  badge?: ComponentChildren;
  onClick: () => void;
}) {
  const [x, y] = project(props.at);
  return (
    <button
      class={`hotspot ${props.sort}`}
      style={{ left: `${x}px`, top: `${y}px` }}
      aria-label={props.label}
      onClick={props.onClick}
    >
      {props.badge && <span class="badge">{props.badge}</span>}
      <span class="tip">
        {props.label} {props.note && <small>{props.note}</small>}
      </span>
    </button>
  );
}

/** A click harvests what is ripe, or else opens the building, if there is anything to do in it. */
function Door({ game, building: { id, design, at, items } }: Props & { building: Building }) {
  const [{ view }, { name, holds }] = [game.scene, designInfo(design)];
  if (!holds && !game.keeps) return null;
  const [crop, price, sort] = [
    cropOf(view, id),
    priceOf(view, id),
    designInfo(design).size > 6 ? "door" : "door small",
  ];
  const ready = ripe(view, id, game.tick) - game.attempts.awaited("harvest").filter((it) => it.building === id).length;
  if (crop && ready > 0) {
    const [label, badge] = [`Harvest ${kindInfo(crop.kind).name}`, [<Icon kind={crop.kind} />, ready]];
    return <Hotspot {...{ at, sort, label, badge }} onClick={() => game.act({ harvest: { building: id } })} />;
  }
  const note = holds ? `${items.length} of ${holds}` : crop && `in ${span(crop.ripe - game.tick)}`;
  const badge = price && ["⇄", <Icon kind={price} />];
  return (
    <Hotspot
      {...{ at, sort, note, badge }}
      label={`Open ${name}`}
      onClick={() => game.open({ name: "building", id })}
    />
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
      {view.buildings.map((building) => (
        <Door key={`building ${building.id}`} game={game} building={building} />
      ))}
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
