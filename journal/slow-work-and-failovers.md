# Work that outlasts a lock manager

A lease of 15 s that nobody renewed never ended while the lock manager failed over every 10 s. Deadlines lived only in the lock
manager, and each new one gave every lease a whole TTL. Reading the code for the same pattern found two more cases: a silent client's
session (two minutes) and an index build (from its first row).

| option | why not |
| --- | --- |
| Log every renewal, with a replicated clock | Each renewal becomes a write. It would also need the lease's row exclusively, and so wait for a mixed transaction on a hung disk |
| Every node times leases from when it applies their renewals | Renewals are logged again, and a node that has just restarted knows nothing. Failovers by restart would still keep a long lease for ever |
| Note all remaining times periodically, as etcd does | It writes for every lease all the time, and healthy holders must keep erasing the notes |
| **Note only the silence of inherited leases** | Chosen |

None of the others was built, so there are no figures for them.

A new lock manager notes the total silence of each lease that it has not yet heard from, after 1, 2, 4 and more seconds in office. A cluster with
no failovers writes nothing, and at least half of each term counts. The first renewal erases the note before its answer is held, so no
acknowledged renewal has a note standing behind it. The notes are in a table of their own, written without locks, because a renewal must never wait.

An index build first noted its cursor four times a second. In the test's short terms it still did not finish. A note is
one small row beside a page of 256, so it now follows every page.

`RepeatedFailoversTest` holds all three. Terms of under a second still add nothing to a lease's silence.
