onmessage = ({ data: afterMs }: MessageEvent<number>) => setTimeout(() => postMessage(null), afterMs);
