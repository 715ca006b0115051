# Late news of an earlier user failed a rightful login

- **Found by** a review, and then shown with a real broker.
- **How it showed.** While the broker was paused, a user was deleted and added 150 times, and then got its last key. Of 60 devices with that key, 10 were refused or dropped.
- **Cause.** `Login` took look-ups and the watch's changes in the order in which they came. An old delete marked it as replaced until the watch had caught up. The other way round, a slow look-up could undo a delete.
- **Fix.** Both carry their versions, and neither overrules a newer one. None of 60 was refused.
- **Test.** `LoginsTest.aNewRoleReachesAConnectionAndItsLossEndsIt` and `aUserThatWasJustDisabledGetsNoNewConnection`. Since 0.6.0 [only reads decide](../broker-users.md), one at a time, so no versions are compared.
