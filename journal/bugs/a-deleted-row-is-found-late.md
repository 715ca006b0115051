# After an operator deleted a device's row, its ID could be live twice for minutes

**Found by** a review.

**How it showed.** Another connection took the ID, and the first stayed until its broker's audit got to the row. That reads a thousand rows a second.

**Cause.** A takeover tells the broker that the row names. A deleted row names none.

**Fix.** From feature level 6, a broker also watches the deletes of its own rows (`ReplacedRows`). A quarter of a second later it puts such a row back, or learns that another connection has the ID.

**Cost.** One more watch for each broker, and each release comes back to its broker as a change. Takeovers cost nothing more.

**Test.** `RegistryRowsTest.soItIsAmongManyConnections`.
