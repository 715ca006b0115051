# The brokers of earlier tests audited a later one's sessions

- **Found by** a run of the tests on crowded cores.
- **How it showed.** An ended session's message reached the next session, once.
- **Cause.** By reading: those brokers kept running under the same name with other stores, against the manual. Every minute or two, each had the records removed of sessions that its own store lacked.
- **Fix.** Each test's brokers stop with it.
- **Test.** `adapters/test/stored-sessions.test.js`
