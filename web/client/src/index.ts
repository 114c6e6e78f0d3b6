/**
 * Play Driftmoor from TypeScript, through your own peer.
 *
 * A {@link Client} keeps a scene current, numbers actions, and rides out restarts of the peer. This entry point is for
 * browsers. In Node, `@driftmoor/client/node` has all of it too, and finds a peer from its data folder.
 */

export * from "./catalog";
export { type ActOptions, Client, drawNonce, explain, isSaved, type Options, type Posted, type Socket } from "./client";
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
