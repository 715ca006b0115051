# A program that wrote the permissions could fill a broker's heap

**Fixed.** Found by a review of [the limit for tenants](a-tenant-fills-a-broker-with-topics.md), which bound no other credential.

**How it showed.** A row with 480 KB of topics took 24 MB in each broker once its user had connected.

**Cause.** A broker held each level as a string. It also read any number of topics, though a list may have only 1,000.

**Fix.** A filter is its text, and four bytes for each level. The entries of a list after the first 1,000 count as unreadable.

**Cost.** A program that had written a longer list must split it among roles.

**Tests.** `TopicsTest.aFilterOfManyLevelsTakesLittleMoreRoomThanItsText`, and `BrokerTest.aListThatAProgramHasWrittenPastItsLimitAllowsNoMore`.
