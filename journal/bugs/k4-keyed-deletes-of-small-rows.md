# Many keyed deletes of small rows are refused when the memory tables are full (open)

**Found by** an independent test of the clients.

**How it showed.** With full tables, 30,000 small rows were each deleted by a keyed, quiet request. About 14,000 worked, and the rest got `memory_full`. In one of two runs a put that shrank a row was then refused too. Without keys all worked.

**Cause.** A record is larger than a small row, so such deletes grow the tables. `Room.lacksRoomForRecord` refuses them at 1/128 past the limit, which is also about where rows can no longer be replaced.

**Fix.** None was tried. Each record must stay for five minutes, so no bound on memory can admit any number of them. They would have to go to disk while the tables are full, and yet be forgotten by a reset, as their writes are.

**Test.** `MemoryLimitTest.soDoManyOfRowsThatAreSmallerThanTheirRecords`, which is expected to fail.
