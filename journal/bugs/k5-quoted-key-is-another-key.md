# A key in quotes was another key

**Found by** an independent test of the clients.

**How it showed.** `a1` and `"a1"` each ran the request.

**Cause.** The header was taken as it came, but the IETF draft writes it as a quoted string.

**Fix.** `HttpCall` takes the quotes and escapes off a well-formed string.

**Test.** `HttpFeaturesTest.aKeyInQuotesIsTheSameKey`.

**Cost.** At first it made [a key run twice during an upgrade](k5-quoted-key-in-a-rolling-upgrade.md).
