# After a restore, a broker kept to the seat that was left behind

- **Found by** an independent test of the clients.
- **How it showed.** n1, n2 and n3 were restored to n2, n3 and n4, and the old n1 ran on. After 95 s the broker still gave CONNACK 3.
- **Cause.** A client keeps to the cluster that it meets first, and begins at its first address. So each new client of the broker met the old cluster again.
- **Fix.** A new client begins at the node whose refusal ended the last one, or else at the next address. The broker admitted devices after 21 s.
- **Test.** `SettingsTest.afterARestoreABrokerDoesNotBeginAtTheSeatThatWasLeftBehind`
- **Cost.** Each client that meets the old seat first still takes 20 s to give it up. Other programs must drop that address, or stop the seat.
