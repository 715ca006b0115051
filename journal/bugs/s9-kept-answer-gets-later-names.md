# A keyed request's repeated answer had later column names

**Found by** an independent test of the clients.

**How it showed.** After two columns had traded names, the repeat showed their values swapped.

**Cause.** Kept results hold no names, and were read by the newest schema.

**Fix.** The transaction that notes the version also appends the definitions of the tables whose rows are in the results (`KeptResults`). They have the form of results of a step that no program has, which a client of 0.4.0 passes over.

**Test.** `KeyedCallTest.aRepeatNamesTheColumnsAsTheFirstAnswerDid`.

**Cost.** A record with rows is larger by those definitions.

**What is left.** If the first client dies before that note, is of 0.4.0, or the definitions do not fit the row, the repeat has the newest names.
