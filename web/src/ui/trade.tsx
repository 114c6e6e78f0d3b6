/** A trade is an offer that somebody accepts. Both sides change hands in one event, or neither does. */

import {
  catalog,
  type Figure,
  type Kind,
  limits,
  type Offer,
  offerOf,
  pick,
  type Slot,
  TICKS_PER_SECOND,
} from "@driftmoor/client";
import { useRef, useState } from "preact/hooks";
import { biomeInfo } from "../game/names";
import { nameOf, withKey } from "../game/people";
import { isInFullSight } from "./focus";
import { kindsOf, type Props, Stacks, Window } from "./parts";
import { useSearch, Who } from "./people";
import { portrait } from "./pictures";

/** In a crowd, this many offers are listed at first. */
const LISTED = 30;
/** The list keeps its order for so long after an offer has gone, and for as long as the pointer is on it. */
const STEADY_MS = 4000;

interface Row {
  slot: Slot;
  figure: Figure;
  offer: Offer;
  goneAt?: number;
}

/** While a player may be aiming at a row, none moves: an offer that has gone leaves its row, and new ones come last. */
function useSteadyRows(standing: Row[]) {
  const [section, shown, now] = [useRef<HTMLElement>(null), useRef<Row[]>([]), performance.now()];
  const fresh = new Map(standing.map((row) => [row.offer.id, row]));
  const rows = shown.current.map((row) => fresh.get(row.offer.id) ?? { goneAt: now, ...row });
  for (const { offer } of rows) fresh.delete(offer.id);
  const isSteady =
    section.current?.matches(":hover") || rows.some(({ goneAt }) => goneAt !== undefined && now - goneAt < STEADY_MS);
  shown.current = isSteady ? [...rows, ...fresh.values()] : standing;
  return [shown.current, section] as const;
}

export function Trade({ game }: Props) {
  const [{ view }, [listed, list]] = [game.scene, useState(LISTED)];
  const standing = view.avatars.flatMap((figure, slot) => {
    const offer = offerOf(view, slot, game.tick);
    return figure && offer && (slot === game.me || offer.to === null || offer.to === game.me)
      ? [{ slot, figure, offer }]
      : [];
  });
  // The player's own and those made to them, and then the oldest.
  standing.sort(
    (a, b) =>
      Number(a.offer.to === null && a.slot !== game.me) - Number(b.offer.to === null && b.slot !== game.me) ||
      a.offer.id - b.offer.id,
  );
  const [all, section] = useSteadyRows(standing);
  const here = view.avatars.filter((it, slot): it is Figure => !!it && slot !== game.me);
  const [found, search] = useSearch(here, { Row: "div", listed: Infinity });
  const sought = new Set(found.map(({ player }) => player));
  const isSearching = found.length < here.length;
  const rows = all.filter(({ slot, figure }) => !isSearching || slot === game.me || sought.has(figure.player));
  return (
    <Window game={game} title="Trade" about="Both sides change hands at once, or neither does.">
      <Proposal game={game} found={found} />
      <section class="offers" ref={section}>
        <h3>Offers</h3>
        {search}
        {all.length === 0 && <em>Nobody has an offer for you just now. Make one!</em>}
        {rows.slice(0, listed).map((it) => (
          <Standing key={it.offer.id} game={game} {...it} />
        ))}
        {rows.length > listed && (
          <button class="plain" onClick={() => list(listed + LISTED)}>
            Show more
          </button>
        )}
      </section>
    </Window>
  );
}

