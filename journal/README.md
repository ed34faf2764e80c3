# Journal

One entry for each key design decision: the problem, the options with their numbers, what failed, and the choice.
An entry describes the code and the measurements of its time. [The manual](../README.md#documentation) describes the present.

| Area | Entries |
|---|---|
| Reference for comparisons | [The baseline](baseline.md), [comparison with it](baseline-comparison.md) |
| Full scale | [The mission on 150 machines](full-scale.md), [latency and saturation with a stable leader](saturation.md) |
| Protocol | [The pin rule](pin-rule.md), [pin lag and anchoring](lag-and-anchoring.md), [timestamp bounds](timestamps.md), [epochs](epochs.md), [retired keys](retired-keys.md) |
| External chain | [Peers on real networks](external-peers.md), [spending on anchors](anchor-spending.md), [execution during a split](split-prefetch.md) |
| Consensus | [Choice of the engine](consensus-engine.md), [Simplex](simplex.md), [failed views at full load](failed-views.md), [a stable leader](stable-leader.md), [pin and anchor duties](pin-and-anchor-duties.md), [the cost of a message](message-cost.md), [fewer messages](message-count.md) |
| Transaction path | [Mempool and mesh](mempool.md), [overload](overload.md), [refusals during failover](failover-refusals.md), [routing in the client](client-routing.md), [from certificate to receipt](receipt-path.md), [rank, admission and inclusion](inclusion.md), [witnesses](witnesses.md) |
| Output index | [On Pebble](output-index.md) (replaced), [on sorted shards](output-index-shards.md) |
| Execution | [On go-ethereum's state](execution.md) (replaced), [flat state](flat-state.md), [state commitment](state-commitment.md), [parallel execution](parallel-execution.md), [execution speed](execution-speed.md), [the work meter](work-meter.md), [CPU at ten blocks a second](execution-cpu.md), [capacity](execution-capacity.md), [sender hints](sender-hints.md), [a second interpreter](interpreter.md) (rejected), [unpaid runs](unpaid-runs.md), [the whole node](node-cpu.md) |
| Reads | [The cost of reads, and floods](read-path.md), [the memory budget](rpc-budget.md), [CPU time of clients](rpc-cpu.md), [state history](state-history.md), [when a node may answer](readiness.md) |
| Storage and recovery | [Disk faults](disk-faults.md), [snapshots](snapshots.md), [replay](replay-route.md), [history on disk](history-storage.md), [data that only peers hold](peer-held-data.md) |
| Dolmen Lend | [The contract](dolmen-lend.md), [custodian and verifier](custodian-and-verifier.md), [key rotation](key-rotation.md) |
| Operations | [Setup and monitoring](operations.md), [shared plumbing](shared-plumbing.md) |
| Testing | [Simulator](simulator.md), [benchmark](benchmark.md), [promise checker](promise-checker.md), [fault injection](faults.md), [lying validators](lying-validators.md), [hostile users](benchmark-users.md), [coverage of the checker](checker-coverage.md), [Byzantine leaders](leader-faults.md), [test time](test-time.md) |
