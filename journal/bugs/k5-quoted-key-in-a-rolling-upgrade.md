# A key in quotes can run twice during an upgrade from 0.4.0

**Found by** a review of the fix for [quoted keys](k5-quoted-key-is-another-key.md).

**How it showed.** One copy goes to a node of 0.4.0, and the other to a new one.

**Cause.** The old node files the key with its quotes, and the new one without.

**Fix.** **Open.** The record could be filed under the key as it came, with the transaction checking the other spelling too. That was not tried. Going by the feature level would only move the gap to the moment when it rises.

**Test.** `HttpFeaturesTest.aKeyInQuotesThatAnOlderNodeHasServedIsNotRunAgain`, which is expected to fail.

**Cost.** None.
