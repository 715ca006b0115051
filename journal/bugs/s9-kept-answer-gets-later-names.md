# A keyed request's repeated answer had later column names

**Found by** an independent test of the clients.

**How it showed.** After two columns had traded names, the repeat showed their values swapped.

**Cause.** Kept results hold no names, and were read by the newest schema.

**Fix.** The results are kept with the definitions of their tables (`KeptResults`). Those have the form of results of a step that no program has, which a client of 0.4.0 passes over. At first the client added them afterwards, which [left a gap](s9-kept-answer-of-a-client-that-died.md).

**Test.** `KeyedCallTest.aRepeatNamesTheColumnsAsTheFirstAnswerDid`.

**Cost.** A record with rows is larger by those definitions.
