# Many keyed deletes of small rows were refused when the memory tables were full

**Found by** an independent test of the clients.

**How it showed.** With full tables, 30,000 small rows were each deleted by a keyed, quiet request. About 14,000 worked, and the rest got `memory_full`. In one of two runs a put that shrank a row was then refused too. Without keys all worked.

**Cause.** A record is larger than a small row, so such deletes grow the tables. `Room.lacksRoomForRecord` refuses them at 1/128 past the limit. Each record must stay for five minutes, so no bound on memory can admit any number of them.

**Fix.** If a request's only writes are deletes and it gets `memory_full`, the client runs it again with its record *spilled* to `_requests_on_disk`, where every keyed request looks anyway.
That run is tied to the epoch, which follows the digest in the record. A look-up in a later epoch removes the record, so a reset still forgets the key with its writes.
The node checks that a spilled record belongs to a request that writes no disk table. It needs feature level 4.

**Test.** `MemoryLimitTest`: `soDoManyOfRowsThatAreSmallerThanTheirRecords` and `aDeleteWhoseRecordWentToDiskRunsOnceInEachEpoch`. On a real node all 30,000 deletes worked, and so did the put.

**Cost.** Such a delete takes a second round trip and a flush, and needs working disks. A Java client of 0.4.0 that repeats the same key gets `bad_request`, as for another request's key.
A keyed delete whose condition fails still gets `memory_full` if its error has no room to be remembered.
