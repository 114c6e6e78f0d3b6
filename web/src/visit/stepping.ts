/**
 * Ed25519 keys as `crates/wire/src/signing_key.rs` has them, which says why a page *steps* to its key.
 * The library signs only from a seed, so the last lines of RFC 8032 are here.
 */

import { normalizeZ } from "@noble/curves/abstract/curve.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

const { Point } = ed25519;
const STEPPED = utf8ToBytes("stepped:");
export const SEED = 20;
const STEPS_AT = STEPPED.length + SEED;
/** Points that share one inversion. */
const BATCH = 256;

const modulo = (bytes: Uint8Array) => Point.Fn.create(bytesToNumberLE(bytes));

/** Whether a guarded world admits it. One key in 65,536 will do. */
export function hasCostWork(publicKey: Uint8Array): boolean {
  const hash = blake3(publicKey);
  return hash[30] === 0 && hash[31] === 0;
}

export class SigningKey {
  /** Clamped, as X25519 takes it too. */
  readonly scalar: Uint8Array;
  readonly publicKey: Uint8Array;
  private readonly prefix: Uint8Array;

  constructor(secret: Uint8Array) {
    const expanded = sha512(secret);
    [this.scalar, this.prefix] = [expanded.slice(0, 32), expanded.slice(32)];
    if (STEPPED.every((byte, at) => secret[at] === byte)) {
      this.scalar = sha512(secret.slice(0, STEPS_AT)).slice(0, 32);
      const view = new DataView(this.scalar.buffer);
      view.setBigUint64(1, view.getBigUint64(1, true) + bytesToNumberLE(secret.slice(STEPS_AT)), true);
    }
    this.scalar[0]! &= 248;
    this.scalar[31] = (this.scalar[31]! & 127) | 64;
    this.publicKey = Point.BASE.multiply(modulo(this.scalar)).toBytes();
  }

  sign(message: Uint8Array): Uint8Array {
    const nonce = modulo(sha512(concatBytes(this.prefix, message)));
    const commitment = Point.BASE.multiply(nonce).toBytes();
    const challenge = modulo(sha512(concatBytes(commitment, this.publicKey, message)));
    return concatBytes(commitment, numberToBytesLE(Point.Fn.create(nonce + challenge * modulo(this.scalar)), 32));
  }
}

/** The first secret with this seed whose key has cost work. */
export function stepToWork(seed: Uint8Array): Uint8Array {
  const secretAt = (steps: number) => concatBytes(STEPPED, seed, numberToBytesLE(steps, 4));
  const step = Point.BASE.multiply(256n);
  let next = Point.fromBytes(new SigningKey(secretAt(0)).publicKey);
  for (let steps = 0; ; steps += BATCH) {
    const points = [];
    for (; points.length < BATCH; next = next.add(step)) points.push(next);
    const found = normalizeZ(Point, points).findIndex((point) => hasCostWork(point.toBytes()));
    if (found >= 0 && hasCostWork(new SigningKey(secretAt(steps + found)).publicKey)) return secretAt(steps + found);
  }
}
