# Any user can take another's client ID, and keys are not salted (open)

An independent test with real brokers noted both. Neither breaks a promise: MQTT gives an ID to whoever asks last, and the manual asks for long random keys. An interceptor can tie IDs to users, since it is asked before the ID is taken.

**Why neither can be fixed for the users that exist.** No code was tried, since each rule fails on paper.

- No row says whose an ID is. A device that has moved to a new user sends the same CONNECT as a stranger, and 0.4.0 promises it the ID. A rule that keeps a live ID for its first user breaks that, and lets a stranger that comes first lock the device out for good, where today the device takes its ID back.
- Refusing only users with no roles breaks brokers whose security is off, and devices that connect only to be listed. It stops no user that has any role. The fix is a table of IDs' owners, which is a new feature that operators would have to fill.
- Operators compute `keyHash` themselves, and the plugin only reads it. Brokers of 0.4.0 compare it with the plain SHA-256, so a row that was rewritten would lock its user out of them, and a broker's token may not write it. A second, salted form would leave every stored user as it is.

**Tests.** `ClusteredBrokersTest.aUserWithNoRightsCannotTakeAnothersId` and `LoginsTest.aKeysHashIsSalted`, which are expected to fail.
