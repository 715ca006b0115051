# A watch got a commit from before its version or cursor

- **Who found it.** The manual admitted both, and an independent test showed them on real nodes.
- **How it showed.** After a reset, a watch of several disk tables from a plain version got the write that had that version. A watch from the cursor of a watch of other rows did so too. Neither got a gap.
- **Cause.** The first took a plain version to come before all moved commits. The second had a cursor that the client had made from the last change of its own rows.
- **Fix.** A plain version is in doubt for every kind of watch, so it gets a gap. Nodes keep the last published disk commit with each entry of their history, and send it with every version that a watch reaches. They do so for any client that offers protocol version 7, whatever the feature level. With a node of 0.8, the client gives a cursor only where it is exact.
- **Cost.** Up to six bytes in each reply to a watch, and eight in each record of the history. A watch of several tables from a plain version now shares [the needless gap](a-plain-version-gets-a-gap-at-a-reset.md).
- **Test.** `CursorTest.soDoesOneFromTheCursorOfAWatchOfOtherRows` and `aWatchOfSeveralTablesRepeatsNoCommitFromBeforeAPlainVersion`
