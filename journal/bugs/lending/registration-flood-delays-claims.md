# A stranger's registrations stopped new borrowers' claims

**Found by** an independent model tester (custody), with real processes.

**How it showed.** After 120,000 unused registrations, confirmed deposits of new borrowers stayed unclaimed for minutes, and `/healthz` was 200. With 210,000, a release took 46 s.

**Cause.** The custodian searched the accounts in random order, one request at a time, and read the registrations in pages of 256 for up to 30 s of each round.

**Fix.** It searches the newest first, with 8 concurrent requests. While a backlog remains, it reads the last 144 Bitcoin blocks once for all waiting accounts, which costs the same for any number. A page has 2,048 registrations, and a round reads them for a second. A lasting backlog fails its task, and so the health check.

**Also checked.** The order alone does not help an account that registers just before a flood, hence the scan. Deposits after a registration never waited. An older deposit of such an account still waits for the backlog, unless its owner claims it.

**Cost.** During a flood a round takes up to 3 s longer, and recent blocks are downloaded again.

**Test.** `TestFloodOfRegistrationsDelaysNoRecentDepositAndIsAProblem` in `internal/lend/custodian`.
