/** The programs that `cargo xtask test` has built. */

import { existsSync } from "node:fs";
import { resolve } from "node:path";

export const ROOT = resolve(import.meta.dirname, "../..");

export function built(name: string): string {
  const path = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug", name);
  if (!existsSync(path)) throw new Error(`${path} has not been built. Run these tests with \`cargo xtask test-web\``);
  return path;
}
