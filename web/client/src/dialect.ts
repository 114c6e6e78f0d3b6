/** The protocol with one game's types in it. They are the JSON of the Rust `Dialect` of that name. */

import type * as Api from "./generated/types";

/** What a scene has in every game. */
export type SceneHead = Pick<Api.Scene, "cell" | "epoch" | "version" | "tick" | "stale" | "last_action">;

export interface Dialect {
  Action: unknown;
  Event: unknown;
  Breach: unknown;
  Scene: SceneHead;
  Audit: unknown;
}

export interface Driftmoor extends Dialect {
  Action: Api.Action;
  Event: Api.Event;
  Breach: Api.Breach;
  Scene: Api.Scene;
  Audit: Api.Audit;
}

export type CommittedIn<D extends Dialect> = Omit<Api.Committed, "event"> & { event: D["Event"] };

/** A client refuses an action that is too long to send by itself. */
export type BreachIn<D extends Dialect> = D["Breach"] | "too_long";

export type OutcomeIn<D extends Dialect> =
  Exclude<Api.Outcome, { against_rules: unknown }> | { against_rules: { why: BreachIn<D> } };

interface Fields<D extends Dialect> {
  scene: D["Scene"];
  action: D["Action"];
  audit: D["Audit"];
  events: CommittedIn<D>[];
  outcome: OutcomeIn<D>;
  breach: BreachIn<D> | null;
}

/** A request or a reply, with the game's own fields put in. */
export type Spoken<Message, D extends Dialect> = Message extends unknown
  ? { [Name in keyof Message]: Name extends keyof Fields<D> ? Fields<D>[Name] : Message[Name] }
  : never;

/** All that a client must know of a game. */
export interface Follower<D extends Dialect> {
  /** Changes the scene in place as the event says. The scene's version is seen to afterwards. */
  apply(scene: D["Scene"], player: Api.PeerId, event: CommittedIn<D>): void;
  /** A scene has replaced the last one. */
  adopt?(scene: D["Scene"]): void;
}
