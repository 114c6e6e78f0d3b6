/** The keyboard. Whatever it does not name is reached with Tab, since all that can be clicked is a button. */

import type { Direction } from "@driftmoor/client";
import { steerTab } from "../ui/focus";
import type { Game, Panel } from "./game";

export const TOOLS = [
  { key: "C", name: "craft", label: "Craft" },
  { key: "B", name: "build", label: "Build" },
  { key: "T", name: "trade", label: "Trade" },
  { key: "H", name: "home", label: "Home" },
  { key: "G", name: "ground", label: "Ground" },
  { key: "F", name: "friends", label: "Friends" },
  { key: "M", name: "map", label: "Map" },
  { key: "L", name: "logbook", label: "Logbook" },
  { key: "P", name: "mural", label: "Paint" },
] as const satisfies { key: string; name: Panel["name"]; label: string }[];

/** By place on the keyboard, so that the four stay together in any layout. */
export const HEADINGS: Record<string, Direction> = {
  ...{ KeyW: "north", KeyD: "east", KeyS: "south", KeyA: "west" },
  ...{ ArrowUp: "north", ArrowRight: "east", ArrowDown: "south", ArrowLeft: "west" },
};

/** A held key walks to a waypoint this many steps ahead, and sets the next before that one is reached. */
const STRIDE = 14;
const STRIDE_MS = 400;

export function listenToKeys(game: Game): void {
  const held = new Set<Direction>();
  let striding = 0;
  const stride = () => {
    if (game.panel) held.clear();
    const along = (more: Direction, less: Direction) => Number(held.has(more)) - Number(held.has(less));
    const [dx, dy] = [along("east", "west"), along("south", "north")];
    const reach = STRIDE / (Math.hypot(dx, dy) || 1);
    game.walk({ x: game.here.x + dx * reach, y: game.here.y + dy * reach });
    clearTimeout(striding);
    if (held.size) striding = window.setTimeout(stride, STRIDE_MS);
  };

  const paveUnderfoot = () => {
    game.paveAt(game.here);
    game.endStroke();
  };

  addEventListener("keydown", (event) => {
    const target = event.target as HTMLElement;
    if (event.key === "Escape") {
      target.blur();
      return game.open(null);
    }
    if (event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.key === "Tab") return steerTab(event);
    if (target.matches("input, textarea, select") || (event.key === "Enter" && target.matches("button, a"))) return;
    const [heading, key] = [HEADINGS[event.code], event.key.toUpperCase()];
    const tool = key === "?" ? "help" : TOOLS.find((tool) => tool.key === key)?.name;
    // Nothing is done to the island behind a window, and the arrows are left to scroll that.
    if (event.repeat || (game.panel && !tool && key !== "ENTER")) return;
    if (tool && (game.panel || !heading)) game.open(game.panel?.name === tool ? null : { name: tool });
    else if (heading && event.shiftKey) game.errands.begin({ cross: heading });
    else if (heading) held.add(heading) && stride();
    else if (key === " " && (game.paving || game.sculpting) && !target.matches("button")) paveUnderfoot();
    else if (key === "E") game.gatherNearest();
    else if (key === "Z") game.toggleOverview();
    else if (key === "I") document.querySelector<HTMLElement>(".satchel button")?.focus();
    else if (key === "ENTER" && game.siting) game.buildAt();
    else if (key === "ENTER") document.querySelector<HTMLElement>(".chat input")?.focus();
    else return;
    event.preventDefault();
  });
  addEventListener("keyup", (event) => held.delete(HEADINGS[event.code]!) && stride());
  addEventListener("blur", () => held.clear());
}
