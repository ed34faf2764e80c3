# A clock 250 years ahead

An independent model tester once saw such a validator stop certifying, and stay `syncing` after a restart with a correct clock. Its logs were not kept, and this did not repeat.

Each run used real processes without transactions, set `clock_offset` to 250 years for 16 to 24 s, and then killed the nodes with that clock and restarted them without it.

| Validators | Clock ahead | Result |
|---|---|---|
| 4 | One, from its first start | It certified throughout, and after the restart. |
| 4 | The leader, from a restart | The same. Release 0.2.0 certified throughout too. |
| 4 | All, from a restart | The same, once the restart had ended. |
| 1 | From a restart | The same, also with release 0.2.0 |

On that overloaded host, a restarted node could still be `syncing` after 8 s, which may be what the tester saw. A step of the system clock itself, and a change of epoch, were not tried.

A clock sample holds nanoseconds in a signed 64-bit number, so a clock beyond the year 2262 appears to its peers as one far behind. The median discards it either way.
