# A stale read bound a new client to a seat that a restore left behind

- **Found by** an independent test of the clients and watches.
- **How it showed.** A new client that first asked such a seat for the epoch could not write to the restored cluster.
- **Cause.** Any answer bound the client to its cluster, and a stale read or a status needs no lock manager.
- **Fix.** A new client's stale reads wait until it has a lock manager, or has heard from all its addresses. An operator's request binds it no more.
- **Cost.** With no lock manager and a silent address, a new client's first stale read waits for a second, or half its timeout if that is less.
- **Test.** `RefusalTest.norDoesItsFirstStaleReadGoToTheSeatThatWasLeftBehind`
