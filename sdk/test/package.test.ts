// An application loads the packed SDK and its own viem, with `import` or with `require`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, it } from "node:test";

const checkoutDirectory = join(import.meta.dirname, "../..");
const applicationDirectory = mkdtempSync(join(tmpdir(), "pinchain-application-"));
after(() => rmSync(applicationDirectory, { recursive: true }));
const runProgram = (program: string, ...args: string[]) =>
  execFileSync(program, args, { cwd: applicationDirectory, encoding: "utf8" }).trim();

function installPackage() {
  const tsc = join(checkoutDirectory, "node_modules/.bin/tsc");
  runProgram(tsc, "-p", join(checkoutDirectory, "sdk/tsconfig.build.json"), "--noCheck", "--outDir", "source/dist");
  cpSync(join(checkoutDirectory, "sdk/package.json"), join(applicationDirectory, "source/package.json"));
  mkdirSync(join(applicationDirectory, "node_modules/@pinchain/sdk"), { recursive: true });
  const archive = runProgram("npm", "pack", "--silent", "--offline", "./source");
  runProgram("tar", "xzf", archive, "--strip-components=1", "-C", "node_modules/@pinchain/sdk");
  for (const name of ["viem", "@noble", "@scure"]) {
    symlinkSync(join(checkoutDirectory, "node_modules", name), join(applicationDirectory, "node_modules", name));
  }
}
installPackage();

/** Its node gives a retryable error, a timeout and the revert of an unknown deposit, none of which may end the wait. */
const buildApplication = (loader: string) => `(async () => {
  const [sdk, viem] = [await ${loader}("@pinchain/sdk"), await ${loader}("viem")];
  const data = viem.encodeErrorResult({ abi: sdk.dolmenLendAbi, errorName: "UnknownDeposit", args: [viem.zeroHash] });
  const errors = [
    ...[{ code: -32002 }, { code: 3, data }].map((error) => new viem.RpcRequestError({ body: {}, error, url: "" })),
    new viem.TimeoutError({ body: {}, url: "" }),
    new viem.SocketClosedError(),
    new viem.RpcRequestError({ body: {}, error: { code: -32602, message: "the last reply" }, url: "" }),
  ];
  const transport = viem.custom({ request: () => Promise.reject(errors.shift()) }, { retryCount: 0 });
  const client = viem.createPublicClient({ transport }).extend(sdk.lendActions({}, { lend: viem.zeroAddress }));
  const error = await client.waitForCredit({ outpoint: { txid: viem.zeroHash, vout: 0 }, pollingInterval: 0 }).catch((cause) => cause);
  console.log(error.details);
})()`;

for (const loader of ["import", "require"]) {
  it(`classifies the errors of a viem that is loaded with ${loader}`, () => {
    assert.match(runProgram(process.execPath, "--no-warnings", "--eval", buildApplication(loader)), /the last reply/);
  });
}
