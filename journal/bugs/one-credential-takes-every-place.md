# One credential could take every place

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** A credential with rights to read attached 30,000 client ids on one connection, and no other could write for two minutes. A review found the same for watches, leases and the calls that wait for the change log.
- **Cause:** Each was counted only as a whole.
- **Fix:** `Places` counts them by credential. One may still reach the limit. A quarter more is kept for the others, and nobody may hold more than is still free of that.
- **Test:** `PlacesTest`.
- **Cost:** With several credentials, each of these can take a quarter more of the heap.
