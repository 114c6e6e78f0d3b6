/** The atlas: the machinery under the game, live. */

import { render } from "preact";
import { connect, launcher, token } from "../connect";
import { hasMovedOn, linkTo } from "../tab";
import "../style/atlas.css";
import { alarmTitle, alarmWords, gravest } from "../ui/alarms";
import { Splash } from "../ui/notices";
import { Orders, WholeWorld } from "./local";
import { Everybody } from "./overview";
import { Group, Hosting, Latency, Repairs, Uplink } from "./peer";
import { Watch } from "./watch";

const RENDER_EVERY_MS = 250;

function Atlas({ watch }: { watch: Watch }) {
  const { status, survey, client } = watch;
  if (!status || hasMovedOn) return <Splash client={client} />;
  const alarm = gravest(status.alarms);
  return (
    <main class="atlas">
      <header>
        <h1>Atlas</h1>
        <p>
          World {status.world.slice(0, 8)}, as peer {status.peer.slice(0, 8)} at {status.addr} sees it
        </p>
        {!client.connected && <b class="pill bad">Your peer is not answering. These are its last figures</b>}
        {status.disk_stalled && <b class="pill bad">The disk is full or stalled</b>}
        {alarm && (
          <b class="pill bad" title={alarmWords(alarm)}>
            {alarmTitle(alarm)} in cell {alarm.cell}
          </b>
        )}
        <a href={linkTo("/")}>Play</a>
      </header>
      {survey && <Orders watch={watch} survey={survey} />}
      <Everybody watch={watch} />
      <div class="row upper">
        <Group watch={watch} status={status} />
        {survey ? <WholeWorld survey={survey} /> : <Hosting status={status} />}
        <Repairs watch={watch} status={status} />
      </div>
      <div class="row">
        <Latency watch={watch} status={status} />
        {survey && <Hosting status={status} />}
        <Uplink watch={watch} status={status} />
      </div>
    </main>
  );
}

const watch = token ? new Watch(connect(), launcher) : null;
const show = () => render(watch ? <Atlas watch={watch} /> : <Splash client={null} />, document.getElementById("page")!);
setInterval(show, RENDER_EVERY_MS);
