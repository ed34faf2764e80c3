# A stolen treasurer key took the budget of the gas grants

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** `withdraw-gas` emptied the budget at once. So did one grant, after the thief had raised its amount.

**Cause.** Neither call waited for the timelock, because the budget was seen as the operator's own money.

**Fix.** The withdrawal waits, and so do terms that raise the grant or the daily count, or lower the minimum. Funding, stricter terms and the first terms are immediate, so the operator's first steps are unchanged.

The modules used a delegate call to check the timelock. That passes on the call's value, which their fallback functions refuse. The contract now calls itself with the sender as an argument, and refuses that call from anyone else.

**Elsewhere.** The other treasurer's calls, `mintTokens` and `withdrawPool`, already wait.

**Cost.** A relaxed limit takes a delay. A thief can still stop the grants at once.

**Tests.** `TestStolenTreasurerTakesNothingFromTheBudgetOfTheGasGrants`, `TestOnlyRelaxedGasGrantsWaitForTheTimelockAndAreFundedOnce`.
