# An ID stayed live twice while the memory tables were full

An independent test of the clients found it. A broker woke after its lease had ended, and kept a device that had moved.

**Cause.** To learn that it had lost, the broker had to write a new lease and a question.

**Fix.** `Audit` only reads. If it finds the same other owner twice, and the connection could not write in between, that connection is dropped.

**Test.** `RegistryTest.aBrokerThatCannotWriteStillLearnsThatItHasLost`.

**Cost.** While nothing can be written, the connection that has the row stays, even if it is the older.
