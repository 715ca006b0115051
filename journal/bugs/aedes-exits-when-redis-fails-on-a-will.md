# An Aedes on Redis could exit when that failed while it handled a will

**Found by** a run of `aedes-on-redis.test.js`, after which only the test was changed.

**How it showed.** The process ended with an unhandled rejection.

**Cause.** The store sends `LREM` and `RPUSH` without awaiting them, and Aedes does not catch a failure of `delWill` in a CONNECT.

**Fix.** The adapter marks those rejections as handled. The test's wait is gone again.

**Cost.** None.

**Test.** "a store that fails while it handles a will ends no process" in `aedes-on-redis.test.js`.
