# Any user can take another's client ID, and keys are not salted (open)

An independent test with real brokers noted both. Neither breaks a promise: MQTT gives an ID to whoever asks last, and the manual asks for long random keys. An interceptor can tie IDs to users, since it is asked before the ID is taken.

**Tests.** `ClusteredBrokersTest.aUserWithNoRightsCannotTakeAnothersId` and `LoginsTest.aKeysHashIsSalted`, which are expected to fail.
