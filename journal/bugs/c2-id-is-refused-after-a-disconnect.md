# Without link stealing, another broker refused a device that had just disconnected

- **Found by** an independent test with real brokers.
- **How it showed.** With `allowLinkStealing=false`, a device sent DISCONNECT, closed, and connected to the other broker. It was told "identifier rejected" in 119 of 200 and 153 of 300 tries, and in 1 of 300 if it first waited for the broker to close the socket. The same broker refused none of 500.
- **Cause.** The release follows the close only when Artemis is done with the connection. The same broker waited for it, but the admission on another aborted at once.
- **Fix.** Such an admission is now the registry's own, `Arrival.admitIfFreeAsync`, and tries 15 times while the ID is in use. It counts tries and not time, so a failover does not use the wait up. With real brokers 35 of 200 were refused before, and none after.
- **Test.** `RegistryTest.anAdmissionThatWantsAFreeIdWaitsForAReleaseButNotForEver`
- **Cost.** A client whose ID is live on another broker hears so after one to two seconds, and 15 transactions. A broker that takes longer to release an ID still counts as having it.
