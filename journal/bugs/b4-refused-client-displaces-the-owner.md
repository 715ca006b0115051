# A client that Artemis refused had displaced the owner

An independent test with real brokers found it. It took an authentication method, a cached denial, or a key that is not UTF-8, which was always refused.

**Cause.** The ID was taken before Artemis had judged the client, and the login module hashed the key after Artemis had turned it into text.

**Fix.** The ID is taken last, after the interceptors, the login modules and the limit on sessions. The module finds the login under the text that Artemis has. That text is no key for a new connection, which is checked against Twinlog.

**Test.** `ClusteredBrokersTest.aClientThatArtemisRefusesDisplacesNobody` and `aKeyNeedNotBeTextAndItsGarbledFormIsNoKey`.

**Cost.** A CONNECT takes one more round trip, and Artemis validates its user twice.
