# A node forgot that it differed

- **Found by** an independent test of repairs.
- **How it showed.** A node that was found to differ, and was killed or refused a write just then, came back and served the wrong row.
- **Cause.** Giving up takes several writes, and nothing recorded the verdict before them.
- **Fix.** The disk's id is noted as condemned in memory and in both stores, and each reading of the disk checks all three. The count of flushes is spoiled too, in case neither store takes the note. Only a reboot while both stores refuse writes still loses the verdict, until the next comparison.
- **Test.** `FailingDisksTest.aDiskThatWasFoundToDifferDoesNotForgetIt`
- **Cost.** Nothing.
