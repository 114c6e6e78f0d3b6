import { readFileSync } from "node:fs";
import { transformWithOxc } from "vite";
import { defineConfig, type Plugin } from "vitest/config";

/** `npm run dev` serves the page with live reload, and passes `/api` on to the peer at this address. */
const peer = process.env.DRIFTMOOR_HTTP;

/** Pixi would fetch parts of itself only once there is a scene, and by then another user may have held the port. */
const preloadAll: Plugin = {
  name: "preload-all",
  transformIndexHtml: (html, { path, bundle = {} }) =>
    Object.values(["/index.html", "/visit.html"].includes(path) ? bundle : {})
      .filter((file) => file.type === "chunk" && !file.isEntry && !html.includes(file.fileName))
      .map(({ fileName }) => ({
        tag: "link",
        injectTo: "head",
        attrs: { rel: "modulepreload", href: `/${fileName}` },
      })),
};

/** A service worker must keep its name, and lie at the top. */
const visitWorker: Plugin = {
  name: "visit-worker",
  enforce: "post",
  async generateBundle(_, bundle) {
    const files = Object.keys(bundle).flatMap((name) => (name.startsWith("assets/") ? `/${name}` : []));
    const path = `${import.meta.dirname}/src/visit/offline.ts`;
    const { code } = await transformWithOxc(readFileSync(path, "utf8"), path);
    const source = `const FILES = ${JSON.stringify(files)};\n${code}`;
    this.emitFile({ type: "asset", fileName: "visit-worker.js", source });
  },
};

export default defineConfig({
  plugins: [preloadAll, visitWorker],
  build: {
    outDir: "dist/page",
    // The page's content security policy allows no inline fonts.
    assetsInlineLimit: 0,
    chunkSizeWarningLimit: 800,
    rolldownOptions: { input: ["index.html", "atlas.html", "launcher.html", "visit.html"] },
  },
  server: {
    proxy: peer
      ? { "/api": { target: `http://${peer}`, ws: true, changeOrigin: true, headers: { origin: `http://${peer}` } } }
      : {},
  },
  // These are limits on hanging, not on speed: a slow machine must pass too.
  test: { testTimeout: 300_000, hookTimeout: 600_000, fileParallelism: false, expect: { poll: { timeout: 90_000 } } },
});
