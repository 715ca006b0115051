# Clients past a user's limit on sessions evict the owners of their IDs (open)

- **Found by** an independent test with real brokers.
- **How it showed.** 20 clients of a user with a limit of 2 sessions connected at once, with IDs that were live on another broker. 16 (3 in a second run) were closed with no CONNACK, and each had evicted the owner. One after another, 2 were admitted, 18 got CONNACK 5, and nobody was evicted.
- **Cause.** From reading the code: `ArtemisSide.hasRoomFor` counts the sessions that exist, and not the connections that have passed it and still wait for Twinlog.
- **Fix.** None.
- **Test.** None. It is a race, so a plain test would fail only by chance.
