# How a borrower without gas starts: registration, gas grants, the portal and the SDK

## Problem

A new borrower needed two things from the operator: a line in the custodian's text file, and native tokens. There was no app, and only the Go client could verify a receipt.

## Registration and gas

Addresses are free, so whatever a sponsor pays for an address alone can be drained. The only thing that costs a stranger something is a confirmed deposit.

| Option | Verdict |
|---|---|
| The portal registers each connected wallet at its own cost | Rejected: free to repeat. A signature proves nothing, and a limit for each IP address is no budget. |
| `claimDeposit` itself sends gas with a first credit | Rejected: it adds storage reads and a transfer to a frequent operation. |
| The gas is an advance that becomes debt | Strangers gain nothing at all. Rejected: anyone may claim, so it needs the borrower's signature, and it adds a second source of debt to the solvency invariant. Not built. |
| `claimFirstDeposit`: claim, registration and grant in one call that reverts unless it uses a grant | Chosen. The sponsor needs no state, and the contract's terms bound its gas too. |

The remaining attack: a stranger who pays about 900 satoshis for each release can use up a day's grants. That delays other newcomers and loses at most the daily count.
The transfer gives the recipient only the stipend and ignores its failure. Otherwise delegated code could accept in the estimate and revert in the block, at the sponsor's cost, without end.

Gas of the frequent operations, from receipts on the test node:

| | Claim | Borrow | Repay | Check | Liquidate |
|---|---|---|---|---|---|
| Before | 102,708 | 114,240 | 60,205 | 45,621 | 225,643 |
| First attempt | 102,730 | 114,262 | 60,205 | 45,643 | 225,665 |
| Kept | 102,708 | 114,245 | 60,205 | 45,621 | 225,643 |

Funding needs one payable function in the first module; a payable fallback instead made solc warn and broke every cast from an address. The dispatcher compares selectors in ascending order,
so the first name cost each later function 22 gas. `updateGasGrantTerms` sorts behind them.

## The custodian's search

The scan of new blocks stays: the custodian reads them anyway for anchors and spends, and one map lookup for each output is cheaper than a query for each account and block.
The passes over old blocks are deleted. They fetched 144 blocks for each new account, which on-chain registration would have let anyone trigger, and then every block since the genesis pin.

Claiming straight from a node's `pin_listOutputs` would work with pruned peers, but a liar could fill the queue or occupy a real outpoint with a wrong owner. So a node only names heights.
The price: an output that was stolen before its account's registration, and never credited, is now found only by `lend reconcile`.

Two wrong guesses, both caught by the test of a slow node: reading the registrations before every scan, and then as a step of its own. Each lengthened a slow node's cycle enough to miss the claim. They now share the search's step.

## The portal and the SDK

- The portal proxies JSON-RPC. A node refuses every origin by default, also a wallet extension's.
- The page finds deposits by `pin_listOutputs` and remembers outpoints in the browser. Logs would give a complete history, but a query spans at most 2,000,000 blocks, about two days, and nodes prune.
- The bundle has 914 KB, or 244 KB compressed. Its identifiers are not minified, because esbuild derives short names from the character frequencies of the sources, so a comment could rename everything.
- The SDK's test vectors are not committed. The Go client's tests export them on demand, so each forgery that those tests gain is tried on the SDK too.
- The SDK skips the proofs of possession, which would cost a pairing for each validator at every page load. The genesis file is trusted, and q validators certify a change.
