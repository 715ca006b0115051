# Questions about many tables stopped the loop

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** With 1,000 tables, 120 idle watches of 256 tables deposed the lock manager again and again. A burst of `ReadPastTables` stopped commits for 16 s, though its caller had left.
- **Cause:** `Schema.find` went through all tables. The loop answered these calls as they came, and they were charged to nobody.
- **Fix:** A schema finds names by a map. `LoopTime` charges each such question, its tables and its answer to the credential, which gets a quarter of the loop's time. A worker refuses the rest undecoded, so only milliseconds of them can be queued when a caller leaves. A review found that the first form forgot all debts every 20 ms, so large answers, or many credentials, could still take the whole loop. They are now paid off.
- **Test:** `LoopTimeTest`; `AmplifiersTest.aBurstOfQuestionsAboutManyTablesGetsOnlyItsShareOfTheLoop`.
- **Cost:** On one node, a credential can read about 250 MB of the change log a second, or poll 2,000 times for 256 tables. Past that its watches lag.
