# A filter ignored a hash in its `fromBlock`

**Found by** a model's review of the code.

**Symptom.** `eth_newFilter` accepted an unknown hash as `fromBlock`, or one above `toBlock`. `eth_getLogs` refuses both.

**Cause.** The cursor of filters and subscriptions read only a height from `fromBlock`, and took any other value as 0.

**Fix.** The cursor resolves both bounds on the chain when it is installed, and compares them.

**Cost.** One lookup for each hash.

**Test.** `TestLogFilterResolvesTheHashesOfItsRange` failed without the fix.
