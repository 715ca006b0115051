# Aedes's store in memory delivers a finished message of QoS 2 again

**Found by** an independent test of the receipts. Aedes does it without the adapter too.

**How it shows.** A subscriber sends the PUBRECs of two messages, and then both PUBCOMPs. On its next connection it gets the second message again.

**Cause.** By reading, the store takes the second PUBREL for the first, since neither has a broker's ID and count. So the second PUBLISH stays queued. Redis's store did not show it.

**Why it is open.** No fix has been tried. The adapter could give each PUBREL an ID of its own.

**Test.** None yet.
