# Withdrawing an anchor wallet

**Problem.** No command spent an anchor wallet, so removing a validator or replacing its key stranded the coins. A leaked key's wallet could only be drained by anchors, while the thief could take it at once.

**Design.** `pinchain withdraw-anchor-wallet` reads the external chain itself, and needs only the key and the genesis file. At each new block it spends what is unspent there.
So a thief, a reorg and an interruption need little code of their own. That an anchor which wins the race needs none was a [wrong guess](../measurements/attempts-to-break-history-anchors-and-queries.md#two-faults-of-the-withdrawal). It signs with the publisher's function, and relays [as the custodian does](transaction-relay.md).

| Rejected | Why |
|---|---|
| An RPC method of the node | A removed validator has no running node, and the RPC port is public. |
| Read the wallet file | It has no values, may be lost, and is rebuilt for the new key after a replacement. |
| Export the key for another wallet | It prints a secret, and nothing here could test that wallet. |
| Keep the same inputs in each replacement | A stranger's dust that is barely worth 2 sat/vB would be paid for at 200. Each version selects its coins anew, and still outbids the previous one. |

**Cost.** The command downloads every block since the wallet was funded, unless `--from-height` is given. That is slow for an old network on mainnet.

**Where else I looked.** The seed controls no other funds. The custodian's keys have their own rotation.

**Tests.** Package `withdrawal`, and `TestAnchorWalletIsWithdrawnWithOnlyItsKey`, in which btcd checks the signatures.
