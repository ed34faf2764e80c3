# Resubmitting one executed transaction took all cores of a node

**Found by** an independent model tester (limits).

**Symptom.** A flood of `eth_sendRawTransactionSync` with one executed transaction of 170 logs slowed the chain to a third, and delayed `pin_getStatus` by seconds.

**Cause.** A send was validated, and its receipt encoded, outside the read workers and the throttle, on the assumption that a fee pays for it. None pays for a refused or repeated one.

**Fix.** The pool counts the submissions of each transaction. A refused or repeated send is charged 200 µs in the transport's throttle, which delays the connection's next messages,
and its reply needs a read worker if it has over 4 KiB of JSON logs. A refusal for overload precedes the sender recovery, and is not charged.

**Cost.** A node serves at most 5,000 such sends a second for each four cores. Hedged requests and retries that find their transaction count too.

**Tests.** `TestRefusedAndRepeatedSendsAreThrottled` and `TestResubmissionWithManyLogsIsLimitedLikeAReadOfItsReceipt`.
