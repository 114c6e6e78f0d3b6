/** A browser runs a hidden tab's timers once a second, and after five minutes once a minute. A worker's keep their pace. */

export function evenWhileHidden(work: () => void, everyMs: number): void {
  const worker = new Worker(new URL("./timer.worker.ts", import.meta.url));
  worker.onmessage = () => {
    // One at a time, so that none pile up behind a page that is busy or frozen.
    worker.postMessage({ afterMs: everyMs });
    work();
  };
  // Its script comes from the peer, which may have stopped just now.
  worker.onerror = () => setInterval(work, everyMs);
  worker.postMessage({ afterMs: everyMs });
}

/** Gives a `sleep`. Its worker is made now, while the peer is there to serve the script. */
export function sleeperEvenWhileHidden(): (ms: number) => Promise<void> {
  const worker = new Worker(new URL("./timer.worker.ts", import.meta.url));
  const sleepers = new Map<number, () => void>();
  let last = 0;
  worker.addEventListener("message", ({ data }: MessageEvent<number>) => sleepers.get(data)?.());
  return (afterMs) =>
    new Promise((resolve) => {
      const id = ++last;
      const wake = () => {
        sleepers.delete(id);
        resolve();
      };
      sleepers.set(id, wake);
      worker.postMessage({ afterMs, id });
      // In case the worker did not load.
      setTimeout(wake, afterMs);
    });
}
