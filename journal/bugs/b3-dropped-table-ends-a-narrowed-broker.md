# A drop of the table of clients ends a broker that may not create it (open)

**Found by** an independent test of the clients.

**How it showed.** A broker had the right to write its tables, but not to create them. `mqtt_clients` was dropped, and made again a second later. 20 of 20 devices were dropped. With `admin` on the tables, none was.

**Cause,** from reading the code. `Presence.watchAgain` creates the table and gets `forbidden`, which `isFinal` takes for revoked rights at once.

**Fix.** None was tried. Leave brokers `admin` on their tables. `Presence` could go on trying while the table is missing.

**Test.** `SecuredClusterTest.aRegistryThatMayNotCreateItsDroppedTableWaitsForIt`, which is expected to fail. It shows that the registry ends with `forbidden` while the table is missing. It runs no broker.
