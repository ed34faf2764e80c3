# Followers fired two alerts permanently

**Found by** an independent model tester (operations), by reading. No Prometheus server was run.

**Symptom.** `PinchainQuorumAtRisk` and `PinchainAnchorWalletLow` hold on every healthy follower with few upstreams.

**Cause.** A follower exports its number of upstreams as `pinchain_validator_peers`, and a wallet balance of 0.

**Fix.** Both rules also require `pinchain_term`, which only a validator exports.

**Cost.** They do not fire before a validator's consensus has started. `PinchainNodeNotReady` covers that time.

**Test.** `TestValidatorAlertsNeedAMetricThatFollowersLack`, and the follower in `deploy/alerts_test.yml`.
