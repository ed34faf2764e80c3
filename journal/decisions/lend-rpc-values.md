# Audit of the RPC values that `pinchain lend` uses

The rule: no unverified reply decides what is signed, paid or reported as done. A model traced each read in `cmd/pinchain/lend*.go` and the package `internal/lend` to its uses.

State has no proofs of single keys. So a view is verified by a transaction that records its output in a log, whose receipt has a proof.
A list is verified page by page. Only the accounts of version 1 have no view, so they are the union of more nodes than may lie (t).

| Value | Use | What one node could do | Now |
|---|---|---|---|
| Pending nonce | Signed; the addresses of a deployment | Repeat an old transaction, or make one execute later | Random access list; the nonce that t+1 nodes have reached |
| Gas estimate, base fee, tip | Signed | Make the transaction fail | Medians, or [an empty transaction](../bugs/lending/lend-false-quote.md) in a dispute; gas and tip stay capped |
| Revert of an estimate | Final error; the trigger of an approval | Refuse any command | t+1 nodes, or all that answer. Nothing was signed. |
| Revert of a repeated call | Text beside a verified failure | Give a wrong reason | Checked with the other nodes |
| `getDeposit`: output id | Signed | Choose the deposit | Computed locally |
| `getDeposit`: account | The debt for `liquidate`; "already credited" of `claim --wait` | Raise the limit; report a false credit | Verified |
| `getDeposit`: last 4 bytes of the txid | Refusal of a mistyped output | Accept a mistake in those bytes | Unchanged: the other 28 bytes name the deposit |
| `getPosition`: debt | Limit and approval for `all` | Turn a full repayment into a partial one | Verified |
| `getParameters`, `getMaxPriceChange` | Signed by `configure`; skipping a flag | Choose parameters; drop a change | Verified; every flag is sent |
| `getVersion` | Choice of function; price check for version 1; end of an upgrade | Skip the check; leave an upgrade incomplete | Lowest answer, unless a verified read proves a later version; `completeUpgrade` is always sent. A refusal for version 1 is checked with the other nodes. |
| `getPrice` | Price check for version 1 | Skip the check | Verified |
| Token and keys with `--contract` | Recipient of `transfer`, `mint` and approvals | Report success at another address | Verified for commands that sign. `address --contract` trusts the node, as documented. |
| Keys, compared with the record | Refusal; index of a new key in the record | Refuse any command; shift the index | Refusal checked with the others; record written from verified reads. The first node can hide a new key, so `address` prints the older key's address. |
| `DepositCredited` logs | Accounts of an upgrade | Omit or invent accounts | Union, with a verified receipt for each |
| `listPositions` | Selection of `migrate` | Omit deposits; charge needless fees | Verified |
| `listPayouts` | Guard of `retire-custodian-key` | Hide a surplus | Verified |
| `getPayout`: status | "is paid" | Report a false payment; hide a true one | Most frequent answer of all nodes. Then verified with `--wait`; t+1 nodes for `wait-payout`, which has no key |
| `getOutput`: script hash | Key version of a small release | Prevent the release | Not read: each version is tried |
| `PayoutCreated` logs | Hash of a receipt for the custodian | Nothing: the receipt is verified | Unchanged |
| All reads of `status`, `balance`, `position`, `positions`, `output`, `payouts`, `keys`, `find` and `reconcile` | Printed | Print a wrong answer | Unchanged, and documented as one node's statement |

`pinchain network` asks the operator's own node, signs a local file, and checks its success against an epoch that it verifies from the genesis file.
`status` and `verify` sign nothing.

With one `--rpc` node t is 0, so only the verified rows hold against it.

The rows for printed values and for `wait-payout` are superseded: [queries now need t+1 nodes at one height](lend-snapshots.md).
