import assert from "node:assert/strict";
import { readFile, symlink } from "node:fs/promises";
import { dirname, join } from "node:path";
import { it } from "node:test";

import { checkoutDirectory, devnet, runProgram } from "./harness.js";

const codeBlockPattern = /(?:Save this as `(.+)`:\n\n)?```(\w*)\n([^]*?)```/g;

/** Tests the first example of docs/build/contracts.md in the tutorial's project. */
const paymentTest = `
import {MockExternalChain, installMockExternalChain} from "@pinchain/contracts/src/testing/MockExternalChain.sol";

contract IsPaidTest {
    bytes32 private constant TXID = keccak256("payment");

    function checkOrder(uint32 orderHeight) external view returns (bool) {
        return isPaid(TXID, 0, hex"51", 5000, orderHeight);
    }

    function testSpentPaymentNeverReadsAsUnpaid() external {
        MockExternalChain chain = installMockExternalChain();
        chain.setSpentWindow(20);
        uint32 orderHeight = chain.getPin().height;
        chain.mineBlocks(1);
        require(!this.checkOrder(orderHeight), "paid before the payment");
        chain.spendOutput(chain.addOutput(TXID, 0, 5000, hex"51"));
        for (uint256 confirmations = 1; confirmations <= 25; ++confirmations) {
            try this.checkOrder(orderHeight) returns (bool result) {
                require(result == (confirmations >= 6), "wrong answer");
            } catch {
                require(confirmations > 20, "no answer within the spent window");
            }
            chain.mineBlocks(1);
        }
    }
}
`;

function formatFileCommand(path: string, content: string): string {
  return `mkdir -p ${dirname(path)}\ncat >${path} <<'END_OF_FILE'\n${content}END_OF_FILE\n`;
}

it("runs every code block of docs/build/tutorial.md with only the files of the release archive", async () => {
  await runProgram("make", ["dist-files", `DIST_DIRECTORY=${devnet.workingDirectory}`], checkoutDirectory);
  await symlink(join(checkoutDirectory, "bin"), join(devnet.workingDirectory, "bin"));
  const tutorial = await readFile(join(devnet.workingDirectory, "docs/build/tutorial.md"), "utf8");
  let script = "";
  let expectedLastLine;
  for (const [, path, language, content] of tutorial.matchAll(codeBlockPattern)) {
    if (path) script += formatFileCommand(path, content);
    else if (language === "sh") script += content;
    else if (language === "text") expectedLastLine = content.trim();
    else assert.fail(`a code block of language "${language}" is neither a file, a command nor the output`);
  }
  const contracts = await readFile(join(devnet.workingDirectory, "docs/build/contracts.md"), "utf8");
  const [[, , , paymentExample]] = contracts.matchAll(codeBlockPattern);
  script += `${formatFileCommand("test/IsPaid.t.sol", paymentExample + paymentTest)}forge test --match-contract IsPaidTest >&2\n`;

  const output = await runProgram("bash", ["-euo", "pipefail", "-c", script], devnet.workingDirectory);
  assert.match(output, /1 passed; 0 failed/);
  assert.equal(output.split("\n").at(-1), expectedLastLine);
});
