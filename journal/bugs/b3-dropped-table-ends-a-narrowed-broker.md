# A drop of the table of clients ended a broker that may not create it

**Found by** an independent test of the clients.

**How it showed.** A broker had the right to write its tables, but not to create them. `mqtt_clients` was dropped, and made again a second later. 20 of 20 devices were dropped. With `admin` on the tables, none was.

**Cause.** `Presence.watchAgain` created the table and got `forbidden`, which it took for revoked rights.

**Fix.** Only the watch's own refusal counts. While the table is missing the registry keeps its connections, warns once and tries again.

**Test.** `SecuredClusterTest.aRegistryThatMayNotCreateItsDroppedTableWaitsForIt`, on real nodes. It also shows that revoked rights still end the registry. It runs no broker.
