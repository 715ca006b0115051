# Idle HTTP watches filled the pool of answers

- **Found by:** a review.
- **How it showed:** By the code, over 4,096 idle watches on a node kept the largest commits and answers out for good, and 8,192 all but the smallest. A node allows 10,000.
- **Cause:** Each held 4 KiB of the pool for as long as it was open.
- **Fix:** That memory belongs to the connection, and the limit on connections bounds it.
- **Test:** `HttpLimitsTest.idleWatchesTakeNoRoomFromAnswersAndChanges`.
- **Cost:** Up to 40 MiB of the heap beside full pools.
