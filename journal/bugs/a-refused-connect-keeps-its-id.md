# On Aedes, a refused CONNECT kept its ID from other users

**Found by** an independent test of Aedes.

**How it showed.** With the disks full, ada's first stored session was refused. Afterwards bob could not have that ID on that broker.

**Cause.** A session's stamp is stored before its record, and stayed when that failed.

**Fix.** A stamp keeps nobody out if its session has no subscription, and the cluster that issued it has no owner on record. The stamp is not removed at the refusal: a crash would skip that, and a late removal could hit the device's next connection.

**Cost.** None.

**Test.** "a refusal between a session's stamp and its record …" in `adapters/test/early-packets.test.js`.
