# A kept answer outlived its table, or the right to read it

**Found by** an independent test of rights.

**How it showed.** A credential that was made again under its old name, with fewer rights, got the old one's answers. Rows of a dropped table could be read from the records.

**Cause.** A record belongs to a name, and its results were opaque bytes.

**Fix.** Whenever a record is read, its results are checked against the present schema and the caller's present rights (`KeptResults.redact`). If they are withheld, the repeat gets `unknown_outcome` with the commit's version. It still does not run again.

**Test.** `SecuredClusterTest.aCredentialThatIsMadeAgainWithFewerRightsDoesNotGetTheKeptAnswersOfTheOld`, and the two tests of kept answers in `DroppedValuesTest`.

**Cost.** Such a repeat does not get its first answer.

[Kept errors](x1-a-kept-error-quotes-dropped-values.md) are withheld in the same way.
