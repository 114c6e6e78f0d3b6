/** All that lies over the world. */

import { festivalAt, offerOf } from "@driftmoor/client";
import { CHAPTERS, isMet } from "../game/goals";
import { TOOLS } from "../game/keys";
import { biomeInfo, hourName, span } from "../game/names";
import { nameOf, shortKey } from "../game/people";
import { sound } from "../game/sound";
import { isRehearsal, linkTo } from "../tab";
import { Building } from "./building";
import { Chat } from "./chat";
import { Friends } from "./friends";
import { Ground } from "./ground";
import { Help, Name } from "./help";
import { Invitations } from "./invitations";
import { Home } from "./home";
import { Build, Craft } from "./making";
import { WorldMap } from "./map";
import { Moderation } from "./moderation";
import { Banner, IS_VISITING, Outcomes } from "./notices";
import type { Props } from "./parts";
import { designPicture, itemPicture } from "./pictures";
import { Satchel } from "./satchel";
import { Trade } from "./trade";
import { Ways } from "./ways";
import { Logbook, Mural } from "./writing";

const WINDOWS = {
  craft: Craft,
  build: Build,
  trade: Trade,
  building: Building,
  home: Home,
  ground: Ground,
  friends: Friends,
  map: WorldMap,
  logbook: Logbook,
  mural: Mural,
  help: Help,
  invitations: Invitations,
  moderation: Moderation,
  name: Name,
};
const TOOL_ICONS = {
  craft: "gear",
  build: "brick",
  trade: "amber",
  ground: "spade",
  friends: "letter",
  map: "compass",
  logbook: "lantern",
  mural: "kite",
};

export function Hud({ game }: Props) {
  const Open = game.panel && WINDOWS[game.panel.name];
  return (
    <>
      <div class="top-left">
        <Place game={game} />
        <Goals game={game} />
      </div>
      <Ways game={game} />
      <Banner game={game} />
      <nav class="top-right">
        {!IS_VISITING && (
          <a class="glass wide" href={linkTo("/atlas")} target="_blank">
            Atlas
          </a>
        )}
        <button
          class="glass"
          aria-label="Overview"
          title="The whole island (Z)"
          aria-pressed={game.overview}
          onClick={() => game.toggleOverview()}
        >
          {game.overview ? "+" : "−"}
        </button>
        <button class="glass sound" aria-label="Sound" aria-pressed={sound.on} onClick={() => sound.toggle(game)}>
          ♪
        </button>
        <button class="glass" onClick={() => game.open({ name: "help" })}>
          Help{!IS_VISITING && <span class="wide"> &amp; invite</span>}
        </button>
      </nav>
      <Chat game={game} />
      <Satchel game={game} />
      <Tools game={game} />
      {Open && <Open game={game} />}
      <Outcomes game={game} />
    </>
  );
}

function Place({ game }: Props) {
  const { cell, view } = game.scene;
  const [festival, { missing }] = [festivalAt(view, game.tick), game.ground];
  return (
    <header class="place" data-cell={cell}>
      <h1>{game.afar.titleOf(cell)}</h1>
      <p>
        {view.homestead ? `${nameOf(game.asNamedNow(view.homestead.owner))}'s` : biomeInfo(view.biome).name} · cell{" "}
        {cell} · {view.present} here · {hourName(game.tick)}
      </p>
      {isRehearsal() && <p class="rehearsal">Rehearsal: a copy of a backup. Nothing here reaches the real world.</p>}
      {festival && (
        <p class="festival">
          <bdi>{festival.host}</bdi>'s festival{festival.player && ` (${shortKey(festival.player)})`}, for{" "}
          {span(festival.ends - game.tick)}: in company, all work goes twice as fast
        </p>
      )}
      {missing > 0 && (
        <p class="arriving">
          The ground is still arriving: {view.terrain.length - missing} of {view.terrain.length}
        </p>
      )}
    </header>
  );
}

function Goals({ game }: Props) {
  const next = game.goal;
  const chapter = CHAPTERS.find(({ goals }) => goals.includes(next!));
  if (!chapter) {
    return (
      <section class="goals glass" aria-label="Goals">
        <h2>The World Tree</h2>
        <p>
          Plant one at home, and feed it from every biome. You gather twice as fast on your own land, and so do your
          friends on theirs: trade.
        </p>
      </section>
    );
  }
  return (
    <section class="goals glass" aria-label="Goals">
      <h2>{chapter.title}</h2>
      <ol>
        {chapter.goals.map((goal) => (
          <li class={isMet(goal, game.scene.satchel) ? "met" : goal === next ? "next" : ""}>
            {goal.title}
            {goal === next && <p>{goal.hint}</p>}
          </li>
        ))}
      </ol>
    </section>
  );
}

function Tools({ game }: Props) {
  const { view } = game.scene;
  const offers = view.avatars.filter(
    (_, slot) => game.me !== null && offerOf(view, slot, game.tick)?.to === game.me,
  ).length;
  const letters = game.mail.friends.reduce((sum, friend) => sum + game.mail.unread(friend), 0);
  return (
    <nav class="tools glass">
      {TOOLS.map(({ key, name, label }) => (
        <button
          class={game.goal?.tool === name && !game.panel ? "wanted" : ""}
          aria-label={label}
          aria-pressed={game.panel?.name === name}
          onClick={() => game.open(game.panel?.name === name ? null : { name })}
        >
          <img src={name === "home" ? designPicture("cottage") : itemPicture(TOOL_ICONS[name])} alt="" />
          {label}
          <kbd>{key}</kbd>
          {name === "trade" && offers > 0 && <b title="Offers made to you">{offers}</b>}
          {name === "friends" && letters > 0 && <b title="Unread letters">{letters}</b>}
        </button>
      ))}
    </nav>
  );
}
