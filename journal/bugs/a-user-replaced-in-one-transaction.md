# A user that is deleted and inserted in one transaction keeps its roles (open)

- **Found by** an independent test with real brokers.
- **How it showed.** One transaction deleted a user and inserted one of that name with another key. The old connection published 25 of 25 times.
- **Cause.** The watch shows a transaction's net change, which is the same as that of a new key. A new key must leave connections alone, so a broker cannot tell the two apart.
- **Why a broker cannot fix it.** Take one transaction that deletes ada and inserts her with a second key, and another that puts the same row. Both leave the same table, and give a watch the same change, with the first row as old and the second as new. The manual wants the connection to keep its roles after the put, so it keeps them after the other. Closing it in both cases would drop every device at each rotation of a key. A fix needs rows to have an identity apart from their keys, in the log and in the protocol.
- **Test.** `LoginsTest.aUserThatOneTransactionReplacedHasNoRoles`, which is expected to fail.
