/** The game's page: `world/` draws on a canvas, and `ui/` lays elements over it. Both only read the {@link Game}. */

import type { Client } from "@driftmoor/client";
import { type ComponentChild, render } from "preact";
import { guardClicks } from "./clicks";
import { Game } from "./game/game";
import { listenToKeys } from "./game/keys";
import { sound } from "./game/sound";
import "./style/game.css";
import { Hotspots } from "./ui/hotspots";
import { Hud } from "./ui/hud";
import { raiseStage } from "./world/stage";

/** A crowd changes the scene in every frame, but nobody reads that fast. Time alone changes it too. */
const [RENDER_AT_MOST_EVERY_MS, RENDER_AT_LEAST_EVERY_MS] = [50, 250];

const element = (id: string) => document.getElementById(id)!;

/** It shows what `meanwhile` gives until there is a first scene. */
export async function play(client: Client, meanwhile: () => ComponentChild): Promise<void> {
  const splash = () => render(meanwhile(), element("page"));
  const stop = client.on("change", splash);
  splash();
  await client.until();
  stop();

  const game = new Game(client);
  let [due, rendered] = [false, 0];
  const show = () => {
    [due, rendered] = [false, performance.now()];
    document.body.classList.toggle("stale", game.scene.stale !== null);
    document.body.classList.toggle("siting", !!(game.siting || game.paving || game.sculpting));
    render(<Hud game={game} />, element("page"));
    render(<Hotspots game={game} />, element("hotspots"));
  };
  game.watch(() => {
    if (!due) setTimeout(show, rendered + RENDER_AT_MOST_EVERY_MS - performance.now());
    due = true;
  });
  setInterval(() => game.changed(), RENDER_AT_LEAST_EVERY_MS);
  addEventListener("beforeunload", (event) => game.hasUnsavedWork && event.preventDefault());
  guardClicks(element("page"));
  listenToKeys(game);
  sound.listen(game);
  await raiseStage(game, element("world"), element("overlay"));
}
