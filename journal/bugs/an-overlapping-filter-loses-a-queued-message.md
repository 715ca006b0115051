# With release 12 of the store for Redis, a message for two filters could be lost

**Found by** reading that release's source.

**How it showed.** A message matched two filters of a stored session in a broker's copy of the subscriptions, and one of them had just been removed. It was not queued, though the other filter was still stored.

**Cause.** The adapter queues a message only if its filter is still stored. It expected one write for each filter. Release 12 sends one for each client, so only one filter was tried.

**Fix.** A write tries each filter that matched. The tests of Redis now run on releases 11 and 12.

**Cost.** One more script for each filter that has gone.

**Test.** "a message is queued if any filter that it matched is still stored" in `adapters/test/redis.test.js`.
