/** One building: what is in it, what it makes or sells, and for a keeper, moving and removing it. */

import {
  type Building as Built,
  catalog,
  count,
  cropOf,
  type Item,
  type Kind,
  limits,
  pace,
  priceOf,
  progress,
  ripe,
  stagesDone,
  type View,
  takings,
} from "@driftmoor/client";
import { times } from "../art/pen";
import { designInfo, kindInfo, span } from "../game/names";
import { withKey } from "../game/people";
import { sums } from "../game/stalls";
import { Icon, kindsOf, type Props, Stacks, Twice, Wares, Window } from "./parts";
import { designPicture } from "./pictures";

type Part = Props & { building: Built };

/** Fewer than may be pending. */
const MOST_AT_ONCE = 20;

const oneOf = (items: Item[], kind: Kind) => items.find((item) => item.kind === kind)!.id;

export function Building({ game }: Props) {
  const { view } = game.scene;
  const building = view.buildings.find(({ id }) => game.panel?.name === "building" && id === game.panel.id);
  if (!building) return null;
  const { name, about, holds, sells, every, stages } = designInfo(building.design);
  const locked = view.homestead && !game.keeps;
  const move = () => {
    game.open(null);
    game.siting = { design: building.design, inscription: "", moving: building.id };
  };
  const remove = async () => (await game.act({ remove: { building: building.id } })) && game.open(null);
  return (
    <Window
      game={game}
      title={name}
      about={locked && sells ? `Kept by ${withKey(game.asNamedNow(view.homestead!.owner))}.` : about}
    >
      {stages.length > 0 && <Growth view={view} building={building} game={game} />}
      {holds > 0 && !locked && <Contents {...{ game, building }} />}
      {holds > 0 && locked && !sells && <Stacks kinds={kindsOf(building.items)} empty="It is locked, and empty." />}
      {sells && locked && <Goods {...{ game, building }} />}
      {sells && game.keeps && <Pricing {...{ game, building }} />}
      {every !== null && game.keeps && <Growing {...{ game, building }} />}
      {game.keeps && (
        <footer>
          <button class="plain" onClick={move}>
            Move
          </button>
          <Twice key={building.id} label="Remove" again="Remove it for good" onClick={remove} />
        </footer>
      )}
    </Window>
  );
}

/** How far a great work has come. With `game`, it is here, and can be given to. */
export function Growth({ view, building: { id, design }, game }: Partial<Props> & { view: View; building: Built }) {
  const [{ stages }, done] = [designInfo(design), stagesDone(view, id)];
  const carried = game?.attempts.freeItems() ?? [];
  return (
    <div class="growth">
      <ol>
        {stages.map(({ name }, index) => (
          <li class={index < done ? "met" : index === done ? "next" : ""}>{name}</li>
        ))}
      </ol>
      {done === stages.length && game && <img src={designPicture(design)} alt="" />}
      {done === stages.length && <strong>It is finished.</strong>}
      {progress(view, id).map(([kind, has, needs]) => (
        <p key={kind}>
          <Icon kind={kind} />
          <label>
            {game && kindInfo(kind).name}
            <small>
              {has}/{needs}
            </small>
            <progress value={has} max={needs} />
          </label>
          {game && (
            <button
              class="primary"
              aria-label={`Give ${kindInfo(kind).name}`}
              disabled={has >= needs || !count(carried, kind)}
              onClick={() => game.act({ give: { building: id, kind } })}
            >
              Give {Math.min(needs - has, count(carried, kind)) || ""}
            </button>
          )}
        </p>
      ))}
    </div>
  );
}

function Contents({ game, building: { id: chest, design, items } }: Part) {
  const { input, holds } = designInfo(design);
  const carried = game.attempts.freeItems().filter(({ kind }) => !input || kind === input);
  const some = (from: Item[], kind: Kind, all: boolean, room: number) =>
    from.filter((item) => item.kind === kind).slice(0, all ? Math.max(1, Math.min(room, MOST_AT_ONCE)) : 1);
  const inside = items.filter(({ id }) => !game.attempts.awaited("take").some(({ item }) => item === id));
  return (
    <div class="sides">
      <section>
        <h3>Your satchel</h3>
        <Stacks
          kinds={kindsOf(carried)}
          verb="Put"
          empty={input ? `Bring ${kindInfo(input).name}.` : "You carry nothing."}
          onPick={(kind, all) =>
            some(carried, kind, all, holds - items.length).forEach(({ id }) => game.act({ put: { chest, item: id } }))
          }
        />
      </section>
      <i>⇄</i>
      <section>
        <h3>
          Inside, {items.length} of {holds}
        </h3>
        <Stacks
          kinds={kindsOf(inside)}
          verb="Take"
          empty="Click a thing to put it in. Shift moves many."
          onPick={(kind, all) =>
            some(inside, kind, all, limits.MAX_CARRIED - game.scene.satchel.items.length).forEach(({ id }) =>
              game.act({ take: { chest, item: id } }),
            )
          }
        />
      </section>
    </div>
  );
}

