# The lie test waits for a leader to forward

## Problem

`TestHonestValidatorsTolerateEachLie/voters_and_entry_validators` failed once, on a host with up to 42% steal. Its case `dropped_transactions` got 2,967 receipts without an error, but the liar never told its lie,
and the test's timeout of 5 minutes ended the loop.

## Probable cause

The liar is the leader's successor. If a timeout ends the leader's term, the liar leads for `term_duration`, which is also 5 minutes. A leader forwards nothing, so it has nothing to drop.
The validators' logs of the failed run are gone, but a copy of the case that first makes the liar lead has the same symptom: 243 receipts in 25 s, and no lie.

## Not fixed yet

`checkMultiClientGetsReceipts` should pause a leading liar until another validator leads. `checkHonestLeaderKeepsItsTerm` waits for an honest leader in the same way, and needs the same change.
