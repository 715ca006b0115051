# A deleted user's connection got the roles of a later user of that name

- **Found by** an independent test with real brokers.
- **How it showed.** The open connection was refused after the delete. Once the name was added again with another key, it published, subscribed and received the new user's messages.
- **Cause.** `Login.learn` took the roles of any row of that name.
- **Fix.** A login that has seen its user deleted has no roles until a row accepts its own key. **Still open:** if the broker does not look the user up between the delete and the new row, as for an idle connection, it takes them for a change of key, which keeps the roles (from reading the code; no test). The trial with real brokers now passes.
- **Test.** `LoginsTest.aDeletedUsersLoginGetsNoRolesFromALaterUserWithAnotherKey`
