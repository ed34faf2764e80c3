import assert from "node:assert/strict";
import { readFile, symlink } from "node:fs/promises";
import { dirname, join } from "node:path";
import { it } from "node:test";

import { checkoutDirectory, devnet, runProgram } from "./harness.js";

const codeBlockPattern = /(?:Save this as `(.+)`:\n\n)?```(\w*)\n([^]*?)```/g;

it("runs every code block of docs/tutorial.md with only the files of the release archive", async () => {
  await runProgram("make", ["dist-files", `DIST_DIRECTORY=${devnet.workingDirectory}`], checkoutDirectory);
  await symlink(join(checkoutDirectory, "bin"), join(devnet.workingDirectory, "bin"));
  const tutorial = await readFile(join(devnet.workingDirectory, "docs/tutorial.md"), "utf8");
  let script = "";
  let expectedLastLine;
  for (const [, path, language, content] of tutorial.matchAll(codeBlockPattern)) {
    if (path) script += `mkdir -p ${dirname(path)}\ncat >${path} <<'END_OF_FILE'\n${content}END_OF_FILE\n`;
    else if (language === "sh") script += content;
    else if (language === "text") expectedLastLine = content.trim();
    else assert.fail(`a code block of language "${language}" is neither a file, a command nor the output`);
  }

  const output = await runProgram("bash", ["-euo", "pipefail", "-c", script], devnet.workingDirectory);
  assert.match(output, /1 passed; 0 failed/);
  assert.equal(output.split("\n").at(-1), expectedLastLine);
});
