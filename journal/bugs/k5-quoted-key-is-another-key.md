# A key in quotes was another key

**Found by** an independent test of the clients.

**How it showed.** `a1` and `"a1"` each ran the request.

**Cause.** The header was taken as it came, but the IETF draft writes it as a quoted string.

**Fix.** `HttpCall` takes the quotes and escapes off a well-formed string.

**Test.** `HttpFeaturesTest.aKeyInQuotesIsTheSameKey`.

**Cost.** While nodes of 0.4.0 still serve HTTP, they and the new ones file a quoted key differently, so a repeat that goes from one to the other can run again.
