# The lie test waits for a leader to forward

## Problem

`TestHonestValidatorsTolerateEachLie/voters_and_entry_validators` failed once, on a host with up to 42% steal. Its case `dropped_transactions` got 2,967 receipts without an error, but the liar never told its lie,
and the test's timeout of 5 minutes ended the loop.

## Probable cause

The liar is the leader's successor. If a timeout ends the leader's term, the liar leads for `term_duration`, which is also 5 minutes. A leader forwards nothing, so it has nothing to drop.
The validators' logs of the failed run are gone, but a copy of the case that first makes the liar lead has the same symptom: 243 receipts in 25 s, and no lie.

## Fix

The test was wrong. `assignLiarRole` pauses leaders, the liar included, until the liar leads or until it does not. Four waits depended on a role that a timeout can change, and now restore it:
the loop of `dropped_transactions`, the wait for an honest leader, the execution of a withheld transaction, and the wait for the evidence of any lie. No assertion changed.

## Evidence

With the liar made leader before each of the seven cases after `twins`, the list `voters and entry validators` passed in 154 s, on 8 cores that it shared with two scenarios. One run.
