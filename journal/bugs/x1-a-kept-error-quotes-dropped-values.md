# A keyed request's kept error quoted dropped values

**Found by** an independent test of the operator's tools.

**How it showed.** A keyed write failed with `unique_violation`, whose message quotes a value. After the column was dropped, the repeat and a later backup still had it.

**Cause.** `Redaction` looked only at kept results.

**Fix.** An error that may quote a row is kept with its program's tables, and how many columns each had lost. Once one has lost another, is dropped or may not be read, the message is withheld. The code stays.
Clients of 0.4.0 noted no tables, and are [refused since 0.6.0](../feature-level.md#dropping-levels-2-and-3) (`ProtocolVersionTest.aClientOlderThanRelease07IsRefusedAndToldWhy`). A record that one left before the upgrade, or in a backup, keeps its message for the rest of its five minutes.

An independent test of 0.6.0 found two more such errors. One is `no_such_index`, which says why a build failed. The other is any error of `KeyedCall.callAsync`, which has no program. That is kept with the tables that its message names, or with all if it names none.

**Test.** `KeyedCallTest`: `aKeptErrorQuotesNothingThatHasBeenDropped`, `norDoesTheKeptErrorOfOtherWork` and `norThatOfAScanByAFailedIndex`.

**Cost.** About 10 bytes for each table in such a record. A message that quotes nothing may be withheld too.
