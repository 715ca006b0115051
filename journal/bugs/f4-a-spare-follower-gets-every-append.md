# Batched delivery sent more appends than its test first allowed

- **Found by** a review of tests that had been loosened. 6b0cedc2 raised the limit in `DeliveryTest` from 4,400 to 5,200 appends for 800 entries.
- **How it showed.** There were 4,419: 4,303 with entries, and 116 empty ones.
- **Cause.** On nine seats, five followers get each entry at once, where the majority needs four. That was chosen, and stays: with four, [each commit waits for the slowest of them](../one-controller.md).
  Besides, each heartbeat sent an empty append after entries that had only just left, to find out whether they were lost.
- **Fix.** That question waits for the next heartbeat if nothing has been in flight for 4 ms. The sign of life still goes.
- **Test.** `DeliveryTest.followersThatTheMajorityDoesNotNeedGetFewerAppendsAtNoCostToCommits` has the limit of 4,400 again.
- **Cost.** A lost append is noticed within 104 ms instead of 100.
