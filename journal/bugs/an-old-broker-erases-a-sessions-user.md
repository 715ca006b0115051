# A broker of 0.6 erased whose a session is

**How it showed.** A device had a session on an upgraded broker, and stored another on one of 0.6.0. Until the first broker's next audit, a stranger could take its ID on a third. The device was then refused until that audit. The stranger got nothing of its session.

**Cause.** That release writes the whole row, without the columns that it does not know. A row with no user was open to anybody.

**Fix.** A row that has sessions and no user [is open to nobody](any-user-takes-a-session-with-no-stamp.md), until a stamp or an operator says whose they are.

**Test.** `BrokerTest.aVisitToABrokerOf06LeavesTheIdToItsUser`.
