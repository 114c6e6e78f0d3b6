/** The way to each neighbour, at the edge of the screen, with what can be seen of it. */

import { biomeOf, DIRECTIONS, neighbour } from "@driftmoor/client";
import { biomeInfo } from "../game/names";
import { Icon, type Props } from "./parts";

const ARROWS = { north: "↑", east: "→", south: "↓", west: "←" };

export function Ways({ game }: Props) {
  const { world, scene, errands } = game;
  return (
    <nav aria-label="Neighbours">
      {DIRECTIONS.map((cross) => {
        const other = neighbour(world, scene.cell, cross);
        if (other === null) return null;
        const seen = game.afar.of(other);
        return (
          <button
            key={cross}
            class={`way glass ${cross} ${game.goal?.feat === "departed" ? "wanted" : ""}`}
            aria-label={`Cross ${cross}`}
            aria-pressed={!!errands.current && "cross" in errands.current && errands.current.cross === cross}
            onClick={() => errands.begin({ cross })}
          >
            <span>
              {ARROWS[cross]} <bdi>{game.afar.titleOf(other)}</bdi>
            </span>
            <small>
              {game.afar.isFestive(other)
                ? [<Icon kind="fireworks" />, "Festival"]
                : biomeInfo(biomeOf(world, other)).name}
              {!!seen?.view.present && <b> · {seen.view.present} there</b>}
            </small>
          </button>
        );
      })}
    </nav>
  );
}
