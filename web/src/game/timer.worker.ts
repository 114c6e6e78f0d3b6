onmessage = ({ data: { afterMs, id } }: MessageEvent<{ afterMs: number; id?: number }>) =>
  setTimeout(() => postMessage(id), afterMs);
