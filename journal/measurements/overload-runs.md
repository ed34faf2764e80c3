# Overload, lying leaders and latency on many machines

## Question for the run on 52 machines

One machine cannot give a validator 4 cores of its own and more than 48 peers, which is where payloads travel through 50 relays. What do the leader and a voter compute at 3,000 and 9,000 tx/s on real machines,
and which traffic and which complaints end the terms in an overload? 52 validators are the smallest network with that dispersal. The run uses [this scenario](overload-runs-profile.toml) and commit 77351c8d.
