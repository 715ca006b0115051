# A key in quotes could run twice during an upgrade from 0.4.0

**Found by** a review of the fix for [quoted keys](k5-quoted-key-is-another-key.md).

**How it showed.** One copy went to a node of 0.4.0, and the other to a new one.

**Cause.** The old node files the key with its quotes, and the new one filed it without.

**Fix.** A record is filed under the key as it came, and its transaction also looks under the other spelling. Going by the feature level would only have moved the gap to the moment when it rises. A node of 0.4.0 still takes `a` and `"a"` for two keys.

**Test.** `HttpFeaturesTest`: `aKeyInQuotesThatAnOlderNodeHasServedIsNotRunAgain` and `aKeyIsFiledAsItCameWhereAnOlderNodeLooksForIt`.

**Cost.** Each keyed HTTP request looks for two more rows, one of them on disk.
