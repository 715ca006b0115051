# A long user name was reported as a bad client ID

An independent test with real brokers found it. The CONNACK was 2, not 4.

**Cause.** Both keys were in one transaction, whose `too_large` was blamed on the ID.

**Fix.** The user is read first, and a name that is too long is no user.

**Test.** `ClusteredBrokersTest.aUserNameThatIsTooLongIsABadUser`.
