# Overload, lying leaders and latency on many machines

## Question for the run on 52 machines

One machine cannot give a validator 4 cores of its own and more than 48 peers, which is where payloads travel through 50 relays. What do the leader and a voter compute at 3,000 and 9,000 tx/s on real machines,
and which traffic and which complaints end the terms in an overload? 52 validators are the smallest network with that dispersal. The run uses [this scenario](overload-runs-profile.toml) and commit 77351c8d.

## Questions for the runs on 150 machines

The targets are stated for 150 machines, and the leader's traffic, the votes and the liars' chance to lead grow with that number. Three earlier repairs of the overload passed on fewer, and failed there.
Do the changes hold the peak in an overload and beside costly leaders, and how do the latency and the peak compare with 0.2.0 on the same machines? The runs use [this scenario](overload-runs.toml). The first is early enough to fix what it shows.

## Question for the comparisons on 52 machines

One shared host is too noisy to show what yielding the cores gains, and has no tunnel or links whose cost grows with the number of blocks. What do that change and blocks of 50 ms gain, and what do they cost at the peak?
