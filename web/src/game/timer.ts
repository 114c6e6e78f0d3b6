/** A browser runs a hidden tab's timers once a second, and after five minutes once a minute. A worker's keep their pace. */

export function evenWhileHidden(work: () => void, everyMs: number): void {
  const worker = new Worker(new URL("./timer.worker.ts", import.meta.url));
  worker.onmessage = () => {
    // One at a time, so that none pile up behind a page that is busy or frozen.
    worker.postMessage(everyMs);
    work();
  };
  // Its script comes from the peer, which may have stopped just now.
  worker.onerror = () => setInterval(work, everyMs);
  worker.postMessage(everyMs);
}
