// The replies of the node. overview.go, forks.go, lending.go and lookup.go define them.

/** @typedef {{height: number, hash: string}} ExternalBlock */
/** @typedef {{localHeight: number, txid: string, orphaned: boolean}} Anchor */
/** @typedef {ExternalBlock & {confirmations: number, anchor: Anchor | null}} Block */
/** @typedef {{fork: ExternalBlock | null, blocks: Block[]}} Branch */
/** @typedef {"following" | "unknown" | "behind" | "trailing" | "disconnected"} ValidatorState */
/** @typedef {{name: string, state: ValidatorState, branchIndex: number, tipHeight: number}} Validator */
/** @typedef {{count: number, cumulativeCounts: number[]}} Histogram */
/** @typedef {{startMs: number, bucketSeconds: number[], receipt: Histogram, stages: Record<string, Histogram>}} Latencies */
/** @typedef {{blockCount: number, transactionCount: number, queryCount: number}} ThroughputSample */
/** @typedef {{title: string, rows: [label: string, value: string][]}} LookupResult */

/**
 * @typedef {object} Reorg
 * @property {number} index
 * @property {number} localHeight
 * @property {ExternalBlock} oldPin
 * @property {ExternalBlock} newPin
 * @property {ExternalBlock} forkPoint
 * @property {number} depth
 * @property {boolean} deep
 */

/**
 * @typedef {object} NodeStatus
 * @property {number} chainId
 * @property {number} validatorIndex
 * @property {boolean} syncing
 * @property {number} certifiedHeight
 * @property {number} executedHeight
 * @property {number} orderedHeight
 * @property {number} superfinalHeight
 * @property {number} anchoredHeight
 * @property {number} anchorConflictCount
 * @property {ExternalBlock & {reorgCount: number}} pin
 * @property {ExternalBlock} observerTip
 * @property {number} observerHeaderHeight
 * @property {{state: string, stage: string, secondsLeft: number | null, firstRetainedHeight: number}} sync
 * @property {number} validatorPeerCount
 * @property {number} externalPeerCount
 * @property {number} epoch
 * @property {number} rulesVersion
 * @property {number} maxRulesVersion
 * @property {number} [term]
 * @property {number} [leader]
 * @property {number} [nextLeader]
 * @property {string} [termEndCause]
 * @property {number} clockMs
 * @property {{address: string, balance: number, keyReplaced?: boolean}} anchorPublisher
 */

/**
 * @typedef {object} LendingStatus
 * @property {boolean} isDeployed
 * @property {number} pinAgeSeconds
 * @property {number} maxPinAgeSeconds
 * @property {boolean} isPriceStale
 * @property {boolean} isPaused
 * @property {string} error
 */

/**
 * @typedef {object} Overview
 * @property {string} version
 * @property {string} externalNetwork
 * @property {number} quorum
 * @property {number} pinLag
 * @property {number} confirmationDepth
 * @property {NodeStatus} status
 * @property {boolean} isCertifiedKnown
 * @property {boolean} isSuperfinalKnown
 * @property {boolean} isObserverTipKnown
 * @property {Branch[]} branches
 * @property {Validator[]} validators
 * @property {Latencies} latencies
 * @property {LendingStatus} lending
 * @property {Reorg[]} reorgs
 * @property {ThroughputSample[]} throughput
 * @property {string} throughputError
 */

export {};
