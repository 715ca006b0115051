# After a restore, a new Java client kept to the seat that was left behind

- **Found by** a review of [the same bug in brokers](b7-broker-keeps-to-the-seat-left-behind.md), and then shown with real nodes.
- **How it showed.** n1, n2 and n3 were restored to n2, n3 and n4. The old n1 ran on, though the manual says to stop the old cluster. Two new clients in turn were given n1, n2 and n3, and each failed after 20 s with `incompatible`.
- **Cause.** A client begins at its first address, and the first welcome tied it to that node's cluster.
- **Fix.** Only an answer or a lock manager binds it. Before that, it gives a cluster up if most of its seats belong to another, and forgets the schema that it was told.
  It then starts again from the addresses that the application gave. It turns to no cluster that it found only through a list of seats, since that could be anybody's.
- **Test.** In `RefusalTest`: `aNewClientFindsTheRestoredClusterThoughItsFirstAddressWasLeftBehind` and `aNewClientTurnsToNoClusterAtAddressesThatItWasNotGiven`.
- **Cost.** None. [Stale reads](a-stale-read-binds-a-client-to-an-old-seat.md) were mended later.
