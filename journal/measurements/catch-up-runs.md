# The return from 20,000 external blocks behind, on separate machines

## Question

Does a validator that is 20,000 full external blocks behind vote within 8 s, and answer within 10 minutes by each route, while the others keep their latency and a fresh pin?
With 0.2.0, `scenarios/catchup-full.toml` halted before either validator returned. Since then pruning keeps what the script index needs, and busy validators pace their snapshot work. Neither has run at this size.

One machine cannot answer that. Seven validators need about 150 GB of disk, and each needs its own page cache of 16 GiB.
The smallest cluster has 7 validators of 4 cores, two generators and a coordinator. A second such group runs the same return with the 20,000 blocks mined before the start, which separates the cost of the return from that of following 30 external blocks a second.

A third group asks what changes when nearly every block has a contract's query by address, so that execution needs the script index at each pin.
