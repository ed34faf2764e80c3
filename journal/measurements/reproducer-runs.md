# Runs of the testers' scripts

All 99 scripts that show a bug of `171c36d` ran once at `3f43ab1`, on 32 cores with a load of up to 190. 87 passed. Later runs were at `0886fea`, on a quieter machine.

| Script | First run | Afterwards |
|---|---|---|
| `revert-reason-memory`, `paused-vm-serves-old-state` | Bug | Fixed; they pass. |
| `resubmission-flood-slows-chain`, `unfunded-sends-block-admission` | Bug | They pass on 8 cores of their own. |
| `replaced-validators-halt`, `history-backoff-delays-resume` | Bug | The nodes [overloaded their proxy](../bugs/consensus/offers-flood-unconnected-validators.md). Fixed; they pass unchanged. |
| `known-d19-paid-reads-unpayable` | Bug | The payout has the new status `UNPROVEN`, on which the script fails. |
| `release-binary-needs-adx` | Bug | The script uses `go build`, and only `make` sets the flag. |
| `history-lost-after-turnover`, `known-d21-small-amounts-stuck`, `upgrade-omits-borrower`, `future-genesis-time-throttles-chain` | Error | Each expects a step that its fix changed. The file of each bug names the replacement. |

`overload.toml --cores 1 --set phase.0.load.rate=2600` passed in one run at `0886fea`, with one change of leader, while other cores were in use.

At `bbffec2` all 99 ran again, on 16 cores. 93 passed, and the six in the last three rows above did not.

At `9c026f9` 37 passed before the run was canceled, because its ports were in the ephemeral range. The other 62 ran at `13ee622`, and 55 passed. Six are the same as before, of which `release-binary-needs-adx` lacked its emulator.
`conflict-in-deep-reorg-not-recorded` starts a sole validator with an empty disk, which is [now refused](../bugs/consensus/sole-validator-lost-votes.md). A copy that also deletes `key.json.epochs` passes.
