// Generated from the Rust sources by `cargo xtask types`. Do not edit.

export type CellHealth = { cell: CellId, epoch: Epoch, coordinator: PeerId | null, voters: Array<PeerId>, learners: Array<PeerId>, };

/**
 * A cell's place in the world's grid, counted row by row.
 */
export type CellId = number;

/**
 * A coordinator's reign over one cell: the Raft term.
 */
export type Epoch = number;

export type LocalPeer = { id: PeerId, name: string, state: PeerState,
/**
 * Where its player is, if it says.
 */
cell: CellId | null, hosts: number, };

/**
 * "The cell" is the one that the visitor is in.
 */
export type Order = "kill_coordinator" | "kill_majority" | "split" | "storm" | "crowd" | "heal";

/**
 * A peer's public key.
 */
export type PeerId = string;

export type PeerState = "up" | "cut_off" | "killed";

export type Survey = {
/**
 * The visitor's is the first.
 */
peers: Array<LocalPeer>, cells: Array<CellHealth>, storm: boolean, crowd: boolean,
/**
 * What the launcher did last, in words.
 */
news: string, };
