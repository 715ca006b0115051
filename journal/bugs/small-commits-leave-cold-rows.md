# Small commits left their new rows cold

- **How it showed.** `NeighboursTest` writes 4,000 rows of 10 KB and then replaces them in one burst. In two of three seeds, 98 and 346 of those calls were refused with "too many calls are waiting".
- **Cause.** The filter of absent keys spares a new row its fetch, and the cache took such rows only while it was under a quarter full. So the burst had to fetch most of them. Calls are taken while they are small, and outgrew the room for waiting when their rows came.
- **Fix.** The first eight new rows of each commit always enter the cache.
- **Cost.** Rows that nobody reads push out more of the others, on followers too. A burst on large rows that are truly cold can still meet refusals, which clients retry.
- **Test.** `NeighboursTest.diskCommitsAtFiveTimesCapacityAreAnsweredInTimeOrNeverMade`.
- **Wrong guess.** The early refusal in `AdmissionQueue`. Its message is another.
