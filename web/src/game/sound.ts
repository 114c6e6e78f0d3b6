/** Every sound, made on the spot from a few sine waves. All notes are of one pentatonic scale, so no two clash. */

import { type Event, type Flat, flat, subject } from "@driftmoor/client";
import { preferences } from "../tab";
import type { Game } from "./game";

/** Semitones above middle C, played one after another. */
type Tune = number[];

const TUNES: Partial<Record<Flat<Event>["type"], Tune>> = {
  gathered: [7, 12],
  picked_up: [12],
  took: [12],
  dropped: [0],
  put: [0],
  craft_begun: [-3, -3],
  crafted: [9, 12, 16],
  built: [-12, -5, 0, 7],
  offered: [14],
  traded: [12, 16, 19, 24],
  said: [19],
  wrote: [4, 2],
  painted: [0, 4, 7],
  claimed: [0, 7, 12, 16, 19, 24],
  moved: [-5, 0],
  removed: [0, -5, -12],
  paved: [-5],
  planted: [-3, 4],
  harvested: [9, 14, 21],
  bought: [19, 24],
  used: [0, 12, 19, 28],
  gave: [-5, 2, 7, 14],
};
const [LANDING, UNDONE]: [Tune, Tune] = [
  [0, 7, 14, 16],
  [-8, -12],
];
const [NOTE_GAP_S, RING_S] = [0.075, 0.6];
/** Others are heard faintly, and in a crowd only now and then. */
const [OWN, OTHERS, OTHERS_EVERY_MS] = [0.12, 0.025, 700];

class Sound {
  private context: AudioContext | null = null;
  private othersHeard = 0;

  get on(): boolean {
    return preferences.get("sound") !== "off";
  }

  listen(game: Game): void {
    // A browser allows sound only once the player has done something.
    for (const gesture of ["pointerdown", "keydown"])
      addEventListener(gesture, () => (this.context ??= new AudioContext()));
    game.client.on("event", ({ event }) => this.hear(flat(event), game));
    game.attempts.onUndone = () => this.play(UNDONE, OWN);
    let { cell } = game.scene;
    game.client.on("view", (scene) => {
      if (scene.cell !== cell) this.play(LANDING, OWN);
      cell = scene.cell;
    });
  }

  toggle(game: Game): void {
    preferences.set("sound", this.on ? "off" : "on");
    game.changed();
  }

  private hear(event: Flat<Event>, { me, scene, moderation }: Game): void {
    const tune = TUNES[event.type];
    const speaker = event.type === "said" && scene.view.avatars[event.who];
    if (!tune || (speaker && !moderation.hears(speaker))) return;
    if (subject(event) === me || (event.type === "traded" && event.with === me)) return this.play(tune, OWN);
    if (performance.now() - this.othersHeard < OTHERS_EVERY_MS) return;
    this.othersHeard = performance.now();
    this.play(tune, OTHERS);
  }

  private play(tune: Tune, volume: number): void {
    const { context } = this;
    if (!context || !this.on || document.hidden) return;
    tune.forEach((note, index) => {
      const start = context.currentTime + index * NOTE_GAP_S;
      // A faint partial two octaves up, which dies first, makes it a struck bar and not a beep.
      for (const [overtone, share] of [
        [1, 1],
        [4, 0.25],
      ] as const) {
        const wave = new OscillatorNode(context, { frequency: 261.63 * 2 ** (note / 12) * overtone });
        const envelope = new GainNode(context, { gain: 0 });
        envelope.gain.setValueAtTime(0, start).linearRampToValueAtTime(volume * share, start + 0.005);
        envelope.gain.exponentialRampToValueAtTime(0.0001, start + RING_S * share);
        wave.connect(envelope).connect(context.destination);
        wave.start(start);
        wave.stop(start + RING_S);
      }
    });
  }
}

export const sound = new Sound();
