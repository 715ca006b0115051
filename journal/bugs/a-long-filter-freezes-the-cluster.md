# A count with a long filter froze two lock managers

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** One count of 90,000 rows, with a list of 30,000 numbers, froze the lock manager and then its successor for 30 s.
- **Cause:** Comparing strings counted against the limit on values computed or compared. Comparing numbers or nulls, and joining nulls, was free.
- **Fix:** Conditions and joins of nulls are counted, against a limit of their own. At first they took 8 bytes each from the limit on values, which lowered that. An int64 is compared with a double without `BigDecimal`.
- **Test:** `AmplifiersTest.aCountPaysForEachTermOfItsFilter`.
- **Cost:** One request can test 12 million conditions. A count that needs more gets `too_large`, and must be given a limit, so that it goes by pages. Some such limit is needed: those of 0.6.0 allowed billions of tests in one run, and every publish of a disk commit waits for a run to end.
