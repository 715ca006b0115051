# A user that was deleted and inserted in one transaction kept its roles

- **Found by** an independent test with real brokers.
- **How it showed.** One transaction deleted a user and inserted one of that name with another key. The old connection published 25 of 25 times.
- **Cause.** The watch shows a transaction's net change, which is the same as that of a new key. A new key had to leave connections alone, or each rotation would have dropped every device.
- **Fix.** The two need no telling apart. A connection [lives only while the row accepts its password](../broker-users.md), and a row can list the old password beside the new. Release 0.5.0 wrongly held that a fix needs rows to have an identity.
- **Test.** `LoginsTest.aUserThatOneTransactionReplacedHasNoRoles`, and the case `NEW_PASSWORD` of `UserRulesTest`, which failed without the fix.
