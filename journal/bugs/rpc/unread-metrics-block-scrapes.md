# Unread `/metrics` replies refused all other scrapes

**Found by** an independent model tester (clients).

**Symptom.** 24 connections of one address requested `/metrics` and read nothing. Over 90% of the other scrapes got HTTP 503, so a healthy node counted as down.

**Cause.** All clients shared four slots, and a request kept its slot while its write blocked.

**Fix.** Concurrent requests share one encoding, and each writes it without holding anything else. The dashboard already worked that way, and the custodian has no slots.

**Cost.** The reply is always the uncompressed text format, and the undocumented `name[]` filter is gone.

**Test.** `TestUnreadRepliesDoNotRefuseAScrape`.
