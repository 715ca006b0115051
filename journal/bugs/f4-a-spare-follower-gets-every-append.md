# Batched delivery sends more appends than its test first allowed (open)

- **Found by** a review of tests that had been loosened. 6b0cedc2 raised the limit in `DeliveryTest` from 4,400 to 5,200 appends for 800 entries.
- **How it showed.** On nine seats, five followers get each entry at once, where the majority needs four. That costs the lock manager processor time, and nothing else.
- **Cause.** It was chosen: with four, [each commit waits for the slowest of them](../one-controller.md).
- **Fix.** None was tried.
- **Test.** `DeliveryTest.onlyTheFollowersThatTheMajorityNeedsGetEveryAppend`, which is expected to fail. The looser limit is still checked too.
