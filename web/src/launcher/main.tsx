/** The launcher's page: where a player founds or joins a world, comes back to one, and quits. */

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { guardClicks } from "../clicks";
import * as api from "./api";
import { Card } from "./card";
import { NewWorld, type Way } from "./forms";
import "./launcher.css";
import { Failure, TellLateFailure } from "./parts";
import { islandPicture } from "./pictures";

const REFRESH_MS = 1500;
const ENDINGS = {
  quit: ["Fair winds", "Driftmoor has handed over and left. You can close this tab."],
  gone: ["Driftmoor", "Start Driftmoor, and it will open this page afresh."],
};

function Launcher() {
  const [worlds, setWorlds] = useState<api.World[] | null>(null);
  const [phase, setPhase] = useState<"open" | "quitting" | keyof typeof ENDINGS>("open");
  const [way, setWay] = useState<Way | null>(null);
  const [lateFailure, setLateFailure] = useState<string | null>(null);
  const refresh = () => api.list().then(setWorlds, () => setPhase((phase) => (phase === "open" ? "gone" : phase)));
  useEffect(() => {
    if (phase !== "open") return;
    const timer = setInterval(() => document.hidden || refresh(), REFRESH_MS);
    void refresh();
    return () => clearInterval(timer);
  }, [phase]);

  function quit() {
    setPhase("quitting");
    api.quit().then(
      () => setPhase("quit"),
      () => setPhase("gone"),
    );
  }

  if (phase === "quit" || phase === "gone") {
    return (
      <main class="splash">
        <h1>{ENDINGS[phase][0]}</h1>
        <p>{ENDINGS[phase][1]}</p>
      </main>
    );
  }
  if (!worlds) return null;
  return (
    <TellLateFailure.Provider value={setLateFailure}>
      <main class="launcher">
        <header>
          <div>
            <h1>Driftmoor</h1>
            <p>A world of drifting islands, hosted by nobody but its players.</p>
          </div>
          <button class="plain" disabled={phase === "quitting"} onClick={quit}>
            {phase === "quitting" ? "Saying goodbye…" : "Quit"}
          </button>
        </header>
        {lateFailure && (
          <section class="card">
            <div>
              <Failure words={lateFailure} />
            </div>
            <button class="plain" onClick={() => setLateFailure(null)}>
              Dismiss
            </button>
          </section>
        )}
        {worlds.length === 0 && <img class="welcome" src={islandPicture("", 0.8)} alt="" />}
        <ul>
          {worlds.map((world) => (
            <Card key={world.number} world={world} refresh={refresh} />
          ))}
        </ul>
        <nav>
          <button onClick={() => setWay("join")}>
            <h2>Join a world</h2>
            <small>A friend has sent you an invite.</small>
          </button>
          <button onClick={() => setWay("found")}>
            <h2>Found a world</h2>
            <small>Begin a new one, and invite your friends.</small>
          </button>
        </nav>
        <footer>
          <span>
            Closing this tab leaves your worlds running. Quit before you switch off, so that friends need not wait.
          </span>
          <button class="link" onClick={() => setWay("rehearsal")}>
            Try a backup out
          </button>
          <button class="link" onClick={() => setWay("backup")}>
            Found a world from a backup
          </button>
        </footer>
        {way && <NewWorld way={way} worlds={worlds} close={() => (setWay(null), void refresh())} />}
      </main>
    </TellLateFailure.Provider>
  );
}

addEventListener("hashchange", () => location.reload());
guardClicks(document.getElementById("page")!);
await api.enter();
render(<Launcher />, document.getElementById("page")!);
