# How the portal decides a transaction's outcome

**Problem.** The page does not hold the signed transaction. It gives a request to a wallet, which chooses the nonce and the fees, sends through a node that may fail or lie, and returns a hash, an error or nothing. So the page cannot resend the same bytes, as the SDK does, and a second request is a [second loan](../bugs/clients/portal-invites-second-loan.md).

| Option | Why not, or what it needs |
|---|---|
| A longer timeout, or the title "may still execute" | The form still invites a second attempt, and a reload forgets the first. |
| Retry with the same nonce | A wallet may ignore the page's nonce. The retry then follows the original, and both execute. |
| An operation id in the contract | It needs new functions and a storage write for each loan, and does not cover the token's approval or older contracts. |
| Compare the debt before and after | One node's statement, and interest, liquidations and other browsers change the debt too. |
| Treat a used nonce without a receipt as a failure | One node's statement again. A node that withholds the receipt would cause a second loan. |
| **Store the request, tag it, and block the account until a verified receipt** | It needs an exit for a transaction that is lost. |

**The exit** is a cancellation: an empty transaction with the account's next nonce. It is safe whatever the wallet does with that nonce. If it replaces the original, that never executes. If it follows the original, its receipt comes after the original's. Only the first case is proven to be a failure, so the second, without a receipt of the original, reads "outcome not verified".

The page starts only while the account has no pooled transaction. So the recorded nonce is the account's next one, and a second browser is refused too.

**Without a hash** the page searches the contract's events for the account, and verifies each candidate. A search of the blocks would download every transaction of the network, and one by nonce needs old states, which nodes keep for 100 s. A reverted transaction has no event, so it then needs the cancellation.

**A wrong first design** made the cancellation's data a prefix of the tag. A node could then have passed the loan's receipt off as the cancellation's. It is now the tag's hash.
