# No broker could be added after the last step of an upgrade

Fixed before its release.

**How it showed.** After `twinlog brokers finish-upgrade`, the commands `brokers add` and `brokers init`, and that one itself, failed with "table mqtt_last_users exists with another definition". So no broker could get a credential, and no dropped table could be made again.

**Cause.** The last step renames a column of that table, to lock old agents out. All three commands first made the table by its original definition. The test repeated only the step's own call.

**Fix.** `LastUsers.createTable` leaves a table that exists alone.

**Cost.** One read of the schema.

**Test.** `BrokerVersionsTest` makes the tables and a broker's rights after the step.
