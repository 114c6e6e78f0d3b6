/** What players leave on an island for those who come later: its logbook and its mural. */

import { type Data, fromData, type Inscription, readPage, toData } from "@driftmoor/client";
import { useEffect, useRef, useState } from "preact/hooks";
import { MURAL_HEIGHT, MURAL_WIDTH, paintMural, PALETTE } from "../art/mural";
import { clamp } from "../art/pen";
import { HEADINGS } from "../game/keys";
import { designInfo, sentence } from "../game/names";
import { shortKey } from "../game/people";
import { type Props, Twice, useDraft, Window } from "./parts";
import { Author } from "./people";

/** The least time between two readings of the open page. */
const REREAD_MS = 250;
/** A few paragraphs in any script, and less than the rules take. */
const MAX_ENTRY_BYTES = 6000;

/** The rules take any bytes, and some players are programs. */
export function legible(data: Data): string | null {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(fromData(data));
  } catch {
    return null;
  }
}

export function Logbook({ game }: Props) {
  const { cell, view } = game.scene;
  // Sealed pages have numbers. The open one has none, since it may be sealed while it is read.
  const [[number, turn], draft] = [useState<number | null>(null), useDraft(game, "logbook", MAX_ENTRY_BYTES)];
  const [page, setPage] = useState<Inscription[] | string>("Turning the pages…");
  useEffect(() => {
    let wanted = true;
    const sealed = number !== null && view.pages[number];
    const read = async () =>
      sealed ? await game.client.read(cell, sealed.hash) : (await game.client.audit(cell)).ledger.open_page;
    const keepUp = async () => {
      for (let shown: number | null = null; wanted; await new Promise((resolve) => setTimeout(resolve, REREAD_MS))) {
        const latest = sealed ? 0 : game.writings;
        if (shown === latest) continue;
        const page = await read().then(readPage, (error: Error) => sentence(error.message));
        if (wanted) setPage(page);
        shown = typeof page === "string" ? null : latest;
      }
    };
    void keepUp();
    return () => void (wanted = false);
  }, [number, view.pages[number ?? -1]?.hash]);
  const place = number ?? view.pages.length;

  const write = draft.submit((text) => game.act({ write: { data: toData(text) } }));
  const entry = ({ by, player, on, data }: Inscription) => {
    const design = view.buildings.find(({ id }) => id === on)?.design;
    return (
      <li>
        <p>{legible(data) ?? <em>In a script that you cannot read.</em>}</p>
        <small>
          <Author player={player} name={by} />
          {on !== null && `, carved on ${design ? `the ${designInfo(design).name}` : "something that has crumbled"}`}
        </small>
      </li>
    );
  };
  return (
    <Window game={game} title="Logbook" about="What is written here stays with the island.">
      <ol>
        {typeof page === "string" ? (
          <em>{page}</em>
        ) : page.length ? (
          page.filter(game.moderation.hears).map(entry).reverse()
        ) : (
          <em>This page is blank. Be the first.</em>
        )}
      </ol>
      <form onSubmit={write}>
        <input aria-label="Your entry" placeholder="Write something for those who come later" {...draft.input} />
        <button class="primary" disabled={draft.isBlank}>
          Write
        </button>
        <button type="button" class="plain" disabled={place === 0} onClick={() => turn(place - 1)}>
          Older
        </button>
        <button
          type="button"
          class="plain"
          disabled={number === null}
          onClick={() => turn(place + 1 < view.pages.length ? place + 1 : null)}
        >
          Newer
        </button>
      </form>
    </Window>
  );
}

export function Mural({ game }: Props) {
  const [{ sketches }, { cell }] = [game, game.scene];
  const [[colour, dip], brush, [, redraw]] = [useState(4), useRef({ x: 0, y: 0 }), useState({})];
  const sketch = (pixels: Uint8Array | null) => {
    if (pixels) sketches.set(cell, pixels);
    else sketches.delete(cell);
    redraw({});
  };
  const blank = () => new Uint8Array(MURAL_WIDTH * MURAL_HEIGHT);
  const current = () => {
    const pixels = blank();
    pixels.set(sketches.get(cell) ?? fromData(game.scene.mural).subarray(0, pixels.length));
    return pixels;
  };
  const moveTo = (x: number, y: number, dab: boolean, isNewStroke = false) => {
    const to = { x: clamp(Math.floor(x), 0, MURAL_WIDTH - 1), y: clamp(Math.floor(y), 0, MURAL_HEIGHT - 1) };
    const from = isNewStroke ? to : brush.current;
    brush.current = to;
    if (!dab) return redraw({});
    // A quick hand skips pixels between one event and the next.
    const [painted, steps] = [current(), Math.max(1, Math.abs(to.x - from.x), Math.abs(to.y - from.y))];
    for (let step = 1; step <= steps; step++) {
      const along = (axis: "x" | "y") => Math.round(from[axis] + ((to[axis] - from[axis]) * step) / steps);
      painted[along("y") * MURAL_WIDTH + along("x")] = colour;
    }
    sketch(painted);
  };
  const point = ({ currentTarget, offsetX, offsetY, buttons, type, isPrimary }: PointerEvent) => {
    if (!isPrimary) return;
    const { clientWidth, clientHeight } = currentTarget as HTMLElement;
    const [x, y] = [(offsetX / clientWidth) * MURAL_WIDTH, (offsetY / clientHeight) * MURAL_HEIGHT];
    moveTo(x, y, buttons === 1, type !== "pointermove");
  };
  const steer = (event: KeyboardEvent) => {
    const heading = HEADINGS[event.code];
    if (!heading && event.key !== " ") return;
    const along = (more: string, less: string) => Number(heading === more) - Number(heading === less);
    const { x, y } = brush.current;
    moveTo(x + along("east", "west"), y + along("south", "north"), !heading || event.shiftKey);
    event.preventDefault();
  };
  const hang = async () => {
    const pixels = sketches.get(cell)!;
    const saved = await game.act({ paint: { data: toData(pixels) } });
    // What was painted meanwhile is not in it.
    if (!saved || sketches.get(cell) !== pixels) return;
    sketch(null);
    if (game.panel?.name === "mural" && game.scene.cell === cell) game.open(null);
  };
  const style = {
    backgroundImage: `url(${paintMural(current(), 1).toDataURL()})`,
    "--x": brush.current.x,
    "--y": brush.current.y,
    "--across": MURAL_WIDTH,
  };
  const { painter, homestead } = game.scene.view;
  return (
    <Window
      game={game}
      title="The island's mural"
      about={`${painter ? `Painted by ${shortKey(painter)}. ` : ""}${homestead ? "Its keepers" : "Anybody"} may paint over it.`}
    >
      <div
        class="easel"
        data-steered
        role="img"
        aria-label="Mural: arrow keys move, Space paints"
        tabIndex={0}
        style={style}
        onPointerDown={point}
        onPointerEnter={point}
        onPointerMove={point}
        onKeyDown={steer}
      />
      <aside>
        <div class="palette">
          {PALETTE.map((background, index) => (
            <button
              style={{ background }}
              aria-label={`Colour ${index + 1}`}
              aria-pressed={index === colour}
              onClick={() => dip(index)}
            />
          ))}
        </div>
        <button class="plain" onClick={() => sketch(blank().fill(colour))}>
          Fill
        </button>
        <button class="primary" disabled={!sketches.has(cell)} onClick={hang}>
          Hang it up
        </button>
        <Twice
          label="Discard"
          again="All that you painted?"
          disabled={!sketches.has(cell)}
          onClick={() => sketch(null)}
        />
      </aside>
    </Window>
  );
}
