// Copies the modules that package-lock.json pins into assets/vendor, so that the binary builds with Go alone.
// With --check, it only compares them.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import process from "node:process";

const SOURCES = {
  "htm.js": "htm/dist/htm.mjs",
  "htm.LICENSE": "htm/LICENSE",
  "idb-keyval.js": "idb-keyval/dist/index.js",
  "idb-keyval.LICENSE": "idb-keyval/LICENCE",
  "preact.js": "preact/dist/preact.mjs",
  "preact-hooks.js": "preact/hooks/dist/hooks.mjs",
  "preact.LICENSE": "preact/LICENSE",
};

const readText = (path) => readFileSync(new URL(path, import.meta.url), "utf8");
const { packages } = JSON.parse(readText("package-lock.json"));

for (const [name, source] of Object.entries(SOURCES)) {
  const directory = `node_modules/${source.split("/")[0]}`;
  assert.equal(JSON.parse(readText(`${directory}/package.json`)).version, packages[directory].version, `${directory}: run npm ci`);
  // A browser resolves a bare module name only with an import map, which the content security policy forbids.
  const expected = readText(`node_modules/${source}`).replace('from"preact"', 'from"./preact.js"');
  if (process.argv.includes("--check")) {
    assert.ok(readText(`assets/vendor/${name}`) === expected, `assets/vendor/${name} differs from ${source}: run node vendor.js`);
  } else {
    writeFileSync(new URL(`assets/vendor/${name}`, import.meta.url), expected);
  }
}
assert.deepEqual(readdirSync(new URL("assets/vendor", import.meta.url)).sort(), Object.keys(SOURCES).sort());
