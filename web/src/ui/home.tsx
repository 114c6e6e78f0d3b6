/** Claiming an island, and what its keepers can do with it. */

import { type Homestead, isKeeper, isWild, limits } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { islandName } from "../game/names";
import { nameOf } from "../game/people";
import { limitTo } from "./limit";
import { type Props, Twice, Window } from "./parts";
import { useSearch, Who } from "./people";
import { portrait } from "./pictures";

export function Home({ game }: Props) {
  const { cell, view, satchel } = game.scene;
  const [home, away] = [view.homestead, satchel.home !== null && satchel.home !== cell];
  if (away) void game.afar.look(satchel.home!);
  return (
    <Window
      game={game}
      title={home?.title ?? "A place of your own"}
      about={home ? `${nameOf(game.asNamedNow(home.owner))}'s homestead.` : "One island may be yours."}
    >
      {!home && !away && <Claim game={game} />}
      {home?.owner.player === game.player && (
        <p>You gather twice as fast here, and can always sail home for nothing.</p>
      )}
      {home && <Keepers game={game} home={home} />}
      {home?.owner.player === game.player && (
        <>
          <Title game={game} verb="Rename" initial={home.title} />
          <footer>
            <em>Click any building to move or remove it.</em>
            <Twice label="Abandon" again="Leave it all to anybody" onClick={() => game.act({ abandon: {} })} />
          </footer>
        </>
      )}
      {away && (
        <footer>
          <p>
            Your own homestead is <bdi>{game.afar.titleOf(satchel.home!)}</bdi>, at cell {satchel.home}. The way home
            takes no wind.
          </p>
          <button class="primary" onClick={() => game.act({ sail: { cell: satchel.home! } })}>
            Sail home
          </button>
        </footer>
      )}
    </Window>
  );
}

function Claim({ game }: Props) {
  const { cell, view } = game.scene;
  return (
    <>
      <p>
        On a homestead only you and your friends can build. Nothing crumbles, chests are locked, and the ground is yours
        to lay. You gather twice as fast. Gardens grow and stalls sell while you are away.
      </p>
      {isWild(view) ? (
        <Title game={game} verb="Claim it" initial={islandName(game.world, cell)} />
      ) : (
        <em>
          This island is not wild: {view.present > 1 ? "others are on it" : "somebody has built on it, or shaped it"}.
          Try another.
        </em>
      )}
    </>
  );
}

function Title({ game, verb, initial }: Props & { verb: string; initial: string }) {
  const [title, setTitle] = useState(initial);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    game.act({ claim: { title: title.trim() } });
  };
  return (
    <form onSubmit={submit}>
      <input
        aria-label="The island's name"
        value={title}
        onInput={({ currentTarget: input }) => (setTitle(input.value), limitTo(input, limits.MAX_NAME))}
      />
      <button class="primary" disabled={!title.trim() || title.trim() === game.scene.view.homestead?.title}>
        {verb}
      </button>
    </form>
  );
}

function Keepers({ game, home: { owner, friends } }: Props & { home: Homestead }) {
  const { view } = game.scene;
  const owns = owner.player === game.player;
  const guests = view.avatars.flatMap((it) => (owns && it && !isKeeper(view, it.player) ? [it] : []));
  const [listed, search] = useSearch(guests);
  return (
    <>
      <h3>Keepers</h3>
      <ul class="keepers">
        {search}
        {[...[owner, ...friends].map((it) => game.asNamedNow(it)), ...listed].map(({ player, name }) => (
          <li key={player} class={isKeeper(view, player) ? "" : "guest"}>
            <img src={portrait(player)} alt="" />
            <Who person={{ player, name }} />
            {owns && player !== game.player && (
              <button
                class="plain"
                onClick={() => game.act(isKeeper(view, player) ? { unshare: { player } } : { share: { player } })}
              >
                {isKeeper(view, player) ? "Stop sharing" : "Share"}
              </button>
            )}
          </li>
        ))}
      </ul>
      {owns && friends.length + guests.length === 0 && <em>Invite a friend, and you can share it with them here.</em>}
      {!game.keeps && <em>As a guest you may gather, trade, buy at stalls and write in the logbook.</em>}
    </>
  );
}
