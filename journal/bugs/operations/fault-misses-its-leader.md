# A fault of the leader missed the leader

## Problem

`failover.toml` failed on a slow host with `late_proposals is 0`, although every promise held and `leader_count` was met. `pinbench` selected the leader 1 s before each fault and
checked it 0.5 s before. A term that ended in that second left a liar that never led. The scenario has about 25 such faults, and a slow host ends terms by itself.

## Fix

The advance exists so that several hosts select the same validators before any of them injects. A single host now selects and counts at the start of the fault.
No bound, load, seed or time of a fault changed.

## Evidence

A scenario with 4 validators, `term_duration = "3s"` and 16 faults of `late_proposals` at uneven intervals, one run each:

| Harness | Faults without a lie |
|---|---|
| Before | 7, of which 3 with `leader_count` met, as in the failed run |
| After | 1, with `leader_count` met |

A term can still end between the selection and the leader's next proposal, which is about a block interval. A first version of this scenario had even intervals and showed nothing, probably because each lie fixed the phase of the terms.

## Rejected

Handing the leadership back to a liar that lost it. The harness cannot tell quickly whether the lie itself ended the term, so it would add terms to the faults that work.

## It was not enough

On a host with up to 44% steal, the scenario later failed with `junk_payloads is 2, expected at least 3` in the fault `lying`. Every promise held, and no transaction failed. The liar led, but built only two payloads before its term ended.
The logs are gone, so the cause of that end is unknown. The harness [now hands the leadership back](faults-without-evidence.md), after waiting for the counts to be saved.
