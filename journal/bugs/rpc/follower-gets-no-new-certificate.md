# A follower could not certify a receipt of an earlier epoch

**Found by** a model, as the ordinary trigger of [a resend that times out](../clients/resend-downloads-headers.md).

**Symptom.** At a follower, a client had to download every header up to the end of the receipt's epoch.

**Cause.** A new certificate needs the votes of f+1 validators, and a follower asked only its upstreams. With 150 validators it needed 50 of them.

**Fix.** If its own poll fails, a follower asks an upstream to collect the votes. It verifies the height, the domain and the current validators' signatures.

**Elsewhere.** The replacement of a lost certificate of the current epoch, and the comparison of cold files, had the same limit. They share the fixed function.

**Cost.** A new service between followers and validators. All followers of a validator share 5 certificates a second, so a validator signs up to 15 old blocks a second for each peer instead of 10, at 0.25 ms each.

**Tests.** `TestFollowerWithOneUpstreamObtainsANewCertificate` and `TestFollowerVerifiesTheNewCertificateOfItsUpstream`.
