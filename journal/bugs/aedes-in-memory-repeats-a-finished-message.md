# Aedes's store in memory delivered a finished message of QoS 2 again

**Fixed.** Found by an independent test of the receipts. Aedes does it without the adapter too.

**How it showed.** A subscriber sent the PUBRECs of two messages, and then both PUBCOMPs. On its next connection it got the second message again.

**Cause.** The store tells packets apart by their broker's ID and count, and a PUBREL has neither. So it took the second PUBREL for the first, and the second PUBLISH stayed queued.

**Fix.** The adapter gives each PUBREL its packet identifier, negated, as its count. Redis's store has no such fault, and gets the packet unchanged.

**Cost.** None.

**Test.** "gets no message again on memory whose exchange overlapped another" in `moves.test.js`.
