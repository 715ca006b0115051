# Devices that fitted did not fit after a reset

An independent test with real brokers found it. At 93% of the tables, some 37,000 rows were never put back.

**Cause.** A row that is put back holds its admission's version, and the admission's row held null there.

**Fix.** An admission writes a placeholder of the same size. A shorter version would have been cheaper, but brokers of 0.4.0 compare these bytes, and would drop the wrong device during an upgrade.

**Test.** `RegistryRowsTest.aRowThatIsPutBackIsNoLargerThanItWas`.

**Cost.** 17 bytes more for each connection. A broker of 0.4.0 takes the placeholder for a later admission, without asking its broker to vouch.
