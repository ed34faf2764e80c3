# The price feed reports 50 for a source that answers 50,000.12 (fixed)

**Found by** an independent model tester, with a devnet and a local HTTP server.

**Symptom.** A source without a path answered `50,000.12`, and the feed set the contract's price to 50. `404 page not found` with status 200 would give 404.
The bound on price changes and the median of several sources hide most such values, but the source did not count as failing.

**Cause.** `json.Decoder` stops after the first value. The size limit also truncated a body silently, so it could cut a number.

**Fix.** The whole body must be one JSON document within the limit.

**Test.** `TestTextAfterTheDocumentIsAnError`.
