# Single runs that the manual used to report

The manual describes the present product. These results of single runs were moved out of it.

## The output index at a third of Bitcoin's scale

The command is in [the output index's page](../../docs/design/output-index.md#at-bitcoins-scale).

All programs shared 3 cores, and the index took 6,569 MiB. All 877,819 answers were right, no transaction failed, and a validator had at most 1.9 GiB that cannot be reclaimed.
The run **missed both latency bounds**: p99 was 1,064 ms against 550, and 2,707 ms against 2,000 from the reorg on.

## The script index beside a load

With 2 validators, the load generator and the simulator on 3 cores of a busy Xeon VM, at 600 transactions a second, the p99 of a receipt was 144 to 155 ms with the index and 138 to 147 ms without it,
in three alternating runs each.
