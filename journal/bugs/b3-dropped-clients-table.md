# With the table of clients dropped, every CONNECT failed

An independent test with real brokers found it. Nothing was logged, and only a restart helped.

**Cause.** The registry watched, and made again, only its other table.

**Fix.** `Presence` watches both. Calls that find one of them missing are repeated.

**Test.** `RegistryRowsTest.anIdIsLiveOnceAfterItsRowOrTableWasRemoved`.
