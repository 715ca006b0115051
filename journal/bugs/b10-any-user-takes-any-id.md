# Any user could take another's client ID, and keys were not salted

- **Found by** an independent test with real brokers.
- **How it showed.** A user with no roles connected with the ID of another user's device, which was dropped. Two users with one key had the same `keyHash`, and a right hash in capitals was refused.
- **Cause.** The row of an ID did not say whose it was. The hash was compared as text inside the admission's transaction, which has no room for a salt.
- **Fix.** The row names its user. Only that user displaces it, or one whose `clientIds` match the ID. The broker checks passwords itself, against PBKDF2 or the former SHA-256, and makes only the first. The [design](../broker-users.md) covers resets and slow hashes.
- **Cost.** A device that moves to a new user waits until its old connection has gone, and a stranger that comes first keeps a device out. A pattern on the device's user ends both. Stored unsalted hashes stay so until they are replaced.
- **Test.** `ClusteredBrokersTest.aUserWithNoRightsCannotTakeAnothersId`, and `UserRulesTest.anIdWhoseRowIsMissingDoesNotGoToAnotherUserOfItsBroker` and `aPasswordIsRotatedWithoutDroppingADevice`, failed without the fix. `RegistryUsersTest` has the resets, and `PasswordsTest` the hashes.