function Proposal({ game, found }: Props & { found: Figure[] }) {
  const [[give, setGive], [want, setWant]] = [useState<Kind[]>([]), useState<Kind[]>([])];
  const { view } = game.scene;
  const free = game.attempts.freeItems();
  const given = pick(free, { kinds: give, any: 0 });
  const partner = game.panel?.name === "trade" ? game.panel.partner : undefined;
  const others = view.avatars.filter((it, slot) => it && slot !== game.me) as Figure[];
  const chosen = others.find(({ player }) => player === partner);
  const to = chosen?.player ?? null;
  const friends = new Set(game.mail.friends.map(({ player }) => player));
  const choices = (chosen && !found.includes(chosen) ? [chosen, ...found] : found).toSorted(
    (a, b) => Number(friends.has(b.player)) - Number(friends.has(a.player)),
  );
  const hasLeft = Boolean(partner) && to === null;

  const more = (kinds: Kind[], kind: Kind) => [...kinds, kind].slice(0, limits.MAX_TRADED);
  const less = (kinds: Kind[], kind: Kind) => kinds.toSpliced(kinds.lastIndexOf(kind), 1);
  const wishes = [...new Set([...biomeInfo(view.biome).resources, ...catalog.kinds.map(({ id }) => id)])];
  const offer = async () => {
    if (!(await game.act({ offer: { to, give: given!.map(({ id }) => id), want } }))) return;
    setGive([]);
    setWant([]);
  };
  return (
    <div class="proposal">
      <div class="sides">
        <section>
          <h3>You give</h3>
          <Stacks
            kinds={give}
            verb="Keep"
            empty="Choose from your satchel"
            onPick={(kind) => setGive(less(give, kind))}
          />
          <Stacks
            kinds={kindsOf(free.filter((item) => !given?.includes(item)))}
            verb="Give"
            empty="Nothing more to give."
            onPick={(kind) => setGive(more(give, kind))}
          />
        </section>
        <i>⇄</i>
        <section>
          <h3>You get</h3>
          <Stacks
            kinds={want}
            verb="Do without"
            empty="Pick. The first four grow here"
            onPick={(kind) => setWant(less(want, kind))}
          />
          <Stacks kinds={wishes} verb="Ask for" onPick={(kind) => setWant(more(want, kind))} />
        </section>
      </div>
      <footer>
        <label>
          With{" "}
          <select
            value={partner ?? ""}
            onChange={({ currentTarget }) => game.open({ name: "trade", partner: currentTarget.value })}
          >
            <option value="">anybody here</option>
            {hasLeft && <option value={partner}>somebody who has left</option>}
            {choices.map(({ player, name }) => (
              <option key={player} value={player}>
                {friends.has(player) && "★ "}
                {withKey({ player, name })}
              </option>
            ))}
          </select>
        </label>
        <button
          class="primary"
          disabled={!given || game.attempts.awaited("offer").length > 0 || hasLeft || give.length + want.length === 0}
          onClick={offer}
        >
          Make the offer
        </button>
      </footer>
    </div>
  );
}

function Standing({ game, slot, figure, offer, goneAt }: Props & Row) {
  const [mine, isGone] = [figure.player === game.player, goneAt !== undefined];
  const pending = [...game.attempts.awaited("accept"), ...game.attempts.awaited("cancel")].some(
    (it) => it.offer === offer.id,
  );
  const able = mine || pick(game.attempts.freeItems(), { kinds: offer.want, any: 0 });
  const [give, get] = mine ? [kindsOf(offer.give), offer.want] : [offer.want, kindsOf(offer.give)];
  const partner = game.scene.view.avatars[offer.to ?? -1];
  const to = !partner ? "anybody" : offer.to === game.me ? "you" : nameOf(partner);
  const terms = useRef<HTMLDListElement>(null);
  const answer = () => {
    if (mine) void game.act({ cancel: { offer: offer.id } });
    else if (isInFullSight(terms.current!)) void game.act({ accept: { from: slot, offer: offer.id } });
    else terms.current!.scrollIntoView({ block: "center" });
  };
  return (
    <article class={isGone ? "gone" : ""}>
      <img src={portrait(figure.player)} alt="" />
      <p>
        {mine ? "You" : <Who person={figure} />}
        <small>
          {isGone ? (
            "No longer offered"
          ) : (
            <>
              to <bdi>{to}</bdi> · {Math.ceil((offer.lapses - game.tick) / TICKS_PER_SECOND)} s
            </>
          )}
        </small>
      </p>
      <dl class="terms" ref={terms}>
        <dt>You give</dt>
        <dd>
          <Stacks kinds={give} empty="nothing" />
        </dd>
        <dt>You get</dt>
        <dd>
          <Stacks kinds={get} empty="nothing" />
        </dd>
      </dl>
      <button class={mine ? "plain" : "primary"} disabled={isGone || pending || !able} onClick={answer}>
        {isGone ? "Gone" : pending ? "Pending…" : mine ? "Withdraw" : get.length ? "Accept" : "Give away"}
      </button>
    </article>
  );
}