function Pricing({ game, building: { id: stall } }: Part) {
  const [{ view }, { repricing }] = [game.scene, game.stalls];
  const [price, taken] = [priceOf(view, stall), takings(view, stall)];
  const asked = repricing.has(stall) ? repricing.get(stall) : price;
  return (
    <>
      <label>
        Each thing in it sells for{" "}
        <select
          aria-label="Price"
          value={asked ?? ""}
          onChange={({ currentTarget }) => game.stalls.reprice(stall, currentTarget.value || null)}
        >
          <option value="">nothing: it is closed</option>
          {catalog.kinds.map(({ id, name }) => (
            <option value={id}>one {name}</option>
          ))}
        </select>
      </label>
      {taken[0] && (
        <footer>
          <p class="inline">
            Takings: {sums(taken)} <Icon kind={taken[0].kind} /> <em>A new price collects them first.</em>
          </p>
          <button
            class="primary"
            disabled={repricing.has(stall) || game.attempts.awaited("take").length > 0}
            onClick={() => game.stalls.takeOut(stall, price)}
          >
            Collect
          </button>
        </footer>
      )}
    </>
  );
}

function Goods({ game, building: { id: stall, items } }: Part) {
  const price = priceOf(game.scene.view, stall);
  if (!price) return <em>It is closed.</em>;
  const paid = takings(game.scene.view, stall).map(({ id }) => id);
  const goods = items.filter(
    ({ id }) => !paid.includes(id) && !game.attempts.awaited("buy").some(({ item }) => item === id),
  );
  const purse = count(game.attempts.freeItems(), price);
  return (
    <>
      <p class="inline">
        Each costs one <Icon kind={price} /> {kindInfo(price).name}. <em>You have {purse}.</em>
      </p>
      {goods.length === 0 && <em>Sold out.</em>}
      <Wares
        // A new price must be agreed to anew.
        key={price}
        kinds={kindsOf(goods)}
        verb="Buy"
        again={`Pay one ${kindInfo(price).name}`}
        disabled={purse === 0}
        onPick={(kind) => game.act({ buy: { stall, item: oneOf(goods, kind), price } })}
      />
    </>
  );
}

function Growing({ game, building: { id, design, items } }: Part) {
  const { input } = designInfo(design);
  const collect = () => times(Math.min(ready, MOST_AT_ONCE), () => game.act({ harvest: { building: id } }));
  const [{ view }, carried] = [game.scene, game.attempts.freeItems()];
  const [crop, ready] = [cropOf(view, id), ripe(view, id, game.tick)];
  const seeds = kindsOf(carried).filter((kind) => kindInfo(kind).grows);
  const plant = (kind: Kind) => game.act({ plant: { garden: id, item: oneOf(carried, kind) } });
  const all = catalog.kinds.filter(({ grows }) => grows).map(({ name }) => name);
  return (
    <>
      {crop && (
        <p class="inline">
          <Icon kind={crop.kind} /> {kindInfo(crop.kind).name}:{" "}
          {ready ? `${ready} ready.` : input && !items.length ? "idle." : `the next in ${span(crop.ripe - game.tick)}.`}
          <em>
            One every {span(pace(view, id))},{" "}
            {input ? `each from one ${kindInfo(input).name}` : `up to ${limits.MAX_RIPE}`}.
          </em>
          {input && ready > 0 && (
            <button class="primary" disabled={game.attempts.awaited("harvest").length > 0} onClick={collect}>
              Collect
            </button>
          )}
        </p>
      )}
      {!designInfo(design).yields && (
        <>
          <h3>{crop ? "Plant something else" : "Plant"}</h3>
          {crop && seeds.length > 0 ? (
            <Wares kinds={seeds} verb="Plant" again={`Dig up the ${kindInfo(crop.kind).name}`} onPick={plant} />
          ) : (
            <Stacks kinds={seeds} verb="Plant" empty={`Bring one of these: ${all.join(", ")}.`} onPick={plant} />
          )}
        </>
      )}
    </>
  );
}
