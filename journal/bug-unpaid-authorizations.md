# Unpaid EIP-7702 authorizations delay forwarded transactions (open)

**Found by** an independent model tester (transaction pool), in the fix that forecasts authorizations.

**Symptom.** With 4 validators on 3 cores, transactions with 660 authorizations behind a nonce gap raised the median latency of high tips from 0.1 s to about 1.1 s, and ended up to 4 terms in 20 s.

**Cause.** The leader recovers every authority of a forwarded transaction before it looks at the nonce.

**State.** Recovering at selection was rejected by calculation: one proposal could then hold the pool's mutex for 2 s, before anything is paid. The recovery should run outside the mutex once an entry is executable.
