# The runs for release 0.2.0 on many machines

## Question for the rehearsal

`mission-faults.toml` has not run under rules version 4. One machine cannot cut a validator's power, and has too little disk for the scenario's 20,000 external blocks beside other work.
Do the power loss, the partition, the return from 20,000 blocks behind, the checker and the replay work at the full data size, and within a VM's 32 GiB of disk?
That does not depend on the number of validators, so the rehearsal has 16, the fewest with which every fault of the scenario has several members.

A validator on default settings now keeps every external body, which is 36 GB for this dataset. So these runs set `node.sync.retained_blocks` to a million, more than a run produces.
A validator then keeps all local blocks and the latest 1,024 external bodies, and the replay downloads the others. `pinbench` did not pass that key to the build of its template, and now does.

## Question for the run on 76 machines

A leader that validates more slowly than the rates now fills its blocks, and a new leader gets fewer copies. That ends the series of replaced leaders in the simulation, which has missed such collapses before.
Does it on real machines at the default rates, and what does a leader's profile show in an overload? The series needs many entry nodes and distant links, and occurred with 76 validators.
So this repeats [the scenario of run 4](time-on-150-machines-fourth.toml) with default rates and new seeds.

## Questions for the runs on 150 machines

The targets are stated for 150 machines, and the leader's load, the votes and the liars' chance to lead all grow with that number. So only that size shows, for the release's code:

1. Do all promises and bounds of `mission-faults.toml` hold, with the replay?
2. Do those of `crash.toml`, while [stock wallets use two gateways](release-runs-wallets.toml)?
3. What do 49 costly liars, of which five lead, two busy gateways and slow machines cost, and what is the capacity for each mix? [This scenario](release-runs-capacity.toml) has those windows.

The three runs share one cluster. One machine builds each dataset and streams it to the others, because building it everywhere took up to 12 minutes in the rehearsal.
