/**
 * Play Driftmoor from TypeScript, through your own peer.
 *
 * A {@link Client} keeps a scene current, numbers actions, and rides out restarts of the peer. This entry point is for
 * browsers. In Node, `@driftmoor/client/node` has all of it too, and finds a peer from its data folder.
 *
 * For another game on the platform, give a {@link CoreClient} a {@link CoreSight} that knows its events.
 */

export * from "./catalog";
export { Client, explain, type Options, type Posted } from "./client";
export { type ActOptions, CoreClient, type CoreOptions, drawNonce, isSaved, type PostedIn, type Socket } from "./core";
export { CoreSight } from "./core-sight";
export type * from "./dialect";
export * from "./generated/rules";
export type * from "./generated/types";
export * from "./grid";
export * from "./homestead";
export * from "./island";
export * from "./labour";
export * from "./logbook";
export { openProven } from "./proof";
export * from "./satchel";
export * from "./shore";
export { Sight } from "./sight";
export * from "./terrain";
export * from "./view";
export * from "./works";
