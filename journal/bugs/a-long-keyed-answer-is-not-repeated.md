# A keyed answer of over 32 KiB was not repeated

- **Found by** an independent test of the day's fixes, before their release.
- **How it showed.** Keyed work that is no transaction gave 40,000 characters. Its repeat got `unknown_outcome`, where 0.8.0 gave the answer.
- **Cause.** [The bound on records](records-of-keys-hold-anything-for-good.md) held every credential to 32 KiB, and so the note of the answer failed.
- **Fix.** That bound holds only a credential that writes no table. Any other could already keep a transaction's results of 1 MiB.
- **Cost.** None.
- **Test.** `KeyedCallTest.aLongAnswerOfOtherWorkIsRepeated`, `TenantSafetyTest.onlyACredentialThatWritesATableKeepsALongAnswer`.
