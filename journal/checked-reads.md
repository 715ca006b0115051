# Reads that are checked at the commit

**Problem.** Written as `db.transact` with three reads and a write, an admission took a lock on the loop for each read, waited a round of the log for each answer, and kept
state on the lock manager in between. Nine nodes held 30,000 a second and were swamped at 60,000. With 40,000 transactions open, their state crowded out the commits that would have freed it.

**Decision.** An attempt keeps nothing on the lock manager. It reads from any node, and its commit is a one-shot program that repeats the reads and checks them.

## How a read is checked

| option | why not, or why |
| --- | --- |
| A version in each row | Eight bytes on every row, a change of both stored formats, and nothing for absent keys or ranges |
| `expect` on every column, as the first model did | It sends each row back whole, and cannot say that a range is unchanged |
| A fast keyed hash | The client must compute it, so it would know the key |
| **Run the same steps again and compare a SHA-256 of their results** | One step covers rows, absent keys, ranges, the end of a page, indexes, prepared programs and a table that was made again. Results under 32 bytes are sent as they are |

The check ends a segment of the program: steps and arguments are numbered from zero after it. So the client joins the pieces that it has already sent without renumbering them, and their results
are the same bytes as before. The pieces keep the function's order. A wrong guess that a read does not touch an earlier write then fails the commit's check, and does not pass for true.

An attempt that needs locks half-way, as to read its own write, sends the same joined program as its first locked part. The function does not run again for that.

Each shape of read and of commit is prepared once for each connection. The encoder turns literals into arguments as it writes, which also replaced the node's own rewriting of unprepared programs.

## Errors

A node that is behind can fail a read wrongly, so the read is then made again under locks. The joined program can fail before its checks run, as when it names no table, or inside a repeated read that has an
`expect`. The function then runs again under locks, where every error is true.

## Upgrades

A commit may be sent again to any later lock manager, and a node of 0.3.0 closes a connection that sends a check. One way out was a second form of each commit for old nodes, which would only ask what had
become of it. It was simpler for nodes to name protocol version 3 only at feature level 3, when no old node can lead again. Until then the client takes locks.

## Leaving each check out

One rule at a time was removed from the client, and the simulator run from seed 0.

| left out | first found by | as |
| --- | --- | --- |
| The check of a row | seed 0 | The model of the schema's changes; lost writes from seed 2 |
| Of an absent key | seed 1 | A lost write |
| Of a range; of an index read | seed 1; seed 1 | A phantom |
| Of the reads behind an exception | seed 13 | Real-time order |
| Of earlier reads, when an attempt begins to lock | seed 1 | A lost write |
| The test of whether a read overlaps the attempt's own writes | seed 2 | An inconsistent answer |
| The tie to the first read's epoch | none of 132 | Rows that are equal in both epochs give a serializable history. `CheckedReadsTest` has the case, and the workload now compares the epochs |

## Locks that outlived the deadline

A transaction that passed its deadline between two parts was never rolled back, so its locks stayed for the idle limit of two seconds. The client now sends a rollback with a timeout of its own, at the deadline
or when it gives up on a part. Letting the node end the transaction at its last part's deadline needs no message, but would break clients that give each part a short timeout.
