# Timestamp bounds and the corrected clock

## Problem

Release 0.1.0 refused only a timestamp that was over 5 s ahead. After a halt, a leader could order transactions under a timestamp of any age, and so borrow against a stale price.
The work budget accrues with chain time, which also calls for a tighter upper bound.

## Options

| Option | Result |
|---|---|
| Both bounds (500 ms, 10 s) on the system clock | With 1 of 4 validators down and another an hour fast, no receipt arrived in 5 minutes. The fast validator had voted for everything before the lower bound existed. |
| Clamp the own clock between the (f+1)-th lowest and highest clocks | Rejected on paper: f Byzantine validators that echo a skewed clock keep it uncorrected, and then withhold their votes. |
| The median of recent block timestamps | Rejected on paper: one leader writes all of them, and a halt makes them all old. |
| **The median of the connected validators' clocks** | The same test passes in 9 s, for an hour fast and an hour slow (4 validators on a shared machine). |

The median needs 2f+1 clocks, so it lies between two honest ones. The cost is trust: Byzantine validators and skewed honest ones that together are half of a node's peers
can move its time to that of a skewed one.

A sample is a one-way message, so delay makes a clock look early, most of all after a pause of the receiver. Each peer therefore counts with the latest of its last 8 samples,
and a correction below 150 ms is not applied. Round trips would remove that error, at twice the messages.

The clock check runs after every validity check and has its own error type, because followers verify finalized payloads, which are usually old.
