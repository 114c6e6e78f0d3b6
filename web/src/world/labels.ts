/** Names, speech and the things that float up from an avatar. They are elements, and only ever given plain text. */

import { type Event, type Flat, offerOf, type PeerId, subject } from "@driftmoor/client";
import type { Game } from "../game/game";
import { nameOf } from "../game/people";
import { itemPicture } from "../ui/pictures";
import type { Crowd, Walker } from "./crowd";

/** In a crowd only the nearest are named, and friends, and whoever speaks or is pointed at. More could not be read. */
const [ALL_NAMED_UP_TO, NEAREST, MAX_SPEAKING, MAX_FLOATING] = [24, 8, 5, 12];
const CHOOSE_EVERY_MS = 300;
const SPEECH_MS = 6000;
/** About the size of a name, in rem. Measuring it would lay the page out in the middle of a frame. */
const NAME = { height: 1.2, letter: 0.45 };

export class Labels {
  pointedAt: Walker | undefined;
  private readonly tags = new Map<Walker, HTMLElement>();
  private readonly speech = new Map<PeerId, { text: string; until: number }>();
  private chosenAt = 0;
  private floating = 0;

  constructor(
    private readonly layer: HTMLElement,
    private readonly crowd: Crowd,
  ) {}

  note(event: Flat<Event>, game: Game): void {
    const slot = subject(event) ?? -1;
    const [player, walker] = [game.scene.view.avatars[slot]?.player, this.crowd.walkers[slot]];
    const mine = player === game.player;
    if (
      event.type === "said" &&
      player &&
      game.moderation.hears({ player }) &&
      (mine || this.speech.size < MAX_SPEAKING)
    ) {
      this.speech.set(player, { text: event.text, until: performance.now() + SPEECH_MS });
    }
    if (!walker || (!mine && (!this.tags.has(walker) || this.floating >= MAX_FLOATING))) return;
    const gained =
      event.type === "gathered" || event.type === "crafted" || event.type === "harvested"
        ? event.item
        : event.type === "traded" && event.got[0];
    if (!gained) return;
    const image = Object.assign(new Image(), { className: "floating", src: itemPicture(gained.kind), alt: "" });
    Object.assign(image.style, { left: `${walker.sprite.x}px`, top: `${walker.sprite.y}px` });
    this.layer.append(image);
    this.floating++;
    setTimeout(() => {
      image.remove();
      this.floating--;
    }, 1200);
  }

  show(game: Game, scale: number): void {
    if (performance.now() - this.chosenAt > CHOOSE_EVERY_MS) this.choose(game, scale);
    for (const [{ sprite }, tag] of this.tags) {
      tag.style.transform = sprite.destroyed
        ? "scale(0)"
        : `translate(${sprite.x}px, ${sprite.zIndex - 54 * sprite.scale.y}px)`;
    }
  }

  private choose(game: Game, scale: number): void {
    this.chosenAt = performance.now();
    for (const [player, { until }] of this.speech) if (until < this.chosenAt) this.speech.delete(player);
    const { walkers } = this.crowd;
    const present = walkers.filter((walker) => walker !== undefined);
    const far = ({ at }: Walker) => (at.x - game.here.x) ** 2 + (at.y - game.here.y) ** 2;
    const nearest = legible(present.sort((a, b) => far(a) - far(b)));
    const speaking = present.filter(({ player }) => this.speech.has(player));
    const friends = new Set(game.mail.friends.map(({ player }) => player));
    const befriended = present.filter(({ player }) => friends.has(player)).slice(0, ALL_NAMED_UP_TO);
    const named = new Set([...nearest, ...speaking, ...befriended, this.pointedAt, walkers[game.me ?? -1]]);
    for (const [walker, tag] of this.tags) if (!named.has(walker) && this.tags.delete(walker)) tag.remove();
    for (const walker of named) {
      if (!walker) continue;
      const tag = this.tags.get(walker) ?? this.tag(walker);
      const offer = offerOf(game.scene.view, walkers.indexOf(walker), game.tick);
      tag.classList.toggle("mine", walker.player === game.player);
      tag.classList.toggle("friend", friends.has(walker.player));
      tag.classList.toggle("offering", !!offer && (offer.to === null || offer.to === game.me));
      const [label, name] = [tag.querySelector("bdi")!, nameOf(walker)];
      if (label.textContent !== name) label.textContent = name;
      const [bubble, text] = [tag.querySelector("q")!, this.speech.get(walker.player)?.text ?? ""];
      if (bubble.textContent !== text) bubble.textContent = text;
    }
    stack(this.tags, parseFloat(getComputedStyle(document.documentElement).fontSize) / scale);
  }

  private tag(walker: Walker): HTMLElement {
    const make = (name: string, properties = {}) => Object.assign(document.createElement(name), properties);
    const tag = this.layer.appendChild(make("div", { className: "tag" }));
    tag.appendChild(make("div")).append(make("q"), make("bdi"));
    this.tags.set(walker, tag);
    return tag;
  }
}

/** The first of `walkers` whose names would not cover each other, once there are too many to name them all. */
function legible(walkers: Walker[]): Walker[] {
  if (walkers.length <= ALL_NAMED_UP_TO) return walkers;
  const chosen: Walker[] = [];
  for (const walker of walkers) {
    const covers = ({ at }: Walker) => Math.abs(at.x - walker.at.x) < 15 && Math.abs(at.y - walker.at.y) < 12;
    if (!chosen.some(covers) && chosen.push(walker) === NEAREST) break;
  }
  return chosen;
}

/** Lifts each name above those that it would cover. The nearest to the viewer stay where they are. */
function stack(tags: Map<Walker, HTMLElement>, rem: number): void {
  const [height, letter] = [NAME.height * rem, NAME.letter * rem];
  const walkers = [...tags.keys()].filter(({ sprite }) => !sprite.destroyed);
  const placed: { x: number; y: number; width: number }[] = [];
  for (const walker of walkers.sort((a, b) => b.sprite.zIndex - a.sprite.zIndex)) {
    const { x, zIndex } = walker.sprite;
    const box = { x, y: zIndex, width: height + letter * nameOf(walker).length };
    for (const other of placed.sort((a, b) => b.y - a.y)) {
      const covers = 2 * Math.abs(other.x - x) < other.width + box.width && Math.abs(other.y - box.y) < height;
      if (covers) box.y = other.y - height;
    }
    placed.push(box);
    tags.get(walker)!.style.setProperty("--lift", `${box.y - zIndex}px`);
  }
}
