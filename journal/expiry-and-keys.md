# Rows that expire, and keyed requests

## Where the time is kept

| option | verdict |
| --- | --- |
| A lease for each row | 100,000 leases at most, and none on disk |
| The deadline in the lease's field, and a table of deadlines of the store's own | Copies, checksums and rosters would each need a case for it |
| A hidden column and a hidden index | Chosen |

Adding a column is instant, and an index that leaves out nulls needs no build. So the first write that asks makes its table ready, and a table that never asks pays nothing. That
write is refused as `unavailable` for one flush, which clients retry by themselves. A step names its time to live as that column, so the wire format did not change.

A watch must tell an expiry from a delete, but a disk commit's record does not say who made it. The expiry also writes a note, and the note is the sign.

## Which clock

A wall clock is the usual choice, and one node that boots in the wrong year would then empty every table when it takes over. A count of steady time that stands still between
lock managers is safe, but runs later with each failover and each restart.

The lock manager notes its time ten times a second, and followers compare the notes with their own steady clocks. Each comparison is a lower bound, and the best of the last sixteen is
a few milliseconds short. A new lock manager forgets the comparisons with the one before the last, since that one's time may be ahead of what rows were last stamped with.

A reset loses the notes, and only a wall clock knows how long the cluster was down. The schema therefore keeps how far the cluster's time was ahead of the wall clock. Without it, a cluster that
was founded in 1970 and then had its clocks set would lose every such row at its first restart.

## Idempotency keys

The exactly-once records of the binary protocol belong to a client's session, and a session for each request would cost a commit to open and a place among the clients.
A record that the gateway writes after the answer is lost exactly when it is needed.

So the transaction writes its own record, through one new expression: the results so far. The rest is in the Java client, where the simulator can run it.
Any final failure is looked up before it is believed, since a request that has run before usually fails its own conditions.

A transaction cannot know its version, and a retry must not get a later one, which would outrank the claims that followed. The version is noted by a second transaction. If that
never came, the retry of a memory request watches the record from a version just before it, and the first change has the answer. If the history has moved on as well, the answer is `unknown_outcome`.
Closing that gap would mean patching the row as positions are taken, on the path of every commit.

A disk record outlives a reset, and the history does not.

| option | verdict |
| --- | --- |
| Make up a version at the end of the old epoch | Built first. A power cut on real machines showed it to differ from an answer that had been given |
| Answer `unknown_outcome` | Built next. Six of 37,900 keys got it in a fault run, though they had committed |
| Let the nodes write the version into the record when they publish the commit and when they settle it | Chosen (`state.RequestVersions`) |

A reset moves an unsettled commit to the end of its epoch. So an answer still waits for the note, which is made in the commit's own epoch and therefore follows its settling.
If the epoch has changed by then, the answer is read from the record.

## Figures

`bench measure expiry`, one run with nine nodes on 32 cores: a million rows were gone 2.8 s after they were due, and the wave at 60,000 a second had a p99 of 16.7 ms meanwhile.
The aims were one second and 10 ms, so both are missed. The machine was disturbed: the wave's warm-up, with nothing expiring, had a p99 of 102 ms. Nothing has been tuned. One worker
does all the deleting, 256 rows at a time with eight in flight.

`bench features --nodes 3`, one short run each, median ms through Java and HTTP. The memory table had 100,000 rows and the disk table 10,000.

| | memory | disk |
| --- | --- | --- |
| Put 1,000 rows; 10,000 | 4.5, 14; 39, 79 | 14, 22; 86, 154 |
| The same with a time to live | 8.7, 17; 59, 139 | 19, 25; 122, 205 |
| Put 1 with a key; 1,000 | 6.0, 4.9; 15, 23 | 7.2, 4.6; 25, 25 |
| Count 1,000; 10,000 | 0.9, 1.3; 1.7, 2.7 | 2.5, 2.8; 15, 16 |
| Change columns | 6.0, 8.9 | 6.1, 7.5 |

A keyed write to memory is the worst for its size. Its program is sent whole, and it looks for its key in the disk table too.
