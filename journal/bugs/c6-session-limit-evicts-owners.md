# Clients past a user's limit on sessions evicted the owners of their IDs

- **Found by** an independent test with real brokers.
- **How it showed.** 20 clients of a user with a limit of 2 sessions connected at once, with IDs that were live on another broker. 16 (3 in a second run) were closed with no CONNACK, and each had evicted the owner. One after another, 2 were admitted, 18 got CONNACK 5, and nobody was evicted.
- **Cause.** The plugin counted the sessions that existed, and not the connections that had passed the count and still waited for Twinlog.
- **Fix.** `SessionLimits` keeps a place for each of those, which a client of another protocol cannot take either. With real brokers, 2 of 20 were admitted, 18 got CONNACK 5, and only the two evicted anyone.
- **Test.** `ClusteredBrokersTest.clientsThatPassTheirUsersLimitTogetherDisplaceNobody`. No test has a second protocol in the race.
- **Cost.** A client can be refused for the sake of one that then fails. The clients of a user with a limit are vetted one at a time.
