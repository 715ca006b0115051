# A proxy repeated a write whose outcome was unknown

- **How it showed.** Behind a proxy that repeats any 503, one addition of 1 made a counter 2 while the followers stalled.
- **Cause.** `unknown_outcome` had the status of a refusal. Only its body said that it was not retryable, and a proxy reads no body.
- **Fix.** Its status is 500. It stays 503 only if the request has an `Idempotency-Key` and its route honours that, which the operator's routes do not.
  This covers every source of the code: a silent lock manager, an order that is under way, an internal error, and a commit whose answer has no room.
- **The other outcome.** `erased` stays 503. Nothing of that call is left, so a repeat takes effect once, and a request that names its `epoch` is refused.
- **Cost.** A caller that told this error by its status must look at the code. A proxy that is set to repeat every 5xx, or a broken connection, is still unsafe without keys, whatever the status.
- **Test.** `HttpClusterTest.anUnknownOutcomeInvitesARepeatOnlyIfAKeyMakesThatSafe`.
