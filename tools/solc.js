#!/usr/bin/env node
// The "--version" and "--standard-json" modes of native solc, on npm's build of the compiler. The binding generator
// and forge both use it, so they compile identical code and forge downloads no compiler.

import { existsSync, readFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import solc from "solc";

/** @param {string} sourcePath */
function readImport(sourcePath) {
  const path = [sourcePath, new URL(`../node_modules/${sourcePath}`, import.meta.url)].find(existsSync);
  return path ? { contents: readFileSync(path, "utf8") } : { error: "not found in the working directory or node_modules" };
}

if (process.argv.includes("--version")) {
  console.log(`Version: ${solc.version()}`);
} else if (process.argv.includes("--standard-json")) {
  console.log(solc.compile(await text(process.stdin), { import: readImport }));
} else {
  console.error("solc.js: expected --version or --standard-json");
  process.exitCode = 2;
}
