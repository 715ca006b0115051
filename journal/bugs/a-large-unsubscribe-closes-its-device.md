# An UNSUBSCRIBE of 35,000 filters closed its device

- **Found by** an independent test of the fixes to brokers.
- **How it showed.** On Redis, the device got no UNSUBACK.
- **Cause.** Each word of the script's call was an argument, and they overflowed the stack.
- **Fix.** They go in one array.
- **Test.** "one UNSUBSCRIBE may have 35,000 filters" in `adapters/test/redis.test.js`
