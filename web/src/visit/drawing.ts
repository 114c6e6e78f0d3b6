/** Making a new player's key, while they type their name. */

import { Key } from "./key";

const MOST_WORKERS = 4;

export async function drawKey(isGuarded: boolean): Promise<Key> {
  if (!isGuarded) return new Key(crypto.getRandomValues(new Uint8Array(32)));
  const start = () => new Worker(new URL("./drawing.worker.ts", import.meta.url), { type: "module" });
  const workers = Array.from({ length: Math.min(navigator.hardwareConcurrency || 2, MOST_WORKERS) }, start);
  const result = (worker: Worker) =>
    new Promise<Uint8Array>((resolve, reject) => {
      worker.onmessage = ({ data }: MessageEvent<Uint8Array>) => resolve(data);
      worker.onerror = reject;
    });
  try {
    return new Key(await Promise.any(workers.map(result)));
  } finally {
    workers.forEach((worker) => worker.terminate());
  }
}
