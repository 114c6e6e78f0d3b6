/** Brushes that shape the ground, and on a homestead, what it can be laid with. */

import { type Brush, catalog, COLOURS, limits, type Surface } from "@driftmoor/client";
import { useState } from "preact/hooks";
import { type Props, Window } from "./parts";
import { brushPicture, surfacePicture } from "./pictures";

const BRUSHES: Brush[] = ["raise", "dig", "level", ...COLOURS];
const NAMES: Partial<Record<Brush, string>> = { raise: "Hill", dig: "Lake" };

export const brushName = (brush: Brush) => NAMES[brush] ?? brush.charAt(0).toUpperCase() + brush.slice(1);

export function Ground({ game }: Props) {
  const [size, setSize] = useState(6);
  const { homestead } = game.scene.view;
  const sculpt = (brush: Brush) => () => {
    game.open(null);
    game.sculpting = { brush, size };
  };
  const pave = (surface: Surface | null) => () => {
    game.open(null);
    game.paving = { surface, stroke: [] };
  };
  const about = !homestead
    ? "Anybody may shape common land. It can then no longer be claimed."
    : game.keeps
      ? "It is yours to shape."
      : "Only its keepers may shape it.";
  return (
    <Window game={game} title="The ground" about={about}>
      <h3>Shape it</h3>
      <div class="surfaces">
        {BRUSHES.map((brush) => (
          <button disabled={!!homestead && !game.keeps} onClick={sculpt(brush)}>
            <img src={brushPicture(brush)} alt="" />
            {brushName(brush)}
          </button>
        ))}
      </div>
      <label class="inline">
        Width of the brush
        <input
          type="range"
          min={2}
          max={limits.MAX_BRUSH}
          value={size}
          onInput={({ currentTarget }) => setSize(currentTarget.valueAsNumber)}
        />
      </label>
      <h3>Lay it{!game.keeps && ", on your homestead"}</h3>
      <div class="surfaces">
        {catalog.surfaces.map(({ id, name }) => (
          <button disabled={!game.keeps} onClick={pave(id)}>
            <img src={surfacePicture(id)} alt="" />
            {name}
          </button>
        ))}
        <button disabled={!game.keeps} onClick={pave(null)}>
          <i />
          Bare
        </button>
      </div>
    </Window>
  );
}
