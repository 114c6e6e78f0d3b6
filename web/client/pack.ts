/**
 * Packs the client for npm, into the directory that is given. It publishes nothing.
 *
 * In this repository the package is its TypeScript sources, and private. What is packed is JavaScript, with declarations.
 */

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

const [here, stage, destination] = [
  import.meta.dirname,
  mkdtempSync(join(tmpdir(), "client-")),
  resolve(process.argv[2]!),
];
execFileSync("npx", ["tsc", "--project", "tsconfig.pack.json", "--outDir", stage], { cwd: here, stdio: "inherit" });

// Node wants the extensions that a bundler does without.
for (const name of readdirSync(stage, { recursive: true, encoding: "utf8" }).filter((name) => /\.[jt]s$/.test(name))) {
  const path = join(stage, name);
  writeFileSync(
    path,
    readFileSync(path, "utf8")
      .replaceAll('import(".")', 'import("./index")')
      .replace(/(from |import\()"(\.[^"]*)"/g, '$1"$2.js"'),
  );
}
const manifest = JSON.parse(readFileSync(join(here, "package.json"), "utf8").replace(/src\/(\w+)\.ts/g, "$1.js"));
writeFileSync(join(stage, "package.json"), JSON.stringify({ ...manifest, private: undefined }, null, 2));
for (const file of ["README.md", "../../LICENSE", "../../CHANGELOG.md"]) {
  copyFileSync(join(here, file), join(stage, file.replace("../../", "")));
}

mkdirSync(destination, { recursive: true });
execFileSync("npm", ["pack", "--silent", "--pack-destination", destination], { cwd: stage, stdio: "inherit" });
rmSync(stage, { recursive: true });
