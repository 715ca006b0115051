# A late answer was read with the wrong names if they had been traded and traded back

- **Found by** a review of the look-up of [late names](s9-late-names-are-not-found-after-a-failover.md).
- **How it showed.** In the simulator two columns traded names, a call committed and lost its answer, they traded back, and the nodes forgot. The row had each value under the other's name.
- **Cause.** With no word from a node, the client compared the table before and after, and found them equal.
- **Fix.** From feature level 4, reading the row throws if the changes of other tables leave two or more revisions unexplained (`LateNameGuard.mayHaveChangedTwice`).
- **Test.** `ChangeTableTest.aLostAnswerIsNotReadWithTheWrongNamesIfTheyWereTradedAndTradedBack`. It was not run on processes.
- **Cost.** If no node gives the names, harmless changes can make a row unreadable too, such as another table that came and went.
- **Since.** From level 5, [revisions of tables](s9-late-names-that-no-node-gives.md) replace this guess.
