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
  ripe,
} from "@driftmoor/client";
import { designInfo, kindInfo, span } from "../game/names";
import { Icon, kindsOf, type Props, Stacks, Twice, Window } from "./parts";

type Part = Props & { building: Built };

const oneOf = (items: Item[], kind: Kind) => items.find((item) => item.kind === kind)!.id;

export function Building({ game }: Props) {
  const { view } = game.scene;
  const building = view.buildings.find(({ id }) => game.panel?.name === "building" && id === game.panel.id);
  if (!building) return null;
  const { name, about, holds, sells, every } = designInfo(building.design);
  const locked = view.homestead && !game.keeps;
  const move = () => {
    game.open(null);
    game.siting = { design: building.design, inscription: "", moving: building.id };
  };
  const remove = async () => (await game.act({ remove: { building: building.id } })) && game.open(null);
  return (
    <Window game={game} title={name} about={locked && sells ? `${view.homestead!.owner.name}'s.` : about}>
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
          <Twice label="Remove" again="Remove it for good" onClick={remove} />
        </footer>
      )}
    </Window>
  );
}

function Contents({ game, building: { id: chest, design, items } }: Part) {
  const carried = game.attempts.freeItems();
  const inside = items.filter(({ id }) => !game.attempts.awaited("take").some(({ item }) => item === id));
  return (
    <div class="sides">
      <section>
        <h3>Your satchel</h3>
        <Stacks
          kinds={kindsOf(carried)}
          verb="Put"
          empty="You carry nothing."
          onPick={(kind) => game.act({ put: { chest, item: oneOf(carried, kind) } })}
        />
      </section>
      <i>⇄</i>
      <section>
        <h3>
          Inside, {items.length} of {designInfo(design).holds}
        </h3>
        <Stacks
          kinds={kindsOf(inside)}
          verb="Take"
          empty="Click a thing to put it in."
          onPick={(kind) => game.act({ take: { chest, item: oneOf(inside, kind) } })}
        />
      </section>
    </div>
  );
}

function Pricing({ game, building: { id: stall } }: Part) {
  const price = priceOf(game.scene.view, stall);
  return (
    <label>
      Each thing in it sells for{" "}
      <select
        aria-label="Price"
        value={(game.attempts.awaited("price").at(-1) ?? { price }).price ?? ""}
        onChange={({ currentTarget }) => game.act({ price: { stall, price: currentTarget.value || null } })}
      >
        <option value="">nothing: it is closed</option>
        {catalog.kinds.map(({ id, name }) => (
          <option value={id}>one {name}</option>
        ))}
      </select>
    </label>
  );
}

function Goods({ game, building: { id: stall, items } }: Part) {
  const price = priceOf(game.scene.view, stall);
  if (!price) return <em>It is closed.</em>;
  const goods = items.filter(
    ({ id, kind }) => kind !== price && !game.attempts.awaited("buy").some(({ item }) => item === id),
  );
  return (
    <>
      <Stacks
        kinds={kindsOf(goods)}
        verb="Buy"
        empty="Sold out."
        onPick={(kind) => game.act({ buy: { stall, item: oneOf(goods, kind), price } })}
      />
      <p class="inline">
        Each costs one <Icon kind={price} /> {kindInfo(price).name}.{" "}
        <em>You have {count(game.attempts.freeItems(), price)}.</em>
      </p>
    </>
  );
}

function Growing({ game, building: { id, design } }: Part) {
  const [{ view }, carried] = [game.scene, game.attempts.freeItems()];
  const [crop, ready] = [cropOf(view, id), ripe(view, id, game.tick)];
  const seeds = kindsOf(carried).filter((kind) => kindInfo(kind).grows);
  const all = catalog.kinds.filter(({ grows }) => grows).map(({ name }) => name);
  return (
    <>
      {crop && (
        <p class="inline">
          <Icon kind={crop.kind} /> {kindInfo(crop.kind).name}:{" "}
          {ready ? `${ready} ready.` : `the next in ${span(crop.ripe - game.tick)}.`}
          <em>
            One every {span(pace(view, id))}, up to {limits.MAX_RIPE}.
          </em>
        </p>
      )}
      {!designInfo(design).yields && (
        <>
          <h3>{crop ? "Plant something else" : "Plant"}</h3>
          <Stacks
            kinds={seeds}
            verb="Plant"
            empty={`Bring one of these: ${all.join(", ")}.`}
            onPick={(kind) => game.act({ plant: { garden: id, item: oneOf(carried, kind) } })}
          />
        </>
      )}
    </>
  );
}
