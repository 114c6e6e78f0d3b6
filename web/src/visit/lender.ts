/** What the page does with the key when its door asks. The other end is `crates/wire/src/loan.rs`. */

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import type { Key } from "./key";

/** A door can speak for the player for this long after the page has gone, unless the player logs in again. */
const LOAN_S = 600;
const LOGIN = "driftmoor lent login";
/** All that a door may have signed: no invite, order, ban or loan, and no action, which is the lent key's to sign. */
const PURPOSES = [LOGIN, "driftmoor mail", "driftmoor moderation"];

export type Question =
  | { sign: { purpose: string; message: string } }
  | { seal: { other: string; context: string; plain: string } }
  | { open: { other: string; sealed: string } };

export function lend(key: Key, world: string, to: string): { until: number; signature: string } {
  const [until, date] = [Math.floor(Date.now() / 1000) + LOAN_S, new DataView(new ArrayBuffer(4))];
  date.setUint32(0, until, true);
  const text = concatBytes(hexToBytes(world), hexToBytes(to), new Uint8Array(date.buffer));
  return { until, signature: base64.encode(key.sign("driftmoor loan", text)) };
}

/** In base64, or null for what cannot or may not be done. A login is signed only if `allows` says so. */
export function answer(key: Key, question: Question, allows: (login: number) => boolean): string | null {
  try {
    if ("open" in question) return base64.encode(key.open(question.open.other, base64.decode(question.open.sealed)));
    if ("seal" in question) {
      const { other, context, plain } = question.seal;
      return base64.encode(key.seal(other, base64.decode(context), base64.decode(plain)));
    }
    const [purpose, message] = [question.sign.purpose, base64.decode(question.sign.message)];
    const login = () => new DataView(message.buffer, message.byteOffset, message.length).getUint32(0, true);
    const isAllowed = PURPOSES.includes(purpose) && (purpose !== LOGIN || allows(login()));
    return isAllowed ? base64.encode(key.sign(purpose, message)) : null;
  } catch {
    return null;
  }
}
