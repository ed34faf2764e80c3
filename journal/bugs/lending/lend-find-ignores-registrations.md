# `lend find` called a registered account's address unknown

**Found by** an independent model tester (custody), with real processes.

**How it showed.** For the first deposit of a registered account, before its claim, it printed `unknown address`.

**Cause.** It knew only the loan book and the `--accounts` file.

**Fix.** It also reads the registered accounts.

**Also checked.** `lend reconcile` and the custodian read them already.

**Cost.** One read for each 256 registered accounts, if the address belongs to no given account.

**Test.** `TestFirstDepositOfARegisteredAccountHasItsOwner` in `internal/lend`.
