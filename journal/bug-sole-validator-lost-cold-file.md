# A sole validator waits for a lost cold file

**Found by** an independent model tester (startup). **Open, with no test and no attempt.**

**Symptom.** The only validator, without pruning, lost a cold file and had a damaged block store. It moved its chain aside, logged the missing file, and stayed below it instead of exiting. It deleted nothing.

**Cause.** The check before that repair reads only the gaps of the payload log, which do not include a cold file that has not been read yet.
