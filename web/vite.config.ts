import { defineConfig } from "vitest/config";

/** `npm run dev` serves the page with live reload, and passes `/api` on to the peer at this address. */
const peer = process.env.DRIFTMOOR_HTTP;

export default defineConfig({
  build: {
    outDir: "dist/page",
    // The page's content security policy allows no inline fonts.
    assetsInlineLimit: 0,
    chunkSizeWarningLimit: 800,
    rolldownOptions: { input: ["index.html", "atlas.html", "launcher.html"] },
  },
  server: {
    proxy: peer
      ? { "/api": { target: `http://${peer}`, ws: true, changeOrigin: true, headers: { origin: `http://${peer}` } } }
      : {},
  },
  // These are limits on hanging, not on speed: a slow machine must pass too.
  test: { testTimeout: 300_000, hookTimeout: 600_000, fileParallelism: false, expect: { poll: { timeout: 90_000 } } },
});
