/** While a peer is away, any user of the machine can listen on its port. So the token is proven, and never sent. */

import type { Socket } from "./core";

type Dial = (url: string, subprotocol: string) => Socket;

/** Where the peer at each address first said that it listens. If it has moved, whoever took its port could pass proofs along. */
const ports = new Map<string, string>();

/** Opens the address in `api.url`. Nothing is heard from the socket until the peer has proven itself. */
export function openProven(
  address: string,
  dial: Dial = (url, subprotocol) => new WebSocket(url, subprotocol),
): Socket {
  const [url = "", token = ""] = address.trim().split("?token=");
  const ours = `challenge-${hex(crypto.getRandomValues(new Uint8Array(16)))}`;
  const raw = dial(url, ours);
  const socket: Socket = {
    send: (data) => raw.send(data),
    close: () => raw.close(),
    onmessage: null,
    onclose: null,
    onerror: null,
  };
  const answer = async (json: string) => {
    const { challenge, proof } = JSON.parse(json);
    if (proof !== (await prove(token, `peer ${ours} ${challenge}`))) throw new Error("this is not the peer");
    const [port] = challenge.split("-");
    if (port !== (ports.get(url) ?? port)) throw new Error("the peer has moved");
    ports.set(url, port);
    raw.send(JSON.stringify({ proof: await prove(token, `client ${ours} ${challenge}`) }));
    raw.onmessage = (event) => socket.onmessage?.call(raw as WebSocket, event);
  };
  raw.onmessage = ({ data }) => {
    raw.onmessage = null;
    answer(data).catch(() => raw.close());
  };
  raw.onclose = (event) => socket.onclose?.call(raw as WebSocket, event);
  raw.onerror = (event) => socket.onerror?.call(raw as WebSocket, event);
  return socket;
}

async function prove(token: string, text: string): Promise<string> {
  const bytes = (text: string) => new TextEncoder().encode(text);
  const key = await crypto.subtle.importKey("raw", bytes(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return hex(new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(text))));
}

function hex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
