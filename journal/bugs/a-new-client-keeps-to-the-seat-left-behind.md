# After a restore, a new Java client keeps to the seat that was left behind (open)

- **Found by** a review of [the same bug in brokers](b7-broker-keeps-to-the-seat-left-behind.md), and then shown with real nodes.
- **How it showed.** n1, n2 and n3 were restored to n2, n3 and n4. The old n1 ran on, though the manual says to stop the old cluster. Two new clients in turn were given n1, n2 and n3, and each failed after 20 s with `incompatible`.
- **Cause.** A client begins at its first address, and the first welcome ties it to that node's cluster. No fix was tried.
- **Test.** `RefusalTest.aNewClientFindsTheRestoredClusterThoughItsFirstAddressWasLeftBehind`, which is expected to fail.
