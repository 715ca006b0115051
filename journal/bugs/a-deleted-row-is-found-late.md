# After an operator deletes a device's row, its ID can be live twice for minutes

**Open.** Found by a review.

**How it shows.** Another connection takes the ID, and the first stays until its broker's audit gets to the row. That reads a thousand rows a second.

**Cause.** A takeover tells the broker that the row names. A deleted row names none.

**Why it is open.** A watch of the table would send each of the cluster's admissions to every broker, and a record on disk would make each wait for a flush. Neither was tried. `twinlog devices kick` closes a device safely.

**Test.** `RegistryRowsTest.soItIsAmongManyConnections`, which is expected to fail.
