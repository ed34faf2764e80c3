# Where the time goes on 150 machines

## Questions

Rules version 4 and our interpreter have run only with 4 to 16 validators, and in a simulation. 32 cores cannot show the following, because 150 processes there need blocks of 1 s and 25 tx/s:

1. How far is a receipt from the least time that the links allow, in which phase is the rest spent, and which machines are last?
2. Do 12,000 tx/s hold when the leader has 149 peers, payloads cross links of 1 Gbit/s, and the machines differ in speed?
3. Do 49 liars with costly payloads, bots and an overload still stop the main job?

The smallest cluster that answers them has the mission's 150 validators of 4 cores, and enough generators for 25,000 tx/s. A rehearsal on 4 validators comes first.

The pool of machines refused 163, so the first run had 76 validators. It collapsed after the liars, because copies of waiting transactions filled the leader's link, and so it left these questions:

4. What load does the network sustain if no liars precede it, and does a plain overload cause the same collapse?
5. Do paced relays, hints in the payload and bounded forwarding end the collapse?
6. What do stock wallets and reads get, also at slow validators?

The copies grow with the number of validators, so these runs keep 76. They use [a shorter scenario](time-on-150-machines-short.toml) with less data.
