/** A button over each thing in the world that can be used, so that it has a name, a hover and a place in Tab order. */

import {
  type Building,
  cropOf,
  priceOf,
  ripe,
  festivalAt,
  powerOf,
  spotOf,
  stageOf,
  stagesDone,
  catalog,
  count,
  DIRECTIONS,
  MURAL_SPOT,
  neighbour,
  type Spot,
  stock,
  takings,
} from "@driftmoor/client";
import type { ComponentChildren } from "preact";
import { project } from "../art/island";
import { times } from "../art/pen";
import { designInfo, kindInfo, span } from "../game/names";
import { berthOf } from "../world/archipelago";
import { strewn } from "../world/things";
import { Icon, type Props } from "./parts";

/** What gives light at night, and how far. */
const LIGHTS: Record<string, number> = {
  lamp: 260,
  campfire: 240,
  beacon: 620,
  cottage: 150,
  inn: 220,
  forge: 190,
  kiln: 140,
  shrine: 110,
  stall: 130,
  world_tree: 380,
};

function Hotspot(props: {
  at: Spot;
  sort: string;
  label: string;
  note?: string;
  badge?: ComponentChildren;
  /** How much of the work on it is done. */
  done?: number;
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
      {props.done !== undefined && <progress value={props.done} />}
      {props.badge && <span class="badge">{props.badge}</span>}
      <span class="tip">
        {props.label} {props.note && <small>{props.note}</small>}
      </span>
    </button>
  );
}

/** A click harvests what is ripe, or else opens the building, if there is anything to do in it. */
function Door({ game, building: { id, design, at, items } }: Props & { building: Building }) {
  const [{ view }, { name, holds, stages, size }] = [game.scene, designInfo(design)];
  const [crop, price, sort] = [
    cropOf(view, id),
    priceOf(view, id),
    size >= 10 ? "door tall" : size > 4 ? "door" : "door small",
  ];
  const ready = ripe(view, id, game.tick) - game.attempts.awaited("harvest").filter((it) => it.building === id).length;
  if (crop && ready > 0 && (view.remains || (game.keeps && !holds))) {
    const [label, badge] = [`Harvest ${kindInfo(crop.kind).name}`, [<Icon kind={crop.kind} />, ready]];
    return <Hotspot {...{ at, sort, label, badge }} onClick={() => game.act({ harvest: { building: id } })} />;
  }
  if (!holds && !stages.length && !game.keeps) return null;
  const note = holds
    ? `${items.length} of ${holds}`
    : crop
      ? `in ${span(crop.ripe - game.tick)}`
      : stageOf(view, id)?.name;
  const taken = takings(view, id).length;
  const badge = price
    ? [!game.keeps ? "Buy for" : taken ? `Took ${taken}` : "Sells for", <Icon kind={price} />]
    : crop
      ? ready > 0 && [<Icon kind={crop.kind} />, ready]
      : stageOf(view, id) && `${stagesDone(view, id)}/${stages.length}`;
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
      {view.buildings.map(
        ({ id, design, at }) => LIGHTS[design] && <Light key={`light ${id}`} at={at} size={LIGHTS[design]} />,
      )}
      {festivalAt(view, game.tick) && (
        <Fireworks x={project(game.here)[0] / 2} y={project(game.here)[1] / 2} scale={1} />
      )}
      {view.nodes.map((it, gather) => {
        const [at, left, { name, creature, hardness }] = [
          spotOf(it, view.shape, game.tick),
          stock(it, game.tick, view.present),
          kindInfo(it.kind),
        ];
        if (!at) return null;
        const pick =
          !view.sandbox && hardness > powerOf(satchel) && catalog.kinds.find(({ power }) => power === hardness);
        const sort = `node ${left && !pick ? "" : "bare"} ${creature ? creature.hours : ""} ${wantsWood && it.kind === "driftwood" ? "wanted" : ""}`;
        const note = pick ? `takes a ${pick.name}` : left ? `${left} left` : "growing back";
        const done = game.errands.done(gather);
        return (
          <Hotspot
            key={gather}
            {...{ at, sort, note, done }}
            label={`Gather ${name}`}
            onClick={() => game.errands.begin({ gather })}
          />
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
      {DIRECTIONS.map((cross) => {
        const [other, { x, y, scale }] = [neighbour(game.world, cell, cross), berthOf(view.shape, cross)];
        if (other === null) return null;
        // The same is at the edge of the screen, with a name.
        return (
          <>
            <div
              key={cross}
              class="berth"
              style={{ left: `${x}px`, top: `${y}px`, "--size": `${scale * 1700}px` }}
              onClick={() => game.errands.begin({ cross })}
            />
            {game.afar.isFestive(other) && <Fireworks {...{ x, y }} scale={0.45} />}
          </>
        );
      })}
    </>
  );
}

function Light({ at, size }: { at: Spot; size: number }) {
  const [x, y] = project(at);
  return <i class="light" style={{ left: `${x}px`, top: `${y}px`, width: `${size}px` }} />;
}

function Fireworks({ x, y, scale }: { x: number; y: number; scale: number }) {
  const burst = (index: number) => (
    <i
      style={{
        left: `${Math.sin(index * 2.4) * 520}px`,
        top: `${Math.cos(index * 3.7) * 110 - 230}px`,
        color: `hsl(${index * 47} 100% 72%)`,
        animationDelay: `${index * -0.37}s`,
      }}
    />
  );
  return (
    <div
      class="fireworks"
      style={{ left: `${Math.round(x / 200) * 200}px`, top: `${Math.round(y / 100) * 100}px`, scale }}
    >
      {times(8, burst)}
    </div>
  );
}
