# A keyed request's kept error quoted dropped values

**Found by** an independent test of the operator's tools.

**How it showed.** A keyed write failed with `unique_violation`, whose message quotes a value. After the column was dropped, the repeat and a later backup still had it.

**Cause.** `Redaction` looked only at kept results.

**Fix.** An error that may quote a row is kept with its program's tables, and how many columns each had lost. Once one has lost another, is dropped or may not be read, the message is withheld. The code stays. An error that a client of 0.4.0 has kept is not covered.

**Test.** `KeyedCallTest.aKeptErrorQuotesNothingThatHasBeenDropped`.

**Cost.** About 10 bytes for each table in such a record.
