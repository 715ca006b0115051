# A user with a binary key had no roles after it was deleted and added again

- **Found by** an independent test with real brokers.
- **How it showed.** The key was not UTF-8. The user was deleted, tried to connect, and got the same row back. Its connections were admitted, but 40 s later all their messages were still refused.
- **Cause.** `Login` compared the row with the hash of the key as text, which never matches such a key. The first fix of [another bug](c8-deleted-user-gets-a-later-users-roles.md) made that matter.
- **Fix.** It keeps the hash of the row that accepted it.
- **Test.** `LoginsTest.aUserWithABinaryKeyGetsItsRolesBackWithItsRow`
