# No test saw the expiry clock keep an earlier lock manager's samples

- **Found by** a review of the tests.
- **How it showed.** No test failed when `ExpiryClock.sample` kept them.
- **Cause.** None had a lock manager whose time was behind the last one's.
- **Fix.** A test has one, and fails without that line.
- **Test.** `ExpiryClockTest`
- **Cost.** None.
