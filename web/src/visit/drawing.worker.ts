/** Draws keys until one has cost work. WebCrypto is several times quicker, but a page on plain HTTP has none. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { base64urlnopad } from "@scure/base";
import { hasCostWork } from "./key";

/** Calls to WebCrypto that are under way together. */
const BATCH = 64;

async function natively(): Promise<Uint8Array> {
  const draw = async () => {
    const pair = (await crypto.subtle.generateKey("Ed25519", true, ["sign"])) as CryptoKeyPair;
    return hasCostWork(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey))) ? pair : null;
  };
  for (;;) {
    const pair = (await Promise.all(Array.from({ length: BATCH }, draw))).find(Boolean);
    if (pair) return base64urlnopad.decode((await crypto.subtle.exportKey("jwk", pair.privateKey)).d!);
  }
}

function inScript(): Uint8Array {
  ed25519.Point.BASE.precompute(10, false);
  for (;;) {
    const { secretKey, publicKey } = ed25519.keygen();
    if (hasCostWork(publicKey)) return secretKey;
  }
}

void natively()
  .catch(inScript)
  .then((secret) => postMessage(secret));
