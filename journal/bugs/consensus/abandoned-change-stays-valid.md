# The signatures of an abandoned change stayed valid

**Found by** a model's review of the documents.

**Symptom and cause.** A change named only its epoch, so whoever held its signatures could apply it years later, after its new validators were gone.

**Fix.** From rules version 3 on, a change can have a signed expiry, and a later payload with it is invalid. Validators drop a pending change that expires, so it is no duty of the leader and blocks no other. The default is 30 days.

**Failed attempt.** That default first applied to every epoch of version 3. But a client that was built with `171c36d` follows such epochs, and cannot decode the proof of a change with a further field.

**Still open.** So the default applies only if the genesis file has `rules_version`, which those programs refuse. No node knows the versions of an upgraded network's clients, so its operators must pass `--valid-for`. `TestChangesExpireByDefault` is an expected failure for that.

**Cost.** Two proposals with the same flags have different hashes.

**Tests.** `TestSignaturesOfAnAbandonedChangeExpire`, which now signs an expiry, and `TestExpiredChangeIsNoDutyAndYieldsToANewOne`.

**Later.** Changes expire by default in every epoch with rules version 3 or later, also on an upgraded network. A client that was built with `171c36d` must be rebuilt before such a change, or the operators pass `--valid-for 0`. `TestChangesExpireByDefault` is an ordinary test. Earlier rules cannot express an expiry, so only another change voids their signatures.
