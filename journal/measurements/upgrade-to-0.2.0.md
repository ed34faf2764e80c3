# The upgrade to release 0.2.0

## The stored devnets depended on the date

Each archive in `test/e2e/testdata` had been recorded on the day of its release. The test of `dc017e0` then ran with a shifted wall clock, from a preloaded replacement of the vDSO.

| Clock | Result |
|---|---|
| 10 years later | Passed |
| 400 days earlier | No validator became ready in 3 minutes. The external tip stayed unknown, because the stored chain was in its future. |

So all three archives were recorded again by the programs of `560876c`, `171c36d` and `dc017e0`, with the clock set to January 2024. Every run of the tests now also resumes after a stop of years.
Shifting the clock inside the test would have needed gcc and that library in CI. The archives take 4.5 MB, and each has a superfinality proof from its release.

## The changelog's steps, run once

The tests have no old program, so they reissue the payout that was open at the kill. One run by a model followed the changelog instead, with the release archive, the stored devnet of `dc017e0`, and that release's custodian.

| Step | Result |
|---|---|
| Start; activate rules version 4 | Ready after 6 s, with no recovery command |
| The old custodian beside new nodes | It paid the open payout, claimed a deposit, and paid a liquidation and claimed its surplus. |
| `lend upgrade` too early | Refused, with the three payouts and their confirmations |
| Pause, wait 144 blocks, stop the custodian, upgrade, start the new one, unpause | Contract version 4 |
| Add 2 of 3 signers and 3 of 4 cold keys, retire key 0, migrate | 4 of 4 deposits moved. Two signers then paid a release. |
| Set a timelock; `lend reconcile`, `verify`, `replay` | All agreed, over 2,256 blocks. No custodian or signer logged a warning. |

The archive, unpacked outside the checkout, ran `pinchain demo` in 35 s. Its program also starts on an emulated processor without ADX.
