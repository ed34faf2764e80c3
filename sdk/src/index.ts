export * from "./abis.gen.js";
export {
  computeOutputId,
  decodeExternalAddress,
  encodeExternalAddress,
  type ExternalNetwork,
  parseOutpoint,
} from "./addresses.js";
export type { CheckpointStore } from "./checkpointStore.js";
export * from "./deposits.js";
export { InvalidProofError, MissingEpochError, RetiredEpochError, WrongNetworkError } from "./errors.js";
export * from "./genesis.js";
export * from "./lendActions.js";
export * from "./pinActions.js";
export type * from "./pinTypes.js";
export * from "./receiptActions.js";
export type { VerifiedLog, VerifiedReceipt } from "./receiptProof.js";
export * from "./refusals.js";
export { isPruned, isRetryable } from "./retry.js";
export type { BlockSelector } from "./rpc.js";
export * from "./verifier.js";
export type { WaitOptions } from "./wait.js";

/** The precompile that answers queries about the external chain, with `externalChainAbi`. */
export const externalChainAddress = "0x0000000000000000000000000000000000000B7C";
