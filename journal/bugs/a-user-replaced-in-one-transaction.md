# A user that is deleted and inserted in one transaction keeps its roles (open)

- **Found by** an independent test with real brokers.
- **How it showed.** One transaction deleted a user and inserted one of that name with another key. The old connection published 25 of 25 times.
- **Cause.** The watch shows a transaction's net change, which is the same as that of a new key. A new key must leave connections alone, so a broker cannot tell the two apart.
- **Test.** `LoginsTest.aUserThatOneTransactionReplacedHasNoRoles`, which is expected to fail.
