# A backup's feature level had no checksum

- **How it showed.** One flipped bit turned the 5 in a backup's first line into a 4. The restore took it, and marked the folder as one that 0.5.0 may open.
- **Cause.** Only the parts after that line have checksums.
- **Fix.** From level 5 the line has another form, with a checksum, for 19 more bytes. Lower levels keep the form that their releases read, in which no flipped bit now gives another valid line, [but for one](a-flipped-bit-raises-an-old-backups-level.md).
- **Test.** `RestoreTest.noFlippedBitInTheFirstLineGivesAnotherLevel`
