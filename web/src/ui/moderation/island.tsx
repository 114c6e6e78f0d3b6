/** What players have left on any island, for a moderator to erase. */

import { type CellId, type Client, type Erasure, fromData, readPage } from "@driftmoor/client";
import { useEffect, useState } from "preact/hooks";
import { paintMural } from "../../art/mural";
import { sentence } from "../../game/names";
import { withKey } from "../../game/people";
import { Twice } from "../parts";
import { Author, useSearch, Who } from "../people";
import { legible } from "../writing";
import { Key, type TabProps } from "./parts";

/** `back` counts pages from the open one. */
async function read(client: Client, cell: CellId, back: number) {
  const { view, ledger } = await client.audit(cell);
  const page = view.pages[view.pages.length - back]?.hash ?? null;
  const entries = readPage(page ? await client.read(cell, page) : ledger.open_page);
  const mural = view.mural && (await client.read(cell, view.mural.hash).catch(() => ""));
  return { view, page, entries, picture: paintMural(fromData(mural ?? ""), 1).toDataURL() };
}

type Reading = Awaited<ReturnType<typeof read>>;

export function Island(props: TabProps) {
  const [{ game, cell, edition, inspect }, [back, turn]] = [props, useState(0)];
  const [reading, setReading] = useState<Reading | string>("Asking…");
  useEffect(() => {
    let wanted = true;
    void read(game.client, cell, back)
      .catch((error: Error) => sentence(error.message))
      .then((reading) => wanted && setReading(reading));
    return () => void (wanted = false);
  }, [cell, back, edition]);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    turn(0);
    inspect(Number(new FormData(event.currentTarget as HTMLFormElement).get("cell")));
  };
  return (
    <>
      <form onSubmit={submit}>
        <input
          name="cell"
          aria-label="Cell"
          type="number"
          required
          min={0}
          max={game.world.cells - 1}
          defaultValue={cell}
        />
        <button class="primary">See that cell</button>
        <button
          type="button"
          class="plain"
          disabled={typeof reading === "string" || back >= reading.view.pages.length}
          onClick={() => turn(back + 1)}
        >
          Older page
        </button>
        <button type="button" class="plain" disabled={back === 0} onClick={() => turn(back - 1)}>
          Newer page
        </button>
      </form>
      {typeof reading === "string" ? (
        <em>{reading}</em>
      ) : reading.view.cell === cell ? (
        <Contents {...props} {...reading} />
      ) : (
        <em>Asking…</em>
      )}
    </>
  );
}

function Contents({ game, attempt, view, page, entries, picture }: TabProps & Reading) {
  const { cell, avatars, chat, homestead, mural, painter } = view;
  const erase = (label: string, what: Erasure) => (
    <Twice label={label} again="Erase it?" onClick={() => attempt(() => game.client.erase(cell, what), "Erased.")} />
  );
  const named = [homestead?.owner, ...(homestead?.friends ?? []), ...chat, ...avatars];
  const names = new Map(named.flatMap((it) => (it?.player ? [[it.player, it.name]] : [])));
  const [listed, search] = useSearch([...names].map(([player, name]) => ({ player, name })));
  return (
    <ul>
      {search}
      {listed.map((person) => {
        const [{ player }, lines] = [person, chat.filter((it) => it.player === person.player)];
        return (
          <li key={player} class="row" aria-label={withKey(person)}>
            <div>
              <Who person={person} />{" "}
              {homestead?.owner.player === player && (
                <small>
                  of <bdi>{homestead.title}</bdi>
                </small>
              )}
              {lines.map(({ text }) => (
                <p>
                  <bdi>{text}</bdi>
                </p>
              ))}
            </div>
            {lines.length > 0 && erase("Erase chat", { chat: { player } })}
            {erase("Erase name", { name: { player } })}
          </li>
        );
      })}
      {mural && (
        <li key={mural.hash} class="row">
          <div>
            <img class="mural" src={picture} alt="The mural" /> {painter && <Key of={painter} />}
          </div>
          {erase("Erase mural", { mural: { hash: mural.hash } })}
        </li>
      )}
      {entries.toReversed().map(({ tick, by, player, data }) => (
        <li class="row">
          <div>
            <small>
              In the logbook, by <Author player={player} name={by} />
            </small>
            <p>
              <bdi>{legible(data) ?? "(not text)"}</bdi>
            </p>
          </div>
          {erase("Erase entry", { entries: { page, player, tick } })}
          {player && erase("All theirs on this page", { entries: { page, player, tick: null } })}
        </li>
      ))}
    </ul>
  );
}
