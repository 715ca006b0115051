# The clean-up was skipped for a device that left during a reset

An independent test with real brokers found it. Its disk rows stayed, and `gone()` said that none had.

**Cause.** The clean-up ran only if the ID's row still named the connection.

**Fix.** It runs in every release. It goes by the connection's ID, so it touches no other's rows.

**Test.** `RegistryRowsTest.aDeviceThatLeavesDuringAResetIsCleanedUp`.

**Cost.** A clean-up can run twice for one connection.
