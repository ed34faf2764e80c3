# Where the clients use a node's unverified reply

A model traced, by reading, each RPC value in `client`, the custodian and `internal/node/netchange` to its use. The rule is that no unverified reply decides what is signed, paid or reported as done.

| Package | Value | Use | Effect of a lie |
|---|---|---|---|
| `client` | Receipt proofs, epoch proofs, headers of an ancestry | Verified | None |
| `client` | Status, overloads, timeouts | Routing | A delay |
| `client` | Refusals | [Confirmed at all nodes](../bugs/clients/two-liars-refuse-a-send.md) | The error says that the outcome is unknown. |
| Custodian | Listed payouts, logs, headers | Locate a receipt, which is verified and checked against anchors | A delay |
| Custodian | Txid, key version and surplus script of a payout | [From a verified receipt](../bugs/lending/surplus-to-retired-key.md) | None |
| Custodian | Status of a payout; refusal of a claim | Paces that node's attempts; a claim ends only if every node refuses | A delay |
| Custodian | Positions, reorgs, pin | Select audits and refreshes, whose results the contract computes | **Open:** wasted gas |
| Custodian | Nonce, gas estimate, fees | Signed in local transactions | **Open:** wasted gas |
| Custodian | Price, balances, totals | Monitoring | **Open:** wrong figures until the next node's round |
| `netchange` | Keys, limits and rules of an epoch; the applied change | Verified from the genesis file | None |
| `netchange` | Names and addresses of validators | Copied into a proposal, and select the key that `--remove` or `--replace` means | **Open:** the operator's own node can cause a wrong proposal. |
| `netchange` | Readiness | Permits a signature | **Open:** the operator's own node can permit it too early. |

`netchange` asks only the node of the operator's configuration file, which holds the signing key itself.
