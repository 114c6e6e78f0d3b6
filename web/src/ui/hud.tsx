/** All that lies over the world. */

import { offerOf } from "@driftmoor/client";
import { CHAPTERS } from "../game/goals";
import { TOOLS } from "../game/keys";
import { biomeInfo, islandName } from "../game/names";
import { sound } from "../game/sound";
import { Building } from "./building";
import { Chat } from "./chat";
import { Help, Name } from "./help";
import { Invitations } from "./invitations";
import { Home } from "./home";
import { Build, Craft } from "./making";
import { WorldMap } from "./map";
import { Banner, Outcomes } from "./notices";
import type { Props } from "./parts";
import { designPicture, itemPicture } from "./pictures";
import { Satchel } from "./satchel";
import { Trade } from "./trade";
import { Logbook, Mural } from "./writing";

const WINDOWS = {
  craft: Craft,
  build: Build,
  trade: Trade,
  building: Building,
  home: Home,
  map: WorldMap,
  logbook: Logbook,
  mural: Mural,
  help: Help,
  invitations: Invitations,
  name: Name,
};
const TOOL_ICONS = {
  craft: "gear",
  build: "brick",
  trade: "amber",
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
      <Banner game={game} />
      <nav class="top-right">
        <a class="glass wide" href="/atlas" target="atlas">
          Atlas
        </a>
        <button class="glass sound" aria-label="Sound" aria-pressed={sound.on} onClick={() => sound.toggle(game)}>
          ♪
        </button>
        <button class="glass" onClick={() => game.open({ name: "help" })}>
          Help<span class="wide"> &amp; invite</span>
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
  return (
    <header class="place" data-cell={cell}>
      <h1>{view.homestead?.title ?? islandName(game.world, cell)}</h1>
      <p>
        {view.homestead ? `${view.homestead.owner.name}'s` : biomeInfo(view.biome).name} · cell {cell} · {view.present}{" "}
        here
      </p>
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
        <p>It takes more than one homestead can yield at once. Trade with friends, and light the Great Beacon.</p>
      </section>
    );
  }
  return (
    <section class="goals glass" aria-label="Goals">
      <h2>{chapter.title}</h2>
      <ol>
        {chapter.goals.map((goal) => (
          <li class={game.scene.satchel.feats.includes(goal.feat) ? "met" : goal === next ? "next" : ""}>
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
        </button>
      ))}
    </nav>
  );
}
