# A keyed request that aborted with certain words never ended

**Found by** an independent test of the clients.

**How it showed.** It aborted with "the request's key has been used", and was run again without end.

**Cause.** A used key is recognised by those words. With no record to be found, the client took it that the record had just expired.

**Fix.** It runs again only once, and then believes the error.

**Test.** `KeyedCallTest.aRequestThatAbortsInTheWordsOfAUsedKeyGetsItsOwnError`.

**Cost.** None.
