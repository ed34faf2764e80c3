# Old deposits of a newly registered account were never claimed

**Cause.** A change of the accounts file searched only the last 144 external blocks. The manual told the operator to claim older deposits by hand.

**Fix.** Each new account joins a pass over all blocks from the genesis pin. The last 144 are still searched at once.

| Rejected | Reason |
|---|---|
| The rescan that a new key uses | It restarts from the tip at each registration, so frequent registrations starve the old blocks. It would also retry the claim of every old deposit of every account. |
| Asking a node | The output index has no lookup by script. |

**Cost.** A pass downloads every block since the genesis pin, for about a second in each round. The first start with an older state file runs one for all accounts, which also finds earlier thefts.
With only pruned peers it waits, and logs a warning. That is no problem of `/healthz`, because such peers serve every other task.

**Test.** `TestOldDepositOfANewAccountIsClaimed`.
