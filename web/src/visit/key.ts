/** The player's lasting key, which never leaves the browser. `crates/wire` has the same formats. */

import { hsalsa, xsalsa20poly1305 } from "@noble/ciphers/salsa.js";
import { u32, u8 } from "@noble/ciphers/utils.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base32nopad } from "@scure/base";
import { hasCostWork, SigningKey } from "./stepping";

const PREFIX = "DRIFTMOOR-SECRET-KEY-";
const [SECRET, CHECKSUM, NONCE] = [32, 3, 24];
/** The secret and its checksum, in base 32. */
const DIGITS = 56;

export class Key {
  /** The public half, in hex. */
  readonly player: string;
  private readonly signer: SigningKey;

  constructor(private readonly secret: Uint8Array) {
    this.signer = new SigningKey(secret);
    this.player = bytesToHex(this.signer.publicKey);
  }

  /** From whatever was pasted. It throws an error that a player can read. */
  static read(text: string): Key {
    const squeeze = (it: string) => it.toUpperCase().replace(/[^A-Z0-9]/g, "");
    const found = squeeze(text).split(squeeze(PREFIX)).slice(1);
    if (found.length === 0) throw new Error(`This is not a key: one starts with ${PREFIX}`);
    const whole = [...new Set(found.map((it) => it.slice(0, DIGITS)))].flatMap((digits) => secretIn(digits) ?? []);
    if (whole.length > 1) throw new Error("This holds more than one key. Give only the one that you mean.");
    if (!whole[0]) throw new Error("This key is damaged or cut short. Copy the whole of it again.");
    return new Key(whole[0]);
  }

  /** As `driftmoor` reads it too. */
  get text(): string {
    return PREFIX + base32nopad.encode(concatBytes(this.secret, blake3(this.secret).slice(0, CHECKSUM)));
  }

  get hasCostWork(): boolean {
    return hasCostWork(this.signer.publicKey);
  }

  sign(purpose: string, message: Uint8Array): Uint8Array {
    return this.signer.sign(blake3(concatBytes(utf8ToBytes(purpose), Uint8Array.of(0), message)));
  }

  seal(other: string, context: Uint8Array, plain: Uint8Array): Uint8Array {
    const key = blake3(concatBytes(this.secret, hexToBytes(other)), { context: utf8ToBytes("driftmoor seal nonce") });
    const nonce = blake3(concatBytes(counted(context), counted(plain)), { key }).slice(0, NONCE);
    return concatBytes(nonce, xsalsa20poly1305(this.sharedWith(other), nonce).encrypt(plain));
  }

  /** It throws if that was altered, or sealed between others. */
  open(other: string, sealed: Uint8Array): Uint8Array {
    return xsalsa20poly1305(this.sharedWith(other), sealed.slice(0, NONCE)).decrypt(sealed.slice(NONCE));
  }

  private readonly shared = new Map<string, Uint8Array>();

  /** NaCl's `crypto_box_beforenm`. */
  private sharedWith(other: string): Uint8Array {
    if (!this.shared.has(other)) {
      const { toMontgomery } = ed25519.utils;
      const [point, key] = [
        x25519.getSharedSecret(this.signer.scalar, toMontgomery(hexToBytes(other))),
        new Uint32Array(8),
      ];
      hsalsa(u32(utf8ToBytes("expand 32-byte k")), u32(point), new Uint32Array(4), key);
      this.shared.set(other, u8(key));
    }
    return this.shared.get(other)!;
  }
}

function secretIn(digits: string): Uint8Array | null {
  if (!new RegExp(`^[A-Z2-7]{${DIGITS}}$`).test(digits)) return null;
  const bytes = base32nopad.decode(digits);
  const [secret, checksum] = [bytes.slice(0, SECRET), bytes.slice(SECRET)];
  return blake3(secret).slice(0, CHECKSUM).join() === checksum.join() ? secret : null;
}

/** Behind their length, as postcard writes it. */
function counted(bytes: Uint8Array): Uint8Array {
  const length = [];
  let rest = bytes.length;
  for (; rest >= 0x80; rest >>>= 7) length.push((rest & 0x7f) | 0x80);
  return concatBytes(Uint8Array.of(...length, rest), bytes);
}
