# Output flags overwrote a key, genesis or configuration file

**Found by** an independent model tester (the operator's tools).

**Symptom.** `pinchain replay --report key.json` replaced the validator's key with a report. `verify --export-checkpoint` and `verify transaction --export` did the same.

**Cause.** They renamed their output over any path.

**Fix.** Before any work, `configfile.CheckReplaceable` refuses an existing path, unless it is an empty file or the flag's own kind of output. Refusing every existing file would have broken a periodic export.

**Same mistake elsewhere.** `pinbench --report` had it too. The `network` commands, `lend deploy` and `lend create-key` replace no file. `init` and `genesis` write only fixed names, and stop at an existing configuration or genesis.

**Cost.** `--export-checkpoint` does not replace the checkpoint of another network.

**Test.** `TestOutputFlagReplacesOnlyItsOwnOutput`.
